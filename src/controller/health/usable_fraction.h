#pragma once

#include <array>
#include <deque>

#include "base/types.h"

namespace privacy_relay {

// The share of the pool's capacity that frames can use without queueing past their deadline, relative to a
// pool of fast, close workers with many slots. journal/admission.md compares the model with simulations.
class UsableFraction {
 public:
  struct Worker {
    double slot_seconds = 0;  // The mean slot time of a frame.
    double slot_count = 0;
  };

  // `latency` is a canary's round trip without its wait for a slot.
  void record_canary(Duration latency);
  // `worker` is the mean over the healthy ones.
  void update(TimePoint now, Worker worker);

  [[nodiscard]] double get_value() const { return value_; }

 private:
  struct Estimate {
    TimePoint time;
    double value = 0;
  };

  [[nodiscard]] double compute_value(Worker worker) const;

  std::array<Duration, 256> latencies_{};
  std::size_t canary_count_ = 0;
  std::deque<Estimate> estimates_;  // One for each recent second.
  double value_ = 1;
};

}  // namespace privacy_relay
