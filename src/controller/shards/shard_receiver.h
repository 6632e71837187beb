#pragma once

#include "controller/shards/shard_context.h"
#include "controller/shards/shard_writer.h"
#include "controller/shards/transfer.pb.h"

namespace privacy_relay::controller {

// Executes the requests of a move's source on the target's leader.
class ShardReceiver {
 public:
  using Respond = std::function<void(const wire::TransferResponse&)>;

  explicit ShardReceiver(const ShardContext& context) : context_(context) {}

  void handle_request(const wire::TransferRequest& request, const Respond& respond);
  // Abandons a copy whose source has been silent for long, because the copy keeps faces that are deleted
  // there. Call it periodically.
  void expire_copy();

 private:
  void open_transfer(const wire::TransferRequest& request, const Respond& respond);
  void update_table(const wire::TransferRequest& request, ShardChange change, const Respond& respond);
  [[nodiscard]] FaceResultCallback create_responder(Respond respond) const;

  const ShardContext& context_;
  TimePoint request_time_ = context_.runtime.now();
};

}  // namespace privacy_relay::controller
