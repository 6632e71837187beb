#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay::simulation {

enum class Property : std::uint8_t {
  kNoLeak,
  kOrder,
  kQuarantine,
  kRegistration,
  kAdmission,
  kOverride,
  kSuccession,
  kStandby,
  kWriteLatency,
  kRecovery,
  kLiveness
};

inline constexpr auto kPropertyNames = std::to_array<std::string_view>(
    {"P1 no leak", "P2 order", "P3 quarantine", "P4 registration", "P5 admission", "force-black",
     "stream succession", "standby", "write latency", "recovery", "liveness"});

// Keeps the first violation of each property; later ones usually have the same cause.
class ViolationLog {
 public:
  void record_violation(Property property, const std::string& description) {
    std::string& entry = descriptions_.at(to_integer(property));
    if (entry.empty()) {
      entry = fmt::format("{}: {}\n", kPropertyNames.at(to_integer(property)), description);
      spdlog::critical("violation of {}", entry);
    }
  }

  [[nodiscard]] bool has_violation(Property property) const {
    return !descriptions_.at(to_integer(property)).empty();
  }
  // Returns one line for each violated property, or an empty string.
  [[nodiscard]] std::string format_violations() const {
    return fmt::format("{}", fmt::join(descriptions_, ""));
  }

 private:
  std::array<std::string, kPropertyNames.size()> descriptions_;
};

}  // namespace privacy_relay::simulation
