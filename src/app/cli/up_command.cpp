#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "app/cli/progress.h"
#include "app/cluster/cluster.h"
#include "client/api/shard_client.h"
#include "foundation/base/address.h"
#include "foundation/base/model_files.h"
#include "foundation/net/event_loop.h"
#include "foundation/process/core_count.h"
#include "foundation/process/directory_lock.h"
#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"
#include "gateway/media_server_config.h"
#include "gateway/srt_credential.h"

namespace privacy_relay {
namespace {

// Recovering a store with 1 million creators copies the database twice.
constexpr Duration kReadyTimeout = 180s;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kRestartPeriod = 500ms;
// With the workers that its streams need, a full gateway then fills 3/4 of the host. See
// journal/gateway-capacity.md.
constexpr double kGatewayCoreShare = 2.0 / 3;
// Of the URLs that `up` prints.
constexpr CreatorId kExampleCreator{42};
constexpr std::chrono::hours kExampleTokenLifetime{24};
// Two failure domains remain while one worker is quarantined.
constexpr std::uint32_t kVideoWorkerCount = 3;

struct UpFlags {
  ClusterOptions cluster{.directory = "privacy-relay-cluster"};
  std::filesystem::path settings_path;
  std::filesystem::path model_directory;
  std::uint32_t core_count = count_usable_cores();
  bool is_restart_disabled = false;
};

// The rename lets readers see only complete files.
void write_node_list(Cluster& cluster, const std::filesystem::path& path) {
  const ClusterPlan& plan = cluster.get_plan();
  nlohmann::json nodes = nlohmann::json::array();
  for (const std::size_t index : cluster.get_local_node_indexes()) {
    const NodePlan& node = plan.nodes[index];
    nodes.push_back({{"name", node.name},
                     {"role", get_role_name(node.role)},
                     {"cell", node.cell},
                     {"pid", cluster.get_pid(index)},
                     {"address", node.address},
                     {"http_address", node.http_address},
                     {"failure_domain", node.failure_domain},
                     {"log_path", node.log_path},
                     {"data_directory", node.data_directory},
                     {"arguments", node.arguments}});
    if (const std::optional<int> exit_code = cluster.get_exit_code(index)) {
      nodes.back()["exit_code"] = *exit_code;
    }
  }
  const nlohmann::json list = {
      {"config_path", plan.config_path}, {"key_directory", plan.config.key_directory}, {"nodes", nodes}};
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  if (!(std::ofstream(temporary_path) << list.dump(2) << std::endl)) {
    throw std::runtime_error("cannot write " + temporary_path.string());
  }
  std::filesystem::rename(temporary_path, path);
}

// Returns after SIGINT or SIGTERM.
void supervise_nodes(Cluster& cluster, EventLoop& loop, const std::filesystem::path& node_list_path,
                     bool is_restart_disabled) {
  std::vector<bool> is_exit_reported(cluster.get_plan().nodes.size());
  const auto handle_exits = [&] {
    bool has_changed = false;
    for (const std::size_t index : cluster.get_local_node_indexes()) {
      const std::optional<int> exit_code = cluster.get_exit_code(index);
      if (!exit_code || is_exit_reported[index]) {
        continue;
      }
      has_changed = true;
      is_exit_reported[index] = is_restart_disabled;
      print_progress("{} exited with {}{}\n", cluster.get_plan().nodes[index].name, *exit_code,
                     is_restart_disabled ? "" : "; restarting it");
      if (!is_restart_disabled) {
        cluster.start_node(index);
      }
    }
    if (has_changed) {
      write_node_list(cluster, node_list_path);
    }
  };
  const PeriodicTimer timer(loop, is_restart_disabled ? 50ms : kRestartPeriod, handle_exits);
  loop.run();
}

// Admission counts one core for each slot of a detector. These workers share the cores with each other, and
// leave a quarter to the relays and codecs. See journal/media.md.
void limit_detector_slots(ClusterOptions& cluster, std::uint32_t core_count) {
  if (cluster.config.verifier == VerifierKind::kRegions && cluster.worker_count > 0) {
    // With `strangers` the workers are full before the gateway is, which then needs the other half.
    const bool is_shared_equally =
        cluster.has_gateway && cluster.config.video.policy == MaskingPolicy::kStrangers;
    const auto slot_count = static_cast<std::uint32_t>((is_shared_equally ? 2 : 3) * core_count /
                                                       (4 * cluster.worker_count * cluster.cell_count));
    cluster.config.worker.slot_count = std::clamp(slot_count, 1U, cluster.config.worker.slot_count);
  }
}

Config create_video_settings(const UpFlags& flags) {
  Config config = parse_settings(R"(verifier = "regions")", flags.cluster.directory / "settings.toml");
  config.gateway.viewer_rtmp_port = 1;  // It listens only on the loopback interface, and gets a free port.
  config.gateway.drain_seconds = 0;
  if (!flags.model_directory.empty()) {
    config.video.model_directory = std::filesystem::absolute(flags.model_directory);
    if (std::filesystem::exists(flags.model_directory / kSfaceFile.name)) {
      config.transforms = {"sface"};
    }
  }
  return config;
}

void print_gateway_urls(const Config& config) {
  const TokenAuthority tokens(config.key_directory, {Action::kPublish, Action::kSubscribe});
  const GatewayConfig& gateway = config.gateway;
  const auto format_url = [&](std::string_view scheme, std::uint16_t port, std::string_view suffix,
                              Action action) {
    return fmt::format("{}://{}/{}{}?token={}", scheme, format_address({gateway.listen_host, port}),
                       gateway::get_media_path(kExampleCreator), suffix,
                       tokens.issue_token(action, kExampleCreator, kExampleTokenLifetime));
  };
  const gateway::SrtCredential srt = gateway::derive_srt_credential(
      tokens.issue_token(Action::kPublish, kExampleCreator, kExampleTokenLifetime));
  fmt::print("push with SRT: srt://{}?streamid={}:{}&passphrase={}\n",
             format_address({gateway.listen_host, gateway.phone_srt_port}),
             gateway::get_media_path(kExampleCreator), srt.identifier, srt.passphrase);
  fmt::print("push: {}\nwatch: {}\nwatch in a browser: {}\n",
             format_url("rtmps", gateway.phone_rtmps_port, "", Action::kPublish),
             format_url("rtmps", gateway.viewer_rtmps_port, "", Action::kSubscribe),
             format_url("https", gateway.viewer_webrtc_port, "/", Action::kSubscribe));
}

void run_up(UpFlags flags) {
  const FileDescriptor lock = lock_directory(flags.cluster.directory, 0s);
  const std::filesystem::path node_list_path =
      std::filesystem::absolute(flags.cluster.directory / "nodes.json");
  std::filesystem::remove(node_list_path);
  if (!flags.settings_path.empty()) {
    flags.cluster.config = load_settings(flags.settings_path);
    flags.cluster.config.key_directory.clear();
  } else if (flags.cluster.has_gateway) {
    flags.cluster.config = create_video_settings(flags);
  }
  if (flags.cluster.has_gateway && flags.cluster.config.verifier != VerifierKind::kRegions) {
    throw std::invalid_argument(R"(--gateway requires verifier = "regions" in the file of --settings)");
  }
  const auto next_cell = CellId{flags.cluster.cell_count};
  if (std::filesystem::exists(flags.cluster.directory / "data" / (get_cell_name(next_cell) + "-store-0"))) {
    throw std::invalid_argument(fmt::format("{} has the data of cell {}, which may own shards; raise --cells",
                                            flags.cluster.directory.string(), to_integer(next_cell)));
  }
  limit_detector_slots(flags.cluster, flags.core_count);
  if (double& core_count = flags.cluster.config.gateway.core_count;
      flags.cluster.has_gateway && core_count == 0) {
    core_count = kGatewayCoreShare * flags.core_count;
  }
  Cluster cluster(plan_cluster(flags.cluster));
  const ClusterPlan& plan = cluster.get_plan();
  // Until here a signal has its default action, and the kernel ends the nodes with this process.
  cluster.start_all_nodes();
  cluster.wait_until_ready(kReadyTimeout);
  if (flags.cluster.cell_count > 1) {
    const TokenAuthority tokens(plan.config.key_directory, {Action::kAdmin});
    balance_shards(plan.config, tokens.issue_token(Action::kAdmin, std::nullopt), kReadyTimeout);
  }

  EventLoop loop(plan.config.key_directory, Role::kClient);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    loop.handle_signal(signal_number, [&loop] { loop.stop(); });
  }
  write_node_list(cluster, node_list_path);
  fmt::print("{} nodes are ready; press Ctrl-C to stop them.\nconfig: {}\nnodes: {}\n", plan.nodes.size(),
             plan.config_path.string(), node_list_path.string());
  fmt::print("status page: https://{}/\n", plan.config.controllers.front().http_address);
  if (flags.cluster.has_gateway) {
    print_gateway_urls(plan.config);
  }
  if (flags.cluster.has_enroller) {
    fmt::print("enroller: https://{}/\n", plan.config.enroller_addresses.front());
  }
  std::fflush(stdout);

