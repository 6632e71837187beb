#include "controller/backup/change_record.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "foundation/base/types.h"
#include "protocol/stream_record.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kFingerprintBytes = 8;

// SQLite has no checksums of its own.
std::uint64_t compute_checksum(std::string_view bytes) {
  return XXH64(bytes.data(), bytes.size(), 0);
}

std::uint64_t compute_checksum(const RecordedWrite& write) {
  return compute_checksum(fmt::format("{} {} {} {} {} {}", write.creator_id, write.version, write.is_deletion,
                                      write.history_id, write.is_import, write.content));
}

std::uint64_t compute_checksum(const RecordSummary& summary) {
  std::vector<std::uint64_t> values = {summary.progress.revision, summary.progress.term,
                                       summary.writes_checksum};
  for (const auto* table : {&summary.revision_ranges, &summary.last_revisions}) {
    for (const auto& [key, value] : *table) {
      values.insert(values.end(), {key, value});
    }
  }
  return XXH64(values.data(), values.size() * sizeof(std::uint64_t), 0);
}

std::uint64_t get_first_revision(const RecordedWrite& write) {
  return write.version - write.skipped_revision_count;
}

}  // namespace

std::string get_change_record_name(std::string_view face_key, CellId cell, std::size_t controller_index) {
  // The prefix separates this hash from the AES key, which is the hash of `face_key` alone.
  const std::string text =
      fmt::format("change record {}{}", face_key, cell == CellId{} ? "" : get_cell_name(cell));
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(to_bytes(text).data(), text.size(), hash.data());
  return fmt::format("changes-{:02x}-{}.sqlite", fmt::join(std::span(hash).first(kFingerprintBytes), ""),
                     controller_index);
}

std::vector<wire::LogPosition> RecordSummary::list_positions() const {
  std::vector<wire::LogPosition> positions(state.missing_positions().begin(),
                                           state.missing_positions().end());
  positions.push_back(registry::make_position(progress.revision, 0));
  if (const auto newest =
          std::ranges::max_element(last_revisions, {}, &registry::RevisionsByHistory::value_type::second);
      newest != last_revisions.end()) {
    positions.push_back(registry::make_position(newest->second, newest->first));
  }
  return positions;
}

ChangeRecord::ChangeRecord(const std::filesystem::path& path, Database::Access access)
    : path_(path),
      database_(access == Database::Access::kReadWrite ? Database::create_file(path) : path, access) {
  if (access == Database::Access::kReadWrite) {
    // An fsync for each batch would compete with etcd's on a shared disk.
    database_.execute("PRAGMA journal_mode = WAL");
    database_.execute("PRAGMA synchronous = NORMAL");
  }
}

void ChangeRecord::prepare_write() {
  if (std::exchange(is_prepared_, true)) {
    return;
  }
  summary_ = read_summary();
  if (has_table("histories")) {
    return;
  }
  for (const char* sql :
       {"BEGIN",
        "CREATE TABLE IF NOT EXISTS writes (creator_id INTEGER PRIMARY KEY, version, is_deletion, overrides)",
        "CREATE TABLE IF NOT EXISTS revision_ranges (first, last INTEGER PRIMARY KEY)",
        "CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS revision, 0 AS term",
        "ALTER TABLE writes ADD COLUMN history_id", "ALTER TABLE writes ADD COLUMN is_import",
        "ALTER TABLE writes ADD COLUMN checksum",
        "CREATE TABLE state (id INTEGER PRIMARY KEY, value, checksum)",
        "CREATE TABLE histories (history_id INTEGER PRIMARY KEY, last)",
        "INSERT INTO histories SELECT 0, revision FROM progress",
        "CREATE TABLE checksums (id INTEGER PRIMARY KEY, writes, summary)"}) {
    database_.execute(sql);
  }
  write_state_row({});
  write_checksums();
  database_.execute("COMMIT");
}

bool ChangeRecord::has_table(std::string_view name) {
  bool is_present = false;
  database_.execute("SELECT 1 FROM sqlite_schema WHERE name = CAST(? AS TEXT)", {name},
                    [&is_present](const Database::Row&) { is_present = true; });
  return is_present;
}

void ChangeRecord::write_state(const wire::RecordedState& state) {
  prepare_write();
  write_state_row(state);
}

void ChangeRecord::write_state_row(const wire::RecordedState& state) {
  const std::string value = state.SerializeAsString();
  database_.execute("REPLACE INTO state VALUES (0, ?, ?)", {value, compute_checksum(value)});
}

void ChangeRecord::append_writes(const std::vector<RecordedWrite>& writes, RecordedProgress progress) {
  prepare_write();
  if (writes.empty() && progress.revision <= summary_.progress.revision &&
      progress.term <= summary_.progress.term) {
    return;
  }
  database_.execute("BEGIN");
  std::set<std::uint64_t> history_ids;
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const RecordedWrite& write = writes[index];
    // A restore ends every stream, so it needs only the revisions of their writes.
    if (!is_stream_record_id(CreatorId{write.creator_id})) {
      replace_write(write);
    }
    history_ids.insert(write.history_id);
    std::uint64_t& last_revision = summary_.last_revisions[write.history_id];
    last_revision = std::max(last_revision, write.version);
    progress.revision = std::max(progress.revision, write.version);
    if (index + 1 == writes.size() || get_first_revision(writes[index + 1]) != write.version + 1) {
      add_revision_range(get_first_revision(writes[std::exchange(first_index, index + 1)]), write.version);
    }
  }
  for (const std::uint64_t history_id : history_ids) {
    database_.execute("REPLACE INTO histories VALUES (?, ?)",
                      {history_id, summary_.last_revisions[history_id]});
  }
  summary_.progress = {std::max(summary_.progress.revision, progress.revision),
                       std::max(summary_.progress.term, progress.term)};
  database_.execute("UPDATE progress SET revision = ?, term = ?",
                    {summary_.progress.revision, summary_.progress.term});
  write_checksums();
  database_.execute("COMMIT");
}

