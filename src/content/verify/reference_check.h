#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "foundation/config/config.h"

namespace privacy_relay::verify {

// Returns why the transforms of `config` cannot tell persons apart by `reference`, if that is known.
[[nodiscard]] std::optional<std::string> find_reference_format_error(const Config& config,
                                                                     std::string_view reference);

}  // namespace privacy_relay::verify
