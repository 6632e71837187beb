#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "app/bench/partial_report.h"

namespace privacy_relay::bench {

// Computes the report of a whole run and checks the invariants and limits. The field "passed" is true
// exactly if the list "failures" is empty. docs/guides/benchmarks.md describes all fields.
[[nodiscard]] nlohmann::json create_report(const Scenario& scenario, const PartialReport& measurements);

// Returns the main figures and the verdict as lines of text.
[[nodiscard]] std::string format_summary(const nlohmann::json& report);

}  // namespace privacy_relay::bench