void ChangeRecord::replace_write(const RecordedWrite& write) {
  std::uint64_t old_version = 0;
  std::uint64_t old_checksum = 0;
  database_.execute("SELECT version, checksum FROM writes WHERE creator_id = ?", {write.creator_id},
                    [&](const Database::Row& row) {
                      old_version = row.get_integer(0);
                      old_checksum = row.get_integer(1);
                    });
  if (old_version < write.version) {
    const std::uint64_t checksum = compute_checksum(write);
    database_.execute("REPLACE INTO writes VALUES (?, ?, ?, ?, ?, ?, ?)",
                      {write.creator_id, write.version, write.is_deletion ? 1U : 0U, write.content,
                       write.history_id, write.is_import ? 1U : 0U, checksum});
    summary_.writes_checksum ^= old_checksum ^ checksum;
  }
}

void ChangeRecord::add_revision_range(std::uint64_t first, std::uint64_t last) {
  auto& ranges = summary_.revision_ranges;
  for (auto next = ranges.upper_bound(last + 1);
       next != ranges.begin() && std::prev(next)->second + 1 >= first;) {
    const auto [merged_first, merged_last] = *std::prev(next);
    database_.execute("DELETE FROM revision_ranges WHERE first = ?", {merged_first});
    first = std::min(first, merged_first);
    last = std::max(last, merged_last);
    ranges.erase(merged_first);
  }
  // Ranges of an earlier release may overlap, and `last` is the primary key.
  const auto same_end =
      std::ranges::find_if(ranges, [last](const auto& range) { return range.second == last; });
  if (same_end != ranges.end()) {
    first = std::min(first, same_end->first);
    ranges.erase(same_end);
  }
  ranges[first] = last;
  database_.execute("REPLACE INTO revision_ranges VALUES (?, ?)", {first, last});
}

void ChangeRecord::write_checksums() {
  database_.execute("REPLACE INTO checksums VALUES (0, ?, ?)",
                    {summary_.writes_checksum, compute_checksum(summary_)});
}

// A checkpoint would sync nothing while another process has a read transaction.
void ChangeRecord::sync() {
  Database::sync_log(path_);
}

bool ChangeRecord::requires_marker() {
  std::uint64_t version = 0;
  database_.execute("PRAGMA user_version", {},
                    [&version](const Database::Row& row) { version = row.get_integer(0); });
  return version > 0;
}

void ChangeRecord::read_table(std::string_view name,
                              const std::function<void(const Database::Row&)>& on_row) {
  if (has_table(name)) {
    database_.execute(fmt::format("SELECT *, 0, 0, 0 FROM {}", name), {}, on_row);
  }
}

RecordSummary ChangeRecord::read_summary() {
  RecordSummary summary;
  read_table("progress", [&](const Database::Row& row) {
    summary.progress = {row.get_integer(0), row.get_integer(1)};
  });
  read_table("revision_ranges", [&](const Database::Row& row) {
    summary.revision_ranges[row.get_integer(0)] = row.get_integer(1);
  });
  summary.last_revisions[0] = summary.progress.revision;  // For a record of an earlier release.
  read_table("histories", [&](const Database::Row& row) {
    summary.last_revisions[row.get_integer(0)] = row.get_integer(1);
  });
  if (!has_table("histories") && !has_table("checksums")) {
    return summary;
  }
  bool is_state_intact = false;
  read_table("state", [&](const Database::Row& row) {
    const std::string value = row.get_bytes(1);
    is_state_intact = compute_checksum(value) == row.get_integer(2) && summary.state.ParseFromString(value);
  });
  std::uint64_t expected_checksum = 0;
  read_table("checksums", [&](const Database::Row& row) {
    summary.writes_checksum = row.get_integer(1);
    expected_checksum = row.get_integer(2);
  });
  if (!is_state_intact || compute_checksum(summary) != expected_checksum) {
    throw DamagedDatabaseError(fmt::format("{}: the state or a revision is damaged", path_.string()));
  }
  return summary;
}

void ChangeRecord::read_writes(const std::function<void(RecordedWrite)>& on_write) {
  std::uint64_t remaining_checksum = read_summary().writes_checksum;
  read_table("writes", [&](const Database::Row& row) {
    RecordedWrite write{row.get_integer(0), row.get_integer(1), row.get_integer(2) != 0,
                        row.get_bytes(3),   row.get_integer(4), row.get_integer(5) != 0};
    // Earlier releases wrote no checksum.
    if (const std::uint64_t checksum = row.get_integer(6);
        checksum != 0 && checksum != compute_checksum(write)) {
      throw DamagedDatabaseError(
          fmt::format("{}: the write of creator {} is damaged", path_.string(), write.creator_id));
    }
    remaining_checksum ^= row.get_integer(6);
    on_write(std::move(write));
  });
  if (remaining_checksum != 0) {
    throw DamagedDatabaseError(fmt::format("{} is damaged: a write is missing or outdated", path_.string()));
  }
}

}  // namespace privacy_relay::backup
