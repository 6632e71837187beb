// How the leader answers admit, resume, end and locate requests.
#include <fmt/format.h>

#include "controller/admission/capacity_policy.h"
#include "controller/admission/leader.h"
#include "controller/admission/ticket.h"

namespace privacy_relay::controller {
namespace {

constexpr std::uint32_t kUnavailableRetryMilliseconds = 100;
constexpr std::uint32_t kNoCapacityRetryMilliseconds = 5000;
constexpr std::size_t kMaxUnusableRelayCount = 32;
constexpr Duration kMaxUnusableListDuration = 1h;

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

// A relay that has a limit and idle time is raising that limit.
bool is_limit_rising(const RelayAllocation* relay) {
  return relay != nullptr && relay->node->load.frames_per_second_limit() > 0 && relay->has_idle_time();
}

bool is_shortage_provisional(RelayPair pair) {
  return pair.primary->node->load.is_saturated() || is_limit_rising(pair.primary) ||
         is_limit_rising(pair.standby);
}

wire::Error make_outdated_error() {
  return make_retry_error(wire::UNAVAILABLE, "the leader has no ready relay, or has been replaced");
}

wire::Error make_replaced_error() {
  return make_error(wire::STREAM_REPLACED, "the creator has started a newer stream");
}

wire::Error make_unknown_stream_error(CreatorId creator, StreamId id) {
  return make_error(wire::UNKNOWN_STREAM,
                    id == StreamId{} ? fmt::format("creator {} has no live stream", to_integer(creator))
                                     : fmt::format("stream {} has ended or expired", to_integer(id)));
}

void send_refusal(const Leader::Reply& reply, const wire::Error& error) {
  reply(nullptr, &error);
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
bool is_duplicate_grant(const StreamRecord& stream, const wire::TicketContent& ticket) {
  return stream.is_grant_of(ticket.request_id()) && stream.epoch == 0 &&
         stream.assignment.frames_per_second() == ticket.frames_per_second() &&
         stream.assignment.bytes_per_second() == ticket.bytes_per_second();
}

}  // namespace

// Busy slots overstate the capacity at half load, where a surge would get all its grants.
double Leader::get_supported_frame_limit(double added_rate) const {
  constexpr double kMaxExtrapolation = 1.1;
  const double measured_rate =
      std::max(capacity_.get_throughput() / get_mean_quorum_size(), settled_frames_per_second_);
  const double limit = capacity_.get_confidence() * get_frame_limit();
  return std::clamp(kMaxExtrapolation * measured_rate + added_rate, capacity_.get_proven_fraction() * limit,
                    limit);
}

std::optional<wire::Error> Leader::find_pool_refusal(const wire::AdmitRequest& request) {
  if (!rebuilt_at_) {
    return make_rebuilding_error();
  }
  const CreatorStreams streams = table_.get_creator_streams(CreatorId{request.creator_id()});
  const double added = request.frames_per_second() - streams.get_frames_per_second();
  const double limit = get_frame_limit();
  if (added > 0 && are_own_canaries_late()) {
    return make_retry_error(
        wire::NO_CAPACITY,
        fmt::format(
            "the workers are too slow: a frame and the canary that must follow it take {:.0f} ms on one "
            "slot, and the deadline is {:.0f} ms; raise worker.slot_count",
            1000 * capacity_.get_serial_canary_seconds(), 1000 * to_seconds(kFrameDeadline)));
  }
  if (added <= 0 || get_admitted_frames_per_second() + added <= get_supported_frame_limit(added)) {
    if (streams.current == nullptr && pacer_.is_full(runtime_.now())) {
      return make_retry_error(wire::UNAVAILABLE,
                              "the workers are still loading the faces of earlier streams");
    }
    return std::nullopt;
  }
  if (!is_capacity_known() ||
      get_admitted_frames_per_second() + added <= std::max(limit, recent_frame_limit_)) {
    return make_retry_error(wire::UNAVAILABLE, "the leader is still measuring the worker pool's capacity");
  }
  // The predecessor's streams that no inventory has listed may have ended.
  if (get_admitted_frames_per_second() - get_unreported_frames_per_second() + added <=
      std::max(limit, recent_frame_limit_)) {
    return make_retry_error(wire::UNAVAILABLE,
                            "the leader still reserves capacity for its predecessor's streams");
  }
  return make_retry_error(
      wire::NO_CAPACITY,
      fmt::format(
          "the worker pool is full: {:.0f} frames/s are admitted, the stream needs {:g} more, and the "
          "healthy workers allow {:.0f}{}",
          get_admitted_frames_per_second(), added, limit,
          capacity_.get_unpaired_fraction() > PoolCapacity::kToleratedError
              ? ", because too few of them are in a second failure domain"
              : ""));
}

void Leader::admit_stream(const wire::AdmitRequest& request, const Reply& reply) {
  const CreatorStreams streams = table_.get_creator_streams(CreatorId{request.creator_id()});
  StreamRecord* granted = streams.find_stream(
      [&](const StreamRecord& stream) { return stream.is_grant_of(request.request_id()); });
  if (rebuilt_at_ && granted != nullptr) {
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
  const StreamRecord* previous = streams.current;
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
    const GrantPacer::Pool pool{.capacity = get_frame_capacity(),
                                .admitted_load = get_admitted_frames_per_second(),
                                .face_loads_per_second = capacity_.get_face_loads_per_second()};
    const bool is_deferred =
        previous == nullptr &&
        pacer_.defer_stream(runtime_.now(), StreamId{last_stream_id_}, load.frames_per_second, pool);
    create_stream(std::move(assignment), pair, is_deferred, reply);
  }
}

void Leader::record_unusable_relays(StreamId id, const wire::ResumeRequest& request) {
  StreamRecord* stream = table_.find_stream(id);
  if (stream == nullptr) {
    return;
  }
  std::vector<std::uint32_t> indexes = stream->unusable_relay_indexes;
  bool is_primary_listed = false;
  for (const std::string& address : request.unusable_relays()) {
    const auto relay = allocations_.get_all().find(address);
    if (relay == allocations_.get_all().end()) {
      continue;
    }
    is_primary_listed = is_primary_listed || &relay->second == stream->relays.primary;
    if (std::ranges::count(indexes, relay->second.index) == 0 && indexes.size() < kMaxUnusableRelayCount) {
      indexes.push_back(relay->second.index);
    }
  }
  // Like a grant, a new standby or a move costs face loads.
  RateLimiter& quota = grant_quotas_.get_limiter(to_integer(stream->get_creator()), runtime_.now());
  if ((indexes == stream->unusable_relay_indexes && !is_primary_listed) ||
      !quota.has_tokens(runtime_.now())) {
    return;
  }
  quota.consume_tokens(1, 0);
  if (stream->unusable_relay_indexes.empty()) {
    unusable_list_expiries_.emplace(runtime_.now() + stream->unusable_list_duration, id);
  }
  stream->unusable_relay_indexes = std::move(indexes);
  if (is_primary_listed && stream->epoch > 0 && stream->relays.primary->is_available()) {
    std::ignore = rebalancer_.try_hand_over(*stream);  // Otherwise the publisher repeats its request.
  }
}

void Leader::expire_unusable_lists() {
  while (!unusable_list_expiries_.empty() && unusable_list_expiries_.begin()->first <= runtime_.now()) {
    const StreamId id = unusable_list_expiries_.extract(unusable_list_expiries_.begin()).value().second;
    if (StreamRecord* stream = table_.find_stream(id)) {
      stream->unusable_relay_indexes.clear();
      stream->unusable_list_duration = std::min(2 * stream->unusable_list_duration, kMaxUnusableListDuration);
    }
  }
}

void Leader::resume_stream(const wire::TicketContent& ticket, Credential credential, const Reply& reply) {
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
  const CreatorId creator{ticket.creator_id()};
  const CreatorStreams streams = table_.get_creator_streams(creator);
  // The ticket shows which of two grants the publisher has received.
  StreamRecord* duplicate =
      streams.find_stream([&](const StreamRecord& stream) { return is_duplicate_grant(stream, ticket); });
  const bool has_duplicate = duplicate != nullptr;
  const StreamRecord* replacement = find_replacement(creator, id);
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
  // The stream's capacity has been freed, and its old ID would make the leader shed other streams for it.
  if (!has_duplicate && get_unreported_frames_per_second() < load.frames_per_second &&
      table_.get_total_load().frames_per_second + load.frames_per_second - streams.get_frames_per_second() >
          kSheddingUtilization * get_frame_shedding_capacity()) {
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
  term_.previous_frames_per_second -= load.frames_per_second;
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
         get_unreported_frames_per_second() > 0;
}

StreamRecord* Leader::find_replacement(CreatorId creator, StreamId id) const {
  const bool requires_opened = id != StreamId{} && may_continue(creator, id);
  return table_.get_creator_streams(creator).find_stream([&](const StreamRecord& stream) {
    return stream.get_id() > id && (stream.epoch > 0 || !requires_opened);
  });
}

void Leader::end_stream(StreamId id) {
  if (StreamRecord* stream = table_.find_stream(id)) {
    reconciler_.remove_stream(*stream, PlacementReconciler::Cause::kEnded);
  }
}

void Leader::remove_replaced_streams(CreatorId creator) {
  const auto is_replaced = [&](const StreamRecord& stream) {
    return ends_.is_replaced(stream.get_id(), creator);
  };
  while (StreamRecord* stream = table_.get_creator_streams(creator).find_stream(is_replaced)) {
    reconciler_.remove_stream(*stream, PlacementReconciler::Cause::kReplaced);
  }
}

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
  if (!rebuilt_at_) {
    send_refusal(reply, make_rebuilding_error());
    return;
  }
  // A subscriber that lost both of its relays needs the last placement to fetch the last frames.
  const EndedStreams::Record* record = reconciler_.get_ended_streams().find_record(followed_stream);
  const bool is_retained = record != nullptr && CreatorId{record->placement.creator_id()} == creator &&
                           runtime_.now() - record->end_time <= EndedStreams::kLocateDuration;
  const StreamEndLog::Entry* end = ends_.find_end(followed_stream, creator);
  const CreatorStreams streams = table_.get_creator_streams(creator);
  StreamRecord* stream = streams.find_stream(
      [&](const StreamRecord& candidate) { return candidate.get_id() == followed_stream; });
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
  StreamRecord& stream = table_.insert(assignment);
  ledger_.record_admission(assignment.placement());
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

}  // namespace privacy_relay::controller
