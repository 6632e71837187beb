// Non-blocking TCP sockets.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "foundation/base/address.h"
#include "foundation/base/file_descriptor.h"
#include "foundation/base/types.h"

namespace privacy_relay {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// Returns nullopt unless the host is an IP address.
[[nodiscard]] std::optional<SocketAddress> parse_numeric_address(const HostPort& address);
// Blocks. Returns at least one address, or throws std::runtime_error. The families alternate, starting with
// IPv4, so that a client first tries the address to which a listener of that name is bound.
[[nodiscard]] std::vector<SocketAddress> resolve_addresses(const HostPort& address);
// The address to which a listener is bound.
[[nodiscard]] inline SocketAddress resolve_address(const HostPort& address) {
  return resolve_addresses(address).front();
}
[[nodiscard]] std::string format_socket_address(const SocketAddress& address);

// Both throw std::runtime_error. Accepted sockets inherit the options of the listening socket.
[[nodiscard]] FileDescriptor create_listening_socket(const std::string& address);
[[nodiscard]] FileDescriptor start_connecting(const SocketAddress& address,
                                              const std::optional<SocketAddress>& source = std::nullopt);

struct ReceiveResult {
  ssize_t size = 0;  // As recv() returns it; errno is set if it is negative.
  // When the kernel received the last segment of the read, on CLOCK_REALTIME. The kernel starts to stamp
  // packets shortly after the first socket of the host has asked for it.
  std::optional<Duration> timestamp;
};
[[nodiscard]] ReceiveResult receive_bytes(const FileDescriptor& socket, MutableByteView destination);

// Returns the result of a connection attempt as an errno value.
[[nodiscard]] int get_socket_error(const FileDescriptor& socket);
// True after the peer's FIN or reset, also if unread input precedes it.
[[nodiscard]] bool has_peer_closed(const FileDescriptor& socket);
// Since the last data arrived, or else since the TCP connection was established.
[[nodiscard]] Duration get_input_age(const FileDescriptor& socket);
[[nodiscard]] std::size_t count_unacknowledged_bytes(const FileDescriptor& socket);
// Closing the socket resets the connection and discards its send queue. So does output that stays
// unacknowledged for `timeout`.
void enable_abortive_close(const FileDescriptor& socket, Duration timeout);
// The kernel accepts no output while `byte_count` bytes wait for the peer's window. Zero removes the limit.
void limit_unsent_bytes(const FileDescriptor& socket, int byte_count);
// Fault injection: while set, the kernel drops every packet that arrives for the socket.
void set_dropping_packets(const FileDescriptor& socket, bool is_dropping);

}  // namespace privacy_relay
