#include "app/node/listen_address.h"

#include <fmt/format.h>

#include "foundation/net/socket.h"

namespace privacy_relay {

std::string find_loopback_name_error(const std::string& address) {
  const HostPort named = parse_address(address);
  if (parse_numeric_address(named) || named.host == "localhost") {
    return "";
  }
  const SocketAddress resolved = resolve_address(named);
  const bool is_loopback = resolved.generic.sa_family == AF_INET
                               ? ntohl(resolved.ipv4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET
                               : IN6_IS_ADDR_LOOPBACK(&resolved.ipv6.sin6_addr);
  return is_loopback
             ? fmt::format("{} resolves to {} on this host, a loopback address that no other host can reach",
                           address, format_socket_address(resolved))
             : "";
}

}  // namespace privacy_relay
