#pragma once

#include "controller/shards/record_exporter.h"
#include "controller/shards/shard_writer.h"
#include "foundation/base/backoff.h"

namespace privacy_relay::controller {

struct MoveProgress {
  std::uint64_t copied_record_count = 0;
  std::string wait;  // What the move waits for; empty while it advances.
};

// Carries out one outgoing move on the source's leader. All lasting state is in the two cells' tables, so
// after any failure it starts again with an OpenTransfer, and so does the next leader.
class ShardSender {
 public:
  using ResponseCallback = std::function<void(const wire::TransferResponse&)>;
  // Sends the request to the target's controller with `controller_index`, modulo their number.
  using Send =
      std::function<void(std::size_t controller_index, const wire::TransferRequest&, ResponseCallback)>;

  ShardSender(const ShardContext& context, registry::RecordCipher& cipher, const wire::ShardMove& move,
              Send send);

  [[nodiscard]] std::uint64_t get_move_id() const { return move_.move_id(); }
  [[nodiscard]] MoveProgress get_progress() const;

 private:
  using Continuation = std::function<void()>;

  void open_transfer();
  void handle_opening(const wire::TransferResponse& response);
  // Continues once the target has every record as of `revision`.
  void copy_records(std::uint64_t revision, const Continuation& on_done);
  void store_checkpoint(ResponseCallback on_response);

  // The steps by which a group of shards changes its owner.
  void start_group();
  [[nodiscard]] std::vector<ShardId> select_group(StreamCounts counts, StreamRooms rooms) const;
  void freeze_shards(const std::vector<ShardId>& shards);
  void await_relay_report(std::uint64_t version, TimePoint deadline);
  void activate_shards();
  void release_shards(const std::vector<ShardId>& shards, const Continuation& on_done);

  // These two call retry_later() instead of their callback after a failure.
  void send_request(wire::TransferRequest request, ResponseCallback on_response);
  void update_table(ShardChange change, std::function<void(FaceVersion)> on_stored);
  void retry_later(std::string cause);
  void schedule_continuation(Duration delay, Continuation continuation);
  [[nodiscard]] const ShardTable& get_table() const { return *context_.registry.find_shard_table(); }

  const ShardContext& context_;
  registry::RecordCipher& cipher_;
  wire::ShardMove move_;
  Send send_;
  std::size_t controller_index_ = 0;
  std::uint64_t token_ = 0;
  std::optional<RecordExporter> exporter_;
  std::vector<ShardId> frozen_shards_;  // Those whose freeze this object has seen confirmed.
  TimePoint checkpoint_time_;
  TimePoint next_log_time_ = TimePoint::min();
  Backoff backoff_;
  std::string wait_;
  Continuation continuation_;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace privacy_relay::controller
