#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <optional>

#include "controller/admission/stream_end_log.h"
#include "controller/records.pb.h"

namespace privacy_relay::controller {

// The streams that are live or may be live again. The leader keeps them in the store, so that the next one
// can tell a stream that has lost its relays from one that is over (journal/stream-ledger.md).
//
// No grant waits for the store. The header names the stream IDs for which a missing record proves nothing.
class StreamLedger {
 public:
  // As long as a publisher tries to resume.
  static constexpr Duration kResumeDuration = 60s;
  // For a stream that may be on a relay which the leader cannot reach. That relay may never return.
  static constexpr Duration kMaxRetention = 1h;

  // In the order of increasing evidence that the stream continues.
  enum class State : std::uint8_t {
    kEnded,       // Or replaced, or expired.
    kUnknown,     // An unreachable relay may have it, or the store has not been read or written yet.
    kUnrecorded,  // An earlier leader may have granted it without storing a record.
    kResumable,
  };

  struct Reachability {
    std::function<bool(const std::string&)> is_relay_reachable;
    bool has_unreachable_lease_holder = false;
  };

  StreamLedger(Runtime& runtime, store::Store& store, const StreamEndLog& ends, std::uint64_t term);

  void record_admission(const wire::Placement& placement);
  void record_timeout(const wire::Placement& placement, const std::vector<std::string>& unreachable_relays);
  void record_end(const wire::Placement& placement);
  // Starts kResumeDuration for the streams of earlier terms. Call it once the leader answers requests.
  void start_resume_period() { start_time_ = runtime_.now(); }
  void expire_streams(const Reachability& reachability);

  [[nodiscard]] State get_state(CreatorId creator, StreamId stream) const;
  // True if a recorded stream of `creator` with an ID below `end_id` is not in State::kEnded.
  [[nodiscard]] bool may_have_stream(CreatorId creator, StreamId end_id) const;
  // The same for an ID above `stream`.
  [[nodiscard]] bool may_have_newer_stream(CreatorId creator, StreamId stream) const;
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool may_lack_records() const { return !is_loaded_ || !header_.unrecorded_ranges().empty(); }

 private:
  using Key = std::pair<CreatorId, StreamId>;

  struct Record {
    wire::LedgerRecord value;
    std::optional<TimePoint> timeout_time;  // Absent while the stream is admitted.
    bool has_ended = false;
    bool is_deleted = false;  // It is erased once the store has deleted it.
    std::size_t unstored_change_count = 0;
  };

  [[nodiscard]] static Key get_key(const wire::Placement& placement) {
    return {CreatorId{placement.creator_id()}, StreamId{placement.stream_id()}};
  }
  [[nodiscard]] bool may_have_stream_between(Key begin_key, Key end_key) const;
  [[nodiscard]] Duration get_elapsed_duration(TimePoint time) const;
  [[nodiscard]] bool is_end_logged(Key key) const;
  void queue_change(Key key, Record& record);
  void send_request();
  void write_changes();
  void read_header(const store::StoreResult& result);
  void read_records();

  Runtime& runtime_;
  store::Store& store_;
  const StreamEndLog& ends_;
  std::uint64_t term_;
  std::optional<TimePoint> start_time_;
  absl::btree_map<Key, Record> records_;
  std::deque<Key> changes_;  // Those that the store does not hold yet, oldest first.

  wire::LedgerHeader header_;  // As last read.
  std::int64_t header_revision_ = 0;
  std::string next_read_key_;
  bool is_loaded_ = false;
  bool is_request_pending_ = false;
  PeriodicTimer tick_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::controller
