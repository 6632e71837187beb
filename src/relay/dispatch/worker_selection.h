#pragma once

#include "relay/dispatch/pending_frame.h"

namespace privacy_relay::dispatch {

struct WorkerChoice {
  const AffinitySet::Member* member = nullptr;  // Null if no worker can take the frame now.
  Duration expected_delay{};                    // Beyond the latency of a typical attempt.
  bool has_full_burst_window = false;           // A usable worker has a burst attempt for each slot.
};

// Selects the member of the stream's affinity set that is expected to finish `frame` first.
// If `required_verifier` is not null, only workers with its transform version are considered.
[[nodiscard]] WorkerChoice select_worker(const PendingFrame& frame, const verify::Verifier* required_verifier,
                                         const WorkerPool& pool, TimePoint now);

}  // namespace privacy_relay::dispatch
