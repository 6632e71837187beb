#include "store/supervisor/replica_checks.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <stdexcept>

#include "store/supervisor/etcd_database.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr std::int64_t kEntriesPerRead = 500;
// The registry never deletes these keys: a deleted face keeps its record.
constexpr std::string_view kPermanentKeyPrefix = "registry/0/face/";

}  // namespace

void check_replica_is_contained(const MemberDirectory::Replica& replica, std::uint64_t cluster_id,
                                const std::vector<Recovery>& recoveries, std::uint64_t current_term) {
  if (replica.log.cluster_id != cluster_id) {
    throw std::runtime_error(fmt::format("{} holds data of cluster {:x}, but the others form cluster {:x}",
                                         replica.path.string(), replica.log.cluster_id, cluster_id));
  }
  const LogPosition position = replica.history.last_write_position;
  if (position.term > current_term || is_excluded(position, recoveries)) {
    throw std::runtime_error(fmt::format(
        "{} has log entries that a recovery left out, up to term {}, index {}; it is left unchanged",
        replica.path.string(), position.term, position.index));
  }
}

void check_databases_match(const std::filesystem::path& replica_path, MemberClient& client, std::size_t index,
                           const std::function<void()>& on_progress) {
  const std::filesystem::path path = replica_path / "member" / "snap" / "db";
  std::ifstream file(path, std::ios::binary);
  const std::optional<DatabaseSummary> summary = read_database_summary(file);
  if (!summary) {
    spdlog::warn("{} is unreadable, and is replaced without a comparison", path.string());
    return;
  }
  const auto make_mismatch_error = [&](std::string_view key) {
    return std::runtime_error(fmt::format(
        "the databases of member {} and of {} differ in the key {:?}, so one of the disks is faulty", index,
        replica_path.string(), key));
  };
  absl::flat_hash_set<std::string_view> missing_keys;
  for (const auto& [key, entry] : summary->entries) {
    if (key.starts_with(kPermanentKeyPrefix) && entry.modification_revision != 0) {
      missing_keys.insert(key);
    }
  }
  for (store::StoreRange range{.begin_key = std::string(1, '\0'), .limit = kEntriesPerRead};; on_progress()) {
    // etcd visits the whole range, whatever the limit. An end_key of one zero byte is unbounded.
    const auto end = std::ranges::next(summary->entries.upper_bound(range.begin_key), kEntriesPerRead - 2,
                                       summary->entries.end());
    range.end_key = end == summary->entries.end() ? std::string(1, '\0') : end->first;
    const std::vector<store::StoreEntry> entries = client.read_range(index, range);
    for (const store::StoreEntry& entry : entries) {
      missing_keys.erase(entry.key);
      if (summary->contradicts_entry(entry)) {
        throw make_mismatch_error(entry.key);
      }
    }
    if (std::ssize(entries) == kEntriesPerRead) {
      range.begin_key = entries.back().key + '\0';
    } else if (end != summary->entries.end()) {
      range.begin_key = range.end_key;
    } else {
      break;
    }
  }
  if (!missing_keys.empty()) {
    throw make_mismatch_error(*missing_keys.begin());
  }
}

}  // namespace privacy_relay::store_supervisor
