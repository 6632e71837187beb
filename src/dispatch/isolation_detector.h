#pragma once

#include <cstdint>

#include "base/types.h"

namespace privacy_relay::dispatch {

// Decides whether this relay lacks usable workers for a reason that another relay would not share.
// It counts the periods of a timer, which skips those that the relay has missed, so a stall counts as one
// period.
class IsolationDetector {
 public:
  explicit IsolationDetector(Duration period) : period_(period) {}

  // A worker or a controller has answered.
  void record_answer() {
    unanswered_frame_count_ = 0;
    silence_ = {};
  }

  // `has_local_outage`: no member of the subset is usable, and no other relay has seen most of them fail.
  void record_period(std::uint32_t sent_frame_count, bool has_local_outage) {
    unanswered_frame_count_ += sent_frame_count;
    silence_ += unanswered_frame_count_ > 0 ? period_ : Duration::zero();
    outage_ = has_local_outage ? outage_ + period_ : Duration::zero();
  }

  // True for one period, halfway to isolation. A controller's answer would show that the workers are at
  // fault.
  [[nodiscard]] bool should_contact_controllers() const {
    return silence_ == kMaxSilence / 2 / period_ * period_;
  }

  [[nodiscard]] bool is_isolated() const {
    return (silence_ > kMaxSilence && unanswered_frame_count_ >= kMinUnansweredFrameCount) ||
           outage_ > kMaxOutage;
  }

 private:
  static constexpr Duration kMaxSilence = 220ms;
  // One silent worker gets fewer frames than this before they go to others.
  static constexpr std::uint64_t kMinUnansweredFrameCount = 4;
  // Leaves time to replace the whole subset, and for the other relays' verdicts.
  static constexpr Duration kMaxOutage = 1s;

  Duration period_;
  std::uint64_t unanswered_frame_count_ = 0;
  Duration silence_{};
  Duration outage_{};
};

}  // namespace privacy_relay::dispatch
