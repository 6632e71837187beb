// The name of a relay in rosters and lease groups. It consists of the relay's address and the random ID of
// its state file, so a restart keeps it and a replacement at the same address does not.
#pragma once

#include <fmt/format.h>

#include <string>

namespace privacy_relay {

// `disk_id` is 0 for a state file that release 0.3.0 created. Its stored groups name such relays by address.
[[nodiscard]] inline std::string format_relay_identity(std::uint64_t disk_id, const std::string& address) {
  return disk_id == 0 ? address : fmt::format("{:016x}@{}", disk_id, address);
}

[[nodiscard]] inline std::string get_relay_address(const std::string& identity) {
  return identity.substr(identity.rfind('@') + 1);
}

}  // namespace privacy_relay
