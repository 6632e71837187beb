// The part of a lookup that needs the leader: which relays a stream has.
#include "controller/admission/leader.h"

namespace privacy_relay::controller {
namespace {

wire::PlacementResponse make_retry_refusal(const std::string& description) {
  return make_refusal(make_retry_error(wire::UNAVAILABLE, description));
}

// UNKNOWN_STREAM would end the subscription.
wire::PlacementResponse make_absence_refusal() {
  return make_retry_refusal(
      "the stream's publisher may still resume it, or use a relay that the leader has not reached");
}

}  // namespace

bool Leader::has_stream(CreatorId creator, std::optional<StreamId> id) const {
  return table_.get_creator_streams(creator).find_stream(
             [&](const AdmittedStream& stream) { return !id || stream.get_id() == *id; }) != nullptr;
}

const wire::Placement* Leader::find_released_placement(CreatorId creator, StreamId id) {
  const ReleasedPlacements::Entry* entry = lifetimes_.get_released_placements().find_entry(id);
  const bool is_retained = entry != nullptr && CreatorId{entry->placement.creator_id()} == creator &&
                           runtime_.now() - entry->release_time <= ReleasedPlacements::kLocateDuration;
  return is_retained ? &entry->placement : nullptr;
}

wire::PlacementResponse Leader::locate_stream(StreamId id) {
  AdmittedStream& stream = *table_.find_stream(id);
  if (!is_rebuilt_) {
    return make_refusal(make_rebuilding_error());
  }
  if (!health_.has_contact()) {
    return make_refusal(make_outdated_error());
  }
  if (!stream.is_disclosed) {
    return make_retry_refusal("the stream is being installed on its relays");
  }
  installer_.renew_generation(stream);
  return make_location(stream.assignment.placement());
}

wire::PlacementResponse Leader::locate_newest_stream(CreatorId creator, StreamId open_stream) {
  const CreatorStreams streams = table_.get_creator_streams(creator);
  if (streams.successor != nullptr) {
    return make_retry_refusal("the creator may be starting a newer stream");
  }
  if (streams.current != nullptr && streams.current->get_id() >= open_stream) {
    return locate_stream(streams.current->get_id());
  }
  std::ignore = lifetimes_.may_resume(creator, open_stream);  // Starts its expiry.
  return is_rebuilt_ ? make_absence_refusal() : make_refusal(make_rebuilding_error());
}

wire::PlacementResponse Leader::locate_absent_stream(CreatorId creator, StreamId id, bool is_recorded) {
  if (has_stream(creator, id)) {
    return locate_stream(id);
  }
  // A subscriber that lost both of its relays needs the last placement to fetch the last frames.
  if (const wire::Placement* placement = find_released_placement(creator, id)) {
    return make_location(*placement);
  }
  if (!is_rebuilt_ || !has_stream_records_) {
    return make_refusal(make_rebuilding_error());
  }
  if (may_be_outdated(id) || !is_sole_leader_()) {
    return make_refusal(make_outdated_error());
  }
  if (is_recorded) {
    std::ignore = lifetimes_.may_resume(creator, id);  // Starts its expiry.
  }
  return is_recorded || (get_admission_term(id) != term_.number && lifetimes_.has_unreachable_lease_holder())
             ? make_absence_refusal()
             : make_refusal(make_unknown_stream_error(creator, id));
}

}  // namespace privacy_relay::controller
