// Non-blocking TCP sockets.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "base/address.h"
#include "base/file_descriptor.h"
#include "base/types.h"

namespace privacy_relay {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// Returns nullopt unless the host is an IP address.
[[nodiscard]] std::optional<SocketAddress> parse_numeric_address(const HostPort& address);
// Blocks. Prefers IPv4, so that both ends choose the same address. Throws std::runtime_error on failure.
[[nodiscard]] SocketAddress resolve_address(const HostPort& address);
[[nodiscard]] std::string format_socket_address(const SocketAddress& address);

// Both throw std::runtime_error. Accepted sockets inherit the options of the listening socket.
[[nodiscard]] FileDescriptor create_listening_socket(const std::string& address);
[[nodiscard]] FileDescriptor start_connecting(const SocketAddress& address);

struct ReceiveResult {
  ssize_t size = 0;  // As recv() returns it; errno is set if it is negative.
  // When the kernel received the last segment of the read, on CLOCK_REALTIME. The kernel starts to stamp
  // packets shortly after the first socket of the host has asked for it.
  std::optional<Duration> timestamp;
};
[[nodiscard]] ReceiveResult receive_bytes(const FileDescriptor& socket, MutableByteView destination);

// Returns the result of a connection attempt as an errno value.
[[nodiscard]] int get_socket_error(const FileDescriptor& socket);
[[nodiscard]] std::size_t count_unacknowledged_bytes(const FileDescriptor& socket);
// Closing the socket resets the connection and discards its send queue. So does output that stays
// unacknowledged for `timeout`.
void enable_abortive_close(const FileDescriptor& socket, Duration timeout);
// Fault injection: while set, the kernel drops every packet that arrives for the socket.
void set_dropping_packets(const FileDescriptor& socket, bool is_dropping);

}  // namespace privacy_relay
