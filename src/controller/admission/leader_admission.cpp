// How the leader answers admit and resume requests.
#include <fmt/format.h>

#include "controller/admission/leader.h"
#include "controller/admission/placement_errors.h"
#include "controller/admission/ticket.h"

namespace privacy_relay::controller {
namespace {

wire::Error make_no_relay_error(const PoolAdmission& pool) {
  return make_retry_error(wire::UNAVAILABLE,
                          pool.get_name().empty()
                              ? "no relay is ready"
                              : fmt::format("no relay of the worker pool {} is ready", pool.get_name()));
}

// A relay that has a limit and idle time is raising that limit.
bool is_limit_rising(const RelayAllocation* relay) {
  return relay != nullptr && relay->node->load.frames_per_second_limit() > 0 &&
         relay->node->load.utilization() < kBusyUtilization;
}

bool is_shortage_provisional(RelayPair pair) {
  return pair.primary->node->load.is_saturated() || is_limit_rising(pair.primary) ||
         is_limit_rising(pair.standby);
}

wire::Error make_unrecorded_opening_error() {
  return make_retry_error(wire::UNAVAILABLE, "the opening of the creator's newest stream is not stored yet");
}

// A further stream of the creator would take the place of that successor.
bool has_opened_successor(const CreatorStreams& streams) {
  return streams.successor != nullptr && streams.successor->epoch > 0;
}

// `request` is an AdmitRequest or a TicketContent.
template <typename Request>
wire::Assignment create_assignment(std::uint64_t stream_id, const Request& request,
                                   const PoolAdmission& pool) {
  wire::Assignment assignment;
  assignment.mutable_placement()->set_stream_id(stream_id);
  assignment.mutable_placement()->set_creator_id(request.creator_id());
  assignment.set_frames_per_second(request.frames_per_second());
  assignment.set_bytes_per_second(request.bytes_per_second());
  assignment.set_has_thumbnails(request.has_thumbnails());
  assignment.set_request_id(request.request_id());
  assignment.set_zone(request.zone());
  assignment.set_worker_pool(pool.get_name());
  return assignment;
}

template <typename Request>
PoolAdmission& select_pool(WorkerPools& pools, const Request& request) {
  return pools.select_pool(CreatorId{request.creator_id()}, request.zone(), StreamLoad::create_for(request));
}

// True if `stream` is a second, unopened grant of the request that `ticket` answers.
bool is_duplicate_grant(const AdmittedStream& stream, const wire::TicketContent& ticket) {
  return stream.is_grant_of(ticket.request_id()) && stream.epoch == 0 && !stream.is_recorded;
}

}  // namespace

std::optional<wire::Error> Leader::find_pool_refusal(const wire::AdmitRequest& request) {
  return find_pool_refusal(request, select_pool(pools_, request));
}

std::optional<wire::Error> Leader::find_pool_refusal(const wire::AdmitRequest& request, PoolAdmission& pool) {
  if (std::optional<wire::Error> error = pools_.find_zone_error(request.zone())) {
    return error;
  }
  return is_rebuilt_ ? pool.find_refusal(request) : make_rebuilding_error();
}

void Leader::record_unusable_relays(const wire::TicketContent& ticket, const wire::ResumeRequest& request) {
  movement_.record_unusable_relays(StreamId{ticket.stream_id()}, request,
                                   grant_quotas_.get_limiter(ticket.creator_id(), runtime_.now()));
}

void Leader::admit_stream(const wire::AdmitRequest& request, const wire::StreamRecord& record,
                          const Reply& reply) {
  const CreatorId creator{request.creator_id()};
  const CreatorStreams streams = table_.get_creator_streams(creator);
  AdmittedStream* granted = streams.find_stream(
      [&](const AdmittedStream& stream) { return stream.is_grant_of(request.request_id()); });
  if (is_rebuilt_ && granted != nullptr) {
    reply_when_installed(*granted, reply);
    return;
  }
  PoolAdmission& pool = select_pool(pools_, request);
  if (const std::optional<wire::Error> error = find_pool_refusal(request, pool)) {
    send_refusal(reply, *error);
    return;
  }
  if (has_opened_successor(streams)) {
    send_refusal(reply, make_unrecorded_opening_error());
    return;
  }
  RateLimiter& quota = grant_quotas_.get_limiter(request.creator_id(), runtime_.now());
  if (!quota.has_tokens(runtime_.now())) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the creator has started too many streams recently"));
    return;
  }
  const StreamLoad load = StreamLoad::create_for(request);
  // The earlier stream's share counts as free, but the stream stays until its successor is opened.
  const AdmittedStream* previous = streams.current;
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, -previous->get_load());
  }
  const RelayPair pair = allocations_.select_pair(load, pool.get_name(), request.zone());
  const bool has_capacity = pair.primary != nullptr && RelayAllocations::has_capacity(pair, load);
  bool is_within_previous_load = false;
  if (previous != nullptr) {
    RelayAllocations::account_stream(previous->get_id(), previous->relays, previous->get_load());
    is_within_previous_load = previous->get_worker_pool() == pool.get_name() &&
                              load.frames_per_second <= previous->get_load().frames_per_second &&
                              load.bytes_per_second <= previous->get_load().bytes_per_second;
  }
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error(pool));
  } else if (!pair.primary->can_load_faces()) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE,
                                         "no relay reaches a majority of the controllers, to load the face"));
  } else if (const auto shortage = RelayAllocations::find_connection_shortage(pair);
             shortage && previous == nullptr) {
    send_refusal(reply, make_retry_error(wire::NO_CAPACITY, *shortage));
  } else if (!has_capacity && !is_within_previous_load && is_shortage_provisional(pair)) {
    send_refusal(reply,
                 make_retry_error(wire::UNAVAILABLE, "the relays are short of CPU time at the moment"));
  } else if (!has_capacity && !is_within_previous_load) {
    send_refusal(reply, make_retry_error(wire::NO_CAPACITY,
                                         fmt::format("no primary and standby relay have capacity for {:g} "
                                                     "frames/s and {:.0f} bytes/s",
                                                     load.frames_per_second, load.bytes_per_second)));
  } else if (request.is_probe()) {
    reply(nullptr, nullptr);
  } else {
    quota.consume_tokens(1, 0);
    // An earlier leader may have recorded its grant of this request.
    const StreamId open_id = get_open_stream(record);
    const bool is_retry = open_id != StreamId{} && request.request_id() != 0 &&
                          record.request_id() == request.request_id() && !has_stream(creator, open_id) &&
                          lifetimes_.may_resume(creator, open_id);
    const StreamId id = is_retry ? open_id : StreamId{++last_stream_id_};
    wire::Assignment assignment = create_assignment(to_integer(id), request, pool);
    assignment.set_may_be_opened(is_retry);
    const bool is_deferred = previous == nullptr && pool.defer_stream(id, load.frames_per_second);
    create_stream(std::move(assignment), pair, is_deferred, reply);
  }
}

