#pragma once

#include <algorithm>

#include "protocol/gray_relay.h"

namespace privacy_relay::controller {

// When one relay is ejected, and when it returns.
class EjectionState {
 public:
  // Call it every `period`. A relay that `is_cut_off` from the workers needs no confirmation.
  void record_judgment(Duration period, bool is_gray, bool is_cut_off, bool is_recurring = false) {
    is_gray_ = is_gray || is_cut_off;
    timer_.record_period(period, is_gray_, is_recurring);
    healthy_duration_ = is_gray_ ? Duration{} : healthy_duration_ + period;
    if (!is_ejected_ && (timer_.is_confirmed() || is_cut_off)) {
      eject();
    } else if (healthy_duration_ >= backoff_) {
      is_ejected_ = false;
      backoff_ = healthy_duration_ > 2 * kMaxBackoff ? Duration{} : backoff_;
    }
  }

  void record_workers(TimePoint now, bool has_usable_worker) {
    worker_loss_time_ = has_usable_worker ? TimePoint::max() : std::min(worker_loss_time_, now);
  }

  void eject() {
    is_ejected_ = true;
    healthy_duration_ = {};
    backoff_ = std::clamp(3 * backoff_, GrayTimer::kConfirmation, kMaxBackoff);
  }

  [[nodiscard]] bool has_had_no_worker_since(TimePoint time) const { return worker_loss_time_ <= time; }
  [[nodiscard]] bool is_gray() const { return is_gray_; }
  // A relay that is gray only under load looks healthy while it is ejected, and each relapse costs frames.
  [[nodiscard]] bool may_relapse() const { return healthy_duration_ < std::min(5 * backoff_, kMaxBackoff); }
  [[nodiscard]] bool is_ejected() const { return is_ejected_; }

 private:
  static constexpr Duration kMaxBackoff = 64s;

  GrayTimer timer_;
  bool is_gray_ = false;
  bool is_ejected_ = false;
  Duration healthy_duration_{};
  Duration backoff_{};  // For how long an ejected relay must be healthy. It triples with each relapse.
  TimePoint worker_loss_time_ = TimePoint::max();
};

}  // namespace privacy_relay::controller
