// Adds the records that match a report's query. Both return a description of each source that was unusable.
#pragma once

#include <filesystem>

#include "foundation/config/config.h"
#include "relay/audit/report.h"

namespace privacy_relay::audit {

struct SourceErrors {
  std::vector<std::string> failures;
  // Those that may lack records of the period, whether or not they have answered.
  std::vector<std::string> incomplete_sources;
};

// Asks every relay that a controller knows, with the admin certificate. Throws std::runtime_error if no
// controller answers.
SourceErrors query_cluster(const Config& config, Report& report);

// Reads every archive and segment below `directory`.
std::vector<std::string> query_directory(const std::filesystem::path& directory, Report& report);

}  // namespace privacy_relay::audit
