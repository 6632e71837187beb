#include "unit/controller/scripted_nodes.h"

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kTransformVersion = 1;
constexpr std::uint64_t kReportsPerHealthyCanary = 6;
constexpr Duration kMaxUpdateAge = 1500ms;

Message create_worker_hello(const std::string& name, std::uint64_t incarnation) {
  wire::WorkerHello hello;
  hello.set_name(name);
  hello.set_address(name + ":1");
  hello.set_incarnation(incarnation);
  hello.set_transform_version(kTransformVersion);
  hello.set_slot_count(ScriptedWorker::kSlotCount);
  return {MessageType::kWorkerHello, serialize_proto(hello)};
}

Message create_relay_hello(const std::string& name, const std::string& domain, const std::string& zone,
                           double max_frames_per_second) {
  wire::RelayHello hello;
  hello.mutable_endpoint()->set_address(name + ":1");
  hello.mutable_endpoint()->set_node_name(name);
  hello.mutable_endpoint()->set_failure_domain(domain);
  hello.mutable_endpoint()->set_zone(zone);
  hello.add_transform_versions(kTransformVersion);
  hello.set_max_frames_per_second(max_frames_per_second);
  hello.set_max_bytes_per_second(1e12);
  return {MessageType::kRelayHello, serialize_proto(hello)};
}

}  // namespace

ScriptedWorker::ScriptedWorker(SimulatedRuntime& host, const std::vector<std::string>& controllers)
    : runtime(host),
      incarnation(host.generate_random()),
      links_(host, controllers, create_worker_hello(host.get_name(), incarnation)),
      heartbeat_timer_(host, 250ms, [this] { send_heartbeat(); }) {}

void ScriptedWorker::send_heartbeat() {
  heartbeat_.set_completed_frame_count(heartbeat_.completed_frame_count() + frames_per_heartbeat);
  heartbeat_.set_service_microseconds(heartbeat_.service_microseconds() +
                                      frames_per_heartbeat * to_wire_microseconds(service_time));
  links_.broadcast(MessageType::kWorkerHeartbeat, heartbeat_);
}

ScriptedRelay::ScriptedRelay(SimulatedRuntime& host, const std::vector<std::string>& controllers,
                             const std::string& domain, double max_frames_per_second,
                             CanaryFunction get_canary_outcome, const std::string& zone)
    : runtime(host),
      run_canary(std::move(get_canary_outcome)),
      links_(host, controllers, create_relay_hello(host.get_name(), domain, zone, max_frames_per_second)),
      views_(controllers.size()),
      report_timer_(host, 100ms, [this] { send_report(); }) {
  links_.add_observer(*this);
}

void ScriptedRelay::report_evidence(const ScriptedWorker& worker, wire::EvidenceKind kind,
                                    std::uint64_t creator_id) {
  wire::Evidence& evidence = *report_.add_evidence();
  evidence.set_worker_incarnation(worker.incarnation);
  evidence.set_kind(kind);
  evidence.set_creator_id(creator_id);
}

void ScriptedRelay::set_stream_state(std::uint64_t stream_id, wire::StreamState state, std::uint32_t epoch) {
  wire::StreamStatus& status = streams.at(stream_id);
  status.set_state(state);
  status.set_epoch(epoch);
  if (leader_index_) {
    links_.send(*leader_index_, MessageType::kStreamStatus, status);
  }
}

void ScriptedRelay::send_end(const wire::Placement& placement, std::uint64_t end_sequence) {
  wire::StreamEnds message;
  wire::StreamEnd& end = *message.add_ends();
  end.set_stream_id(placement.stream_id());
  end.set_creator_id(placement.creator_id());
  end.set_end_sequence(end_sequence);
  links_.broadcast(MessageType::kStreamEnds, message);
}

bool ScriptedRelay::is_healthy(std::uint64_t worker_incarnation) const {
  std::set<wire::WorkerState> states;
  for (const ControllerView& view : views_) {
    const auto entry = view.workers.find(worker_incarnation);
    if (entry != view.workers.end() && runtime.now() - view.updated_at < kMaxUpdateAge) {
      states.insert(entry->second.state());
    }
  }
  return states.contains(wire::WORKER_HEALTHY) && !states.contains(wire::WORKER_QUARANTINED) &&
         !states.contains(wire::WORKER_DRAINING);
}

bool ScriptedRelay::is_probing(std::uint64_t worker_incarnation) const {
  return std::any_of(views_.begin(), views_.end(), [worker_incarnation](const ControllerView& view) {
    const auto entry = view.workers.find(worker_incarnation);
    return entry != view.workers.end() && entry->second.is_probe_assigned();
  });
}

