#include "app/bench/run/run_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>

#include "foundation/security/keys.h"

namespace privacy_relay::bench {
namespace {

// Less than half a core's work, so that a load thread keeps up while it shares its core with another process.
// See journal/load-threads.md.
constexpr double kFramesPerSecondPerThread = 6'000;
constexpr double kBytesPerSecondPerThread = 75e6;
constexpr double kStartsPerSecondPerThread = 100;  // Each takes three TLS handshakes.
constexpr double kMaxLoadThreadCount = 16;
constexpr std::size_t kMinHostCountForDedicatedControl = 16;

std::vector<std::size_t> list_indexes(std::size_t begin_index, std::size_t end_index) {
  std::vector<std::size_t> indexes(end_index - begin_index);
  std::iota(indexes.begin(), indexes.end(), begin_index);
  return indexes;
}

}  // namespace

std::vector<std::size_t> RunOptions::get_load_hosts() const {
  if (const auto entry = role_hosts.find("load"); entry != role_hosts.end()) {
    return entry->second;
  }
  return list_indexes(0, hosts.size());
}

void add_role_hosts(RunOptions& options, const std::string& assignment) {
  const std::regex pattern(R"((store|controller|relay|worker|load)=(\d{1,6})(?:-(\d{1,6}))?)");
  std::smatch match;
  if (!std::regex_match(assignment, match, pattern)) {
    throw std::runtime_error(
        fmt::format("role hosts '{}' must be ROLE=FIRST-LAST or ROLE=INDEX, with role store, controller, "
                    "relay, worker or load",
                    assignment));
  }
  const std::size_t first_index = std::stoul(match[2]);
  const std::size_t last_index = match[3].matched ? std::stoul(match[3]) : first_index;
  if (first_index > last_index || last_index >= options.hosts.size()) {
    throw std::runtime_error(fmt::format("role hosts '{}' must be an ascending range of host indexes 0 to {}",
                                         assignment, options.hosts.size() - 1));
  }
  std::vector<std::size_t>& indexes = options.role_hosts[match[1]];
  for (std::size_t index = first_index; index <= last_index; ++index) {
    indexes.push_back(index);
  }
}

void add_default_role_hosts(RunOptions& options, const Scenario& scenario) {
  if (!options.is_distributed()) {
    return;
  }
  std::size_t first_data_host = 0;
  if (options.hosts.size() >= kMinHostCountForDedicatedControl) {
    first_data_host = kStoreCount + kControllerCount;
    options.role_hosts.try_emplace("store", list_indexes(0, kStoreCount));
    options.role_hosts.try_emplace("controller", list_indexes(kStoreCount, first_data_host));
  }
  const std::vector<std::size_t> data_hosts = list_indexes(first_data_host, options.hosts.size());
  const std::vector<std::size_t>& relay_hosts =
      options.role_hosts.try_emplace("relay", data_hosts).first->second;
  std::vector<std::size_t> host_of_each_relay;
  for (std::size_t index = 0; index < scenario.relay_count; ++index) {
    host_of_each_relay.push_back(relay_hosts[index % relay_hosts.size()]);
  }
  options.role_hosts.try_emplace("load", options.has_remote_clients ? data_hosts : host_of_each_relay);
  // A host without a relay has the CPU time and bandwidth for a second share of the workers.
  std::vector<std::size_t> worker_hosts = data_hosts;
  std::ranges::copy_if(data_hosts, std::back_inserter(worker_hosts),
                       [&](std::size_t host) { return std::ranges::count(host_of_each_relay, host) == 0; });
  options.role_hosts.try_emplace("worker", worker_hosts);
}

ClusterPlan plan_scenario_cluster(const Scenario& scenario, const RunOptions& options) {
  const std::filesystem::path opaque_path =
      std::filesystem::canonical("/proc/self/exe").parent_path().parent_path() /
      "lib/privacy-relay/libopaque_v1.so";
  ClusterOptions cluster{
      .directory = options.directory,
      .config = {.key_directory = options.key_directory,
                 .verifier = scenario.verifier,
                 .transforms = {options.transform == "opaque" ? opaque_path.string() : options.transform},
                 .relay = options.relay,
                 .worker = scenario.worker,
                 .events = options.events},
      .store_count = kStoreCount,
      .controller_count = kControllerCount,
      .relay_count = scenario.relay_count,
      .worker_count = scenario.worker_count,
      .failure_domain_count = scenario.failure_domain_count,
      .hosts = options.hosts,
      .enable_fault_injection = true};
  if (options.is_distributed() || options.base_port) {
    cluster.base_port = options.get_base_port() + 1;  // The coordinator listens on the base port.
  }
  for (const auto& [name, indexes] : options.role_hosts) {
    if (const std::optional<Role> role = parse_role(name)) {
      cluster.role_hosts[*role] = indexes;
    }
  }
  if (scenario.has_colocated_clients && (options.is_distributed() || options.load_thread_count != 0)) {
    throw std::runtime_error("colocated_clients cannot be combined with --hosts or --load-threads");
  }
  ClusterPlan plan = plan_cluster(cluster);
  for (NodePlan& node : plan.nodes) {
    if (node.role == Role::kWorker) {
      node.arguments.insert(node.arguments.end(),
                            {"--slowdown", fmt::to_string(scenario.get_worker_slowdown(node.index))});
    } else if (const std::string zone = options.is_distributed() ? options.get_zone(node.host_index)
                                                                 : scenario.get_zone(node.index);
               node.role == Role::kRelay && !zone.empty()) {
      node.arguments.insert(node.arguments.end(), {"--zone", zone});
    }
  }
  return plan;
}

std::uint32_t get_load_thread_count(const Scenario& scenario, const RunOptions& options) {
  if (options.load_thread_count != 0) {
    return options.load_thread_count;
  }
  if (scenario.has_colocated_clients) {
    return scenario.relay_count;
  }
  double thread_count = 0;
  for (const StreamGroup& group : scenario.stream_groups) {
    // A viewer does half the work of a stream, which is published and received.
    thread_count += (group.count + group.subscriber_count / 2.0) *
                    std::max(group.frames_per_second / kFramesPerSecondPerThread,
                             group.get_bytes_per_second() / kBytesPerSecondPerThread);
  }
  for (const StreamGroup& group : scenario.stream_groups) {
    thread_count = std::max(thread_count,
                            group.count / std::max(to_seconds(group.ramp), 1.0) / kStartsPerSecondPerThread);
  }
  thread_count /= static_cast<double>(options.get_load_hosts().size());
  return static_cast<std::uint32_t>(std::clamp(std::ceil(thread_count), 1.0, kMaxLoadThreadCount));
}

}  // namespace privacy_relay::bench
