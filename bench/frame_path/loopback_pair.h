#pragma once

#include <fcntl.h>

#include <system_error>
#include <utility>

#include "foundation/net/socket.h"

namespace privacy_relay {

inline void check_call(bool has_succeeded, const char* name) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), name);
  }
}

// Returns both ends of a blocking loopback connection.
inline std::pair<FileDescriptor, FileDescriptor> connect_pair(const FileDescriptor& listener) {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  check_call(getsockname(listener.get(), &address.generic, &size) == 0, "getsockname");
  FileDescriptor outgoing = start_connecting(address);
  check_call(fcntl(outgoing.get(), F_SETFL, 0) == 0 && fcntl(listener.get(), F_SETFL, 0) == 0, "fcntl");
  FileDescriptor accepted(accept(listener.get(), nullptr, nullptr));
  check_call(static_cast<bool>(accepted), "accept");
  return {std::move(outgoing), std::move(accepted)};
}

}  // namespace privacy_relay
