#pragma once

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "app/conformance/conformance.h"
#include "content/frame/frame.h"

namespace privacy_relay {

// From the smallest frame to the largest.
inline constexpr auto kCheckedDimensions =
    std::to_array<Dimensions>({{1, 1}, {2, 1}, {1, 9}, {7, 7}, {80, 45}, {128, 128}});

// Ends the running check as failed unless `condition` holds.
template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) {
    throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

[[nodiscard]] inline CheckResult run_check(const std::string& name, const std::function<void()>& check) {
  try {
    check();
    return {name, {}};
  } catch (const std::runtime_error& error) {
    return {name, error.what()};
  }
}

[[nodiscard]] inline bool are_equal(const Buffer& first, const Buffer& second) {
  return to_string_view(first.view()) == to_string_view(second.view());
}

}  // namespace privacy_relay
