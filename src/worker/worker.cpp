#include "worker/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/codec.h"
#include "protocol/controller_links.h"
#include "protocol/health.pb.h"
#include "protocol/pool_parameters.h"
#include "worker/relay_server.h"

namespace privacy_relay::worker {
namespace {

constexpr Duration kTickPeriod = 250ms;
// A running relay sends at least two canaries in this time.
constexpr Duration kRelaySilenceTimeout = 5 * kHealthyCanaryPeriod / 2;
// Bounds the controllers' load while no relay runs.
constexpr Duration kMinProbeInterval = 2s;
// A draining worker still serves attempts for this long, while the announcement reaches every relay.
constexpr Duration kDrainGracePeriod = 750ms;
constexpr Duration kDrainPollPeriod = 25ms;
// No relay accepts a result this long after the last accepted attempt, even if a slot is still busy.
constexpr Duration kMaxDrainTime = kDrainGracePeriod + 2 * kFrameDeadline;

Message create_hello(const WorkerOptions& options, std::uint64_t incarnation) {
  wire::WorkerHello hello;
  hello.set_name(options.name);
  hello.set_http_address(options.http_address);
  hello.set_address(options.advertised_address.empty() ? options.listen_address : options.advertised_address);
  hello.set_failure_domain(options.failure_domain);
  hello.set_worker_pool(options.worker_pool);
  hello.set_incarnation(incarnation);
  hello.set_transform_version(to_integer(options.processor->get_version()));
  hello.set_slot_count(options.config.slot_count);
  return {MessageType::kWorkerHello, serialize_proto(hello)};
}

}  // namespace

class Worker::Implementation : public ControllerLinks::Observer {
 public:
  Implementation(Runtime& runtime, WorkerOptions options, const Metrics& metrics)
      : runtime_(runtime),
        options_(std::move(options)),
        incarnation_(runtime.generate_random()),
        metrics_(metrics),
        server_(runtime, options_, incarnation_, metrics_),
        links_(runtime, options_.controller_addresses, create_hello(options_, incarnation_)),
        heartbeat_timer_(runtime, kWorkerHeartbeatPeriod,
                         [this] { links_.broadcast(MessageType::kWorkerHeartbeat, create_heartbeat()); }),
        next_probe_time_(runtime.now() + kMinProbeInterval),
        tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }),
        drain_timer_(runtime.create_timer([this] { on_drain_timer(); })) {
    links_.add_observer(*this);
    metrics_.slots.Set(options_.config.slot_count);
  }

  [[nodiscard]] RelayServer& get_server() { return server_; }
  [[nodiscard]] std::uint64_t get_incarnation() const { return incarnation_; }

  [[nodiscard]] bool is_ready() const {
    for (std::size_t index = 0; index < links_.size(); ++index) {
      if (links_.is_up(index)) {
        return !drain_start_time_;
      }
    }
    return false;
  }

  void limit_cores(double core_count) {
    options_.core_fraction = std::min(core_count, 1.0);
    const auto slot_count =
        static_cast<std::uint32_t>(std::clamp<double>(core_count, 1, options_.config.slot_count));
    if (slot_count != server_.get_scheduler().get_slot_count()) {
      spdlog::info("worker {} uses {} of its {} slots", options_.name, slot_count,
                   options_.config.slot_count);
      server_.get_scheduler().set_slot_count(slot_count);
      metrics_.slots.Set(slot_count);
      links_.broadcast(MessageType::kWorkerHeartbeat, create_heartbeat());
    }
  }

  void start_drain(std::function<void()> on_drained) {
    on_drained_ = std::move(on_drained);
    spdlog::info("worker {} starts draining", options_.name);
    drain_start_time_ = drain_start_time_.value_or(runtime_.now());
    links_.broadcast(MessageType::kWorkerHeartbeat, create_heartbeat());
    drain_timer_->arm_at(*drain_start_time_ + kDrainGracePeriod);
  }

 private:
  void on_link_up(std::size_t controller_index) override {
    links_.send(controller_index, MessageType::kWorkerHeartbeat, create_heartbeat());
  }

  void on_link_message(std::size_t controller_index, const Message& message) override {
    if (message.type == MessageType::kError) {
      const std::optional<wire::Error> error = parse_proto<wire::Error>(message);
      spdlog::warn("controller {} reported an error: {}", controller_index,
                   error ? error->description() : "(malformed)");
    }
  }

  void on_drain_timer() {
    server_.stop_accepting_attempts();
    if (!on_drained_) {
      return;
    }
    const TimePoint now = runtime_.now();
    if (server_.get_scheduler().get_busy_slot_count() > 0 && now < *drain_start_time_ + kMaxDrainTime) {
      drain_timer_->arm_at(now + kDrainPollPeriod);
      return;
    }
    // The callback may destroy this object.
    std::exchange(on_drained_, nullptr)();
  }

  void on_tick() {
    export_metrics();
    probe_controllers_if_due();
  }

  // A controller whose host has lost power leaves a half-open connection, which only a write detects. A relay
  // that has survived requests that write. The silence of a relay may mean that it has lost power too.
  void probe_controllers_if_due() {
    const TimePoint now = runtime_.now();
    const std::size_t relay_count = server_.count_active_sessions(now - kRelaySilenceTimeout);
    peak_relay_count_ = std::max(peak_relay_count_, relay_count);
    if (now >= next_probe_time_ &&
        (server_.take_heartbeat_request() || relay_count == 0 || relay_count < peak_relay_count_)) {
      links_.broadcast(MessageType::kWorkerHeartbeat, create_heartbeat());
      peak_relay_count_ = relay_count;
      next_probe_time_ = now + kMinProbeInterval;
    }
  }

  void export_metrics() {
    const Scheduler& scheduler = server_.get_scheduler();
    const Duration busy_slot_time = scheduler.get_totals().busy_slot_time;
    metrics_.busy_slot_seconds.Increment(
        to_seconds(busy_slot_time - std::exchange(exported_busy_slot_time_, busy_slot_time)));
    metrics_.busy_slots.Set(static_cast<double>(scheduler.get_busy_slot_count()));
    metrics_.queued_attempts.Set(static_cast<double>(scheduler.get_queued_count()));
    metrics_.cached_faces.Set(static_cast<double>(server_.get_face_count()));
    metrics_.relay_connections.Set(static_cast<double>(server_.get_session_count()));
    metrics_.service_seconds.Set(to_seconds(scheduler.get_mean_service_time()));
  }

  [[nodiscard]] wire::WorkerHeartbeat create_heartbeat() const {
    wire::WorkerHeartbeat heartbeat;
    heartbeat.set_is_draining(drain_start_time_.has_value());
    heartbeat.set_slot_count(server_.get_scheduler().get_slot_count());
    return heartbeat;
  }

  Runtime& runtime_;
  WorkerOptions options_;
  std::uint64_t incarnation_;
  WorkerMetrics metrics_;
  RelayServer server_;
  ControllerLinks links_;
  Duration exported_busy_slot_time_{};
  PeriodicTimer heartbeat_timer_;
  std::size_t peak_relay_count_ = 0;  // Of active relays, since the last probe.
  TimePoint next_probe_time_;
  PeriodicTimer tick_timer_;
  std::unique_ptr<Timer> drain_timer_;
  std::optional<TimePoint> drain_start_time_;
  std::function<void()> on_drained_;
};

Worker::Worker(Runtime& runtime, WorkerOptions options, const Metrics& metrics) {
  if (!options.processor) {
    options.processor = create_transform_processor(options.transform);
  }
  implementation_ = std::make_unique<Implementation>(runtime, std::move(options), metrics);
}

Worker::~Worker() = default;

void Worker::set_fault(const Fault& fault) {
  implementation_->get_server().set_fault(fault);
}

void Worker::limit_cores(double core_count) {
  implementation_->limit_cores(core_count);
}

void Worker::start_drain(std::function<void()> on_drained) {
  implementation_->start_drain(std::move(on_drained));
}

bool Worker::is_ready() const {
  return implementation_->is_ready();
}

std::uint64_t Worker::get_incarnation() const {
  return implementation_->get_incarnation();
}

WorkerStatistics Worker::get_statistics() const {
  return implementation_->get_server().get_statistics();
}

}  // namespace privacy_relay::worker
