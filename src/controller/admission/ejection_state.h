#pragma once

#include <algorithm>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay::controller {

// When one relay may be ejected and return, and how fast its load then grows.
class EjectionState {
 public:
  // Call it periodically.
  void record_judgment(TimePoint now, bool is_gray) {
    if (std::exchange(is_gray_, is_gray) != is_gray) {
      change_time_ = now;
    }
    // A bandwidth cap shows only under load, so a relapse must find few streams on the relay.
    load_fraction_ = backoff_ == Duration()
                         ? 1
                         : std::clamp(to_seconds(now - return_time_) / to_seconds(kRampFactor * backoff_),
                                      kMinLoadFraction, 1.0);
    if (!is_ejected_ && now - return_time_ > kRampFactor * backoff_ + kMaxBackoff) {
      backoff_ = {};
    }
  }

  void record_workers(TimePoint now, bool has_usable_worker) {
    worker_loss_time_ = has_usable_worker ? TimePoint::max() : std::min(worker_loss_time_, now);
  }

  void set_ejected(TimePoint now, bool is_ejected) {
    if (std::exchange(is_ejected_, is_ejected) == is_ejected) {
      return;
    }
    // A relay that had to return while it was gray has had no relapse.
    if (is_ejected && (change_time_ >= return_time_ || backoff_ == Duration())) {
      backoff_ = std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
    }
    return_time_ = now;
  }

  [[nodiscard]] bool should_be_ejected(TimePoint now) const {
    return is_ejected_ ? is_gray_ || now - std::max(change_time_, return_time_) < backoff_
                       : is_gray_ && now - change_time_ >= kConfirmation;
  }
  [[nodiscard]] bool was_gray_recently(TimePoint now) const {
    return is_gray_ || now - change_time_ < kMinBackoff;
  }
  [[nodiscard]] bool has_been_gray_since(TimePoint time) const { return is_gray_ && change_time_ <= time; }
  [[nodiscard]] bool has_had_no_worker_since(TimePoint time) const { return worker_loss_time_ <= time; }
  [[nodiscard]] bool is_gray() const { return is_gray_; }
  [[nodiscard]] bool is_ejected() const { return is_ejected_; }
  // The share of its capacity that the relay may use.
  [[nodiscard]] double get_load_fraction() const { return load_fraction_; }

 private:
  // Relays that have the same trouble report it at once, and so within this time.
  static constexpr Duration kConfirmation = 100ms;
  static constexpr Duration kMinBackoff = 2s;
  static constexpr Duration kMaxBackoff = 64s;
  static constexpr int kRampFactor = 4;
  static constexpr double kMinLoadFraction = 0.1;

  bool is_gray_ = false;
  bool is_ejected_ = false;
  TimePoint change_time_;  // Of is_gray_.
  TimePoint return_time_;  // While ejected, the time of the ejection.
  Duration backoff_{};     // For how long an ejected relay must be healthy. It doubles with each relapse.
  double load_fraction_ = 1;
  TimePoint worker_loss_time_ = TimePoint::max();
};

}  // namespace privacy_relay::controller
