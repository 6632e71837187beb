#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "app/bench/frame_generator.h"
#include "app/bench/load_plan.h"
#include "app/cluster/plan.h"

namespace privacy_relay::bench {

// How to run a scenario. Only `directory` and `host_index` may differ between the hosts of one run.
struct RunOptions {
  std::filesystem::path directory;
  std::filesystem::path key_directory;  // Empty generates keys in `directory`.
  RelayConfig relay;
  EventsConfig events;
  std::string transform = "stand-in";
  std::uint32_t load_thread_count = 0;  // For each load host. 0 derives it from the scenario.
  bool shows_progress = true;
  bool shares_controller_connections = false;
  bool shares_relay_connections = false;
  bool has_gateway_certificate = false;  // Otherwise the load has none, like a phone.
  bool samples_worker_counters = true;

  std::vector<std::string> hosts = {"127.0.0.1"};
  std::size_t host_index = 0;
  // Host indexes by role name or "load". A role that is absent runs on all hosts.
  std::map<std::string, std::vector<std::size_t>> role_hosts;
  bool has_remote_clients = false;  // Otherwise each host is a zone, and its clients prefer its relays.
  std::optional<std::uint16_t> base_port;  // Without it, a run on one host selects free ports.
  // Seconds since the Unix epoch. Empty starts the load as soon as the cluster is ready.
  std::optional<double> start_unix_time;
  Duration ready_timeout = 120s;

  [[nodiscard]] bool is_distributed() const { return hosts.size() > 1; }
  [[nodiscard]] std::uint16_t get_base_port() const { return base_port.value_or(7000); }
  // Empty if the run has no zones.
  [[nodiscard]] std::string get_zone(std::size_t index) const {
    return is_distributed() && !has_remote_clients ? "host-" + std::to_string(index) : "";
  }
  [[nodiscard]] std::vector<std::size_t> get_load_hosts() const;
};

// Parses "ROLE=FIRST-LAST" or "ROLE=INDEX" and appends the indexes to options.role_hosts.
// Throws std::runtime_error for an unknown role or an index that is not in options.hosts.
void add_role_hosts(RunOptions& options, const std::string& assignment);

// Assigns hosts to the roles that options.role_hosts lacks, in a run on several hosts. The load runs beside
// the relays unless its clients are remote. With 16 hosts or more, each store member and controller has its
// own.
void add_default_role_hosts(RunOptions& options, const Scenario& scenario);

[[nodiscard]] ClusterPlan plan_scenario_cluster(const Scenario& scenario, const RunOptions& options);

[[nodiscard]] std::uint32_t get_load_thread_count(const Scenario& scenario, const RunOptions& options);

}  // namespace privacy_relay::bench
