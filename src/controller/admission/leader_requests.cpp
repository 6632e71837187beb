// How the leader answers admit, resume, end and locate requests.
#include <fmt/format.h>

#include "controller/admission/capacity_policy.h"
#include "controller/admission/leader.h"

namespace privacy_relay {
namespace {

constexpr std::uint32_t kUnavailableRetryMilliseconds = 100;
constexpr std::uint32_t kNoCapacityRetryMilliseconds = 5000;

wire::Error make_retry_error(wire::ErrorCode code, const std::string& description) {
  wire::Error error = make_error(code, description);
  error.set_retry_after_ms(code == wire::NO_CAPACITY ? kNoCapacityRetryMilliseconds
                                                     : kUnavailableRetryMilliseconds);
  return error;
}

wire::Error make_rebuilding_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader is collecting the relays' stream inventories");
}

wire::Error make_no_relay_error() {
  return make_retry_error(wire::UNAVAILABLE, "no relay is ready");
}

bool is_shortage_provisional(RelayPair pair) {
  return pair.primary->node->load.is_saturated() || pair.primary->node->load.is_limit_provisional() ||
         (pair.standby != nullptr && pair.standby->node->load.is_limit_provisional());
}

wire::Error make_outdated_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader has no ready relay, or has been replaced");
}

void send_refusal(const Leader::Reply& reply, const wire::Error& error) {
  reply(nullptr, &error);
}

wire::Assignment create_assignment(std::uint64_t stream_id, std::uint64_t creator_id,
                                   const StreamLoad& load) {
  wire::Assignment assignment;
  assignment.mutable_placement()->set_stream_id(stream_id);
  assignment.mutable_placement()->set_creator_id(creator_id);
  assignment.set_frames_per_second(load.frames_per_second);
  assignment.set_bytes_per_second(load.bytes_per_second);
  return assignment;
}

// True if `stream` is a second, unopened grant of the request that `ticket` answers. A client chooses its
// request_id, so the rates must match too: the ticket takes over the capacity of `stream`.
bool is_duplicate_grant(const StreamRecord& stream, const wire::TicketContent& ticket) {
  return ticket.request_id() != 0 && stream.assignment.request_id() == ticket.request_id() &&
         stream.epoch == 0 && stream.assignment.frames_per_second() == ticket.frames_per_second() &&
         stream.assignment.bytes_per_second() == ticket.bytes_per_second();
}

}  // namespace

std::optional<wire::Error> Leader::find_pool_refusal(const wire::AdmitRequest& request) {
  if (!rebuilt_at_) {
    return make_rebuilding_error();
  }
  const StreamRecord* previous = table_.find_creator_stream(CreatorId{request.creator_id()});
  const double added =
      request.frames_per_second() - (previous == nullptr ? 0 : previous->assignment.frames_per_second());
  const double utilization = get_admission_utilization(health_.get_capacity());
  const double limit = utilization * get_frame_capacity();
  if (added <= 0 ||
      get_admitted_frames_per_second() + added <= health_.get_capacity().get_confidence() * limit) {
    if (previous == nullptr && pacer_.is_full(runtime_.now())) {
      return make_retry_error(wire::UNAVAILABLE,
                              "the workers are still loading the faces of earlier streams");
    }
    return std::nullopt;
  }
  if (!is_capacity_known() ||
      get_admitted_frames_per_second() + added <= utilization * get_pool_wide_frame_capacity()) {
    return make_retry_error(wire::UNAVAILABLE, "the leader is still measuring the worker pool's capacity");
  }
  return make_retry_error(
      wire::NO_CAPACITY,
      fmt::format(
          "the worker pool is full: {:.0f} frames/s are admitted, the stream needs {:g} more, and the "
          "healthy workers allow {:.0f}",
          get_admitted_frames_per_second(), added, limit));
}

