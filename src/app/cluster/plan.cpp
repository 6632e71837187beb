#include "app/cluster/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <random>
#include <stdexcept>

#include "app/cluster/port_reservation.h"
#include "foundation/base/address.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

class PlanBuilder {
 public:
  PlanBuilder(const ClusterOptions& options, std::uint16_t base_port)
      : options_(options),
        directory_(std::filesystem::absolute(options.directory).lexically_normal()),
        plan_{.config = options.config,
              .config_path = directory_ / "privacy-relay.toml",
              .hosts = options.hosts,
              .base_port = base_port} {
    plan_.config.stores.clear();
    plan_.config.controllers.clear();
    plan_.config.enroller_addresses.clear();
    plan_.config.key_directory = options.config.key_directory.empty()
                                     ? directory_ / "keys"
                                     : std::filesystem::absolute(options.config.key_directory);
    plan_.config.state_directory = directory_ / "data";
    plan_.config.other_cells.clear();
    for (std::uint32_t id = 0; id < options.cell_count; ++id) {
      add_cell(CellId{id});
    }
    plan_.config = plan_.config.select_cell(CellId{});
    std::ranges::sort(plan_.config.other_cells, {}, &CellConfig::id);
    if (options.has_enroller) {
      add_enroller();
    }
    if (options.has_gateway) {
      add_gateway();
    }
  }

  [[nodiscard]] const ClusterPlan& get_plan() const { return plan_; }

  // The largest number of ports that one host uses.
  [[nodiscard]] std::uint32_t get_port_count() const {
    std::uint32_t port_count = 0;
    for (const auto& [host, count] : port_counts_) {
      port_count = std::max(port_count, count);
    }
    return port_count;
  }

 private:
  [[nodiscard]] std::size_t select_host(Role role, std::uint32_t index, std::uint32_t host_offset) const {
    if (const auto hosts = options_.role_hosts.find(role); hosts != options_.role_hosts.end()) {
      return hosts->second[index % hosts->second.size()];
    }
    return (host_offset + index) % options_.hosts.size();
  }

  void add_cell(CellId id) {
    if (id != CellId{}) {
      plan_.config.other_cells.push_back({.id = id});
      plan_.config = plan_.config.select_cell(id);
    }
    add_nodes(Role::kStore, options_.store_count, 0);
    add_nodes(Role::kController, options_.controller_count, options_.store_count);
    add_nodes(Role::kRelay, options_.relay_count, 0);
    add_nodes(Role::kWorker, options_.worker_count, 0);
  }

  void add_nodes(Role role, std::uint32_t count, std::uint32_t host_offset) {
    const CellId cell = plan_.config.cell;
    const std::string prefix = cell == CellId{} ? "" : get_cell_name(cell) + "-";
    for (std::uint32_t index = 0; index < count; ++index) {
      NodePlan node{.role = role,
                    .cell = cell,
                    .index = index,
                    .name = fmt::format("{}{}-{}", prefix, get_role_name(role), index),
                    .failure_domain = fmt::format("domain-{}", index % options_.failure_domain_count),
                    .host_index = select_host(role, index, host_offset),
                    .arguments = {std::string(get_role_name(role)), "--config", plan_.config_path}};
      node.address = allocate_address(node, role == Role::kRelay ? options_.config.relay.thread_count : 1);
      node.http_address = allocate_address(node);
      node.log_path = directory_ / "logs" / (node.name + ".log");
      configure_node(node);
      plan_.nodes.push_back(std::move(node));
    }
  }

  // The gateway is ready once its media servers answer, so they share its health check.
  void add_gateway() {
    NodePlan node{.role = Role::kGateway, .name = "gateway-0"};
    const auto allocate_port = [&](std::uint32_t port_count = 1) {
      return parse_address(allocate_address(node, port_count)).port;
    };
    node.http_address = allocate_address(node);
    GatewayConfig& gateway = plan_.config.gateway;
    for (std::uint16_t* port :
         {&gateway.phone_rtmps_port, &gateway.phone_whip_port, &gateway.phone_srt_port,
          &gateway.viewer_rtmps_port, &gateway.viewer_hls_port, &gateway.viewer_webrtc_port}) {
      *port = allocate_port();
    }
    if (gateway.viewer_rtmp_port != 0) {
      gateway.viewer_rtmp_port = allocate_port();
    }
    gateway.loopback_port = allocate_port(GatewayConfig::kLoopbackPortCount);
    plan_.issues_media_certificate = gateway.certificate_path.empty();
    if (plan_.issues_media_certificate) {
      gateway.certificate_path = directory_ / "media-keys" / "media.crt";
    }
    const auto add_process = [&](const std::string& name, std::vector<std::string> arguments) {
      node.name = name;
      node.log_path = directory_ / "logs" / (name + ".log");
      node.arguments = std::move(arguments);
      node.arguments.insert(node.arguments.end(), {"--config", plan_.config_path});
      plan_.nodes.push_back(node);
    };
    add_process("gateway-0", {"gateway", "--name", "gateway-0", "--http-listen", node.http_address});
    if (options_.enable_fault_injection) {
      plan_.nodes.back().arguments.emplace_back("--enable-fault-injection");
    }
    for (const std::string side : {"phones", "viewers"}) {
      add_process(side + "-0", {"media-server", "--side", side});
    }
    node.http_address =
        format_address({"127.0.0.1", static_cast<std::uint16_t>(gateway.loopback_port +
                                                                GatewayConfig::kLoopbackPortCount - 1)});
    add_process("viewer-authorizer-0", {"viewer-authorizer"});
  }

