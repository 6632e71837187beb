#include "controller/backup/store_backup.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <stdexcept>

#include "controller/backup/partial_file.h"
#include "controller/registry/key_scanner.h"
#include "controller/registry/store_format.h"
#include "foundation/database/database.h"
#include "foundation/process/system_call.h"
#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::backup {
namespace {

using registry::kRecordPrefix;

constexpr std::uint64_t kBackupFormatVersion = 2;
constexpr std::uint64_t kFormatVersionWithoutChecksum = 1;
constexpr std::string_view kSqliteSignature = "SQLite";
constexpr std::size_t kMaxEntriesPerWrite = 1000;
constexpr std::size_t kMaxBytesPerWrite = std::size_t{1} << 20U;
// The other keys describe running processes. The log would also hold faces that were replaced since.
constexpr std::array kCopiedPrefixes = {std::string_view("controller/"), kRecordPrefix,
                                        std::string_view("registry/lease/")};

void copy_prefix(const TransactionExecutor& execute, std::string_view prefix, const auto& on_entry) {
  // The stream records follow the faces, and a restore ends every stream.
  registry::KeyScanner scanner(
      prefix, {},
      prefix == kRecordPrefix ? registry::get_record_key(get_stream_record_id(CreatorId{0})) : "");
  while (!scanner.is_finished()) {
    const store::StoreResult result = execute({.reads = {scanner.get_range()}});
    std::ranges::for_each(result.ranges[0], on_entry);
    scanner.advance(result.ranges[0]);
  }
}

std::uint64_t extend_checksum(std::uint64_t checksum, const std::string& key, const std::string& value) {
  return XXH64(value.data(), value.size(), XXH64(key.data(), key.size(), checksum));
}

void add_history_entry(registry::RecordCipher& cipher, const std::string& key, const std::string& value,
                       registry::StoreHistory& history) {
  if (key == registry::get_head_key()) {
    std::string error;
    const std::optional<wire::LogPosition> position = registry::decode_head(cipher, {key, value}, error);
    history.head = position ? *position : throw std::runtime_error(error);
  } else if (!history.add_entry(key, value)) {
    throw std::runtime_error(fmt::format("the value of {} is malformed", key));
  }
}

// Returns the head of the backup at `path`, or revision 0 if the file is missing or is no backup.
wire::LogPosition read_backup_head(registry::RecordCipher& cipher, const std::filesystem::path& path) {
  registry::StoreHistory history;
  std::string signature;
  if (std::filesystem::is_regular_file(path)) {
    static_cast<void>(open_file(path, O_RDONLY));  // An unreadable file may be a backup.
    std::ifstream(path) >> std::setw(kSqliteSignature.size()) >> signature;
  }
  if (signature == kSqliteSignature) {
    const std::string key = registry::get_head_key();
    Database(path, Database::Access::kReadOnly)
        .execute("SELECT value FROM entries WHERE key = ? LIMIT 1", {key}, [&](const Database::Row& row) {
          add_history_entry(cipher, key, row.get_bytes(0), history);
        });
  }
  return history.head;
}

// Throws if the store lacks the content of `path`. Returns the revision of that backup.
std::uint64_t check_existing_backup(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                                    const std::filesystem::path& path) {
  std::string error;
  wire::LogPosition head;
  try {
    head = read_backup_head(cipher, path);
  } catch (const std::runtime_error& exception) {
    error = exception.what();
  }
  if (error.empty()) {
    const registry::StoreHistory history = read_store_history(execute, cipher);
    error = history.describe_missing_position(head);
    for (const wire::RestoreList::Restore& restore : history.restores.restores()) {
      if (restore.restored_revision() < head.revision() && head.revision() < restore.new_revision()) {
        error = fmt::format("it has revision {}, but the store was restored from revision {}",
                            head.revision(), restore.restored_revision());
      }
    }
  }
  if (!error.empty()) {
    throw std::runtime_error(fmt::format(
        "{} is kept, because it may have faces that the store lacks: {}; restore it, or move it away",
        path.string(), error));
  }
  return head.revision();
}

void require_position(const registry::StoreHistory& history, const wire::LogPosition& position) {
  if (!history.contains_position(position)) {
    throw std::runtime_error(history.describe_missing_position(position) + ", so no backup was written");
  }
}

void copy_store(const TransactionExecutor& execute, Database& database) {
  database.execute("PRAGMA journal_mode = OFF");
  database.execute("BEGIN");
  database.execute("CREATE TABLE entries (key, value)");
  database.execute("CREATE TABLE summary (format_version, entry_count, checksum)");
  std::uint64_t checksum = 0;
  std::uint64_t entry_count = 0;
  const auto insert_entry = [&](const store::StoreEntry& entry) {
    database.execute("INSERT INTO entries VALUES (?, ?)", {entry.key, entry.value});
    ++entry_count;
    checksum = extend_checksum(checksum, entry.key, entry.value);
  };
  // The head is read first, so every record is at least as recent.
  const store::StoreResult head = execute({.reads = {{.begin_key = registry::get_head_key()}}});
  std::ranges::for_each(head.ranges[0], insert_entry);
  for (const std::string_view prefix : kCopiedPrefixes) {
    copy_prefix(execute, prefix, insert_entry);
  }
  database.execute("INSERT INTO summary VALUES (?, ?, ?)", {kBackupFormatVersion, entry_count, checksum});
  database.execute("COMMIT");
}

}  // namespace