  std::signal(SIGPIPE, SIG_IGN);
  supervise_nodes(cluster, loop, node_list_path, flags.is_restart_disabled);
  cluster.stop_all_nodes(kStopTimeout);
  std::filesystem::remove(node_list_path);
}

void add_up_command(CLI::App& app) {
  const auto flags = std::make_shared<UpFlags>();
  ClusterOptions& cluster = flags->cluster;
  CLI::App* command = app.add_subcommand("up", "Run a whole cluster on this machine until SIGINT or SIGTERM");
  command->option_defaults()->always_capture_default();
  command->add_option("--directory", cluster.directory, "Holds the configuration, keys, logs and store data");
  command->add_option("--settings", flags->settings_path,
                      "Configuration file to take all settings from, except addresses and keys");
  command->add_flag("--gateway", cluster.has_gateway,
                    "Run a video cluster with a gateway and its media servers, by default with 3 workers");
  command
      ->add_option("--model-directory", flags->model_directory,
                   "The face models, for --gateway without --settings")
      ->check(CLI::ExistingDirectory)
      ->needs("--gateway")
      ->excludes("--settings");
  command->add_flag("--enroller", cluster.has_enroller, "Also run an enroller, which needs the face models");
  command->add_option("--cells", cluster.cell_count, "Number of cells; the numbers of nodes are for each")
      ->check(CLI::Range(1, 32));
  command->add_option("--relays", cluster.relay_count, "Number of relays")->check(CLI::Range(0, 1'000));
  command->add_option("--workers", cluster.worker_count, "Number of workers")->check(CLI::Range(0, 5'000));
  command->add_option("--controllers", cluster.controller_count, "Number of controllers")
      ->check(CLI::Range(1, 9));
  command->add_option("--failure-domains", cluster.failure_domain_count, "Number of failure domains")
      ->check(CLI::Range(1, 5'000));
  command->add_option("--cores", flags->core_count, "Number of cores that a video cluster has to itself")
      ->check(CLI::Range(1, 65'535));
  command->add_option("--base-port", cluster.base_port,
                      "First of the consecutive ports; 0 selects free ones");
  command->add_flag("--no-restart", flags->is_restart_disabled, "Do not restart nodes that exit");
  command->add_flag("--enable-fault-injection", cluster.enable_fault_injection,
                    "Serve the /debug endpoints on every node");
  command->callback([flags, command] {
    if (flags->cluster.has_gateway &&
        command->count("--workers") + command->count("--failure-domains") == 0) {
      flags->cluster.worker_count = flags->cluster.failure_domain_count = kVideoWorkerCount;
    }
    run_up(*flags);
  });
}

const CommandRegistration kRegistration("up", add_up_command);

}  // namespace
}  // namespace privacy_relay
