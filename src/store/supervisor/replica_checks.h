// What must hold before a replica may be erased. Each function throws std::runtime_error with the cause.
#pragma once

#include <functional>

#include "store/supervisor/member_client.h"
#include "store/supervisor/member_directory.h"

namespace privacy_relay::store_supervisor {

// Throws if `replica` may hold an acknowledged write that a log with `recoveries` and `current_term` lacks.
void check_replica_is_contained(const MemberDirectory::Replica& replica, std::uint64_t cluster_id,
                                const std::vector<Recovery>& recoveries, std::uint64_t current_term);

// Throws if the database of member `index` differs from the replica's in a key that has not been written
// since. etcd's database has no checksums, and a join would copy the damage. `on_progress` may throw to
// cancel.
void check_databases_match(const std::filesystem::path& replica_path, MemberClient& client, std::size_t index,
                           const std::function<void()>& on_progress);

}  // namespace privacy_relay::store_supervisor
