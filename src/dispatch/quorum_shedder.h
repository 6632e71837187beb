#pragma once

#include <absl/container/btree_set.h>

#include "base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::dispatch {

// Streams were admitted for a smaller quorum. While a verifier needs a larger one and the pool has a backlog,
// this selects the newest streams of the relay to be black, so that the others keep their deadlines.
class QuorumShedder {
 public:
  void record_raised_quorum(TimePoint now, std::uint32_t quorum_size) {
    raised_end_time_ = now + kRaisedQuorumRetention;
    quorum_size_ = quorum_size;
  }
  // Call it for each frame. Stream IDs increase with the time of admission.
  [[nodiscard]] bool should_shed_frame(StreamId stream, TimePoint now) {
    if (now >= raised_end_time_) {
      return false;
    }
    streams_.insert(stream);
    return stream >= first_shed_stream_;
  }
  void remove_stream(StreamId stream) { streams_.erase(stream); }
  // `pool_wait` is the time that attempts currently wait for a slot.
  void update_selection(TimePoint now, Duration elapsed, Duration pool_wait);
  void fill_report(wire::PoolReport& report) const;

 private:
  static constexpr Duration kRaisedQuorumRetention = kFrameDeadline;
  static constexpr StreamId kNoStream{UINT64_MAX};

  TimePoint raised_end_time_ = TimePoint::min();
  std::uint32_t quorum_size_ = 0;
  absl::btree_set<StreamId> streams_;  // Those with a frame since the quorum rose.
  double shed_fraction_ = 0;
  StreamId first_shed_stream_ = kNoStream;
};

}  // namespace privacy_relay::dispatch
