#include "app/cluster/port_reservation.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <sstream>
#include <stdexcept>

#include "foundation/base/read_file.h"
#include "foundation/process/system_call.h"

namespace privacy_relay {
namespace {

// Fixed ports are below this range.
constexpr std::uint32_t kFirstPort = 16'384;
constexpr std::uint32_t kEndPort = 65'536;
constexpr std::uint32_t kPortsPerBlock = 64;

template <typename Address>
bool bind_socket(const FileDescriptor& socket, const Address& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

FileDescriptor create_socket(int family) {
  return FileDescriptor(check_system_call(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

bool is_port_free(std::uint32_t port) {
  const FileDescriptor probe = create_socket(AF_INET);
  const int is_enabled = 1;
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  return bind_socket(probe,
                     sockaddr_in{.sin_family = AF_INET, .sin_port = htons(static_cast<std::uint16_t>(port))});
}

}  // namespace

PortRange read_ephemeral_ports() {
  PortRange range;
  std::istringstream(read_file("/proc/sys/net/ipv4/ip_local_port_range", 64)) >> range.first >> range.last;
  return range;
}

PortReservation::PortReservation(std::uint32_t port_count, PortRange ephemeral_ports) {
  const std::uint32_t block_count = (port_count + kPortsPerBlock - 1) / kPortsPerBlock;
  for (const bool allows_ephemeral_ports : {false, true}) {
    for (std::uint32_t port = kFirstPort; port + port_count <= kEndPort; port += kPortsPerBlock) {
      const bool has_ephemeral_port =
          port <= ephemeral_ports.last && port + port_count > ephemeral_ports.first;
      if (has_ephemeral_port == allows_ephemeral_ports &&
          reserve_blocks(port / kPortsPerBlock, block_count)) {
        base_port_ = static_cast<std::uint16_t>(port);
        return;
      }
    }
  }
  throw std::runtime_error(
      fmt::format("no {} consecutive free ports between {} and {}", port_count, kFirstPort, kEndPort - 1));
}

// A block's lock is an abstract Unix socket name: it has the same scope as the ports, the network
// namespace, and the kernel releases it when the process dies.
bool PortReservation::reserve_blocks(std::uint32_t first_block, std::uint32_t block_count) {
  block_locks_.clear();
  for (std::uint32_t block = first_block; block < first_block + block_count; ++block) {
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(&address.sun_path[1], "privacy-relay-ports-{}", block);
    if (!bind_socket(block_locks_.emplace_back(create_socket(AF_UNIX)), address)) {
      return false;
    }
    for (std::uint32_t offset = 0; offset < kPortsPerBlock; ++offset) {
      if (!is_port_free(block * kPortsPerBlock + offset)) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace privacy_relay
