#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "controller/streams/stream_records.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::controller {

// Writes the ends that relays and publishers report into the stream records. A relay reports to every
// controller, because it may be cut off from the leader. A follower gives the leader time to write first.
class EndWriter {
 public:
  // Receives the recorded frame count, which is that of the stream's first report.
  using EndCallback = std::function<void(const wire::StreamEnd&)>;

  EndWriter(Runtime& runtime, StreamRecords& records, std::function<bool()> is_leader,
            const Metrics& metrics);

  // `on_stored` is dropped if several further calls for the stream come first, so callers repeat the call.
  void add_end(const wire::StreamEnd& end, EndCallback on_stored);
  [[nodiscard]] bool is_pending(StreamId stream) const { return pending_ends_.contains(stream); }

 private:
  struct PendingEnd {
    wire::StreamEnd end;
    std::uint64_t report_time_ms = 0;  // Unix time.
    std::vector<EndCallback> callbacks;
  };

  void write_end(StreamId stream);
  void delay_end(StreamId stream);
  void write_due_ends();

  Runtime& runtime_;
  StreamRecords& records_;
  std::function<bool()> is_leader_;
  absl::btree_map<StreamId, PendingEnd> pending_ends_;
  std::deque<std::pair<TimePoint, StreamId>> delayed_ends_;  // By the time of their write.
  prometheus::Gauge& pending_gauge_;
  PeriodicTimer timer_;
};

}  // namespace privacy_relay::controller
