#include "app/cluster/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <mutex>
#include <thread>

#include "foundation/http/http_client.h"
#include "foundation/process/child_process.h"
#include "foundation/process/directory_lock.h"

namespace privacy_relay {
namespace {

// Puts each thread's whole heap on transparent huge pages, as the relay's systemd unit does.
constexpr const char* kHugePageHeapSetting =
    "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";

constexpr Duration kKillTimeout = 30s;
constexpr std::streamoff kLogExcerptBytes = 2'000;

std::runtime_error make_node_error(const NodePlan& node, const std::string& description) {
  std::ifstream log(node.log_path, std::ios::ate);
  log.seekg(std::max<std::streamoff>(0, log.tellg() - kLogExcerptBytes));
  return std::runtime_error(fmt::format("{} {}; end of {}:\n{}", node.name, description,
                                        node.log_path.string(),
                                        std::string(std::istreambuf_iterator<char>(log), {})));
}

// The successive processes of one node.
struct NodeProcess {
  [[nodiscard]] bool is_running() const { return child && !child->wait_for_exit(); }

  // The peak must be sampled while the process runs.
  ResourceUsage sample_usage() {
    if (!child) {
      return previous_usage;
    }
    previous_usage.peak_rss_bytes = std::max(previous_usage.peak_rss_bytes, child->get_peak_rss_bytes());
    return {previous_usage.cpu_time + child->get_cpu_time(), previous_usage.peak_rss_bytes};
  }

  std::mutex mutex;
  // Shared with callers that wait for the exit without holding the mutex.
  std::shared_ptr<ChildProcess> child;
  ResourceUsage previous_usage;
  int pause_count = 0;
};

}  // namespace

struct Cluster::State {
  // Returns the signalled process, or null if the node was never started.
  std::shared_ptr<ChildProcess> signal_process(std::size_t node_index, int signal_number) {
    NodeProcess& process = processes.at(node_index);
    const std::scoped_lock lock(process.mutex);
    if (process.child) {
      process.sample_usage();
      process.child->send_signal(signal_number);
    }
    return process.child;
  }

  void add_pauses(std::size_t node_index, int count) {
    NodeProcess& process = processes.at(node_index);
    const std::scoped_lock lock(process.mutex);
    process.pause_count += count;
    if (process.child) {
      process.child->send_signal(process.pause_count > 0 ? SIGSTOP : SIGCONT);
    }
  }

  ClusterPlan plan;
  std::size_t host_index;
  std::filesystem::path executable;
  std::vector<NodeProcess> processes{plan.nodes.size()};
};

Cluster::Cluster(ClusterPlan plan, std::size_t host_index, const std::filesystem::path& executable)
    : state_(new State{std::move(plan), host_index, std::filesystem::canonical(executable)}) {
  raise_descriptor_limit();
  write_cluster_files(state_->plan, host_index);
}

Cluster::~Cluster() {
  // Signalling all first lets them exit in parallel.
  for (const NodeProcess& process : state_->processes) {
    if (process.child) {
      process.child->send_signal(SIGKILL);
    }
  }
}

const ClusterPlan& Cluster::get_plan() const {
  return state_->plan;
}

std::vector<std::size_t> Cluster::get_local_node_indexes() const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < state_->plan.nodes.size(); ++index) {
    if (state_->plan.nodes[index].host_index == state_->host_index) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void Cluster::start_all_nodes() {
  for (const std::size_t index : get_local_node_indexes()) {
    start_node(index);
  }
}

void Cluster::start_node(std::size_t node_index) {
  const NodePlan& node = state_->plan.nodes.at(node_index);
  NodeProcess& process = state_->processes[node_index];
  const std::scoped_lock lock(process.mutex);
  if (process.is_running()) {
    return;
  }
  const ResourceUsage usage = process.sample_usage();
  ChildProcessOptions options{.executable = state_->executable,
                              .arguments = node.arguments,
                              .log_path = node.log_path,
                              .is_process_group_leader = true};
  if (node.role == Role::kRelay) {
    options.additional_environment.emplace_back(kHugePageHeapSetting);
  }
  process.child = std::make_shared<ChildProcess>(options);
  process.previous_usage = usage;
}

void Cluster::wait_until_ready(Duration timeout) {
  const TimePoint deadline = read_boot_clock() + timeout;
  const std::vector<std::size_t> indexes = get_local_node_indexes();
  std::map<Role, BlockingHttpClient> clients;
  for (const std::size_t index : indexes) {
    const NodePlan& node = state_->plan.nodes[index];
    BlockingHttpClient& client =
        clients.try_emplace(node.role, state_->plan.config.key_directory, Role::kClient, node.role)
            .first->second;
    while (true) {
      const HttpResult result =
          client.send({.address = node.http_address, .target = "/readyz", .timeout = 2s});
      // An administrator's drain outlasts a restart of the cluster.
      if (result.error.empty() && (result.response.status == 200 || result.response.body == "draining\n")) {
        break;
      }
      for (const std::size_t other_index : indexes) {
        if (const std::optional<int> exit_code = get_exit_code(other_index)) {
          throw make_node_error(state_->plan.nodes[other_index], fmt::format("exited with {}", *exit_code));
        }
      }
      if (read_boot_clock() >= deadline) {
        throw make_node_error(node, fmt::format("is not ready after {} s ({}{})", to_seconds(timeout),
                                                result.error, result.response.body));
      }
      std::this_thread::sleep_for(25ms);
    }
  }
}

void Cluster::signal_node(std::size_t node_index, int signal_number) {
  state_->signal_process(node_index, signal_number);
}

void Cluster::pause_node(std::size_t node_index) {
  state_->add_pauses(node_index, 1);
}

void Cluster::resume_node(std::size_t node_index) {
  state_->add_pauses(node_index, -1);
}

void Cluster::kill_node(std::size_t node_index) {
  const NodePlan& node = state_->plan.nodes.at(node_index);
  const std::shared_ptr<ChildProcess> child = state_->signal_process(node_index, SIGKILL);
  if (child && !child->wait_for_exit(kKillTimeout)) {
    throw make_node_error(node, "did not exit after SIGKILL");
  }
  if (std::filesystem::exists(node.data_directory)) {
    // etcd inherits its supervisor's lock, so acquiring it waits for etcd's exit.
    const FileDescriptor lock = lock_directory(node.data_directory, kKillTimeout);
  }
}

void Cluster::stop_all_nodes(Duration timeout) {
  const TimePoint deadline = read_boot_clock() + timeout;
  std::map<std::size_t, std::shared_ptr<ChildProcess>> children;
  for (const std::size_t index : get_local_node_indexes()) {
    children[index] = state_->signal_process(index, SIGTERM);
    signal_node(index, SIGCONT);
  }
  for (const auto& [index, child] : children) {
    if (child && !child->wait_for_exit(deadline - read_boot_clock())) {
      kill_node(index);
    }
  }
}

pid_t Cluster::get_pid(std::size_t node_index) {
  NodeProcess& process = state_->processes.at(node_index);
  const std::scoped_lock lock(process.mutex);
  return process.is_running() ? process.child->get_pid() : 0;
}

std::optional<int> Cluster::get_exit_code(std::size_t node_index) {
  NodeProcess& process = state_->processes.at(node_index);
  const std::scoped_lock lock(process.mutex);
  return process.child ? process.child->wait_for_exit() : std::nullopt;
}

ResourceUsage Cluster::get_resource_usage(std::size_t node_index) {
  NodeProcess& process = state_->processes.at(node_index);
  const std::scoped_lock lock(process.mutex);
  return process.sample_usage();
}

}  // namespace privacy_relay