void ScriptedRelay::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type == MessageType::kHealthUpdate) {
    apply_update(views_[controller_index], parse_proto<wire::HealthUpdate>(message).value());
  } else if (message.type == MessageType::kDrainRequest) {
    is_draining = parse_proto<wire::DrainRequest>(message).value().is_draining();
  } else if (message.type == MessageType::kLeaderAnnouncement) {
    const auto announcement = parse_proto<wire::LeaderAnnouncement>(message).value();
    if (accept_term(controller_index, announcement.term()) && !announcement.keeps_shedding() &&
        announcement.shed_from_stream_id() != shed_thresholds.back()) {
      shed_thresholds.push_back(announcement.shed_from_stream_id());
    }
  } else if (message.type == MessageType::kAssignStream) {
    const auto request = parse_proto<wire::AssignStream>(message).value();
    const std::uint64_t stream_id = request.assignment().placement().stream_id();
    if (accept_term(controller_index, request.term())) {
      *streams[stream_id].mutable_assignment() = request.assignment();
      links_.send(controller_index, MessageType::kStreamStatus, streams[stream_id]);
      if (request.hand_over()) {
        handed_over_streams.insert(stream_id);
      }
    }
  } else if (message.type == MessageType::kStreamEnd) {
    stored_ends.insert(parse_proto<wire::StreamEnd>(message).value().stream_id());
  } else if (message.type == MessageType::kReleaseStream) {
    const auto release = parse_proto<wire::ReleaseStream>(message).value();
    if (accept_term(controller_index, release.term())) {
      streams.erase(release.stream_id());
      releases[release.stream_id()] = release.reason();
    }
  }
}

void ScriptedRelay::on_link_down(std::size_t controller_index) {
  if (leader_index_ == controller_index) {
    leader_index_.reset();
  }
}

void ScriptedRelay::apply_update(ControllerView& view, const wire::HealthUpdate& update) {
  ++update_count;
  view.updated_at = runtime.now();
  if (update.is_snapshot()) {
    view.workers.clear();
  }
  for (const wire::WorkerEntry& entry : update.workers()) {
    view.workers[entry.worker().incarnation()] = entry;
  }
  urgent_probes_.insert(update.probe_now().begin(), update.probe_now().end());
}

bool ScriptedRelay::accept_term(std::size_t controller_index, std::uint64_t term) {
  if (term == term_ && leader_index_ == controller_index) {
    return true;
  }
  const bool is_current = term >= term_;
  wire::RelayInventory inventory;
  if (is_current) {
    term_ = term;
    leader_index_ = controller_index;
    for (const auto& [stream_id, status] : streams) {
      *inventory.add_streams() = status;
    }
  }
  inventory.set_term(term_);
  links_.send(controller_index, MessageType::kRelayInventory, inventory);
  return is_current;
}

void ScriptedRelay::send_report() {
  ++report_count_;
  std::set<std::uint64_t> known_workers;
  std::set<std::uint64_t> probes = std::exchange(urgent_probes_, {});
  for (const ControllerView& view : views_) {
    for (const auto& [incarnation, entry] : view.workers) {
      known_workers.insert(incarnation);
      if (entry.is_probe_assigned() && (entry.state() != wire::WORKER_HEALTHY ||
                                        (report_count_ + incarnation) % kReportsPerHealthyCanary == 0)) {
        probes.insert(incarnation);
      }
    }
  }
  for (const std::uint64_t incarnation : probes) {
    if (const wire::EvidenceKind outcome = run_canary(incarnation); outcome != wire::EVIDENCE_UNSPECIFIED) {
      wire::Evidence& evidence = *report_.add_evidence();
      evidence.set_worker_incarnation(incarnation);
      evidence.set_kind(outcome);
    }
  }
  report_.set_healthy_worker_count(
      std::count_if(known_workers.begin(), known_workers.end(),
                    [this](std::uint64_t incarnation) { return is_healthy(incarnation); }));
  report_.set_report_id(report_count_);
  report_.set_reachable_worker_count(reachable_worker_count);
  report_.set_suspect_worker_count(suspect_worker_count);
  links_.broadcast(MessageType::kHealthReport, std::exchange(report_, {}));
  wire::RelayLoad load;
  load.set_is_ready(is_ready);
  load.set_frames_per_second_limit(frames_per_second_limit);
  load.set_is_readiness_unstable(is_readiness_unstable);
  load.set_is_saturated(is_saturated);
  load.set_loop_utilization(loop_utilization);
  fill_pool_report(*load.mutable_pool());
  links_.broadcast(MessageType::kRelayLoad, load);
}

}  // namespace privacy_relay
