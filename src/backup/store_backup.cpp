#include "backup/store_backup.h"

#include <fmt/format.h>

#include <stdexcept>

#include "database/database.h"
#include "process/system_call.h"
#include "registry/store_format.h"

namespace privacy_relay::backup {
namespace {

constexpr std::uint64_t kBackupFormatVersion = 1;
constexpr std::int64_t kEntriesPerRead = 500;
constexpr std::size_t kMaxEntriesPerWrite = 1000;
constexpr std::size_t kMaxBytesPerWrite = std::size_t{1} << 20U;
constexpr std::string_view kRecordPrefix = "registry/0/face/";
// The other keys describe running processes. The log would also hold faces that were replaced since.
constexpr std::array kCopiedPrefixes = {std::string_view("controller/"), kRecordPrefix,
                                        std::string_view("registry/lease/")};

// The pages are read at different revisions, so that no compaction can interrupt a long copy.
void copy_prefix(const TransactionExecutor& execute, std::string_view prefix, const auto& on_entry) {
  store::StoreRange range{
      .begin_key = std::string(prefix), .end_key = std::string(prefix), .limit = kEntriesPerRead};
  ++range.end_key.back();
  while (true) {
    const store::StoreResult result = execute({.reads = {range}});
    for (const store::StoreEntry& entry : result.ranges[0]) {
      on_entry(entry);
    }
    if (std::ssize(result.ranges[0]) < kEntriesPerRead) {
      return;
    }
    range.begin_key = result.ranges[0].back().key + '\0';
  }
}

void copy_store(const TransactionExecutor& execute, Database& database) {
  database.execute("PRAGMA journal_mode = OFF");
  database.execute("BEGIN");
  database.execute("CREATE TABLE entries (key, value)");
  database.execute("CREATE TABLE summary (format_version, entry_count)");
  std::uint64_t entry_count = 0;
  const auto insert_entry = [&](const store::StoreEntry& entry) {
    database.execute("INSERT INTO entries VALUES (?, ?)", {entry.key, entry.value});
    ++entry_count;
  };
  // The head is read first, so every record is at least as recent.
  const store::StoreResult head = execute({.reads = {{.begin_key = registry::get_head_key()}}});
  std::ranges::for_each(head.ranges[0], insert_entry);
  for (const std::string_view prefix : kCopiedPrefixes) {
    copy_prefix(execute, prefix, insert_entry);
  }
  database.execute("INSERT INTO summary VALUES (?, ?)", {kBackupFormatVersion, entry_count});
  database.execute("COMMIT");
}

}  // namespace

BackupSummary write_backup(const TransactionExecutor& execute, registry::RecordCipher& cipher,
                           const std::filesystem::path& path) {
  const std::filesystem::path partial_path = fmt::format("{}.{}.partial", path.string(), getpid());
  static_cast<void>(open_file(partial_path, O_WRONLY | O_CREAT | O_EXCL));
  try {
    {
      Database database(partial_path);
      copy_store(execute, database);
    }
    const BackupSummary summary = verify_backup(cipher, partial_path);
    std::filesystem::rename(partial_path, path);
    const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
    check_system_call(fsync(open_file(directory, O_RDONLY).get()), "fsync " + directory.string());
    return summary;
  } catch (...) {
    std::filesystem::remove(partial_path);
    throw;
  }
}

BackupSummary verify_backup(registry::RecordCipher& cipher, const std::filesystem::path& path) {
  BackupSummary summary;
  read_backup(path, [&](const std::vector<store::StoreTransaction::Put>& entries) {
    for (const auto& [key, value] : entries) {
      if (key == registry::get_head_key()) {
        summary.revision = decode_head_revision(cipher, value);
      } else if (key.starts_with(kRecordPrefix)) {
        static_cast<void>(decode_face_record(cipher, key, value));
        ++summary.record_count;
      }
    }
  });
  return summary;
}

void read_backup(const std::filesystem::path& path,
                 const std::function<void(std::vector<store::StoreTransaction::Put>)>& on_entries) {
  Database database(path);
  bool is_complete = false;
  database.execute(
      "SELECT 1 FROM summary WHERE format_version = ? AND entry_count = (SELECT count() FROM entries)",
      {kBackupFormatVersion}, [&is_complete](const Database::Row&) { is_complete = true; });
  if (!is_complete) {
    throw std::runtime_error(
        fmt::format("{} is not a complete backup of format {}", path.string(), kBackupFormatVersion));
  }
  std::vector<store::StoreTransaction::Put> entries;
  std::size_t byte_count = 0;
  database.execute("SELECT key, value FROM entries", {}, [&](const Database::Row& row) {
    entries.push_back({row.get_bytes(0), row.get_bytes(1)});
    byte_count += entries.back().value.size();
    if (entries.size() == kMaxEntriesPerWrite || byte_count >= kMaxBytesPerWrite) {
      on_entries(std::exchange(entries, {}));
      byte_count = 0;
    }
  });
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

std::uint64_t decode_head_revision(registry::RecordCipher& cipher, const std::string& value) {
  std::string error;
  const std::optional<wire::LogPosition> position =
      registry::decode_head(cipher, {registry::get_head_key(), value}, error);
  if (!position) {
    throw std::runtime_error(error);
  }
  return position->revision();
}

}  // namespace privacy_relay::backup
