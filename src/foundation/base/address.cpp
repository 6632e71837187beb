#include "foundation/base/address.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <stdexcept>

namespace privacy_relay {

HostPort parse_address(std::string_view address) {
  const std::size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) {
    host = host.substr(1, host.size() - 2);
  }
  const bool is_host_valid = !host.empty() && std::all_of(host.begin(), host.end(), [&](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '.' || byte == '-' || byte == '_' ||
           (has_brackets && byte == ':');
  });
  if (separator != std::string_view::npos && is_host_valid) {
    std::uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto result = std::from_chars(address.data() + separator + 1, end, port);
    if (result.ec == std::errc{} && result.ptr == end) {
      return {std::string(host), port};
    }
  }
  throw std::invalid_argument(
      fmt::format("invalid address {:?}: expected HOST:PORT with a port of at most 65535", address));
}

std::string format_address(const HostPort& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace privacy_relay