registry::StoreHistory read_store_history(const TransactionExecutor& execute,
                                          registry::RecordCipher& cipher) {
  registry::StoreHistory history;
  const auto add_entry = [&](const store::StoreEntry& entry) {
    add_history_entry(cipher, entry.key, entry.value, history);
  };
  const store::StoreResult head = execute({.reads = {{.begin_key = registry::get_head_key()}}});
  std::ranges::for_each(head.ranges[0], add_entry);
  copy_prefix(execute, registry::kHistoryPrefix, add_entry);
  return history;
}

BackupSummary write_backup(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                           const std::filesystem::path& path,
                           const std::vector<wire::LogPosition>& required_positions) {
  PartialFile file(path);
  {
    Database database(file.get_path());
    copy_store(execute, database);
  }
  BackupSummary summary = verify_backup(cipher, file.get_path());
  for (const wire::LogPosition& position : required_positions) {
    require_position(summary.history, position);
  }
  // The store may have been replaced during the copy.
  require_position(read_store_history(execute, cipher), summary.history.head);
  if (check_existing_backup(execute, cipher, path) > summary.history.head.revision()) {
    return verify_backup(cipher, path);  // A backup that started later has finished first.
  }
  file.replace_target();
  return summary;
}

BackupSummary verify_backup(registry::RecordCipher& cipher, const std::filesystem::path& path) {
  BackupSummary summary;
  read_backup(path, [&](const std::vector<store::StoreTransaction::Put>& entries) {
    for (const store::StoreTransaction::Put& entry : entries) {
      if (entry.key.starts_with(kRecordPrefix)) {
        wire::FaceRecord record = decode_face_record(cipher, entry.key, entry.value);
        if (CreatorId{record.creator_id()} == kOverridesRecordId) {
          summary.overrides = std::move(record);
        }
        ++summary.record_count;
      } else if (entry.key == registry::get_head_key() ||
                 std::ranges::any_of(kCopiedPrefixes, [&](std::string_view prefix) {
                   return entry.key.starts_with(prefix);
                 })) {
        add_history_entry(cipher, entry.key, entry.value, summary.history);
      } else {
        throw std::runtime_error(
            fmt::format("{} is damaged: it has the unknown key {:?}", path.string(), entry.key));
      }
    }
  });
  return summary;
}

void read_backup(const std::filesystem::path& path,
                 const std::function<void(std::vector<store::StoreTransaction::Put>)>& on_entries) {
  Database database(path);
  std::uint64_t format_version = 0;
  std::uint64_t expected_checksum = 0;
  database.execute("SELECT *, 0 FROM summary WHERE entry_count = (SELECT count() FROM entries)", {},
                   [&](const Database::Row& row) {
                     format_version = row.get_integer(0);
                     expected_checksum = row.get_integer(2);
                   });
  if (format_version != kBackupFormatVersion && format_version != kFormatVersionWithoutChecksum) {
    throw std::runtime_error(fmt::format("{} is not a complete backup of format {} or {}", path.string(),
                                         kFormatVersionWithoutChecksum, kBackupFormatVersion));
  }
  std::uint64_t checksum = 0;
  std::vector<store::StoreTransaction::Put> entries;
  std::size_t byte_count = 0;
  database.execute("SELECT key, value FROM entries", {}, [&](const Database::Row& row) {
    entries.push_back({row.get_bytes(0), row.get_bytes(1)});
    checksum = extend_checksum(checksum, entries.back().key, entries.back().value);
    byte_count += entries.back().value.size();
    if (entries.size() == kMaxEntriesPerWrite || byte_count >= kMaxBytesPerWrite) {
      on_entries(std::exchange(entries, {}));
      byte_count = 0;
    }
  });
  if (format_version == kBackupFormatVersion && checksum != expected_checksum) {
    throw std::runtime_error(fmt::format("{} is damaged: its checksum is {:016x}, expected {:016x}",
                                         path.string(), checksum, expected_checksum));
  }
  on_entries(std::move(entries));
}

wire::FaceRecord decode_face_record(registry::RecordCipher& cipher, const std::string& key,
                                    const std::string& value) {
  std::optional<wire::FaceRecord> record = registry::decode_value<wire::FaceRecord>(cipher, key, value);
  if (!record) {
    throw std::runtime_error(fmt::format("the record {} is damaged, or belongs to another face key", key));
  }
  return std::move(*record);
}

}  // namespace privacy_relay::backup
