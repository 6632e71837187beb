#include "backup/change_record.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kFingerprintBytes = 8;

}  // namespace

std::string get_change_record_name(std::string_view face_key, std::size_t controller_index) {
  // The prefix separates this hash from the AES key, which is the hash of `face_key` alone.
  const std::string text = fmt::format("change record {}", face_key);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(to_bytes(text).data(), text.size(), hash.data());
  return fmt::format("changes-{:02x}-{}.sqlite", fmt::join(std::span(hash).first(kFingerprintBytes), ""),
                     controller_index);
}

ChangeRecord::ChangeRecord(const std::filesystem::path& path) : database_(Database::create_file(path)) {
  // An fsync for each batch would compete with etcd's on a shared disk.
  for (const char* sql :
       {"PRAGMA journal_mode = WAL", "PRAGMA synchronous = NORMAL",
        "CREATE TABLE IF NOT EXISTS writes (creator_id INTEGER PRIMARY KEY, version, is_deletion, overrides)",
        "CREATE TABLE IF NOT EXISTS revision_ranges (first, last INTEGER PRIMARY KEY)",
        "CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS revision, 0 AS term"}) {
    database_.execute(sql);
  }
}

void ChangeRecord::append_writes(const std::vector<RecordedWrite>& writes, RecordedProgress progress) {
  database_.execute("BEGIN");
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const RecordedWrite& write = writes[index];
    database_.execute("REPLACE INTO writes VALUES (?, ?, ?, ?)",
                      {write.creator_id, write.version, write.is_deletion ? 1U : 0U, write.overrides});
    progress.revision = std::max(progress.revision, write.version);
    if (index + 1 == writes.size() || writes[index + 1].version != write.version + 1) {
      add_revision_range(writes[std::exchange(first_index, index + 1)].version, write.version);
    }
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
  database_.execute("REPLACE INTO revision_ranges VALUES (?, ?)", {first, last});
}

void ChangeRecord::sync() {
  database_.execute("PRAGMA wal_checkpoint");
}

bool ChangeRecord::requires_marker() {
  std::uint64_t version = 0;
  database_.execute("PRAGMA user_version", {},
                    [&version](const Database::Row& row) { version = row.get_integer(0); });
  return version > 0;
}

RecordedProgress ChangeRecord::read_progress() {
  RecordedProgress progress;
  database_.execute("SELECT revision, term FROM progress", {}, [&progress](const Database::Row& row) {
    progress = {row.get_integer(0), row.get_integer(1)};
  });
  return progress;
}

void ChangeRecord::merge_into(RecordedChanges& changes) {
  const RecordedProgress progress = read_progress();
  changes.progress = {std::max(changes.progress.revision, progress.revision),
                      std::max(changes.progress.term, progress.term)};
  database_.execute("SELECT * FROM writes", {}, [&changes](const Database::Row& row) {
    RecordedWrite& newest = changes.newest_writes[row.get_integer(0)];
    if (row.get_integer(1) > newest.version) {
      newest = {row.get_integer(0), row.get_integer(1), row.get_integer(2) != 0, row.get_bytes(3)};
    }
  });
  database_.execute("SELECT first, last FROM revision_ranges", {}, [&changes](const Database::Row& row) {
    std::uint64_t& last = changes.revision_ranges[row.get_integer(0)];
    last = std::max(last, row.get_integer(1));
  });
}

}  // namespace privacy_relay::backup
