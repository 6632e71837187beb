#include "foundation/database/database.h"

#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>

#include <chrono>

#include "foundation/process/system_call.h"

namespace privacy_relay {
namespace {

constexpr int kLockTimeoutMilliseconds = 2000;

bool has_file(const std::filesystem::path& path, const char* suffix) {
  return std::filesystem::exists(path.string() + suffix);
}

// SQLITE_OPEN_READONLY alone creates a missing -wal or -shm file, and writes to the latter.
std::string make_read_only_uri(const std::filesystem::path& path) {
  std::string uri = "file:";
  for (const char character : path.string()) {
    uri += fmt::format("%{:02x}", static_cast<unsigned char>(character));
  }
  if (!has_file(path, "-wal")) {
    return uri + "?immutable=1";
  }
  return uri + (has_file(path, "-shm") ? "?readonly_shm=1" : "?vfs=unix-none");
}

}  // namespace

std::uint64_t Database::Row::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_, column));
}

std::string Database::Row::get_bytes(int column) const {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, bytes + sqlite3_column_bytes(statement_, column)};
}

Database::Database(std::filesystem::path path, Access access)
    : path_(std::move(path)), connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = access == Access::kReadOnly
                         ? sqlite3_open_v2(make_read_only_uri(path_).c_str(), &connection,
                                           SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr)
                         : sqlite3_open_v2(path_.c_str(), &connection, SQLITE_OPEN_READWRITE, nullptr);
  connection_.reset(connection);
  check_result(result == SQLITE_OK);
  is_file_writable_ = sqlite3_db_readonly(connection, "main") == 0;  // SQLite has not read the header yet.
  sqlite3_busy_timeout(connection, kLockTimeoutMilliseconds);
  if (access == Access::kReadOnly && !has_file(path_, "-shm")) {
    sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    execute("PRAGMA locking_mode = EXCLUSIVE");  // Keeps the index of the write-ahead log in memory.
  }
}

const std::filesystem::path& Database::create_file(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  static_cast<void>(open_file(path, O_WRONLY | O_CREAT));
  return path;
}

std::filesystem::path Database::rename_damaged_file(const std::filesystem::path& path) {
  std::filesystem::path new_path = path;
  new_path.replace_extension(fmt::format(".damaged-{}{}",
                                         std::chrono::system_clock::now().time_since_epoch().count(),
                                         path.extension().string()));
  for (const char* suffix : {"-wal", "-shm", ""}) {
    if (has_file(path, suffix)) {
      std::filesystem::rename(path.string() + suffix, new_path.string() + suffix);
    }
  }
  return new_path;
}

// SQLite holds no POSIX lock on the -wal file, so closing this descriptor releases none.
void Database::sync_log(const std::filesystem::path& path) {
  const auto log = open_file(path.string() + "-wal", O_RDONLY);
  if (fdatasync(log.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "fdatasync of the write-ahead log");
  }
}

void Database::execute(const std::string& sql, std::initializer_list<Parameter> parameters,
                       const std::function<void(const Row&)>& on_row) {
  std::shared_ptr<sqlite3_stmt>& cached_statement = statements_[sql];
  if (!cached_statement) {
    sqlite3_stmt* prepared = nullptr;
    check_result(sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &prepared, nullptr) == SQLITE_OK);
    cached_statement.reset(prepared, sqlite3_finalize);
  }
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement(cached_statement.get(),
                                                                        sqlite3_reset);
  int index = 0;
  for (const Parameter& parameter : parameters) {
    const auto* bytes = std::get_if<std::string_view>(&parameter);
    check_result(
        SQLITE_OK ==
        (bytes != nullptr
             ? sqlite3_bind_blob64(statement.get(), ++index, bytes->data(), bytes->size(), SQLITE_STATIC)
             : sqlite3_bind_int64(statement.get(), ++index,
                                  static_cast<std::int64_t>(std::get<std::uint64_t>(parameter)))));
  }
  int result = 0;
  while ((result = sqlite3_step(statement.get())) == SQLITE_ROW) {
    if (on_row) {
      on_row(Row(statement.get()));
    }
  }
  check_result(result == SQLITE_DONE);
}

void Database::check_result(bool has_succeeded) const {
  if (has_succeeded) {
    return;
  }
  const int code = sqlite3_errcode(connection_.get());
  const std::string message = fmt::format("{}: {}", path_.string(), sqlite3_errmsg(connection_.get()));
  // These are SQLite's results for an invalid write version and an invalid schema format in the header.
  const bool has_damaged_header =
      (is_file_writable_ && sqlite3_extended_errcode(connection_.get()) == SQLITE_READONLY &&
       sqlite3_db_readonly(connection_.get(), "main") == 1) ||
      message.ends_with("unsupported file format");
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || has_damaged_header) {
    throw DamagedDatabaseError(message);
  }
  throw std::runtime_error(message);
}

}  // namespace privacy_relay
