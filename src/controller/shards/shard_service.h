#pragma once

#include "controller/shards/foreign_record_eraser.h"
#include "controller/shards/shard_receiver.h"
#include "controller/shards/shard_sender.h"
#include "controller/shards/shard_transport.h"

namespace privacy_relay::controller {

// The associated data of the encryption. No store key has these names.
inline constexpr const char* kTransferRequestLabel = "shard transfer request";
inline constexpr const char* kTransferResponseLabel = "shard transfer response";

// Runs what the cell's table asks for while this controller leads: an outgoing move, an incoming one, and the
// erasure of old copies. Leadership only avoids duplicate work; the tables fence everything.
class ShardService {
 public:
  ShardService(ShardContext context, std::string_view face_key, ShardTransport transport);

  // Call it after the table has changed.
  void update_tasks();
  // Executes a body that another cell's ShardTransport has sent. Returns false, and does not respond, unless
  // it was encrypted with the face key.
  [[nodiscard]] bool handle_transfer(const std::string& body, std::function<void(std::string body)> respond);
  // Returns nullopt unless this controller carries out a move.
  [[nodiscard]] std::optional<MoveProgress> get_progress() const;

 private:
  void send_request(CellId cell, std::size_t controller_index, const wire::TransferRequest& request,
                    ShardSender::ResponseCallback on_response);

  ShardContext context_;
  registry::RecordCipher cipher_;
  ShardTransport transport_;
  std::optional<ShardSender> sender_;
  std::optional<ShardReceiver> receiver_;
  std::optional<ForeignRecordEraser> eraser_;
  PeriodicTimer tick_timer_;
  CallbackGuard guard_;
};

}  // namespace privacy_relay::controller
