#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

// Throws std::runtime_error that names the file and line.
[[nodiscard]] toml::table parse_toml(std::string_view text, const std::string& file_name);

// Reads the keys of one TOML table, which must outlive it. An absent key is nullopt. Every error is a
// std::runtime_error that names the file, line and key.
class TableReader {
 public:
  // `prefix` is the table's name with a trailing dot, or empty for the root.
  TableReader(const toml::table& table, std::string file_name, std::string prefix = "");

  [[nodiscard]] bool has_key(std::string_view key) const { return table_.contains(key); }
  std::optional<double> read_number(std::string_view key, double minimum, double maximum);
  std::optional<bool> read_boolean(std::string_view key);
  std::optional<std::string> read_string(std::string_view key);
  std::optional<std::vector<std::string>> read_strings(std::string_view key);
  // The suffix of `key`, _s or _ms, gives the unit of the value and of its limits.
  std::optional<Duration> read_duration(std::string_view key, double minimum, double maximum);

  template <typename Integer>
  std::optional<Integer> read_integer(std::string_view key, Integer minimum, Integer maximum) {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      return std::nullopt;
    }
    const std::optional<std::int64_t> value = node->value_exact<std::int64_t>();
    if (!value || std::cmp_less(*value, minimum) || std::cmp_greater(*value, maximum)) {
      fail(key, fmt::format("must be an integer from {} to {}", minimum, maximum));
    }
    return static_cast<Integer>(*value);
  }

  // Returns the index of the value in `names`.
  template <typename Index>
  std::optional<Index> read_choice(std::string_view key, std::span<const std::string_view> names) {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      return std::nullopt;
    }
    const auto match = std::find(names.begin(), names.end(), node->value_or(std::string_view()));
    check(match != names.end(), key, fmt::format("must be one of: {}", fmt::join(names, ", ")));
    return static_cast<Index>(match - names.begin());
  }

  // An absent table is empty.
  TableReader read_table(std::string_view key);
  std::vector<TableReader> read_tables(std::string_view key);

  // Call it after every key was read. It reports an unknown key before a missing one, because a misspelled
  // key is both.
  void finish(const std::vector<std::string_view>& required_keys = {}) const;
  // `key` may be a path such as "worker.slot_count".
  [[noreturn]] void fail(std::string_view key, std::string_view problem) const;
  void check(bool is_valid, std::string_view key, std::string_view problem) const;

 private:
  [[nodiscard]] const toml::node* find_node(std::string_view key);

  const toml::table& table_;
  std::string file_name_;
  std::string prefix_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace privacy_relay
