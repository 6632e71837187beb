// What the commands that issue certificates share.
#pragma once

#include "foundation/config/config.h"
#include "foundation/security/keys.h"

namespace privacy_relay {

// Each command locks the key directory, because it reads and replaces several files.
inline constexpr Duration kKeyLockTimeout = 60s;

// For the selected cell of `config`. `host_flags` are the values of --host.
[[nodiscard]] HostsByRole collect_hosts(const Config& config, const std::vector<std::string>& host_flags);

}  // namespace privacy_relay
