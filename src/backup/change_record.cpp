#include "backup/change_record.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kFingerprintBytes = 8;

// SQLite has no checksums of its own.
std::uint64_t compute_checksum(std::string_view bytes) {
  return XXH64(bytes.data(), bytes.size(), 0);
}

std::uint64_t compute_checksum(const RecordedWrite& write) {
  return compute_checksum(fmt::format("{} {} {} {} {} {}", write.creator_id, write.version, write.is_deletion,
                                      write.history_id, write.is_import, write.overrides));
}

}  // namespace

std::string get_change_record_name(std::string_view face_key, std::size_t controller_index) {
  // The prefix separates this hash from the AES key, which is the hash of `face_key` alone.
  const std::string text = fmt::format("change record {}", face_key);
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

void ChangeRecord::create_tables() {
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
        "INSERT INTO histories SELECT 0, revision FROM progress", "COMMIT"}) {
    database_.execute(sql);
  }
}

bool ChangeRecord::has_table(std::string_view name) {
  bool is_present = false;
  database_.execute("SELECT 1 FROM sqlite_schema WHERE name = CAST(? AS TEXT)", {name},
                    [&is_present](const Database::Row&) { is_present = true; });
  return is_present;
}

void ChangeRecord::write_state(const wire::RecordedState& state) {
  create_tables();
  const std::string value = state.SerializeAsString();
  database_.execute("REPLACE INTO state VALUES (0, ?, ?)", {value, compute_checksum(value)});
}

void ChangeRecord::append_writes(const std::vector<RecordedWrite>& writes, RecordedProgress progress) {
  create_tables();
  database_.execute("BEGIN");
  registry::RevisionsByHistory last_revisions;
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const RecordedWrite& write = writes[index];
    database_.execute(
        "REPLACE INTO writes SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7 "
        "WHERE NOT EXISTS (SELECT 1 FROM writes WHERE creator_id = ?1 AND version > ?2)",
        {write.creator_id, write.version, write.is_deletion ? 1U : 0U, write.overrides, write.history_id,
         write.is_import ? 1U : 0U, compute_checksum(write)});
    last_revisions[write.history_id] = write.version;
    progress.revision = std::max(progress.revision, write.version);
    if (index + 1 == writes.size() || writes[index + 1].version != write.version + 1) {
      add_revision_range(writes[std::exchange(first_index, index + 1)].version, write.version);
    }
  }
  for (const auto& [history_id, revision] : last_revisions) {
    database_.execute("INSERT INTO histories VALUES (?1, ?2) ON CONFLICT DO UPDATE SET last = max(last, ?2)",
                      {history_id, revision});
  }
  database_.execute(
      "UPDATE progress SET revision = max(revision, ?1), term = max(term, ?2) "
      "WHERE revision < ?1 OR term < ?2",
      {progress.revision, progress.term});
  database_.execute("COMMIT");
}

void ChangeRecord::add_revision_range(std::uint64_t first, std::uint64_t last) {
  database_.execute("DELETE FROM revision_ranges WHERE last = ? RETURNING first", {first - 1},
                    [&first](const Database::Row& row) { first = row.get_integer(0); });
  database_.execute(
      "INSERT INTO revision_ranges VALUES (?1, ?2) ON CONFLICT DO UPDATE SET first = min(first, ?1)",
      {first, last});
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
  read_table("state", [&](const Database::Row& row) {
    const std::string value = row.get_bytes(1);
    if (compute_checksum(value) != row.get_integer(2) || !summary.state.ParseFromString(value)) {
      throw DamagedDatabaseError(fmt::format("{}: the state is damaged", path_.string()));
    }
  });
  return summary;
}

void ChangeRecord::read_writes(const std::function<void(RecordedWrite)>& on_write) {
  read_table("writes", [&](const Database::Row& row) {
    RecordedWrite write{row.get_integer(0), row.get_integer(1), row.get_integer(2) != 0,
                        row.get_bytes(3),   row.get_integer(4), row.get_integer(5) != 0};
    // Earlier releases wrote no checksum.
    if (const std::uint64_t checksum = row.get_integer(6);
        checksum != 0 && checksum != compute_checksum(write)) {
      throw DamagedDatabaseError(
          fmt::format("{}: the write of creator {} is damaged", path_.string(), write.creator_id));
    }
    on_write(std::move(write));
  });
}

}  // namespace privacy_relay::backup
