#include "foundation/net/socket.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <system_error>

#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

// These only reclaim connections whose peer has vanished. Failover has its own, much shorter, timeouts.
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kUserTimeoutMilliseconds = 30'000;
// The kernel reduces it to net.core.somaxconn.
constexpr int kListenBacklog = 65'535;

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof(value)) != 0) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot set socket option {}", name));
  }
}

FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor result(socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) {
    throw std::system_error(errno, std::generic_category(), "cannot create a socket");
  }
  // On an outgoing socket, it keeps the ephemeral port from blocking a listener that restarts on that port.
  set_option(result, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  // The same software timestamps as SO_TIMESTAMPING, which user-mode emulators lack.
  set_option(result, SOL_SOCKET, SO_TIMESTAMP, 1);
  set_option(result, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(result, IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds);
  return result;
}

}  // namespace

std::optional<SocketAddress> parse_numeric_address(const HostPort& address) {
  SocketAddress result{};
  if (inet_pton(AF_INET, address.host.c_str(), &result.ipv4.sin_addr) == 1) {
    result.ipv4.sin_family = AF_INET;
    result.ipv4.sin_port = htons(address.port);
  } else if (inet_pton(AF_INET6, address.host.c_str(), &result.ipv6.sin6_addr) == 1) {
    result.ipv6.sin6_family = AF_INET6;
    result.ipv6.sin6_port = htons(address.port);
  } else {
    return std::nullopt;
  }
  return result;
}

std::vector<SocketAddress> resolve_addresses(const HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int status = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &first);
  if (status != 0) {
    throw std::runtime_error(fmt::format("cannot resolve {}: {}", address.host, gai_strerror(status)));
  }
  const Owned<addrinfo, freeaddrinfo> entries(first);
  std::array<std::vector<SocketAddress>, 2> families;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(&families.at(entry->ai_family == AF_INET ? 0 : 1).emplace_back(), entry->ai_addr,
                entry->ai_addrlen);
  }
  std::vector<SocketAddress> result;
  for (std::size_t index = 0; index < std::max(families[0].size(), families[1].size()); ++index) {
    for (const auto& family : families) {
      if (index < family.size()) {
        result.push_back(family[index]);
      }
    }
  }
  return result;
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (address.generic.sa_family == AF_INET) {
    inet_ntop(AF_INET, &address.ipv4.sin_addr, host.data(), host.size());
    return format_address({host.data(), ntohs(address.ipv4.sin_port)});
  }
  inet_ntop(AF_INET6, &address.ipv6.sin6_addr, host.data(), host.size());
  return format_address({host.data(), ntohs(address.ipv6.sin6_port)});
}

FileDescriptor create_listening_socket(const std::string& address) {
  const SocketAddress resolved = resolve_address(parse_address(address));
  FileDescriptor socket = create_socket(resolved);
  if (bind(socket.get(), &resolved.generic, sizeof(resolved)) != 0 ||
      listen(socket.get(), kListenBacklog) != 0) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot listen on {}", address));
  }
  return socket;
}

FileDescriptor start_connecting(const SocketAddress& address, const std::optional<SocketAddress>& source) {
  FileDescriptor socket = create_socket(address);
  if (source) {
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(socket.get(), &source->generic, sizeof(*source)) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot bind the source address");
    }
  }
  // The ClientHello then acknowledges the SYN, and the Finished message the server's flight.
  set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
  if (connect(socket.get(), &address.generic, sizeof(address)) != 0 && errno != EINPROGRESS) {
    throw std::system_error(errno, std::generic_category(), "cannot connect");
  }
  return socket;
}

ReceiveResult receive_bytes(const FileDescriptor& socket, MutableByteView destination) {
  iovec vector{.iov_base = destination.data(), .iov_len = destination.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  ReceiveResult result{.size = recvmsg(socket.get(), &header, 0)};
  const cmsghdr* entry = result.size > 0 ? CMSG_FIRSTHDR(&header) : nullptr;
  if (entry != nullptr && entry->cmsg_level == SOL_SOCKET && entry->cmsg_type == SCM_TIMESTAMP) {
    timeval time{};
    std::memcpy(&time, CMSG_DATA(entry), sizeof(time));
    result.timestamp = std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
  }
  return result;
}

int get_socket_error(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 ? error_number : errno;
}

bool has_peer_closed(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&entry, 1, 0) > 0;
}

Duration get_input_age(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

std::size_t count_unacknowledged_bytes(const FileDescriptor& socket) {
  int byte_count = 0;
  return ioctl(socket.get(), SIOCOUTQ, &byte_count) == 0 ? static_cast<std::size_t>(byte_count) : 0;
}

void enable_abortive_close(const FileDescriptor& socket, Duration timeout) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

void limit_unsent_bytes(const FileDescriptor& socket, int byte_count) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, byte_count);
}

void set_dropping_packets(const FileDescriptor& socket, bool is_dropping) {
  // The program's result is the number of bytes to keep.
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = is_dropping ? 0 : UINT32_MAX};
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{.len = 1, .filter = &instruction});
}

}  // namespace privacy_relay
