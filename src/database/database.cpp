#include "database/database.h"

#include <fmt/format.h>
#include <sqlite3.h>

#include <stdexcept>

#include "process/system_call.h"

namespace privacy_relay {
namespace {

constexpr int kLockTimeoutMilliseconds = 2000;

}  // namespace

std::uint64_t Database::Row::get_integer(int column) const {
  return static_cast<std::uint64_t>(sqlite3_column_int64(statement_, column));
}

std::string Database::Row::get_bytes(int column) const {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, bytes + sqlite3_column_bytes(statement_, column)};
}

Database::Database(std::filesystem::path path) : path_(std::move(path)), connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(path_.c_str(), &connection, SQLITE_OPEN_READWRITE, nullptr);
  connection_.reset(connection);
  check_result(result == SQLITE_OK);
  sqlite3_busy_timeout(connection, kLockTimeoutMilliseconds);
}

const std::filesystem::path& Database::create_file(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  static_cast<void>(open_file(path, O_WRONLY | O_CREAT));
  return path;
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
  if (!has_succeeded) {
    throw std::runtime_error(fmt::format("{}: {}", path_.string(), sqlite3_errmsg(connection_.get())));
  }
}

}  // namespace privacy_relay
