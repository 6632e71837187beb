#pragma once

#include "app/bench/run/run_context.h"

namespace privacy_relay::bench {

[[nodiscard]] inline std::string get_host_field_prefix(const RunOptions& options) {
  return "by_host/host_" + std::to_string(options.host_index) + "/";
}

// Records how much of this host's CPU time was used, and how much the hypervisor took, after the warm-up.
void schedule_host_samples(RunContext& context);

}  // namespace privacy_relay::bench
