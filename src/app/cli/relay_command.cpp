#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "content/verify/create_verifiers.h"
#include "foundation/base/address.h"
#include "foundation/base/lock_file.h"
#include "foundation/net/loop_core.h"
#include "foundation/security/tokens.h"
#include "relay/audit/recorder.h"
#include "relay/stream/relay.h"

namespace privacy_relay {
namespace {

// About 100 streams. From this share of a core, frames of one batch often go to the same worker.
constexpr double kFullBatchUtilization = 0.2;
// A loop that has not reported its readiness for this long is stalled, and the relay is not ready.
constexpr Duration kReadinessLifetime = 2s;

std::string offset_port(const std::string& address, std::uint32_t offset) {
  HostPort result = parse_address(address);
  if (result.port == 0 || result.port + offset > UINT16_MAX) {
    throw std::invalid_argument(
        fmt::format("the port of {} plus loop index {} is not between 1 and 65535", address, offset));
  }
  result.port = static_cast<std::uint16_t>(result.port + offset);
  return format_address(result);
}

struct RelayFlags : PoolNodeFlags {
  // No flag sets these two.
  std::string worker_pool;
  std::uint64_t disk_id = 0;  // Of state_directory.
};

// One Relay on its own thread. Buffers must not change threads, so the thread also creates and destroys it.
class RelayThread {
 public:
  RelayThread(Node& node, const Config& config, const RelayFlags& flags, std::uint32_t loop_index,
              const Authorizer& authorizer, audit::Recorder* recorder)
      : loop_(node.create_loop()) {
    loop_.set_coalescing_interval(config.relay.coalescing_interval, kFullBatchUtilization);
    const std::uint32_t loop_count = config.relay.thread_count;
    const Metrics metrics = loop_count == 1
                                ? node.get_metrics()
                                : node.get_metrics().with_label("loop", std::to_string(loop_index));
    relay::RelayOptions options{.listen_address = offset_port(flags.listen_address, loop_index),
                                .controller_addresses = config.get_controller_addresses(),
                                .verifier = config.verifier,
                                .masking_policy = config.video.policy,
                                .config = config.relay};
    options.http_address = flags.get_advertised_http_address();
    options.cell = config.cell;
    options.endpoint.set_address(offset_port(flags.get_advertised_address(), loop_index));
    options.endpoint.set_node_name(flags.name);
    options.endpoint.set_failure_domain(flags.failure_domain);
    options.endpoint.set_zone(flags.zone);
    options.endpoint.set_worker_pool(flags.worker_pool);
    options.endpoint.set_disk_id(flags.disk_id);
    options.state_directory = config.state_directory;
    options.file_name = fmt::format("{}.{}", flags.name, loop_index);
    std::ranges::replace(options.file_name, '/', '_');
    options.state_file = directory::open_relay_state_file(
        config.state_directory, options.file_name, options.endpoint.address(), loop_.generate_random());
    // The loops share the process's descriptors.
    options.max_connection_count = std::min(loop_.get_core().authenticated_clients.get_max_connection_count(),
                                            limit_by_descriptors(SIZE_MAX, std::size_t{2} * loop_count));
    options.audit_sink = recorder != nullptr ? &recorder->get_sink(loop_index) : nullptr;
    result_ = std::async(std::launch::async, [this, &node, &config, &authorizer, options, metrics] {
      try {
        relay::Relay relay(loop_, options,
                           verify::create_verifiers(config.verifier, config.transforms, config.video),
                           authorizer, metrics);
        relay_ = &relay;
        const PeriodicTimer readiness_timer(loop_, 50ms, [&] {
          readiness_expiry_ = relay.is_ready() ? read_boot_clock() + kReadinessLifetime : TimePoint::min();
          has_drain_override_ = relay.has_drain_override();
        });
        loop_.run();
      } catch (...) {
        node.stop();
        throw;
      }
    });
  }
  RelayThread(const RelayThread&) = delete;
  RelayThread& operator=(const RelayThread&) = delete;
  ~RelayThread() { loop_.stop(); }

