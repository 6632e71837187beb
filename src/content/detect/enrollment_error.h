#pragma once

#include <optional>
#include <stdexcept>
#include <string>

namespace privacy_relay {

// A photograph is refused because of its content.
struct EnrollmentError : std::runtime_error {
  EnrollmentError(const char* cause_name, const std::string& description,
                  std::optional<std::size_t> index = std::nullopt)
      : std::runtime_error(description), cause(cause_name), photograph_index(index) {}

  const char* cause;  // A literal; one of the schema Refusal in docs/openapi.yaml.
  std::optional<std::size_t> photograph_index;
};

}  // namespace privacy_relay
