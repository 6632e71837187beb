// The files that the hosts of a distributed run write.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "app/bench/partial_report.h"
#include "app/bench/run/run_options.h"

namespace privacy_relay::bench {

[[nodiscard]] nlohmann::json create_host_report(const Scenario& scenario, const RunOptions& options,
                                                const PartialReport& measurements);

// A host without a report is a failure in the result. Throws std::runtime_error if a file is invalid, repeats
// a host, or is from a run with another scenario or other hosts.
[[nodiscard]] PartialReport merge_host_reports(const Scenario& scenario,
                                               const std::vector<std::filesystem::path>& paths);

}  // namespace privacy_relay::bench
