#pragma once

#include <optional>

#include "controller/health/decaying_sum.h"
#include "protocol/health.pb.h"

namespace privacy_relay {

// One worker's recent mean slot time per frame, from its heartbeats, checked against its canaries.
class SlotTimeEstimate {
 public:
  void record_heartbeat(TimePoint now, const wire::WorkerHeartbeat& heartbeat);
  void record_canary(TimePoint now, const wire::Evidence& evidence);
  // Forgets the samples, for example those taken during a fault.
  void discard_samples();

  [[nodiscard]] double get_sample_count(TimePoint now) const { return sample_count_.get_value(now); }
  // Requires get_sample_count(now) > 0.
  [[nodiscard]] double get_mean_seconds(TimePoint now) const;
  // Equals `pool_mean_seconds` without samples, and approaches the worker's own mean with many.
  [[nodiscard]] double get_pooled_mean_seconds(TimePoint now, double pool_mean_seconds) const;
  // The slot time that canaries show if it is well above `claimed_seconds`, and otherwise `claimed_seconds`.
  [[nodiscard]] double get_checked_seconds(TimePoint now, double claimed_seconds) const;
  // The mean slot time of a face load since the worker started, or 0.
  [[nodiscard]] double get_face_load_seconds() const;

 private:
  static constexpr Duration kTimeConstant = 2s;

  DecayingSum sample_count_{kTimeConstant};
  DecayingSum sample_seconds_{kTimeConstant};
  wire::WorkerHeartbeat previous_;

  // Shorter, because every stream suffers until a hidden slowdown is noticed.
  static constexpr Duration kCanaryTimeConstant = 700ms;

  DecayingSum canary_count_{kCanaryTimeConstant};
  DecayingSum canary_seconds_{kCanaryTimeConstant};
  DecayingSum busy_slots_{kCanaryTimeConstant};
  DecayingSum frame_rates_{kCanaryTimeConstant};  // Sampled together with busy_slots_.
  // These two are between the last two heartbeats.
  double frames_per_second_ = 0;
  double loading_slot_count_ = 0;
  TimePoint previous_heartbeat_at_;
};

}  // namespace privacy_relay
