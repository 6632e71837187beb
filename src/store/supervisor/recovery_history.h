// The recoveries that a replica's log has passed through. They tell an outdated replica, which a join may
// erase, from one with entries that a recovery left out (docs/design/store.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "store/supervisor/etcd_log.h"

namespace privacy_relay::store_supervisor {

// The log continues from `branch_position` with `term`, so it has no entry between the two.
struct Recovery {
  LogPosition branch_position;
  std::uint64_t term = 0;
  bool operator==(const Recovery&) const = default;
};

struct RecoveryHistory {
  std::vector<Recovery> recoveries;
  // No later entry can be an acknowledged write. It is the end of the log, except for a seed that has had no
  // second voter.
  LogPosition last_write_position;
  bool operator==(const RecoveryHistory&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recovery, branch_position, term)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryHistory, recoveries, last_write_position)

// True if one of `recoveries` left out the entry at `position`.
[[nodiscard]] bool is_excluded(LogPosition position, const std::vector<Recovery>& recoveries);

// The following functions throw std::runtime_error after an I/O error, and for a damaged file.
// `last_position` is the end of the replica's log.
[[nodiscard]] RecoveryHistory read_recovery_history(const std::filesystem::path& replica_path,
                                                    LogPosition last_position);
void write_recoveries(const std::filesystem::path& replica_path, const std::vector<Recovery>& recoveries);
// A seed fixes RecoveryHistory::last_write_position until a second member votes.
void pin_last_write_position(const std::filesystem::path& replica_path, LogPosition position);
void unpin_last_write_position(const std::filesystem::path& replica_path);

}  // namespace privacy_relay::store_supervisor