  [[nodiscard]] bool is_ready() const { return read_boot_clock() < readiness_expiry_.load(); }
  [[nodiscard]] bool has_drain_override() const { return has_drain_override_; }

  // `on_drained` runs on the relay's thread.
  void start_drain(const std::function<void()>& on_drained) {
    loop_.post([this, on_drained] { relay_->start_drain(on_drained); });
  }

  // Rethrows the exception that ended the thread, if there is one.
  void stop() {
    loop_.stop();
    if (result_.valid()) {
      result_.get();
    }
  }

 private:
  EventLoop& loop_;
  relay::Relay* relay_ = nullptr;  // Valid on the thread while its loop runs.
  std::atomic<TimePoint> readiness_expiry_ = TimePoint::min();
  std::atomic<bool> has_drain_override_ = false;
  std::future<void> result_;  // Its destructor joins the thread.
};

std::unique_ptr<audit::Recorder> create_audit_recorder(Node& node, const Config& config,
                                                       const RelayFlags& flags) {
  if (config.relay.audit_max_bytes == 0) {
    return nullptr;
  }
  audit::RelayAddress relay;
  relay.set_name(flags.name);
  relay.set_disk_id(flags.disk_id);
  relay.set_failure_domain(flags.failure_domain);
  relay.set_http_address(flags.get_advertised_http_address());
  return std::make_unique<audit::Recorder>(node.create_loop(), node.get_loop(), node.get_http_server(),
                                           config, std::move(relay), node.get_metrics());
}

void run_relay(RelayFlags flags) {
  const Config config = flags.load_cell_config();
  flags.worker_pool = config.get_worker_pool(flags.zone);
  Node node({.role = Role::kRelay,
             .name = flags.name,
             .key_directory = config.key_directory,
             .http_listen_address = flags.http_listen_address,
             .is_fault_injection_enabled = flags.is_fault_injection_enabled,
             .cell = config.cell});
  TokenAuthority authorizer(config.key_directory, {Action::kPublish, Action::kSubscribe});
  node.set_secret_reload([&authorizer] { authorizer.reload_keys(); });
  std::string lock_name = fmt::format("relay-{}.lock", flags.name);
  std::ranges::replace(lock_name, '/', '_');
  const std::optional<LockFile> lock = try_acquire_lock_file(config.state_directory / lock_name);
  flags.disk_id = lock ? lock->get_disk_id() : node.get_loop().generate_random();
  const std::unique_ptr<audit::Recorder> recorder = create_audit_recorder(node, config, flags);
  std::atomic<std::uint32_t> undrained_count = config.relay.thread_count;
  std::vector<std::unique_ptr<RelayThread>> threads;
  for (std::uint32_t index = 0; index < config.relay.thread_count; ++index) {
    threads.push_back(std::make_unique<RelayThread>(node, config, flags, index, authorizer, recorder.get()));
  }
  node.set_readiness_check([&] {
    return std::all_of(threads.begin(), threads.end(), [](const auto& thread) { return thread->is_ready(); });
  });
  node.set_drain_check([&] { return threads.front()->has_drain_override(); });
  const auto stop_threads = [&] {
    for (const auto& thread : threads) {
      thread->stop();
    }
  };
  // SIGINT is for a restart, which keeps the disk.
  const auto finish_drain = [&] {
    if (recorder && !node.is_interrupted()) {
      stop_threads();
      recorder->start_handover([&] { node.stop(); });
    } else {
      node.stop();
    }
  };
  node.run([&] {
    for (const auto& thread : threads) {
      thread->start_drain([&] {
        if (--undrained_count == 0) {
          node.get_loop().post(finish_drain);
        }
      });
    }
  });
  stop_threads();
}

void add_relay_command(CLI::App& app) {
  auto flags = std::make_shared<RelayFlags>();
  CLI::App* command = app.add_subcommand("relay", "Run a relay between publishers, workers and subscribers");
  add_node_flags(*command, *flags);
  command->callback([flags] { run_relay(*flags); });
}

const CommandRegistration kRegistration("relay", add_relay_command);

}  // namespace
}  // namespace privacy_relay
