#pragma once

#include <cstdint>
#include <vector>

#include "foundation/base/file_descriptor.h"

namespace privacy_relay {

// Both bounds are inclusive.
struct PortRange {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
};

// Returns the ports that the kernel assigns to outgoing connections.
[[nodiscard]] PortRange read_ephemeral_ports();

// Consecutive free TCP ports. The ports are not kept bound, because nodes must
// bind them; other reservations on this machine avoid them for the lifetime of this object.
class PortReservation {
 public:
  // An outgoing connection can take one of `ephemeral_ports` before a node binds it, so they are used only if
  // no other range is free. Throws std::runtime_error if no range is free.
  PortReservation(std::uint32_t port_count, PortRange ephemeral_ports);

  [[nodiscard]] std::uint16_t get_base_port() const { return base_port_; }

 private:
  [[nodiscard]] bool reserve_blocks(std::uint32_t first_block, std::uint32_t block_count);

  std::uint16_t base_port_ = 0;
  std::vector<FileDescriptor> block_locks_;
};

}  // namespace privacy_relay
