#include "support/loopback.h"

#include <sys/socket.h>

#include <system_error>
#include <vector>

#include "foundation/net/socket.h"
#include "foundation/security/keys.h"
#include "support/temporary_directory.h"

namespace privacy_relay {

const std::filesystem::path& get_shared_key_directory() {
  static const TemporaryDirectory directory;
  generate_keys(directory.get_path());
  return directory.get_path();
}

std::string reserve_loopback_address() {
  static std::vector<FileDescriptor> reservations;
  const int descriptor = reservations.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
  SocketAddress address = resolve_address({"127.0.0.1", 0});
  socklen_t address_size = sizeof(address);
  const int is_enabled = 1;
  if (bind(descriptor, &address.generic, address_size) != 0 ||
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      getsockname(descriptor, &address.generic, &address_size) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot reserve a port");
  }
  return format_socket_address(address);
}

}  // namespace privacy_relay
