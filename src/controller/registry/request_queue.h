#pragma once

#include <list>
#include <optional>
#include <set>
#include <vector>

#include "controller/leases/confirmation_quorum.h"
#include "controller/registry/change_log.h"
#include "controller/registry/transfer_queue.h"
#include "foundation/base/metrics.h"
#include "protocol/face_request.h"

namespace privacy_relay::registry {

// Executes reads and writes against the cache. The writes that arrive while one batch is being committed
// form the next batch. A write learns that it has committed by finding its fingerprint in the record,
// whichever controller or attempt committed it.
class RequestQueue {
 public:
  enum class Kind : std::uint8_t {
    kWrite,
    kForwardedWrite,
    kOverrideWrite,
    kStreamWrite,
    kRead,
    kStreamRead,
    kLoad,
    kStreamLoad
  };

  struct Callbacks {
    // Requests a call of process_requests().
    std::function<void()> on_ready;
    // Sends the write to another controller and returns true, unless this one should commit it.
    std::function<bool(const FaceWrite&)> forward_write;
    // Every request fails while it is not empty.
    std::function<const std::string&()> get_alarm;
  };

  RequestQueue(Runtime& runtime, RecordCache& cache, ChangeLog& log, const ConfirmationQuorum& quorum,
               const ShardOwnership& shards, Duration lease, Callbacks callbacks, const Metrics& metrics);

  // Only write.creator is used for reads and loads.
  void add_request(Kind kind, FaceWrite write, FaceResultCallback on_result);
  void add_transfer(RecordTransfer transfer, FaceResultCallback on_result);
  // Advances every request as far as possible. The only function that invokes result callbacks.
  void process_requests();

 private:
  struct Request {
    Kind kind = Kind::kWrite;
    FaceWrite write;
    std::uint64_t fingerprint = 0;
    FaceResultCallback on_result;
    TimePoint start_time;
    std::uint64_t barrier_id = 0;
    std::uint64_t cache_change_count = 0;  // When it last waited only for a change of the cache.
    // An import skips the read of the record: the commit requires that the key is absent.
    Duration restart_allowance{};  // Added to the timeout of a write that waited for restarted controllers.
    bool can_assume_absent = false;
    std::optional<TimePoint> forward_time;
    std::optional<FaceVersion> committed_version;
  };
  struct Batch {
    std::vector<wire::FaceRecord> records;
    std::set<CreatorId> creators;
    std::vector<CreatorId> absent_creators;
    std::size_t byte_count = 0;
  };
  struct Completion {
    FaceResultCallback on_result;
    FaceResult result;
  };

  // These return nullopt while the request has to wait.
  [[nodiscard]] std::optional<FaceResult> advance_request(Request& request, Batch& batch, TimePoint now);
  [[nodiscard]] std::optional<FaceResult> advance_write(Request& request, Batch& batch);
  [[nodiscard]] std::optional<FaceResult> check_acknowledgment(const Request& request) const;
  [[nodiscard]] bool await_barrier(Request& request);
  [[nodiscard]] bool await_forwarded_write(Request& request);
  [[nodiscard]] bool can_append(CreatorId record_id) const;
  [[nodiscard]] std::uint64_t select_version(const FaceWrite& write, const Batch& batch) const;
  void append_transfer();
  void add_to_batch(const Request& request, const wire::FaceRecord* current, Batch& batch) const;
  void append_batch(Batch batch, bool is_transfer);
  void complete_request(Request& request, FaceResult result);

  Runtime& runtime_;
  RecordCache& cache_;
  ChangeLog& log_;
  const ConfirmationQuorum& quorum_;
  const ShardOwnership& shards_;
  Duration lease_;
  Callbacks callbacks_;
  std::vector<prometheus::Counter*> write_counters_;  // Indexed by FaceStatus.
  prometheus::Histogram& write_histogram_;
  std::list<Request> requests_;
  absl::flat_hash_map<std::pair<CreatorId, Kind>, std::size_t> request_counts_;
  std::vector<Completion> completions_;
  TransferQueue transfers_;
  bool is_append_in_flight_ = false;
  bool was_last_batch_transfer_ = false;
  // After a failed append, the next one waits for a newer revision or for this barrier.
  std::uint64_t failed_append_revision_ = 0;
  std::uint64_t failed_append_barrier_id_ = 0;
};

}  // namespace privacy_relay::registry
