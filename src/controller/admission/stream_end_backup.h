#pragma once

#include <deque>
#include <functional>

#include "base/metrics.h"
#include "protocol/admission.pb.h"
#include "protocol/runtime.h"
#include "store/store.h"

namespace privacy_relay {

// A copy of the newest stream ends in the store, for a simultaneous restart of all controllers and a stream's
// relays. The leader writes it in the background, and nothing waits for that (journal/stream-ends.md).
class StreamEndBackup {
 public:
  // About 46 KB, and one minute of 40,000 streams that last 20 minutes each. Subscribers wait that long.
  static constexpr std::size_t kMaxEndCount = 2000;
  static constexpr const char* kStoreKey = "controller/stream-ends";

  struct Callbacks {
    std::function<bool()> is_leader;
    std::function<void(const wire::StreamEnd&)> on_restored;  // For each stored end, once after the start.
  };

  StreamEndBackup(Runtime& runtime, Store& store, Callbacks callbacks, const Metrics& metrics);

  // Only for a stream that has just ended: replayed ends would evict newer ones. Duplicates are ignored.
  void add_end(const wire::StreamEnd& end);

 private:
  void on_tick();
  void read_ends();
  void write_ends();
  bool append_end(const wire::StreamEnd& end);

  Runtime& runtime_;
  Store& store_;
  Callbacks callbacks_;
  std::deque<wire::StreamEnd> ends_;  // Oldest first.
  bool is_restored_ = false;          // A write before that would erase the stored ends.
  bool has_unwritten_ends_ = false;
  bool is_request_pending_ = false;
  TimePoint next_request_time_ = TimePoint::min();
  prometheus::Counter& write_counter_;
  prometheus::Counter& failure_counter_;
  PeriodicTimer tick_timer_;
};

}  // namespace privacy_relay
