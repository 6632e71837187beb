#pragma once

#include <algorithm>

#include "foundation/base/types.h"

namespace privacy_relay {

// A pair of token buckets, for frames and bytes. The balance is kept in seconds of the rate. It may become
// negative, so that a frame larger than the whole burst allowance can pass once.
class RateLimiter {
 public:
  RateLimiter(double frames_per_second, double bytes_per_second, Duration burst, TimePoint now)
      : seconds_per_frame_(1 / frames_per_second),
        seconds_per_byte_(1 / bytes_per_second),
        burst_seconds_(to_seconds(burst)),
        frame_balance_(burst_seconds_),
        byte_balance_(burst_seconds_),
        refill_time_(now) {}

  [[nodiscard]] bool has_tokens(TimePoint now) {
    const double elapsed_seconds = to_seconds(now - refill_time_);
    refill_time_ = now;
    frame_balance_ = std::min(burst_seconds_, frame_balance_ + elapsed_seconds);
    byte_balance_ = std::min(burst_seconds_, byte_balance_ + elapsed_seconds);
    return frame_balance_ > 0 && byte_balance_ > 0;
  }

  void consume_tokens(double frame_count, std::size_t byte_count) {
    frame_balance_ -= frame_count * seconds_per_frame_;
    byte_balance_ -= static_cast<double>(byte_count) * seconds_per_byte_;
  }

 private:
  double seconds_per_frame_;
  double seconds_per_byte_;
  double burst_seconds_;
  double frame_balance_;
  double byte_balance_;
  TimePoint refill_time_;
};

}  // namespace privacy_relay
