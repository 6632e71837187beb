#pragma once

#include <algorithm>

#include "foundation/base/types.h"

namespace privacy_relay::dispatch {

// Measures the latency of face loads, and limits the share of the workers that background loads take.
class FaceLoadPacer {
 public:
  void record_load(Duration latency) {
    // A load that another relay has already paid for returns at once, so the cold estimate falls slowly.
    const double seconds = to_seconds(std::clamp<Duration>(latency, 1us, kFrameDeadline));
    mean_load_seconds_ += (seconds - mean_load_seconds_) / 16;
    cold_load_seconds_ += (seconds - cold_load_seconds_) / (seconds > cold_load_seconds_ ? 8 : 64);
  }

  // An upper estimate of the time that a cold face load adds to an attempt.
  [[nodiscard]] Duration get_cold_load_latency() const { return from_seconds(cold_load_seconds_); }

  // By Little's law this rate keeps kConcurrentLoadCount loads running, without depending on their responses.
  void refill_tokens(Duration elapsed) {
    const double refill = to_seconds(elapsed) / mean_load_seconds_;
    tokens_ = std::min(tokens_ + kConcurrentLoadCount * refill, 4 * kConcurrentLoadCount);
  }

  [[nodiscard]] bool try_acquire_token() {
    if (tokens_ < 1) {
      return false;
    }
    tokens_ -= 1;
    return true;
  }

 private:
  static constexpr double kConcurrentLoadCount = 4;

  double mean_load_seconds_ = 0.02;
  double cold_load_seconds_ = 0.02;
  double tokens_ = 0;
};

}  // namespace privacy_relay::dispatch
