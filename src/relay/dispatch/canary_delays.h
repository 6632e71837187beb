#pragma once

#include <deque>
#include <vector>

#include "foundation/base/types.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::dispatch {

// The recent delays of a relay's canaries, from when each was due until the relay read its result. Canaries
// pass through the event loop, network link and worker connections of real frames, but no client controls
// them, and a relay without streams has them too.
class CanaryDelays {
 public:
  struct Sample {
    Duration delay{};
    Duration round_trip{};     // The part of `delay` that was spent outside this process.
    std::uint64_t worker = 0;  // Its incarnation.
    // The delay of a canary that has timed out grows by up to this much, as if it were still outstanding.
    // With a step, a relay whose timeouts come 10 ms before its peers' would look twice as slow.
    Duration max_growth{};
  };

  explicit CanaryDelays(TimePoint now) : samples_{{now, {}}}, usable_time_(now) {}

  void add_sample(TimePoint now, Sample sample) { samples_.emplace_back(now, sample); }
  // `samples` has the delays so far of the outstanding canaries.
  [[nodiscard]] wire::CanaryDelay compute_percentiles(TimePoint now, std::vector<Sample> samples,
                                                      bool has_usable_worker);

 private:
  std::deque<std::pair<TimePoint, Sample>> samples_;  // With their completion times.
  TimePoint usable_time_;                             // When has_usable_worker was last true.
};

}  // namespace privacy_relay::dispatch