void Leader::admit_stream(const wire::AdmitRequest& request, const Reply& reply) {
  StreamRecord* previous = table_.find_creator_stream(CreatorId{request.creator_id()});
  if (rebuilt_at_ && previous != nullptr && request.request_id() != 0 &&
      previous->assignment.request_id() == request.request_id()) {
    reply_when_installed(*previous, reply);
    return;
  }
  if (const std::optional<wire::Error> error = find_pool_refusal(request)) {
    send_refusal(reply, *error);
    return;
  }
  const StreamLoad load{request.frames_per_second(), request.bytes_per_second(), 1};
  // The earlier stream's share counts as free, but the stream stays until its replacement is certain.
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, -previous->get_load());
  }
  const RelayPair pair = allocations_.select_pair(load);
  const bool has_capacity = pair.primary != nullptr && RelayAllocations::has_capacity(pair, load);
  bool is_within_previous_load = false;
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, previous->get_load());
    is_within_previous_load = load.frames_per_second <= previous->get_load().frames_per_second &&
                              load.bytes_per_second <= previous->get_load().bytes_per_second;
  }
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error());
  } else if (!has_capacity && !is_within_previous_load && is_shortage_provisional(pair)) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the relays are short of CPU time at the moment"));
  } else if (!has_capacity && !is_within_previous_load) {
    send_refusal(reply, make_retry_error(wire::NO_CAPACITY,
                                         fmt::format("no primary and standby relay have capacity for {:g} "
                                                     "frames/s and {:.0f} bytes/s",
                                                     load.frames_per_second, load.bytes_per_second)));
  } else {
    wire::Assignment assignment = create_assignment(++last_stream_id_, request.creator_id(), load);
    assignment.set_request_id(request.request_id());
    const GrantPacer::Pool pool{.capacity = get_frame_capacity(),
                                .admitted_load = get_admitted_frames_per_second(),
                                .face_loads_per_second = health_.get_capacity().get_face_loads_per_second()};
    const bool is_deferred =
        previous == nullptr &&
        pacer_.defer_stream(runtime_.now(), StreamId{last_stream_id_}, load.frames_per_second, pool);
    create_stream(std::move(assignment), pair, is_deferred, reply);
  }
}

void Leader::resume_stream(const wire::TicketContent& ticket, const Reply& reply) {
  if (!rebuilt_at_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  const StreamId id{ticket.stream_id()};
  if (StreamRecord* stream = table_.find_stream(id)) {
    reconciler_.resume_stream(*stream);
    installer_.renew_generation(*stream);
    reply_when_installed(*stream, reply);
    return;
  }
  if (may_be_outdated(id)) {
    send_refusal(reply, make_outdated_error());
    return;
  }
  StreamRecord* other = table_.find_creator_stream(CreatorId{ticket.creator_id()});
  // The ticket shows which of two grants the publisher has received.
  const bool has_duplicate = other != nullptr && is_duplicate_grant(*other, ticket);
  if (reconciler_.get_ended_streams().is_replaced(id) ||
      (other != nullptr && other->get_id() > id && !has_duplicate)) {
    send_refusal(reply, make_error(wire::STREAM_REPLACED, "the creator has started a newer stream"));
    return;
  }
  // The leader has seen the end of any stream of its own term. Without the time limit, an unused ticket of an
  // earlier term would bypass admission at any later time.
  const bool may_be_unreported = get_admission_term(id) != victory_.term &&
                                 runtime_.now() - *rebuilt_at_ <= EndedStreams::kResumeDuration;
  if (!has_duplicate && !may_be_unreported && !reconciler_.get_ended_streams().is_resumable(id)) {
    send_refusal(reply, make_error(wire::UNKNOWN_STREAM,
                                   fmt::format("stream {} has ended or expired", ticket.stream_id())));
    return;
  }
  const StreamLoad load{ticket.frames_per_second(), ticket.bytes_per_second(), 1};
  const RelayPair pair = allocations_.select_pair(load);
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error());
    return;
  }
  if (has_duplicate) {
    installer_.remove_stream(*other, wire::RELEASE_ENDED);
  }
  victory_.previous_frames_per_second -= load.frames_per_second;
  wire::Assignment assignment = create_assignment(ticket.stream_id(), ticket.creator_id(), load);
  assignment.set_request_id(ticket.request_id());
  create_stream(std::move(assignment), pair, false, reply);
}