  void add_enroller() {
    NodePlan node{
        .role = Role::kEnroller, .name = "enroller-0", .log_path = directory_ / "logs/enroller-0.log"};
    node.http_address = plan_.config.enroller_addresses.emplace_back(allocate_address(node));
    node.arguments = {"enroller", "--config",      plan_.config_path, "--name",
                      node.name,  "--http-listen", node.http_address};
    plan_.nodes.push_back(std::move(node));
  }

  void configure_node(NodePlan& node) {
    const auto add_arguments = [&node](std::initializer_list<std::string> arguments) {
      node.arguments.insert(node.arguments.end(), arguments);
    };
    if (node.cell != CellId{}) {
      add_arguments({"--cell", std::to_string(to_integer(node.cell))});
    }
    if (node.role == Role::kStore) {
      plan_.config.stores.push_back({node.address, allocate_address(node), node.http_address});
      node.data_directory = directory_ / "data" / node.name;
      add_arguments({"--index", std::to_string(node.index), "--data-directory", node.data_directory});
    } else if (node.role == Role::kController) {
      plan_.config.controllers.push_back({node.address, node.http_address});
      add_arguments({"--index", std::to_string(node.index)});
    } else {
      add_arguments({"--name", node.name, "--listen", node.address, "--http-listen", node.http_address,
                     "--failure-domain", node.failure_domain});
    }
    if (node.role == Role::kWorker && options_.config.verifier != VerifierKind::kChecker) {
      node.certificate_path = directory_ / "worker-keys" / (node.name + ".crt");
      add_arguments({"--certificate", node.certificate_path});
    }
    if (options_.enable_fault_injection) {
      add_arguments({"--enable-fault-injection"});
    }
  }

  // Ports are counted by host name, so a host that is listed twice gets distinct ports.
  std::string allocate_address(const NodePlan& node, std::uint32_t port_count = 1) {
    const std::string& host = options_.hosts[node.host_index];
    const std::uint32_t port = plan_.base_port + port_counts_[host];
    port_counts_[host] += port_count;
    return format_address({host, static_cast<std::uint16_t>(port)});
  }

  const ClusterOptions& options_;
  std::filesystem::path directory_;
  ClusterPlan plan_;
  std::map<std::string, std::uint32_t> port_counts_;
};

}  // namespace

ClusterPlan plan_cluster(const ClusterOptions& options) {
  if (options.hosts.empty() || options.failure_domain_count == 0) {
    throw std::runtime_error("a cluster needs at least one host and one failure domain");
  }
  const std::uint32_t port_count = PlanBuilder(options, 0).get_port_count();
  if (options.base_port + port_count > 65'536) {
    throw std::runtime_error(
        fmt::format("{} ports from base port {} exceed port 65535", port_count, options.base_port));
  }
  const auto reservation = options.base_port == 0
                               ? std::make_shared<PortReservation>(port_count, read_ephemeral_ports())
                               : nullptr;
  ClusterPlan plan =
      PlanBuilder(options, reservation ? reservation->get_base_port() : options.base_port).get_plan();
  plan.port_reservation = reservation;
  // The relays of an earlier run have exited, and their ports may differ from this run's.
  const std::string deployment_id = std::to_string(std::random_device()());
  for (NodePlan& node : plan.nodes) {
    if (node.role == Role::kController) {
      node.arguments.insert(node.arguments.end(), {"--deployment-id", deployment_id});
    }
  }
  return plan;
}

void write_cluster_files(const ClusterPlan& plan, std::size_t host_index) {
  std::filesystem::create_directories(plan.config_path.parent_path() / "logs");
  for (const CellId cell : plan.config.get_cell_ids()) {
    generate_keys(plan.config.key_directory, plan.hosts, cell);
  }
  for (const NodePlan& node : plan.nodes) {
    if (node.host_index == host_index && !node.certificate_path.empty()) {
      issue_node_certificate(plan.config.key_directory, node.role, node.name, {plan.hosts[host_index]},
                             node.certificate_path, node.failure_domain, node.cell);
    }
  }
  if (plan.issues_media_certificate) {
    issue_server_certificate(plan.config.key_directory, plan.hosts, plan.config.gateway.certificate_path);
  }
  std::ofstream file(plan.config_path);
  if (!(file << format_config_without_defaults(plan.config, plan.config_path) << std::flush)) {
    throw std::runtime_error("cannot write " + plan.config_path.string());
  }
}

}  // namespace privacy_relay
