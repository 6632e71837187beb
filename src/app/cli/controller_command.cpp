#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "controller/api/admin_routes.h"
#include "controller/api/backend/backend_api.h"
#include "controller/api/cells/api_router.h"
#include "controller/api/overview/overview_service.h"
#include "controller/api/page/status_page.h"
#include "controller/api/shard_routes.h"
#include "controller/backup/change_recorder.h"
#include "controller/controller.h"
#include "controller/frontend/frontend_threads.h"
#include "controller/registry/registry.h"
#include "foundation/base/lock_file.h"
#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"
#include "protocol/relay_identity.h"
#include "relay/audit/seal_service.h"
#include "store/client/etcd_store.h"

namespace privacy_relay {
namespace {

// Resigning only shortens the next election, so it is not worth waiting for an unavailable store.
constexpr Duration kResignTimeout = 500ms;
// 200 relays send over 1,000 messages a second, and each would otherwise cost a wake-up.
constexpr Duration kCoalescingInterval = 1ms;
constexpr Duration kRelayHistoryPeriod = 250ms;
constexpr Duration kRecordSyncPeriod = 1s;

struct ControllerFlags : IndexedNodeFlags {
  std::optional<std::string> deployment_id;
  std::string replaced_address;
};

// An invalid file must not keep the secrets from being reloaded.
void reload_other_cells(const ControllerFlags& flags, Config& config) {
  try {
    config.other_cells = flags.load_cell_config().other_cells;
    spdlog::info("reloaded the addresses of {} other cells", config.other_cells.size());
  } catch (const std::exception& error) {
    spdlog::error("kept the addresses of the other cells: {}", error.what());
  }
}

void run_controller(const ControllerFlags& flags) {
  Config config = flags.load_cell_config();
  config.registry.deployment_id = flags.deployment_id.value_or(config.registry.deployment_id);
  flags.check_index(config.controllers.size(), "controllers");
  const ControllerAddresses& addresses = config.controllers[flags.index];
  Node node({.role = Role::kController,
             .name = "controller-" + std::to_string(flags.index),
             .key_directory = config.key_directory,
             .http_listen_address = flags.get_bind_address(addresses.http_address),
             .is_fault_injection_enabled = flags.is_fault_injection_enabled,
             .cell = config.cell});
  EventLoop& loop = node.get_loop();
  loop.set_coalescing_interval(kCoalescingInterval);
  TokenAuthority authority(config.key_directory);
  const std::unique_ptr<store::Store> store = store::create_etcd_store(loop, config, node.get_metrics());
  const std::string face_key = load_face_key(config.key_directory);
  backup::ChangeRecorder change_recorder(
      loop, config.state_directory / backup::get_change_record_name(face_key, config.cell, flags.index),
      node.get_metrics());
  const std::optional<LockFile> lock =
      try_acquire_lock_file(config.state_directory / fmt::format("controller-{}.lock", flags.index));
  controller::BackendApi backend_api(loop, node.get_http_server(), authority, config);
  const controller::CellDirectory get_cell_addresses = [&config](CellId id) {
    return std::ranges::count(config.get_cell_ids(), id) > 0
               ? config.select_cell(id).get_controller_http_addresses()
               : std::vector<std::string>();
  };
  controller::Controller controller(
      loop, *store, authority, config,
      backend_api.add_observers(
          {.index = flags.index,
           .is_listening = false,
           .ticket_key = load_ticket_key(config.key_directory),
           .face_key = face_key,
           .recorded_term = change_recorder.get_initial_term(),
           .on_elected = [&](std::uint64_t term) { change_recorder.record_progress({.term = term}); },
           .local_record = &change_recorder,
           .replaced_address = flags.replaced_address,
           .disk_id = lock ? lock->get_disk_id() : loop.generate_random(),
           .shard_transport = controller::create_shard_transport(loop, get_cell_addresses)}),
      node.get_metrics());
  backend_api.start_services(controller, *store, face_key, node.get_metrics());
  const PeriodicTimer progress_timer(loop, kRecordSyncPeriod, [&] {
    change_recorder.record_progress(
        {controller.get_registry().get_status().revision, controller.get_status().term});
  });
  controller::add_admin_routes(node.get_http_server(), controller, authority);
  controller::add_shard_routes(node.get_http_server(), controller, authority, get_cell_addresses);
  controller::overview::OverviewService overview_service(loop, node.get_http_server(), controller, *store,
                                                         config, flags.index, authority, node.get_metrics());
  // A group renews the last lease for max_outage, and its own last grant is shorter than a lease.
  const Duration max_lease_duration =
      kRelayHistoryPeriod + config.registry.max_outage + 2 * config.registry.lease;
  audit::SealService seal_service(
      loop, node.get_http_server(), audit::SealKey(load_token_key(config.key_directory, Action::kAdmin)),
      config.state_directory / ("audit-relays-" + std::to_string(flags.index)), max_lease_duration);
  controller.get_registry().set_lease_request_observer([&](const wire::LeaseRequest& request) {
    const wire::RelayEndpoint& relay = request.endpoint();
    seal_service.get_history().record_lease_request(
        relay.node_name(), relay.disk_id(), format_relay_identity(request.disk_id(), relay.address()));
  });
  const PeriodicTimer relay_history_timer(loop, kRelayHistoryPeriod, [&] {
    if (const std::optional<TimePoint> time =
            controller.get_registry().get_status().earlier_leases_end_time) {
      seal_service.get_history().set_earlier_leases_ended(audit::read_unix_nanoseconds() -
                                                          (loop.now() - *time) / 1ns);
    }
    for (const controller::RelaySummary& relay : controller.list_relays()) {
      seal_service.get_history().record_connection(relay.endpoint.node_name(), relay.load.is_ready());
    }
  });
  controller::CellRouter& cell_router = controller.get_cell_router();
  controller::CellClient cell_client(loop, cell_router, flags.index, node.get_metrics());
  const controller::ApiRouter api_router(loop, node.get_http_server(), cell_router, config, authority,
                                         cell_client);
  node.set_secret_reload([&] {
    reload_other_cells(flags, config);
    cell_router.set_cells(config);
    authority.reload_keys();
    seal_service.set_key(audit::SealKey(load_token_key(config.key_directory, Action::kAdmin)));
  });
  controller::StatusPage page(node.get_http_server(), loop, config.get_controller_addresses(), authority);
  node.set_readiness_check([&controller] { return controller.get_registry().get_status().is_ready; });

  std::vector<EventLoop*> frontend_loops(controller::FrontendThreads::select_thread_count());
  std::ranges::generate(frontend_loops, [&node] { return &node.create_loop(); });
  const controller::FrontendThreads frontend_threads(
      loop, controller, frontend_loops, flags.get_bind_address(addresses.address), node.get_metrics());

  const std::unique_ptr<Timer> resign_timer = loop.create_timer([&node] { node.stop(); });
  node.run([&] {
    resign_timer->arm_at(loop.now() + kResignTimeout);
    controller.resign_leadership([&node] { node.stop(); });
  });
}

void add_controller_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("controller", "Run a controller: health, admission and the registry");
  const auto flags = std::make_shared<ControllerFlags>();
  add_node_flags(command, *flags);
  command.add_option("--deployment-id", flags->deployment_id, "Overrides registry.deployment_id");
  command
      .add_option("--replaces", flags->replaced_address,
                  "The earlier address of this controller, where it has stopped for good")
      ->type_name("ADDRESS");
  command.callback([flags] { run_controller(*flags); });
}

const CommandRegistration kRegistration("controller", add_controller_command);

}  // namespace
}  // namespace privacy_relay
