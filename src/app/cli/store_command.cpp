#include <CLI/CLI.hpp>
#include <thread>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "foundation/config/config.h"
#include "store/supervisor/supervisor.h"

namespace privacy_relay {
namespace {

struct StoreFlags {
  IndexedNodeFlags node;
  std::filesystem::path data_directory;
  std::uint32_t erasure_period_seconds = 3600;
};

store_supervisor::MemberOptions load_member_options(const StoreFlags& flags) {
  const Config config = flags.node.load_cell_config();
  flags.node.check_index(config.stores.size(), "stores");
  const StoreAddresses& addresses = config.stores[flags.node.index];
  return {.stores = config.stores,
          .index = flags.node.index,
          .bind_addresses = {flags.node.get_bind_address(addresses.client_address),
                             flags.node.get_bind_address(addresses.peer_address),
                             flags.node.get_bind_address(addresses.http_address)},
          .key_directory = config.key_directory,
          .data_directory = flags.data_directory,
          .erasure_period = std::chrono::seconds(flags.erasure_period_seconds),
          .cell = config.cell};
}

void add_stop_token_routes(HttpServer& server, store_supervisor::StopTokens& tokens) {
  for (const char* method : {"PUT", "DELETE"}) {
    server.add_route(method, "/v1/stop-tokens/{token}", [&tokens](const HttpRequest& request) {
      if (request.peer_role != Role::kStore) {
        return make_error_response(403, "stop tokens require the store certificate");
      }
      const std::string& token = request.path_parameters.at("token");
      if (request.method == "PUT") {
        tokens.add_token(token);
      } else if (!tokens.consume_token(token)) {
        return make_error_response(404, "this member does not hold that stop token");
      }
      return HttpResponse{.body = "{}"};
    });
  }
}

void run_store(const StoreFlags& flags) {
  const store_supervisor::MemberOptions options = load_member_options(flags);
  Node node({.role = Role::kStore,
             .name = options.get_name(),
             .key_directory = options.key_directory,
             .http_listen_address = options.bind_addresses.http_address,
             .is_fault_injection_enabled = flags.node.is_fault_injection_enabled,
             .cell = options.cell});
  store_supervisor::StoreSupervisor supervisor(node.create_loop(), node.create_loop(), node.create_loop(),
                                               options, node.get_metrics());
  node.get_http_server().add_route("GET", "/v1/status", [&](const HttpRequest&) {
    return HttpResponse{.body = store_supervisor::encode_member_status(supervisor.get_status())};
  });
  add_stop_token_routes(node.get_http_server(), supervisor.get_stop_tokens());
  const PeriodicTimer status_timer(node.get_loop(), 500ms, [&] { supervisor.expire_status(); });
  node.set_readiness_check([&] {
    const store_supervisor::MemberStatus status = supervisor.get_status();
    return status.state == store_supervisor::MemberState::kVoting && status.has_leader;
  });
  node.set_partition_callback([&](bool is_partitioned) { supervisor.set_partitioned(is_partitioned); });
  const std::jthread thread([&](const std::stop_token& stop_token) {
    const std::stop_callback on_stop(stop_token, [&] { supervisor.request_stop(); });
    supervisor.run();
    node.stop();
  });
  node.run([&] { supervisor.request_stop(); });
}

void add_store_command(CLI::App& app) {
  const auto flags = std::make_shared<StoreFlags>();
  CLI::App* command = app.add_subcommand("store", "Run and supervise one etcd member");
  add_node_flags(*command, flags->node);
  command->add_option("--data-directory", flags->data_directory, "Directory for this member's data")
      ->required();
  command
      ->add_option("--erasure-period", flags->erasure_period_seconds,
                   "Seconds between two erasures of deleted faces from this member's files")
      ->check(CLI::Range(1, 7 * 86'400))
      ->capture_default_str();
  command->callback([flags] { run_store(*flags); });
}

const CommandRegistration kRegistration("store", add_store_command);

}  // namespace
}  // namespace privacy_relay