void Leader::end_stream(StreamId id) {
  if (StreamRecord* stream = table_.find_stream(id)) {
    reconciler_.get_ended_streams().add_stream(runtime_.now(), stream->assignment.placement(), false);
    installer_.remove_stream(*stream, wire::RELEASE_ENDED);
  }
  reconciler_.get_ended_streams().mark_finished(id);
}

void Leader::locate_stream(CreatorId creator, StreamId followed_stream, const wire::Placement* reported_end,
                           const Reply& reply) {
  if (!rebuilt_at_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  if (reported_end != nullptr) {
    end_stream(followed_stream);  // An inventory may have listed it after the report.
  }
  const wire::Placement* ended =
      reconciler_.get_ended_streams().find_placement(runtime_.now(), followed_stream, creator);
  StreamRecord* stream = table_.find_creator_stream(creator);
  if (reported_end != nullptr || (ended != nullptr && stream == nullptr)) {
    wire::Assignment assignment;
    *assignment.mutable_placement() = ended != nullptr ? *ended : *reported_end;
    if (reported_end != nullptr) {
      assignment.mutable_placement()->set_end_sequence(reported_end->end_sequence());
    }
    reply(&assignment, nullptr);
  } else if (stream == nullptr ? may_be_outdated(followed_stream) : !health_.has_contact()) {
    send_refusal(reply, make_outdated_error());
  } else if (stream == nullptr && followed_stream != StreamId{} &&
             get_admission_term(followed_stream) != victory_.term && is_awaiting_resumes()) {
    // UNKNOWN_STREAM would end a subscription that has been stalled since the previous leader was lost.
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "the stream's publisher may still resume it"));
  } else if (stream == nullptr) {
    send_refusal(reply, make_error(wire::UNKNOWN_STREAM,
                                   fmt::format("creator {} has no live stream", to_integer(creator))));
  } else if (!stream->is_disclosed) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "the stream is being installed on its relays"));
  } else {
    if (stream->get_id() == followed_stream) {
      installer_.renew_generation(*stream);
    }
    reply(&stream->assignment, nullptr);
  }
}

// A leader that is cut off from the cluster does not learn of its successor, but clients may still reach it.
// A relay is ready only while it reaches a majority of the controllers.
bool Leader::may_be_outdated(StreamId requested_stream) const {
  const auto& relays = health_.get_membership().relays;
  return get_admission_term(requested_stream) > victory_.term || !health_.has_contact() ||
         std::none_of(relays.begin(), relays.end(),
                      [](const auto& entry) { return entry.second.is_live && entry.second.load.is_ready(); });
}

void Leader::create_stream(wire::Assignment assignment, RelayPair pair, bool is_deferred,
                           const Reply& reply) {
  const CreatorId creator{assignment.placement().creator_id()};
  if (StreamRecord* previous = table_.find_creator_stream(creator)) {
    reconciler_.remove_replaced_stream(*previous);
  }
  if (overrides_.contains(wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator)))) {
    assignment.set_is_forced_black(true);
    forced_creators_.insert(creator);
  }
  StreamRecord& stream = table_.insert(assignment);
  stream.is_deferred = is_deferred;
  installer_.place_stream(stream, pair);
  reply_when_installed(stream, reply);
}

void Leader::reply_when_installed(StreamRecord& stream, const Reply& reply) {
  installer_.await_installation(stream, [reply](const StreamRecord* installed) {
    if (installed != nullptr) {
      reply(&installed->assignment, nullptr);
    } else {
      send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "no relay has confirmed the stream"));
    }
  });
}

}  // namespace privacy_relay
