#pragma once

#include <string>

namespace privacy_relay {

// Returns an error if the host of `address` is a name, other than localhost, that resolves to loopback, and
// otherwise an empty string. Debian maps a host's own name to 127.0.1.1, where no other host could connect.
[[nodiscard]] std::string find_loopback_name_error(const std::string& address);

}  // namespace privacy_relay
