// How the leader answers locate requests.
#include "controller/admission/leader.h"
#include "controller/admission/placement_errors.h"

namespace privacy_relay::controller {

StreamId Leader::find_missed_stream(const wire::LocateRequest& request) const {
  const StreamId previous_stream{request.previous_stream_id()};
  const StreamId wait_start_stream{request.wait_start_stream_id()};
  StreamId missed_stream{};
  for (const StreamId id : ends_.list_newest_ends(CreatorId{request.creator_id()})) {
    const EndedStreams::Record* record = reconciler_.get_ended_streams().find_record(id);
    const bool is_recent =
        record != nullptr && std::cmp_less((runtime_.now() - record->end_time) / 1ms, request.wait_ms());
    // Only the leader that removed a stream has the time of its end.
    const bool has_started_within_wait = wait_start_stream != StreamId{} && id > wait_start_stream;
    if (previous_stream == StreamId{} ? is_recent || has_started_within_wait : id > previous_stream) {
      missed_stream = id;
    }
  }
  return missed_stream;
}

void Leader::locate_stream(CreatorId creator, StreamId followed_stream, Credential credential,
                           const Reply& reply) {
  if (!is_rebuilt_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  // A subscriber that lost both of its relays needs the last placement to fetch the last frames.
  const EndedStreams::Record* record = reconciler_.get_ended_streams().find_record(followed_stream);
  const bool is_retained = record != nullptr && CreatorId{record->placement.creator_id()} == creator &&
                           runtime_.now() - record->end_time <= EndedStreams::kLocateDuration;
  const StreamEndLog::Entry* end = ends_.find_end(followed_stream, creator);
  const CreatorStreams streams = table_.get_creator_streams(creator);
  AdmittedStream* stream = streams.find_stream(
      [&](const AdmittedStream& candidate) { return candidate.get_id() == followed_stream; });
  if (stream == nullptr) {
    stream = find_replacement(creator, followed_stream);
  }
  const bool is_replaced = stream == nullptr
                               ? ends_.is_replaced(followed_stream, creator)
                               : followed_stream != StreamId{} && stream->get_id() != followed_stream;
  if (end != nullptr || (is_retained && stream == nullptr)) {
    wire::Assignment assignment;
    wire::Placement& placement = *assignment.mutable_placement();
    placement = is_retained ? record->placement : wire::Placement{};
    if (end != nullptr) {
      end->fill_placement(followed_stream, placement);
    }
    reply(&assignment, nullptr);
  } else if (is_replaced && !ends_.is_loaded()) {
    send_refusal(
        reply, make_retry_error(wire::UNAVAILABLE, "the leader has not read whether the stream has an end"));
  } else if (is_replaced && credential == Credential::kStreamToken) {
    send_refusal(reply, make_replaced_error());  // The token permits nothing on the newer stream.
  } else if (is_replaced && stream == nullptr) {
    wire::Assignment assignment;
    assignment.mutable_placement()->set_stream_id(to_integer(ends_.get_replacement(creator)));
    assignment.mutable_placement()->set_creator_id(to_integer(creator));
    reply(&assignment, nullptr);
  } else if (stream == nullptr ? may_be_outdated(followed_stream) : !health_.has_contact()) {
    send_refusal(reply, make_outdated_error());
  } else if (stream == nullptr && may_continue(creator, followed_stream)) {
    // UNKNOWN_STREAM would end the subscription.
    send_refusal(
        reply,
        make_retry_error(
            wire::UNAVAILABLE,
            "the stream's publisher may still resume it, or use a relay that the leader has not reached"));
  } else if (stream == nullptr) {
    send_refusal(reply, make_unknown_stream_error(creator, followed_stream));
  } else if (!stream->is_disclosed) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "the stream is being installed on its relays"));
  } else if (followed_stream == StreamId{} && streams.successor != nullptr) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "the creator may be starting a newer stream"));
  } else {
    if (stream->get_id() == followed_stream) {
      installer_.renew_generation(*stream);
    }
    reply(&stream->assignment, nullptr);
  }
}

}  // namespace privacy_relay::controller