void Leader::resume_stream(StreamId id, const Reply& reply) {
  if (!is_rebuilt_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  AdmittedStream& stream = *table_.find_stream(id);
  reconciler_.resume_stream(stream);
  installer_.renew_generation(stream);
  reply_when_installed(stream, reply);
}

std::optional<wire::Error> Leader::find_readmission_refusal(const wire::TicketContent& ticket,
                                                            Credential credential,
                                                            const wire::StreamRecord& record,
                                                            PoolAdmission& pool) {
  const StreamId id{ticket.stream_id()};
  const CreatorId creator{ticket.creator_id()};
  if (!is_rebuilt_) {
    return make_rebuilding_error();
  }
  if (get_open_stream(record) == id && !lifetimes_.accept_resume_request(creator, id)) {
    return make_retry_error(wire::UNAVAILABLE, "the leader cannot tell yet whether the stream has expired");
  }
  if (may_be_outdated(id)) {
    return make_outdated_error();
  }
  const CreatorStreams streams = table_.get_creator_streams(creator);
  if (has_opened_successor(streams)) {
    return make_unrecorded_opening_error();
  }
  if (get_open_stream(record) == id) {
    if (!pool.has_room_to_resume(creator, ticket.frames_per_second())) {
      return make_retry_error(wire::UNAVAILABLE, "the worker pool has no room to resume the stream");
    }
    return std::nullopt;
  }
  if (!has_stream_records_) {
    return make_rebuilding_error();
  }
  // A grant that is not recorded has no age limit, so it needs everything that a new stream needs.
  if (credential != Credential::kToken) {
    return make_unknown_stream_error(creator, id);
  }
  wire::AdmitRequest request;
  request.set_creator_id(ticket.creator_id());
  request.set_frames_per_second(ticket.frames_per_second());
  const std::optional<wire::Error> error = pool.find_refusal(request);
  return error ? std::optional(make_retry_error(wire::UNAVAILABLE, error->description())) : std::nullopt;
}

void Leader::readmit_stream(const wire::TicketContent& ticket, Credential credential,
                            const wire::StreamRecord& record, const Reply& reply) {
  const StreamId id{ticket.stream_id()};
  const CreatorId creator{ticket.creator_id()};
  if (has_stream(creator, id)) {
    resume_stream(id, reply);
    return;
  }
  PoolAdmission& pool = select_pool(pools_, ticket);
  if (const std::optional<wire::Error> error = find_readmission_refusal(ticket, credential, record, pool)) {
    send_refusal(reply, *error);
    return;
  }
  const StreamLoad load = StreamLoad::create_for(ticket);
  const RelayPair pair = allocations_.select_pair(load, pool.get_name(), ticket.zone());
  if (pair.primary == nullptr) {
    send_refusal(reply, make_no_relay_error(pool));
    return;
  }
  if (!reconciler_.has_room_to_resume(*pair.primary, load)) {
    send_refusal(reply, make_retry_error(wire::UNAVAILABLE, "no relay has room to resume the stream"));
    return;
  }
  // The ticket shows which of two grants the publisher has received.
  if (AdmittedStream* duplicate = table_.get_creator_streams(creator).find_stream(
          [&](const AdmittedStream& stream) { return is_duplicate_grant(stream, ticket); })) {
    lifetimes_.release_stream(*duplicate);
  }
  pools_.record_resume(load.frames_per_second);
  wire::Assignment assignment = create_assignment(ticket.stream_id(), ticket, pool);
  assignment.set_may_be_opened(get_open_stream(record) == id);
  create_stream(std::move(assignment), pair, false, reply);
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
  assignment.set_awaits_record(true);
  AdmittedStream& stream = table_.insert(assignment);
  stream.is_deferred = is_deferred;
  stream.is_withheld = true;
  installer_.place_stream(stream, pair);
  reply_when_installed(stream, reply);
  lifetimes_.reconcile_creator(creator);
}

void Leader::reply_when_installed(AdmittedStream& stream, const Reply& reply) {
  installer_.await_installation(stream, [this, id = stream.get_id(), reply](const AdmittedStream* installed) {
    if (installed != nullptr) {
      reply(&installed->assignment, nullptr);
      return;
    }
    const AdmittedStream* waiting = table_.find_stream(id);
    const bool is_unconfirmed = waiting != nullptr && waiting->is_withheld && waiting->is_recorded;
    send_refusal(reply,
                 make_retry_error(
                     wire::UNAVAILABLE,
                     is_unconfirmed
                         ? "a silent relay may still show the creator's previous stream, until its lease ends"
                         : "the store or the relays have not confirmed the stream"));
  });
}

}  // namespace privacy_relay::controller
