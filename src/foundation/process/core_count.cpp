#include "foundation/process/core_count.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;

std::vector<std::vector<std::string>> read_table(const fs::path& path, const auto& delimiter) {
  std::vector<std::vector<std::string>> rows;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    rows.push_back(absl::StrSplit(line, delimiter));
  }
  return rows;
}

bool lists_cpu_controller(const std::string& list) {
  return ("," + list + ",").find(",cpu,") != std::string::npos;
}

// Without a quota, cgroup v2 has "max" and v1 has -1.
std::optional<double> read_group_quota(const fs::path& directory) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

// Returns the directories of `group` and of those ancestors that are mounted. proc(5) has the fields.
std::vector<fs::path> list_group_directories(const fs::path& process_directory, const fs::path& group,
                                             bool is_v2) {
  constexpr std::size_t kMinFieldCount = 10;
  std::vector<fs::path> directories;
  for (const auto& mount : read_table(process_directory / "mountinfo", ' ')) {
    if (mount.size() < kMinFieldCount || mount[mount.size() - 3] != (is_v2 ? "cgroup2" : "cgroup") ||
        (!is_v2 && !lists_cpu_controller(mount.back()))) {
      continue;
    }
    // A container sees its own group as the mount's root.
    if (const fs::path path = group.lexically_relative(mount[3]); !path.empty() && *path.begin() != "..") {
      directories.emplace_back(mount[4]);
      for (const fs::path& name : path) {
        directories.push_back(directories.back() / name);
      }
    }
  }
  return directories;
}

}  // namespace

std::optional<double> read_cpu_quota(const fs::path& process_directory) {
  std::optional<double> lowest_quota;
  for (const auto& group : read_table(process_directory / "cgroup", absl::MaxSplits(':', 2))) {
    if (group.size() != 3 || !(group[1].empty() || lists_cpu_controller(group[1]))) {
      continue;
    }
    for (const fs::path& directory : list_group_directories(process_directory, group[2], group[1].empty())) {
      if (const std::optional<double> quota = read_group_quota(directory)) {
        lowest_quota = std::min(*quota, lowest_quota.value_or(*quota));
      }
    }
  }
  return lowest_quota;
}

std::uint32_t count_affinity_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

double get_core_limit() {
  const double count = count_affinity_cores();
  return std::min(read_cpu_quota().value_or(count), count);
}

std::uint32_t count_usable_cores() {
  return static_cast<std::uint32_t>(std::max(get_core_limit(), 1.0));
}

}  // namespace privacy_relay
