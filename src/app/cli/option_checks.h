// CLI11 reads "010" as octal, "-1" as the largest unsigned number, and "" as 0 or as the option's absence.
#pragma once

#include <CLI/CLI.hpp>
#include <regex>
#include <set>
#include <string>

namespace privacy_relay {

// Refuses a value that does not match `pattern`, and replaces it with the pattern's two groups.
[[nodiscard]] inline CLI::Validator create_number_validator(const char* pattern, const char* description) {
  const auto normalize_value = [pattern, description](std::string& value) {
    constexpr std::size_t kMaxValueBytes = 100;  // std::regex recurses for each character.
    std::smatch match;
    if (value.size() > kMaxValueBytes || !std::regex_match(value, match, std::regex(pattern))) {
      return "Value " + (value.empty() ? "''" : value) + " is not " + description;
    }
    value = match.str(1) + match.str(2);
    return std::string();
  };
  return {normalize_value, ""};
}

// Applies to every option of `command` and its subcommands. It recognizes a number by its default type name.
inline void add_value_checks(CLI::App& command) {
  // For these, an empty value is the documented default.
  static const std::set<std::string> kOptionalNames = {"--zone", "--failure-domain", "--deployment-id"};
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0) {
      continue;
    }
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("UINT")) {
      option->transform(create_number_validator(R"((\+?)0*(\d+))", "a decimal integer of at least 0"));
    } else if (type_name.starts_with("INT")) {
      option->transform(create_number_validator(R"(([-+]?)0*(\d+))", "a decimal integer"));
    } else if (type_name.starts_with("FLOAT")) {
      option->transform(
          create_number_validator(R"(([-+]?)([\d.]+(?:[eE][-+]?\d{1,2})?))", "a decimal number"));
    } else if (!kOptionalNames.contains(option->get_name())) {
      option->transform(CLI::Validator(
          [](const std::string& value) { return value.empty() ? "the value is empty" : ""; }, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_value_checks(*subcommand);
  }
}

}  // namespace privacy_relay
