#include "foundation/config/table_reader.h"

#include <absl/strings/str_split.h>

#include <cmath>
#include <stdexcept>

namespace privacy_relay {

toml::table parse_toml(std::string_view text, const std::string& file_name) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw std::runtime_error(fmt::format("{}: the file is UTF-16; save it as UTF-8", file_name));
  }
  // toml++ recurses for each component of a dotted key, without a limit.
  constexpr std::ptrdiff_t kMaxDotsPerLine = 1024;
  std::size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++line_number;
    if (std::count(line.begin(), line.end(), '.') > kMaxDotsPerLine) {
      throw std::runtime_error(
          fmt::format("{}:{}: the line has more than {} dots", file_name, line_number, kMaxDotsPerLine));
    }
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description()));
  }
}

TableReader::TableReader(const toml::table& table, std::string file_name, std::string prefix)
    : table_(table), file_name_(std::move(file_name)), prefix_(std::move(prefix)) {}

std::optional<double> TableReader::read_number(std::string_view key, double minimum, double maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const std::optional<double> value = node->value<double>();
  check(node->is_number() && value && *value >= minimum && *value <= maximum, key,
        fmt::format("must be a number from {} to {}", minimum, maximum));
  return value;
}

std::optional<Duration> TableReader::read_duration(std::string_view key, double minimum, double maximum) {
  const std::optional<double> value = read_number(key, minimum, maximum);
  if (!value) {
    return std::nullopt;
  }
  return Duration(std::llround(*value * (key.ends_with("_ms") ? 1e6 : 1e9)));
}

std::optional<bool> TableReader::read_boolean(std::string_view key) {
  const toml::node* node = find_node(key);
  check(node == nullptr || node->is_boolean(), key, "must be true or false");
  return node == nullptr ? std::nullopt : node->value<bool>();
}

std::optional<std::string> TableReader::read_string(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  std::optional<std::string> value = node->value_exact<std::string>();
  check(value && value->find('\0') == std::string::npos, key, "must be a string without NUL characters");
  return value;
}

std::optional<std::vector<std::string>> TableReader::read_strings(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  check(node->is_array() && node->is_homogeneous(toml::node_type::string), key,
        "must be an array of at least one string");
  std::vector<std::string> values;
  for (const toml::node& element : *node->as_array()) {
    values.push_back(element.as_string()->get());
  }
  return values;
}

TableReader TableReader::read_table(std::string_view key) {
  static const toml::table empty_table;
  const toml::node* node = find_node(key);
  check(node == nullptr || node->is_table(), key, fmt::format("must be a table, written [{}]", key));
  return {node != nullptr ? *node->as_table() : empty_table, file_name_, fmt::format("{}.", key)};
}

std::vector<TableReader> TableReader::read_tables(std::string_view key) {
  std::vector<TableReader> readers;
  if (const toml::node* node = find_node(key)) {
    check(node->is_array_of_tables() || (node->is_array() && node->as_array()->empty()), key,
          fmt::format("must be an array of tables, written [[{}]]", key));
    for (const toml::node& element : *node->as_array()) {
      readers.emplace_back(*element.as_table(), file_name_, fmt::format("{}[{}].", key, readers.size()));
    }
  }
  return readers;
}

void TableReader::finish(const std::vector<std::string_view>& required_keys) const {
  for (const auto& [key, node] : table_) {
    if (!known_keys_.contains(key.str())) {
      throw std::runtime_error(fmt::format("{}:{}: unknown key {:?}; expected one of {}", file_name_,
                                           key.source().begin.line, prefix_ + std::string(key.str()),
                                           fmt::join(known_keys_, ", ")));
    }
  }
  for (const std::string_view key : required_keys) {
    check(has_key(key), key, "is required");
  }
}

void TableReader::fail(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_.at_path(key).node();
  const auto line = (node == nullptr ? table_.source() : node->source()).begin.line;
  throw std::runtime_error(fmt::format("{}:{}: {}{} {}", file_name_, line, prefix_, key, problem));
}

void TableReader::check(bool is_valid, std::string_view key, std::string_view problem) const {
  if (!is_valid) {
    fail(key, problem);
  }
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_.get(key);
}

}  // namespace privacy_relay
