#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace privacy_relay {

// The lowest CPU quota, in cores, of the cgroup that `process_directory` is in and of its ancestors.
[[nodiscard]] std::optional<double> read_cpu_quota(
    const std::filesystem::path& process_directory = "/proc/self");

[[nodiscard]] std::uint32_t count_affinity_cores();
// The cores that this process can keep busy: its CPU affinity mask, bounded by its quota.
[[nodiscard]] double get_core_limit();
// The same in whole cores, at least 1.
[[nodiscard]] std::uint32_t count_usable_cores();

}  // namespace privacy_relay
