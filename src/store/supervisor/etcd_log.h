// Reads and appends to the write-ahead log of a stopped etcd 3.4. etcd's API reports neither the term nor
// the index of the last entry, and a member that runs to be asked would also vote.
// Functions throw std::runtime_error after an I/O error, and for a log in another format.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace privacy_relay::store_supervisor {

// Raft's order: the greater position is the more recent log.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const LogPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct LogSummary {
  std::uint64_t cluster_id = 0;
  LogPosition last_position;
  std::uint64_t current_term = 0;  // At least last_position.term.
  bool operator==(const LogSummary&) const = default;
};

// Ignores everything from the first torn or corrupt record of a segment on. Returns nothing if
// `etcd_directory` has no log or no entry.
[[nodiscard]] std::optional<LogSummary> read_log_summary(const std::filesystem::path& etcd_directory);

// Removes what follows the last intact record: a torn record, and up to 64 MB of preallocated space.
void truncate_log(const std::filesystem::path& etcd_directory);

// Prepares the log for `etcd --force-new-cluster`, which discards the entries after the stored commit
// index although they may be acknowledged: etcd does not sync that index, and followers learn it late.
// Appends an entry of `term` that makes this member a voter if it is a learner, and commits the whole log.
void commit_log_for_recovery(const std::filesystem::path& etcd_directory, std::uint64_t term);

}  // namespace privacy_relay::store_supervisor
