// How the leader answers admit, resume and end requests.
#include <fmt/format.h>

#include "controller/admission/leader.h"
#include "controller/admission/placement_errors.h"
#include "controller/admission/ticket.h"

namespace privacy_relay::controller {
namespace {

wire::Error make_no_relay_error() {
  return make_retry_error(wire::UNAVAILABLE, "no relay is ready");
}

// A relay that has a limit and idle time is raising that limit.
bool is_limit_rising(const RelayAllocation* relay) {
  return relay != nullptr && relay->node->load.frames_per_second_limit() > 0 && relay->has_idle_time();
}

bool is_shortage_provisional(RelayPair pair) {
  return pair.primary->node->load.is_saturated() || is_limit_rising(pair.primary) ||
         is_limit_rising(pair.standby);
}

// `request` is an AdmitRequest or a TicketContent.
template <typename Request>
wire::Assignment create_assignment(std::uint64_t stream_id, const Request& request) {
  wire::Assignment assignment;
  assignment.mutable_placement()->set_stream_id(stream_id);
  assignment.mutable_placement()->set_creator_id(request.creator_id());
  assignment.set_frames_per_second(request.frames_per_second());
  assignment.set_bytes_per_second(request.bytes_per_second());
  assignment.set_request_id(request.request_id());
  assignment.set_zone(request.zone());
  return assignment;
}

// True if `stream` is a second, unopened grant of the request that `ticket` answers. A client chooses its
// request_id, so the rates must match too: the ticket takes over the capacity of `stream`.
bool is_duplicate_grant(const AdmittedStream& stream, const wire::TicketContent& ticket) {
  return stream.is_grant_of(ticket.request_id()) && stream.epoch == 0 &&
         stream.assignment.frames_per_second() == ticket.frames_per_second() &&
         stream.assignment.bytes_per_second() == ticket.bytes_per_second();
}

}  // namespace

std::optional<wire::Error> Leader::find_pool_refusal(const wire::AdmitRequest& request) {
  return is_rebuilt_ ? pool_.find_refusal(request) : make_rebuilding_error();
}

void Leader::record_unusable_relays(const wire::TicketContent& ticket, const wire::ResumeRequest& request) {
  movement_.record_unusable_relays(StreamId{ticket.stream_id()}, request,
                                   grant_quotas_.get_limiter(ticket.creator_id(), runtime_.now()));
}

void Leader::admit_stream(const wire::AdmitRequest& request, const Reply& reply) {
  const CreatorStreams streams = table_.get_creator_streams(CreatorId{request.creator_id()});
  AdmittedStream* granted = streams.find_stream(
      [&](const AdmittedStream& stream) { return stream.is_grant_of(request.request_id()); });
  if (is_rebuilt_ && granted != nullptr) {
    reply_when_installed(*granted, reply);
    return;
  }
  if (const std::optional<wire::Error> error = find_pool_refusal(request)) {
    send_refusal(reply, *error);
    return;
  }
  RateLimiter& quota = grant_quotas_.get_limiter(request.creator_id(), runtime_.now());
  if (!quota.has_tokens(runtime_.now())) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the creator has started too many streams recently"));
    return;
  }
  const StreamLoad load{request.frames_per_second(), request.bytes_per_second(), 1};
  // The earlier stream's share counts as free, but the stream stays until its successor is opened.
  const AdmittedStream* previous = streams.current;
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, -previous->get_load());
  }
  const RelayPair pair = allocations_.select_pair(load, request.zone());
  const bool has_capacity = pair.primary != nullptr && RelayAllocations::has_capacity(pair, load);
  bool is_within_previous_load = false;
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, previous->get_load());
    is_within_previous_load = load.frames_per_second <= previous->get_load().frames_per_second &&
                              load.bytes_per_second <= previous->get_load().bytes_per_second;
  }
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error());
  } else if (!pair.primary->can_load_faces()) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE,
                                         "no relay reaches a majority of the controllers, to load the face"));
  } else if (!has_capacity && !is_within_previous_load && is_shortage_provisional(pair)) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the relays are short of CPU time at the moment"));
  } else if (!has_capacity && !is_within_previous_load) {
    send_refusal(reply, make_retry_error(wire::NO_CAPACITY,
                                         fmt::format("no primary and standby relay have capacity for {:g} "
                                                     "frames/s and {:.0f} bytes/s",
                                                     load.frames_per_second, load.bytes_per_second)));
  } else {
    quota.consume_tokens(1, 0);
    wire::Assignment assignment = create_assignment(++last_stream_id_, request);
    const bool is_deferred =
        previous == nullptr && pool_.defer_stream(StreamId{last_stream_id_}, load.frames_per_second);
    create_stream(std::move(assignment), pair, is_deferred, reply);
  }
}

