#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>

struct sqlite3;
struct sqlite3_stmt;

namespace privacy_relay {

class DamagedDatabaseError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One SQLite file. Methods throw std::runtime_error with its path and SQLite's message.
class Database {
 public:
  // SQLite's integers are signed, so SQL orders values from 2^63 on before the others.
  using Parameter = std::variant<std::uint64_t, std::string_view>;

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    [[nodiscard]] std::uint64_t get_integer(int column) const;
    [[nodiscard]] std::string get_bytes(int column) const;

   private:
    sqlite3_stmt* statement_;
  };

  // kReadOnly creates and modifies no file, and reads the write-ahead log too.
  enum class Access : std::uint8_t { kReadWrite, kReadOnly };

  // The file must exist; an empty one is an empty database.
  explicit Database(std::filesystem::path path, Access access = Access::kReadWrite);
  // Creates the file, with mode 0600, and its directory if they are missing. Returns `path`.
  static const std::filesystem::path& create_file(const std::filesystem::path& path);
  // Renames a closed database and its write-ahead log to STEM.damaged-TIME.EXTENSION. Returns the new path.
  static std::filesystem::path rename_damaged_file(const std::filesystem::path& path);
  // Makes the commits of an open database in WAL mode durable. Any thread may call it.
  static void sync_log(const std::filesystem::path& path);

  // `sql` is one statement.
  void execute(const std::string& sql, std::initializer_list<Parameter> parameters = {},
               const std::function<void(const Row&)>& on_row = {});

 private:
  void check_result(bool has_succeeded) const;

  std::filesystem::path path_;
  bool is_file_writable_ = false;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string, std::shared_ptr<sqlite3_stmt>> statements_;
};

}  // namespace privacy_relay
