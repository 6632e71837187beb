#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <optional>

#include "app/cli/command.h"
#include "app/conformance/conformance.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "foundation/base/system_clock.h"
#include "foundation/process/core_count.h"
#include "worker/debug_json.h"
#include "worker/region_processor.h"
#include "worker/thread_pool.h"
#include "worker/worker.h"

namespace privacy_relay {
namespace {

// At 400 frames/s, most frames are then read in the wake-up that sends an earlier result.
constexpr Duration kMaxInputDelay = 3ms;
constexpr Duration kQuotaPollPeriod = 1s;

struct WorkerFlags {
  PoolNodeFlags node;
  double slowdown = 1;
  std::string transform_name;
  std::string certificate_path;
};

void add_debug_routes(Node& node, worker::Worker& worker) {
  node.add_debug_route("POST", "/debug/fault", [&worker](const HttpRequest& request) {
    try {
      const worker::Fault fault = worker::parse_fault_json(request.body);
      spdlog::warn("injected fault mode is now {}", worker::kFaultModeNames[to_integer(fault.mode)]);
      worker.set_fault(fault);
      return HttpResponse{.body = "{}"};
    } catch (const std::invalid_argument& error) {
      return make_error_response(400, error.what());
    }
  });
  node.add_debug_route("GET", "/debug/stats", [&worker](const HttpRequest& /*request*/) {
    return HttpResponse{.body = worker::format_statistics_json(worker.get_statistics())};
  });
}

void run_worker(const WorkerFlags& flags) {
  Config config = flags.node.load_cell_config();
  const std::string worker_pool = config.get_worker_pool(flags.node.zone);
  if (worker_pool.empty() && !flags.node.zone.empty()) {
    throw std::invalid_argument(fmt::format(
        "--zone requires an entry of [[worker_pools]] in {0}, such as name = {1:?} and zones = [{1:?}]",
        flags.node.config_path.string(), flags.node.zone));
  }
  const std::string& name = flags.transform_name.empty() ? config.transforms.at(0) : flags.transform_name;
  std::shared_ptr<const worker::FrameProcessor> processor;
  if (config.verifier == VerifierKind::kRegions) {
    // A detector computes for its whole slot time, so further slots would add delay and no capacity.
    config.worker.slot_count = std::min(config.worker.slot_count, count_affinity_cores());
    processor =
        worker::create_region_processor(Detector::load_plugin(name), config.video, config.worker.slot_count);
  } else {
    const Transform transform = Transform::load(name);
    if (!transform.is_built_in()) {
      require_independent_tiles(transform);
    }
    processor = worker::create_transform_processor(transform);
  }
  const bool is_stand_in = name == "stand-in";
  Node node({.role = Role::kWorker,
             .name = flags.node.name,
             .key_directory = config.key_directory,
             .http_listen_address = flags.node.http_listen_address,
             .is_fault_injection_enabled = flags.node.is_fault_injection_enabled,
             .certificate_path = flags.certificate_path,
             .cell = config.cell});
  if (const std::string domain = node.get_tls_context().get_failure_domain();
      !domain.empty() && domain != flags.node.failure_domain) {
    throw std::invalid_argument(
        fmt::format("--failure-domain is {:?}, but the worker's certificate is for {:?}",
                    flags.node.failure_domain, domain));
  }
  // The stand-in's jobs end on timers. A plugin's end as posted tasks, which must not wait.
  node.get_loop().set_max_input_delay(is_stand_in ? kMaxInputDelay : Duration::zero());

  // Declared before the pool, so that the threads are joined before the slots that they use are destroyed.
  std::optional<worker::Worker> worker;
  // The stand-in takes less time than a hand-over to a thread. A plugin may take milliseconds.
  worker::ThreadPool pool(is_stand_in ? 0 : config.worker.slot_count,
                          [&node](std::function<void()> task) { node.get_loop().post(std::move(task)); });
  worker.emplace(node.get_loop(),
                 worker::WorkerOptions{.name = flags.node.name,
                                       .http_address = flags.node.get_advertised_http_address(),
                                       .listen_address = flags.node.listen_address,
                                       .advertised_address = flags.node.get_advertised_address(),
                                       .failure_domain = flags.node.failure_domain,
                                       .worker_pool = worker_pool,
                                       .controller_addresses = config.get_controller_addresses(),
                                       .config = config.worker,
                                       .slowdown = flags.slowdown,
                                       .processor = processor,
                                       .executor = is_stand_in ? nullptr : &pool},
                 node.get_metrics());
  // Within its quota a container runs at full speed, so no measurement at low load would show that limit.
  std::optional<PeriodicTimer> quota_timer;
  if (config.verifier == VerifierKind::kRegions) {
    worker->limit_cores(get_core_limit());
    quota_timer.emplace(node.get_loop(), kQuotaPollPeriod, [&] { worker->limit_cores(get_core_limit()); });
  }
  add_debug_routes(node, *worker);
  node.set_readiness_check([&] { return worker->is_ready(); });
  spdlog::info("worker listens on {} with transform {} ({:#018x}) and {} slots", flags.node.listen_address,
               name, to_integer(processor->get_version()), config.worker.slot_count);
  node.run([&] { worker->start_drain([&] { node.stop(); }); });
}

void add_worker_command(CLI::App& app) {
  auto flags = std::make_shared<WorkerFlags>();
  CLI::App* command = app.add_subcommand("worker", "Run a worker, which blurs strangers in frames");
  add_node_flags(*command, flags->node);
  command
      ->add_option("--certificate", flags->certificate_path,
                   "Replaces worker.crt of key_directory; its private key is the .key file of the same name")
      ->type_name("FILE");
  command->add_option("--slowdown", flags->slowdown, "Factor for the synthetic times of [worker]")
      ->check(CLI::Range(0.001, 1000.0));
  command->add_option("--transform", flags->transform_name,
                      "\"stand-in\", \"sface\", \"yunet\", \"dlib\" or the path of a plugin (default: the "
                      "first configured transform)");
  command->callback([flags] { run_worker(*flags); });
}

const CommandRegistration kRegistration("worker", add_worker_command);

}  // namespace
}  // namespace privacy_relay
