// The nodes of a cluster, with their addresses and files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "foundation/config/config.h"
#include "protocol/runtime.h"

namespace privacy_relay {

class PortReservation;

struct ClusterOptions {
  // Holds privacy-relay.toml, keys/, logs/ and data/.
  std::filesystem::path directory;
  // plan_cluster() replaces `controllers` and `stores`, and sets `key_directory` if it is empty.
  Config config;
  std::uint32_t cell_count = 1;  // The counts below are for each cell.
  std::uint32_t store_count = 3;
  std::uint32_t controller_count = 3;
  std::uint32_t relay_count = 2;
  std::uint32_t worker_count = 8;
  std::uint32_t failure_domain_count = 2;
  // Adds a gateway and its two media servers on the first host, and replaces the ports of config.gateway.
  bool has_gateway = false;
  bool has_enroller = false;  // On the first host.
  // Node i of a role runs on host i % hosts.size(); controllers are counted after the stores.
  std::vector<std::string> hosts = {"127.0.0.1"};
  // Restricts a role to these indexes into `hosts`, which its nodes use in turn.
  std::map<Role, std::vector<std::size_t>> role_hosts;
  // Each host uses consecutive ports from base_port, and equal options give equal plans on all hosts.
  // 0 reserves free ports of this machine, outside the ephemeral range if possible.
  std::uint16_t base_port = 0;
  bool enable_fault_injection = false;
};

struct NodePlan {
  Role role{};
  CellId cell{};
  std::uint32_t index = 0;  // Within the role and the cell.
  std::string name;         // "<role>-<index>", after "cell-<ID>-" in a cell other than 0.
  std::string failure_domain;
  std::size_t host_index = 0;
  std::string address;  // The wire protocol, or a store's etcd client port.
  std::string http_address;
  std::filesystem::path log_path;
  std::filesystem::path data_directory;    // Stores only.
  std::filesystem::path certificate_path;  // Only workers whose results must confirm each other.
  // The subcommand and its flags. Callers may append more, such as --slowdown.
  std::vector<std::string> arguments;
};

struct ClusterPlan {
  Config config;
  std::filesystem::path config_path;
  std::vector<std::string> hosts;
  // The stores, controllers, relays and workers of each cell, and then the gateway and its media servers.
  std::vector<NodePlan> nodes;
  std::uint16_t base_port = 0;
  bool issues_media_certificate = false;  // config.gateway.certificate_path is from the cluster's CA.
  // Keeps other clusters on this machine off the ports, also while a node is down.
  std::shared_ptr<PortReservation> port_reservation;
};

// Throws std::runtime_error if the ports are not available.
[[nodiscard]] ClusterPlan plan_cluster(const ClusterOptions& options);

// Writes the configuration file, generates the keys that config.key_directory lacks, and issues the
// node certificates of one host. The hosts of one cluster need copies of one key directory.
void write_cluster_files(const ClusterPlan& plan, std::size_t host_index);

}  // namespace privacy_relay
