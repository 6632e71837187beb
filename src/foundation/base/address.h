#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace privacy_relay {

struct HostPort {
  std::string host;  // A DNS name or an IP address, without brackets.
  std::uint16_t port = 0;
};

// Parses "host:port" or "[ipv6]:port". Throws std::invalid_argument that names `address`.
[[nodiscard]] HostPort parse_address(std::string_view address);
[[nodiscard]] std::string format_address(const HostPort& address);

}  // namespace privacy_relay
