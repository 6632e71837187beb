#pragma once

#include <cstdint>

namespace privacy_relay {

enum class SandboxProfile : std::uint8_t {
  kCodec,
  kListener,  // It may also accept connections, and create socket pairs.
};

// From now on every thread of this process can only compute, start threads and use its open descriptors. Any
// other system call fails with EPERM: it opens no file or socket, runs no program and signals no other
// process. Throws std::system_error.
void enter_sandbox(SandboxProfile profile);

}  // namespace privacy_relay
