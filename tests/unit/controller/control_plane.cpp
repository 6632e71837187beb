#include "unit/controller/control_plane.h"

#include <spdlog/spdlog.h>

namespace privacy_relay::controller {
namespace {

template <typename Node>
SimulatedRuntime& prepare_host(SimulatedNetwork& network, std::unique_ptr<Node>& node,
                               const std::string& name, Role role) {
  if (!node) {
    return network.add_node(name, role);
  }
  SimulatedRuntime& host = node->runtime;
  node.reset();
  host.restart();
  return host;
}

}  // namespace

ControlPlane::ControlPlane(const ControlPlaneOptions& options)
    : network(options.seed),
      store(network.add_node("store", Role::kStore)),
      options_(options),
      store_clients_(kControllerCount),
      client_(network.add_node("client", Role::kClient)),
      controllers(kControllerCount),
      workers(options.worker_count),
      relays(options.relay_count) {
  spdlog::set_level(spdlog::level::err);
  config_.admission = options.admission;
  config_.worker_pools = options.worker_pools;
  config_.verifier = options.verifier;
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    const std::string name = fmt::format("controller-{}", index);
    config_.controllers.push_back({.address = name + ":1"});
    controller_hosts.push_back(&network.add_node(name, Role::kController, index * 1000s));
  }
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    start_controller(index);
  }
  for (std::size_t index = 0; index < options.relay_count; ++index) {
    start_relay(index);
  }
  for (std::size_t index = 0; index < options.worker_count; ++index) {
    start_worker(index);
  }
  if (!wait_until([this] { return get_leader_status().is_admitting; }, 10s)) {
    throw std::runtime_error("the leader does not admit after 10 s");
  }
}

void ControlPlane::start_controller(std::size_t index) {
  SimulatedRuntime& host = *controller_hosts[index];
  if (!host.is_running()) {
    host.restart();
  }
  store_clients_[index] =
      store.create_client(host, [this, index] { return index != controller_without_store; });
  controllers[index] =
      std::make_unique<Controller>(host, *store_clients_[index], authorizer_, config_,
                                   ControllerOptions{.index = index,
                                                     .ticket_key = "ticket key",
                                                     .face_key = std::string(32, 'k'),
                                                     .has_events = options_.receive_events != nullptr},
                                   Metrics());
  if (options_.receive_events) {
    const auto send_events = [this, &host](const std::vector<events::Event>& batch, const auto& on_done) {
      host.post_task(5ms, [on_done, is_accepted = options_.receive_events(batch)] {
        on_done(is_accepted ? "" : "refused");
      });
    };
    event_services[index].emplace(host, *store_clients_[index], *controllers[index], options_.events,
                                  std::string(32, 'k'), send_events, Metrics());
  }
}

void ControlPlane::start_relay(std::size_t index) {
  SimulatedRuntime& host = prepare_host(network, relays[index], fmt::format("relay-{}", index), Role::kRelay);
  const std::string zone =
      options_.relays_per_zone > 0 ? std::to_string(index / options_.relays_per_zone) : "";
  const std::string pool = config_.get_worker_pool(zone);
  relays[index] = std::make_unique<ScriptedRelay>(
      host, get_addresses(), std::to_string(index % options_.domain_count), options_.relay_frames_per_second,
      [this, index](wire::HealthReport& report) { fill_report(index, report); }, zone, pool);
  relays[index]->fill_pool_report = [this, pool](wire::PoolReport& report) {
    fill_pool_report(pool, report);
  };
}

void ControlPlane::fill_pool_report(const std::string& worker_pool, wire::PoolReport& report) const {
  // The interval is long so that the counts are integers. Only the rates matter.
  report.set_interval_seconds(25.0 * static_cast<double>(relays.size()));
  for (std::size_t index = 0; index < workers.size(); ++index) {
    const auto& worker = workers[index];
    if (!worker->runtime.is_running() ||
        (!worker_pool.empty() && options_.pools_by_worker.at(index) != worker_pool)) {
      continue;
    }
    const double seconds = to_seconds(worker->service_time);
    const double count = std::round(static_cast<double>(worker->frames_per_heartbeat) / seconds);
    report.set_worker_count(report.worker_count() + 1);
    report.set_slot_count(report.slot_count() + ScriptedWorker::kSlotCount);
    report.set_result_count(report.result_count() + static_cast<std::uint32_t>(count));
    report.set_service_seconds(report.service_seconds() + count * seconds);
    report.set_squared_service_seconds(report.squared_service_seconds() + count * seconds * seconds);
  }
}

