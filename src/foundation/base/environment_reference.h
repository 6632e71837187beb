#pragma once

#include <cstdlib>
#include <stdexcept>
#include <string>
#include <string_view>

namespace privacy_relay {

// Returns the environment variable NAME if `argument` is "env:NAME", and otherwise `argument`. Every user of
// a host can read a command line, but not an environment. Throws std::invalid_argument if NAME has no value.
[[nodiscard]] inline std::string resolve_environment_reference(const std::string& argument) {
  constexpr std::string_view kPrefix = "env:";
  if (!argument.starts_with(kPrefix)) {
    return argument;
  }
  const std::string name = argument.substr(kPrefix.size());
  const char* value = std::getenv(name.c_str());
  if (value == nullptr || *value == 0) {
    throw std::invalid_argument("the environment variable " + name + " is empty or not set");
  }
  return value;
}

}  // namespace privacy_relay
