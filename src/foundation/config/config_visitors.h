// The two visitors of the key list in config.cpp, so that reading and writing cannot disagree.
#pragma once

#include <filesystem>

#include "foundation/base/address.h"
#include "foundation/base/shard.h"
#include "foundation/config/table_reader.h"

namespace privacy_relay {

// An absent key leaves its target unchanged.
class ConfigReader {
 public:
  // Relative paths are resolved against `directory`.
  ConfigReader(TableReader table, std::filesystem::path directory)
      : table_(std::move(table)), directory_(std::move(directory)) {}

  template <typename Number>
  void visit_number(std::string_view key, Number& target, double minimum, double maximum) {
    if constexpr (std::is_integral_v<Number>) {
      target = table_.read_integer(key, static_cast<Number>(minimum), static_cast<Number>(maximum))
                   .value_or(target);
    } else {
      target = table_.read_number(key, minimum, maximum).value_or(target);
    }
  }
  // The key is required. `key` must outlive the reader.
  void visit_cell_id(std::string_view key, CellId& target) {
    required_keys_.push_back(key);
    target = CellId{table_.read_integer<std::uint32_t>(key, 1, kMaxCellCount - 1).value_or(0)};
  }
  void visit_milliseconds(std::string_view key, Duration& target, double minimum, double maximum) {
    target = table_.read_duration(key, minimum, maximum).value_or(target);
  }
  void visit_boolean(std::string_view key, bool& target) {
    target = table_.read_boolean(key).value_or(target);
  }
  void visit_string(std::string_view key, std::string& target) {
    target = table_.read_string(key).value_or(target);
  }
  // `names` has the name of each enumerator, in order.
  template <typename Enum>
  void visit_choice(std::string_view key, Enum& target, std::span<const std::string_view> names) {
    target = table_.read_choice<Enum>(key, names).value_or(target);
  }
  void visit_strings(std::string_view key, std::vector<std::string>& target) {
    target = table_.read_strings(key).value_or(target);
  }
  // An empty path stays empty.
  void visit_path(std::string_view key, std::filesystem::path& target) {
    const std::string text = table_.read_string(key).value_or(target);
    target = text.empty() ? std::filesystem::path() : directory_ / text;
  }
  // The key is required. `key` must outlive the reader.
  void visit_address(std::string_view key, std::string& target) {
    required_keys_.push_back(key);
    visit_string(key, target);
    try {
      if (table_.has_key(key)) {
        const HostPort address = parse_address(target);
        table_.check(
            address.port != 0 && address.host != "0.0.0.0" && address.host != "::", key,
            "must be an address that other nodes can connect to; use --bind to listen on all interfaces");
      }
    } catch (const std::invalid_argument& error) {
      table_.fail(key, fmt::format("has an {}", error.what()));
    }
  }
  void visit_table(std::string_view key, const auto& visit_keys) {
    ConfigReader reader(table_.read_table(key), directory_);
    visit_keys(reader);
    reader.finish();
  }
  void visit_tables(std::string_view key, auto& entries, const auto& visit_keys) {
    for (TableReader& table : table_.read_tables(key)) {
      ConfigReader reader(std::move(table), directory_);
      visit_keys(reader, entries.emplace_back());
      reader.finish();
    }
  }
  void finish() const { table_.finish(required_keys_); }

 private:
  TableReader table_;
  std::filesystem::path directory_;
  std::vector<std::string_view> required_keys_;
};

class ConfigWriter {
 public:
  template <typename Number>
  void visit_number(const std::string& key, Number value, double /*minimum*/, double /*maximum*/) {
    table.insert(key,
                 static_cast<std::conditional_t<std::is_integral_v<Number>, std::int64_t, double>>(value));
  }
  void visit_cell_id(const std::string& key, CellId value) { table.insert(key, to_integer(value)); }
  void visit_milliseconds(const std::string& key, Duration value, double /*minimum*/, double /*maximum*/) {
    table.insert(key, std::chrono::duration<double, std::milli>(value).count());
  }
  void visit_boolean(const std::string& key, bool value) { table.insert(key, value); }
  void visit_string(const std::string& key, const std::string& value) { table.insert(key, value); }
  void visit_choice(const std::string& key, auto value, std::span<const std::string_view> names) {
    table.insert(key, names[to_integer(value)]);
  }
  void visit_path(const std::string& key, const std::filesystem::path& value) { visit_string(key, value); }
  void visit_address(const std::string& key, const std::string& value) { visit_string(key, value); }
  void visit_strings(const std::string& key, const std::vector<std::string>& values) {
    // The reader refuses an empty array.
    if (!values.empty()) {
      toml::array array;
      array.insert(array.end(), values.begin(), values.end());
      table.insert(key, std::move(array));
    }
  }
  void visit_table(const std::string& key, const auto& visit_keys) {
    ConfigWriter writer;
    visit_keys(writer);
    table.insert(key, std::move(writer.table));
  }
  void visit_tables(const std::string& key, const auto& entries, const auto& visit_keys) {
    toml::array array;
    for (const auto& entry : entries) {
      ConfigWriter writer;
      visit_keys(writer, entry);
      array.push_back(std::move(writer.table));
    }
    if (!array.empty()) {
      table.insert(key, std::move(array));
    }
  }

  toml::table table;
};

}  // namespace privacy_relay