// Each worker is in the subsets of three relays, or of all in a small cluster.
void ControlPlane::fill_report(std::size_t relay_index, wire::HealthReport& report) const {
  for (std::size_t index = 0; index < workers.size(); ++index) {
    const ScriptedWorker& worker = *workers[index];
    const wire::WorkerState state =
        worker.runtime.is_running() ? worker.observed_state : wire::WORKER_PROBATION;
    if (workers.size() > 30 && (index + relay_index) % relays.size() >= 3) {
      continue;
    }
    if (state == wire::WORKER_HEALTHY) {
      report.mutable_subset()->add_healthy_workers(worker.incarnation);
    } else if (state == wire::WORKER_QUARANTINED) {
      report.mutable_subset()->add_quarantined_workers()->set_incarnation(worker.incarnation);
    }
  }
}

void ControlPlane::start_worker(std::size_t index) {
  SimulatedRuntime& host =
      prepare_host(network, workers[index], fmt::format("worker-{}", index), Role::kWorker);
  workers[index] = std::make_unique<ScriptedWorker>(host, get_addresses());
}

void ControlPlane::kill_controller(std::size_t index) {
  controller_hosts[index]->kill();
  event_services[index].reset();
  controllers[index].reset();
  store_clients_[index].reset();
}

std::size_t ControlPlane::wait_for_leader() {
  std::size_t leader_index = 0;
  const auto has_leader = [&] {
    std::uint64_t leader_term = 0;
    for (std::size_t index = 0; index < kControllerCount; ++index) {
      const ControllerStatus status =
          controller_hosts[index]->is_running() ? controllers[index]->get_status() : ControllerStatus();
      if (status.is_leader && status.term > leader_term) {
        leader_index = index;
        leader_term = status.term;
      }
    }
    return leader_term > 0;
  };
  if (!wait_until(has_leader, 10s)) {
    throw std::runtime_error("no controller leads after 10 s");
  }
  return leader_index;
}

std::vector<StreamSummary> ControlPlane::list_streams() {
  return controllers[wait_for_leader()]->list_streams(StreamId{0}, SIZE_MAX);
}

ScriptedRelay& ControlPlane::get_relay(const wire::RelayEndpoint& endpoint) {
  return *relays.at(std::stoul(endpoint.node_name().substr(std::string_view("relay-").size())));
}

bool ControlPlane::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = network.now() + timeout;
  while (!condition()) {
    if (network.now() >= deadline) {
      return false;
    }
    network.run_for(10ms);
  }
  return true;
}

Overrides::Outcome ControlPlane::set_override(std::size_t controller_index, Overrides::Entry entry,
                                              bool is_present) {
  std::optional<Overrides::Outcome> outcome;
  controllers[controller_index]->get_overrides().apply_change(
      {std::move(entry), is_present}, [&outcome](Overrides::Result result) { outcome = result.outcome; });
  std::ignore = wait_until([&outcome] { return outcome.has_value(); }, 10s);
  return outcome.value();
}

wire::AdmitRequest ControlPlane::create_admit_request(std::uint64_t creator_id, double frames_per_second) {
  wire::AdmitRequest request;
  request.set_request_id(++last_request_id_);
  request.set_creator_id(creator_id);
  request.set_frames_per_second(frames_per_second);
  request.set_bytes_per_second(375'000);
  return request;
}

wire::PlacementResponse ControlPlane::send_admit_request(const wire::AdmitRequest& request) {
  return send_requests(wait_for_leader(), MessageType::kAdmitRequest, std::vector{request}).at(0);
}

wire::PlacementResponse ControlPlane::send_resume_request(const wire::PlacementResponse& grant) {
  wire::ResumeRequest request;
  request.set_ticket(grant.ticket());
  request.set_failed_generation(grant.placement().generation());
  return send_requests(wait_for_leader(), MessageType::kResumeRequest, std::vector{request}).at(0);
}

std::vector<wire::PlacementResponse> ControlPlane::admit_streams(std::size_t count) {
  std::vector<wire::AdmitRequest> requests(count);
  std::generate(requests.begin(), requests.end(),
                [this] { return create_admit_request(++last_creator_id_); });
  std::vector<wire::PlacementResponse> grants =
      send_requests(wait_for_leader(), MessageType::kAdmitRequest, requests);
  std::erase_if(grants, [](const wire::PlacementResponse& response) { return response.has_error(); });
  for (const wire::PlacementResponse& grant : grants) {
    get_relay(grant.placement().primary())
        .set_stream_state(grant.placement().stream_id(), wire::STREAM_ACTIVE, 1);
  }
  network.run_for(1ms);
  return grants;
}

}  // namespace privacy_relay::controller
