#include "unit/relay/fake_leader.h"

#include "client/stream/placement.h"
#include "protocol/health.pb.h"

namespace privacy_relay::relay {
namespace {

constexpr std::uint64_t kTerm = 5;

}  // namespace

FakeLeader::FakeLeader(Runtime& runtime, const std::string& address)
    : runtime_(runtime), peer_(runtime), repair_timer_(runtime, 10ms, [this] { replace_standbys(); }) {
  peer_.listen(address, [this](RecordingConnection& connection) {
    connection.respond = [this](RecordingConnection& sender, const Message& message) {
      handle_message(sender, message);
    };
  });
}

void FakeLeader::handle_message(RecordingConnection& sender, const Message& message) {
  if (message.type == MessageType::kRelayHello) {
    const std::string address = parse_proto<wire::RelayHello>(message).value().endpoint().address();
    relays_[address] = {&sender};
    relay_addresses_[&sender] = address;
    wire::LeaderAnnouncement announcement;
    announcement.set_term(kTerm);
    send_to_relay(address, MessageType::kLeaderAnnouncement, announcement);
  } else if (message.type == MessageType::kRelayLoad) {
    relays_[relay_addresses_[&sender]].is_ready = parse_proto<wire::RelayLoad>(message).value().is_ready();
  } else if (message.type == MessageType::kStreamStatus) {
    handle_status(relay_addresses_[&sender], parse_proto<wire::StreamStatus>(message).value());
  } else if (message.type == MessageType::kStreamEnds) {
    const auto ends = parse_proto<wire::StreamEnds>(message).value();
    for (const wire::StreamEnd& end : ends.ends()) {
      record_end(end.stream_id(), end.end_sequence());
      if (is_storing_ends) {
        send_proto(*sender.connection, MessageType::kStreamEnd, end);
      }
    }
  } else if (sender.connection->get_peer_role() == Role::kClient && is_answering_clients) {
    send_proto(*sender.connection, MessageType::kPlacementResponse, answer_request(message));
  }
}

void FakeLeader::handle_status(const std::string& relay, const wire::StreamStatus& status) {
  const auto entry = streams_.find(status.assignment().placement().stream_id());
  if (entry == streams_.end() || status.epoch() < entry->second.epoch) {
    return;
  }
  StreamEntry& stream = entry->second;
  if (status.state() == wire::STREAM_ENDED) {
    release_stream(entry->first, wire::RELEASE_UNUSED);
  } else if (status.state() == wire::STREAM_ACTIVE) {
    stream.epoch = status.epoch();
    if (relay != stream.assignment.placement().primary().address()) {
      stream.assignment.set_epoch(stream.epoch);
      place_stream(stream, relay, select_relay(relay));
    }
  }
}

void FakeLeader::record_end(std::uint64_t stream_id, std::uint64_t end_sequence) {
  if (streams_.contains(stream_id)) {
    release_stream(stream_id, wire::RELEASE_ENDED);
  }
  ended_streams_[stream_id].first.set_end_sequence(end_sequence);
  ended_streams_[stream_id].second = runtime_.now() + 30s;
}

wire::PlacementResponse FakeLeader::answer_request(const Message& message) {
  wire::PlacementResponse response;
  std::uint64_t stream_id = 0;
  if (message.type == MessageType::kAdmitRequest) {
    const auto request = parse_proto<wire::AdmitRequest>(message).value();
    response.set_request_id(request.request_id());
    stream_id = admit_stream(request).stream_id();
  } else if (message.type == MessageType::kResumeRequest) {
    const auto request = parse_proto<wire::ResumeRequest>(message).value();
    response.set_request_id(request.request_id());
    stream_id = std::stoull(request.ticket());
    if (request.has_end_sequence()) {
      record_end(stream_id, request.end_sequence());
      return response;
    }
    const auto entry = streams_.find(stream_id);
    const std::string primary = select_relay("");
    if (entry != streams_.end() && !primary.empty() &&
        !is_usable(entry->second.assignment.placement().primary().address()) &&
        !is_usable(entry->second.assignment.placement().standby().address())) {
      place_stream(entry->second, primary, select_relay(primary));
    } else if (entry != streams_.end()) {
      send_assignment(entry->second);
    }
  } else {
    const auto request = parse_proto<wire::LocateRequest>(message).value();
    response.set_request_id(request.request_id());
    if (const auto& [placement, expiry] = ended_streams_[request.stream_id()]; runtime_.now() < expiry) {
      *response.mutable_placement() = placement;
      return response;
    }
    for (const auto& [id, stream] : streams_) {
      stream_id = stream.assignment.placement().creator_id() == request.creator_id() ? id : stream_id;
    }
  }
  if (streams_.contains(stream_id)) {
    *response.mutable_placement() = streams_[stream_id].assignment.placement();
    response.set_ticket(std::to_string(stream_id));
  } else {
    *response.mutable_error() = make_error(wire::UNKNOWN_STREAM, "no such stream");
    if (const wire::Placement& ended = ended_streams_[stream_id].first; ended.has_end_sequence()) {
      response.mutable_error()->set_end_sequence(ended.end_sequence());
    }
  }
  return response;
}

wire::Placement FakeLeader::admit_stream(const wire::AdmitRequest& request) {
  for (const auto& [id, stream] : streams_) {
    if (stream.assignment.placement().creator_id() == request.creator_id()) {
      release_stream(id, wire::RELEASE_REPLACED);
      break;
    }
  }
  StreamEntry& stream = streams_[++last_stream_id_];
  stream.assignment.mutable_placement()->set_stream_id(last_stream_id_);
  stream.assignment.mutable_placement()->set_creator_id(request.creator_id());
  stream.assignment.set_frames_per_second(request.frames_per_second());
  stream.assignment.set_bytes_per_second(request.bytes_per_second());
  stream.assignment.set_has_thumbnails(request.has_thumbnails());
  place_stream(stream, select_relay(""), select_relay(select_relay("")));
  return stream.assignment.placement();
}

// Streams whose primary is unusable too are left for their publisher's ResumeRequest.
void FakeLeader::request_hand_over(const std::string& address) {
  for (const auto& [id, stream] : streams_) {
    wire::AssignStream request;
    request.set_term(kTerm);
    *request.mutable_assignment() = stream.assignment;
    request.set_hand_over(true);
    send_to_relay(address, MessageType::kAssignStream, request);
  }
}

void FakeLeader::replace_standbys() {
  for (auto& [id, stream] : streams_) {
    const wire::Placement placement = stream.assignment.placement();
    const std::string standby = select_relay(placement.primary().address());
    if (is_usable(placement.primary().address()) && !is_usable(placement.standby().address()) &&
        standby != placement.standby().address()) {
      place_stream(stream, placement.primary().address(), standby);
    }
  }
}

std::string FakeLeader::select_relay(const std::string& excluded_address) const {
  for (const auto& [address, relay] : relays_) {
    if (address != excluded_address && is_usable(address)) {
      return address;
    }
  }
  return "";
}

bool FakeLeader::is_usable(const std::string& address) const {
  const auto entry = relays_.find(address);
  return entry != relays_.end() && entry->second.is_ready && !entry->second.connection->close_reason;
}

void FakeLeader::place_stream(StreamEntry& stream, const std::string& primary, const std::string& standby) {
  wire::Placement& placement = *stream.assignment.mutable_placement();
  const std::vector<wire::RelayEndpoint> previous_relays = get_placement_relays(placement);
  placement.set_generation(placement.generation() + 1);
  placement.mutable_primary()->set_address(primary);
  placement.mutable_standby()->set_address(standby);
  send_assignment(stream);
  wire::ReleaseStream release;
  release.set_term(kTerm);
  release.set_stream_id(placement.stream_id());
  *release.mutable_placement() = placement;
  for (const wire::RelayEndpoint& relay : previous_relays) {
    if (relay.address() != primary && relay.address() != standby) {
      send_to_relay(relay.address(), MessageType::kReleaseStream, release);
    }
  }
}

void FakeLeader::send_assignment(const StreamEntry& stream) {
  wire::AssignStream assign;
  assign.set_term(kTerm);
  *assign.mutable_assignment() = stream.assignment;
  for (const wire::RelayEndpoint& relay : get_placement_relays(stream.assignment.placement())) {
    send_to_relay(relay.address(), MessageType::kAssignStream, assign);
  }
}

void FakeLeader::release_stream(std::uint64_t stream_id, wire::ReleaseReason reason) {
  wire::ReleaseStream release;
  release.set_term(kTerm);
  release.set_stream_id(stream_id);
  release.set_reason(reason);
  for (const wire::RelayEndpoint& relay : get_placement_relays(streams_[stream_id].assignment.placement())) {
    send_to_relay(relay.address(), MessageType::kReleaseStream, release);
  }
  ended_streams_[stream_id] = {streams_[stream_id].assignment.placement(), runtime_.now() + 5s};
  streams_.erase(stream_id);
}

void FakeLeader::send_to_relay(const std::string& address, MessageType type,
                               const google::protobuf::MessageLite& proto) {
  if (relays_.contains(address)) {
    send_proto(*relays_[address].connection->connection, type, proto);
  }
}

}  // namespace privacy_relay::relay
