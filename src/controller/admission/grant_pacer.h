#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "foundation/base/types.h"
#include "protocol/pool_parameters.h"

namespace privacy_relay::controller {

// Spreads the start of simultaneously admitted streams. Each start loads a face on several workers, and
// hundreds at once would take the slots of running streams. The streams count against capacity meanwhile.
class GrantPacer {
 public:
  // Rates are in frames per second.
  struct Pool {
    double capacity = 0;               // Above 0.
    double admitted_load = 0;          // Below the capacity.
    double face_loads_per_second = 0;  // If every slot did nothing else. May be infinite.
  };

  // True if a further stream would have to wait longer than kMaxDelay.
  [[nodiscard]] bool is_full(TimePoint now) const { return next_start_time_ > now + kMaxDelay; }

  // Returns false if the stream may start now.
  [[nodiscard]] bool defer_stream(TimePoint now, StreamId stream, double frames_per_second,
                                  const Pool& pool) {
    // Running streams can wait for the loads of half a deadline.
    const TimePoint start_time = std::max(next_start_time_, now - kFrameDeadline / 2);
    const double load_share = kSpareShare * (1 - pool.admitted_load / pool.capacity);
    next_start_time_ =
        start_time + from_seconds(std::max(frames_per_second / pool.capacity * to_seconds(kMaxDelay),
                                           kAffinitySetSize / (load_share * pool.face_loads_per_second)));
    if (start_time <= now && grants_.empty()) {
      return false;
    }
    grants_.push_back({start_time, stream, frames_per_second});
    deferred_frames_per_second_ += frames_per_second;
    return true;
  }

  [[nodiscard]] std::optional<StreamId> take_due_stream(TimePoint now) {
    if (grants_.empty() || grants_.front().start_time > now) {
      return std::nullopt;
    }
    const Grant grant = grants_.front();
    grants_.pop_front();
    deferred_frames_per_second_ -= grant.frames_per_second;
    return grant.stream;
  }

  [[nodiscard]] double get_deferred_frames_per_second() const { return deferred_frames_per_second_; }

  // Streams equal to the pool's whole capacity start over at least this time.
  static constexpr Duration kMaxDelay = 2s;

 private:
  // Face loads take at most this share of the spare capacity.
  static constexpr double kSpareShare = 0.5;

  struct Grant {
    TimePoint start_time;
    StreamId stream{};
    double frames_per_second = 0;
  };

  std::deque<Grant> grants_;
  TimePoint next_start_time_ = TimePoint::min();
  double deferred_frames_per_second_ = 0;
};

}  // namespace privacy_relay::controller
