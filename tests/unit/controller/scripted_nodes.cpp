#include "unit/controller/scripted_nodes.h"

#include "protocol/codec.h"

namespace privacy_relay::controller {
namespace {

constexpr std::uint64_t kTransformVersion = 1;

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
                           const std::string& worker_pool, double max_frames_per_second) {
  wire::RelayHello hello;
  hello.mutable_endpoint()->set_address(name + ":1");
  hello.mutable_endpoint()->set_node_name(name);
  hello.mutable_endpoint()->set_failure_domain(domain);
  hello.mutable_endpoint()->set_zone(zone);
  hello.mutable_endpoint()->set_worker_pool(worker_pool);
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
  links_.broadcast(MessageType::kWorkerHeartbeat, heartbeat_);
}

ScriptedRelay::ScriptedRelay(SimulatedRuntime& host, const std::vector<std::string>& controllers,
                             const std::string& domain, double max_frames_per_second,
                             ReportFunction fill_report, const std::string& zone,
                             const std::string& worker_pool)
    : runtime(host),
      links_(host, controllers,
             create_relay_hello(host.get_name(), domain, zone, worker_pool, max_frames_per_second)),
      fill_report_(std::move(fill_report)),
      report_timer_(host, 100ms, [this] { send_report(); }) {
  links_.add_observer(*this);
}

void ScriptedRelay::set_stream_state(std::uint64_t stream_id, wire::StreamState state, std::uint32_t epoch) {
  wire::StreamStatus& status = streams.at(stream_id);
  status.set_state(state);
  status.set_epoch(epoch);
  if (state == wire::STREAM_ENDED) {
    placements_.remove_placement(StreamId{stream_id});
  }
  if (state == wire::STREAM_ENDED && epoch > 0 && !status.is_abandoned()) {
    send_end(status.assignment().placement(), 1);
  }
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

void ScriptedRelay::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type == MessageType::kLeaderAnnouncement) {
    const auto received = parse_proto<wire::LeaderAnnouncement>(message).value();
    if (accept_term(controller_index, received.term())) {
      announcement = received;
    }
  } else if (message.type == MessageType::kAssignStream) {
    const auto request = parse_proto<wire::AssignStream>(message).value();
    const std::uint64_t stream_id = request.assignment().placement().stream_id();
    if (accept_term(controller_index, request.term())) {
      *streams[stream_id].mutable_assignment() = request.assignment();
      streams[stream_id].set_lacks_face(lacks_faces);
      placements_.set_placement(request.assignment().placement());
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
      wire::ReleaseConfirmation confirmation;
      confirmation.set_stream_id(release.stream_id());
      confirmation.set_was_opened(streams[release.stream_id()].epoch() > 0);
      if (release.needs_confirmation() && confirms_releases) {
        links_.send(controller_index, MessageType::kReleaseConfirmation, confirmation);
      }
      streams.erase(release.stream_id());
      placements_.remove_placement(StreamId{release.stream_id()});
      releases[release.stream_id()] = release.reason();
    }
  }
}

void ScriptedRelay::on_link_down(std::size_t controller_index) {
  if (leader_index_ == controller_index) {
    leader_index_.reset();
  }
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
  wire::HealthReport report;
  fill_report_(report);
  links_.broadcast(MessageType::kHealthReport, report);
  wire::RelayLoad load = initial_load;
  load.set_is_ready(is_ready);
  load.set_frames_per_second_limit(frames_per_second_limit);
  load.set_is_readiness_unstable(is_readiness_unstable);
  load.set_is_saturated(is_saturated);
  load.set_utilization(loop_utilization);
  *load.mutable_canary_delay() = canary_delay;
  fill_pool_report(*load.mutable_pool());
  links_.broadcast(MessageType::kRelayLoad, load);
}

}  // namespace privacy_relay::controller
