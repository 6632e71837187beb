#include "store/supervisor/member_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace privacy_relay::store_supervisor {

NLOHMANN_JSON_SERIALIZE_ENUM(MemberState, {{MemberState::kJoining, "joining"},  // Also any unknown state.
                                           {MemberState::kWaiting, "waiting"},
                                           {MemberState::kSeeding, "seeding"},
                                           {MemberState::kVoting, "voting"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogSummary, cluster_id, last_position, current_term)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberStatus, state, is_leader, has_leader, detail, erasure_time,
                                   is_erasing, session_id, is_bootstrapping, observed_session_ids)

std::string encode_member_status(const MemberStatus& status) {
  nlohmann::json object = status;
  if (status.log) {
    object["log"] = *status.log;
  }
  if (status.reserved_term) {
    object["reserved_term"] = *status.reserved_term;
  }
  object["lacks_padding_space"] = status.lacks_padding_space;
  object["history"] = status.history;
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<MemberStatus> decode_member_status(std::string_view text) {
  try {
    // Every number in a status is an integer, and converting an out-of-range float to one is undefined.
    bool has_float = false;
    const auto object = nlohmann::json::parse(text, [&](int /*depth*/, auto /*event*/, const auto& value) {
      has_float = has_float || value.is_number_float();
      return true;
    });
    if (has_float) {
      return std::nullopt;
    }
    auto status = object.get<MemberStatus>();
    if (object.contains("log")) {
      status.log = object.at("log").get<LogSummary>();
    }
    if (object.contains("reserved_term")) {
      status.reserved_term = object.at("reserved_term").get<std::uint64_t>();
    }
    status.lacks_padding_space = object.value("lacks_padding_space", false);
    status.history = object.value("history", RecoveryHistory());
    return status;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

SeedDecision select_seed(const std::vector<MemberStatus>& members) {
  SeedDecision decision{.seed_index = 0};
  const MemberStatus* seed = nullptr;
  std::size_t empty_count = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const std::optional<LogSummary>& log = members[index].log;
    if (!log) {
      ++empty_count;
      continue;
    }
    if (seed != nullptr && log->cluster_id != seed->log->cluster_id) {
      return {.refusal = fmt::format("members {} and {} have data of different clusters",
                                     *decision.seed_index, index)};
    }
    if (seed == nullptr || log->last_position > seed->log->last_position) {
      seed = &members[index];
      decision.seed_index = index;
    }
    decision.min_term = std::max(decision.min_term, log->current_term + 1);
  }
  if (seed != nullptr && !seed->is_bootstrapping && empty_count > members.size() / 2) {
    return {.refusal = fmt::format("{} of {} members have no data, so member {} may lack acknowledged writes",
                                   empty_count, members.size(), *decision.seed_index)};
  }
  if (seed == nullptr) {
    return decision;
  }
  std::vector<std::size_t> excluded_indexes;
  // Entries that only the seed's own failed recoveries appended are on no other disk. Leaving them out keeps
  // the history short while etcd cannot start.
  decision.branch_position = seed->history.last_write_position;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const MemberStatus& member = members[index];
    if (&member == seed || !member.log) {
      continue;
    }
    if (member.log->last_position > seed->history.last_write_position) {
      decision.branch_position = seed->log->last_position;
    }
    if (is_excluded(member.history.last_write_position, seed->history.recoveries)) {
      excluded_indexes.push_back(index);
    }
  }
  if (excluded_indexes.size() > members.size() / 2) {
    return {.refusal = fmt::format("members {} have log entries that a recovery left out of member {}",
                                   fmt::join(excluded_indexes, " and "), *decision.seed_index)};
  }
  return decision;
}

}  // namespace privacy_relay::store_supervisor
