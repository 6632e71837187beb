// What store supervisors tell each other, and the recovery decision that they derive from it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/supervisor/etcd_log.h"
#include "store/supervisor/recovery_history.h"

namespace privacy_relay::store_supervisor {

enum class MemberState : std::uint8_t {
  kWaiting,  // etcd is stopped.
  kSeeding,  // Recovers the cluster from its own log; refuses controllers.
  kJoining,  // Catches up as a learner.
  kVoting,
};

struct MemberStatus {
  MemberState state = MemberState::kWaiting;
  // Other members join through the leader.
  bool is_leader = false;
  bool has_leader = false;
  // For operators: why the member is waiting.
  std::string detail;
  // While voting: see Eraser.
  std::int64_t erasure_time = 0;
  bool is_erasing = false;
  bool lacks_padding_space = false;
  // Of the running replica, or of `log`. A joining member copies the leader's recoveries.
  RecoveryHistory history;

  // The remaining fields are set while waiting. `log` and `is_bootstrapping` are fixed within a session.
  std::uint64_t session_id = 0;
  std::optional<LogSummary> log;
  // The log belongs to a new cluster that has never had a second member.
  bool is_bootstrapping = false;
  // The session ID of every member, once this member has seen all of them waiting.
  std::vector<std::uint64_t> observed_session_ids;
  // See MemberDirectory. A supervisor of an earlier release reports none.
  std::optional<std::uint64_t> reserved_term;

  bool operator==(const MemberStatus&) const = default;
};

[[nodiscard]] std::string encode_member_status(const MemberStatus& status);
// Returns nothing for malformed input.
[[nodiscard]] std::optional<MemberStatus> decode_member_status(std::string_view text);

struct SeedDecision {
  std::optional<std::size_t> seed_index;
  // Without a seed: why the most recent log cannot be known.
  std::string refusal;
  // Above every term that a member has seen.
  std::uint64_t min_term = 0;
  // See Recovery.
  LogPosition branch_position;
};

// Selects the member with the most recent log. `members` has every member, and all are waiting.
[[nodiscard]] SeedDecision select_seed(const std::vector<MemberStatus>& members);

}  // namespace privacy_relay::store_supervisor