void Leader::resume_stream(const wire::TicketContent& ticket, Credential credential, const Reply& reply) {
  if (!is_rebuilt_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  const StreamId id{ticket.stream_id()};
  if (AdmittedStream* stream = table_.find_stream(id)) {
    reconciler_.resume_stream(*stream);
    installer_.renew_generation(*stream);
    reply_when_installed(*stream, reply);
    return;
  }
  if (may_be_outdated(id)) {
    send_refusal(reply, make_outdated_error());
    return;
  }
  const CreatorId creator{ticket.creator_id()};
  const CreatorStreams streams = table_.get_creator_streams(creator);
  // The ticket shows which of two grants the publisher has received.
  AdmittedStream* duplicate =
      streams.find_stream([&](const AdmittedStream& stream) { return is_duplicate_grant(stream, ticket); });
  const bool has_duplicate = duplicate != nullptr;
  const AdmittedStream* replacement = find_replacement(creator, id);
  if (ends_.is_replaced(id, creator) || ends_.has_end_from(id, creator) ||
      (replacement != nullptr && replacement != duplicate)) {
    send_refusal(reply, make_replaced_error());
    return;
  }
  // Only a stream that is known to be open outlives its token.
  const StreamLedger::State state = ledger_.get_state(creator, id);
  const bool may_resume = state == StreamLedger::State::kResumable ||
                          (state == StreamLedger::State::kUnrecorded && credential == Credential::kToken);
  if (!has_duplicate && !may_resume && !may_continue(creator, id) &&
      ledger_.may_have_newer_stream(creator, id)) {
    // After UNKNOWN_STREAM, the publisher of an unopened grant would start a stream that replaces the newer
    // one.
    send_refusal(reply, make_replaced_error());
    return;
  }
  if (!has_duplicate && !may_resume) {
    send_refusal(reply, may_continue(creator, id)
                            ? make_retry_error(wire::UNAVAILABLE,
                                               "the leader cannot tell yet whether the stream has expired")
                            : make_unknown_stream_error(creator, id));
    return;
  }
  const StreamLoad load{ticket.frames_per_second(), ticket.bytes_per_second(), 1};
  if (!has_duplicate && !pool_.has_room_to_resume(creator, load.frames_per_second)) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the worker pool has no room to resume the stream"));
    return;
  }
  const RelayPair pair = allocations_.select_pair(load, ticket.zone());
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error());
    return;
  }
  if (has_duplicate) {
    reconciler_.remove_duplicate_grant(*duplicate);
  }
  pool_.record_resume(load.frames_per_second);
  create_stream(create_assignment(ticket.stream_id(), ticket), pair, false, reply);
}

bool Leader::may_continue(CreatorId creator, StreamId id) const {
  if (!ends_.is_loaded() ||
      (get_admission_term(id) != term_.number && reconciler_.has_unreported_lease_holder())) {
    return true;
  }
  if (id != StreamId{}) {
    return ledger_.get_state(creator, id) != StreamLedger::State::kEnded;
  }
  return !ledger_.is_loaded() || ledger_.may_have_stream(creator, StreamId{last_stream_id_ + 1}) ||
         pool_.get_unreported_frames_per_second() > 0;
}

AdmittedStream* Leader::find_replacement(CreatorId creator, StreamId id) const {
  const bool requires_opened = id != StreamId{} && may_continue(creator, id);
  return table_.get_creator_streams(creator).find_stream([&](const AdmittedStream& stream) {
    return stream.get_id() > id && (stream.epoch > 0 || !requires_opened);
  });
}

void Leader::end_stream(StreamId id) {
  if (AdmittedStream* stream = table_.find_stream(id)) {
    reconciler_.remove_stream(*stream, PlacementReconciler::Cause::kEnded);
  }
}

void Leader::remove_replaced_streams(CreatorId creator) {
  const auto is_replaced = [&](const AdmittedStream& stream) {
    return ends_.is_replaced(stream.get_id(), creator);
  };
  while (AdmittedStream* stream = table_.get_creator_streams(creator).find_stream(is_replaced)) {
    reconciler_.remove_stream(*stream, PlacementReconciler::Cause::kReplaced);
  }
}

// A leader that is cut off from the cluster does not learn of its successor, but clients may still reach it.
bool Leader::may_be_outdated(StreamId requested_stream) const {
  const auto& relays = health_.get_membership().relays;
  return get_admission_term(requested_stream) > term_.number || !health_.has_contact() ||
         std::none_of(relays.begin(), relays.end(),
                      [](const auto& entry) { return entry.second.is_live && entry.second.load.is_ready(); });
}

void Leader::create_stream(wire::Assignment assignment, RelayPair pair, bool is_deferred,
                           const Reply& reply) {
  const CreatorId creator{assignment.placement().creator_id()};
  reconciler_.release_successor(creator);
  const StreamId id{assignment.placement().stream_id()};
  assignment.set_publish_token(derive_stream_token(Action::kPublish, id, creator, ticket_key_));
  assignment.set_subscribe_token(derive_stream_token(Action::kSubscribe, id, creator, ticket_key_));
  AdmittedStream& stream = table_.insert(assignment);
  ledger_.record_admission(assignment.placement());
  stream.is_deferred = is_deferred;
  installer_.place_stream(stream, pair);
  reply_when_installed(stream, reply);
}

void Leader::reply_when_installed(AdmittedStream& stream, const Reply& reply) {
  installer_.await_installation(stream, [reply](const AdmittedStream* installed) {
    if (installed != nullptr) {
      reply(&installed->assignment, nullptr);
    } else {
      send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "no relay has confirmed the stream"));
    }
  });
}

}  // namespace privacy_relay::controller
