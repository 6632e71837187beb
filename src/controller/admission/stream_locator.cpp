#include "controller/admission/stream_locator.h"

#include "controller/admission/grant_pacer.h"
#include "controller/streams/stream_selection.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kMaxWatchDuration = 30s;
// The watches that end in one period share a read of the store.
constexpr Duration kWatchTickPeriod = 50ms;
constexpr std::size_t kMaxWatchCount = 200'000;
// The leader installs a recorded grant, or learns whether a closed one was opened, within this time.
constexpr Duration kCompletionTimeout = GrantPacer::kMaxDelay + 500ms;
// How long a lookup waits for that beyond its watch_ms. Its client tries another controller after 500 ms.
constexpr Duration kMaxCompletionWait = 300ms;

TimePoint get_watch_deadline(const StreamLocator::Lookup& lookup) {
  return lookup.arrival_time +
         std::min<Duration>(std::chrono::milliseconds(lookup.request.watch_ms()), kMaxWatchDuration);
}

bool is_recent_change(const Runtime& runtime, std::uint64_t change_time_ms) {
  return std::chrono::abs(runtime.get_wall_time() - std::chrono::milliseconds(change_time_ms)) <
         kCompletionTimeout;
}

}  // namespace

StreamLocator::StreamLocator(Runtime& runtime, const Election& election,
                             const std::unique_ptr<Leader>& leader, StreamRecords& records,
                             const EndWriter& ends, const PlacementDirectory& placements)
    : runtime_(runtime),
      election_(election),
      leader_(leader),
      records_(records),
      ends_(ends),
      placements_(placements),
      watch_timer_(runtime, kWatchTickPeriod, [this] { expire_watches(); }) {}

void StreamLocator::locate_stream(Lookup lookup) {
  const CreatorId creator{lookup.request.creator_id()};
  const StreamId id{lookup.request.stream_id()};
  if (leader_ && leader_->has_stream(creator, id)) {
    lookup.respond(leader_->locate_stream(id));
  } else {
    load_record(std::make_shared<Lookup>(std::move(lookup)));
  }
}

void StreamLocator::load_record(const LookupPointer& lookup) {
  records_.load_record(CreatorId{lookup->request.creator_id()},
                       [this, lookup](const auto* record) { answer_lookup(lookup, record, false); });
}

void StreamLocator::read_record(const LookupPointer& lookup) {
  records_.read_record(CreatorId{lookup->request.creator_id()},
                       [this, lookup](const auto* record) { answer_lookup(lookup, record, true); });
}

void StreamLocator::answer_lookup(const LookupPointer& lookup, const wire::StreamRecord* record,
                                  bool is_fresh) {
  if (record == nullptr) {
    lookup->respond(make_refusal(leader_ ? make_unreadable_record_error() : make_not_leader_error()));
  } else if (lookup->request.stream_id() != 0) {
    lookup->respond(describe_stream(*lookup, *record, StreamId{lookup->request.stream_id()}));
  } else if (!leader_ && !election_.has_stream_records() && get_open_stream(*record) == StreamId{}) {
    lookup->respond(make_refusal(make_not_leader_error()));
  } else {
    answer_next_stream(lookup, *record, is_fresh);
  }
}

void StreamLocator::answer_next_stream(const LookupPointer& lookup, const wire::StreamRecord& record,
                                       bool is_fresh) {
  const wire::LocateRequest& request = lookup->request;
  const CreatorId creator{request.creator_id()};
  const auto arrival_time_ms =
      static_cast<std::uint64_t>((runtime_.get_wall_time() - (runtime_.now() - lookup->arrival_time)) / 1ms);
  const StreamSelection selection =
      select_stream(record, request, arrival_time_ms - std::min(request.wait_ms(), arrival_time_ms));
  // Without the leader's second write, such a stream is reported as skipped.
  const wire::RecordedStream* next = find_recorded_stream(record, selection.next_stream);
  const bool is_next_undecided = next != nullptr && next->is_opening_unknown();
  if (is_next_undecided && await_completion(lookup, next->end_time_ms())) {
    return;
  }
  if (is_next_undecided && !is_fresh) {
    read_record(lookup);
    return;
  }
  wire::PlacementResponse response;
  if (is_next_undecided && is_recent_change(runtime_, next->end_time_ms())) {
    response = make_refusal(
        make_retry_error(wire::UNAVAILABLE, "the leader is checking whether an earlier grant was opened"));
  } else if (selection.stream != StreamId{} && is_stream_closed(record, selection.stream)) {
    response = describe_stream(*lookup, record, selection.stream);
  } else if (selection.stream != StreamId{} ||
             (leader_ && request.previous_stream_id() == 0 && leader_->has_stream(creator))) {
    std::optional<wire::PlacementResponse> location =
        locate_open_stream(lookup, record, selection.stream, is_fresh);
    if (!location) {
      return;
    }
    response = std::move(*location);
  } else if (leader_ && !leader_->has_stream_records()) {
    response = make_refusal(make_rebuilding_error());
  } else if (!is_fresh && !leader_ && !election_.get_store_error().empty()) {
    response = make_refusal(make_not_leader_error());
  } else if (!is_fresh) {
    read_record(lookup);
    return;
  } else if (selection.next_stream == StreamId{} && add_watch(lookup, get_watch_deadline(*lookup))) {
    return;
  } else {
    response = make_refusal(make_unknown_stream_error(creator, StreamId{}));
  }
  if (response.error().code() == wire::UNKNOWN_STREAM ||
      to_integer(selection.next_stream) < response.placement().stream_id()) {
    response.set_skipped_stream_id(to_integer(selection.next_stream));
  }
  if (is_fresh || (election_.is_sole_leader() && leader_ && leader_->has_stream_records())) {
    response.set_last_stream_id(to_integer(selection.wait_start_stream));
  }
  lookup->respond(std::move(response));
}

wire::PlacementResponse StreamLocator::describe_stream(const Lookup& lookup, const wire::StreamRecord& record,
                                                       StreamId id) const {
  const CreatorId creator{lookup.request.creator_id()};
  const std::optional<wire::RecordedStream::State> state = get_stream_state(record, id);
  if (state.value_or(wire::RecordedStream::OPEN) == wire::RecordedStream::OPEN) {
    if (leader_) {
      return leader_->locate_absent_stream(creator, id, state.has_value());
    }
    // The client may have a later placement of an earlier term, which only a new generation replaces.
    const std::optional<wire::Placement> placement = find_placement(creator, id);
    return placement && placement->generation() >> kTermShift >= election_.get_term()
               ? make_location(*placement)
               : make_refusal(make_not_leader_error());
  }
  wire::PlacementResponse response;
  wire::Placement& placement = *response.mutable_placement();
  if (state != wire::RecordedStream::ENDED && to_integer(id) < record.current_stream_id()) {
    if (lookup.credential == Credential::kStreamToken) {
      return make_refusal(make_replaced_error());  // The token permits nothing on the newer stream.
    }
    placement.set_stream_id(record.current_stream_id());
    placement.set_creator_id(to_integer(creator));
    return response;
  }
  // Only the leader knows which relays may still have the last frames.
  const wire::RecordedStream* stream = find_recorded_stream(record, id);
  const Duration age =
      runtime_.get_wall_time() - std::chrono::milliseconds(stream != nullptr ? stream->end_time_ms() : 0);
  if (!leader_ && std::chrono::abs(age) <= ReleasedPlacements::kLocateDuration) {
    return make_refusal(make_not_leader_error());
  }
  if (const wire::Placement* released = leader_ ? leader_->find_released_placement(creator, id) : nullptr) {
    placement = *released;
  }
  if (stream != nullptr && state == wire::RecordedStream::ENDED) {
    placement.set_stream_id(to_integer(id));
    placement.set_creator_id(to_integer(creator));
    placement.set_end_sequence(stream->frame_count());
  }
  return placement.stream_id() != 0 ? response : make_refusal(make_unknown_stream_error(creator, id));
}

std::optional<wire::PlacementResponse> StreamLocator::locate_open_stream(const LookupPointer& lookup,
                                                                         const wire::StreamRecord& record,
                                                                         StreamId selected, bool is_fresh) {
  const CreatorId creator{lookup->request.creator_id()};
  // A new subscriber cannot recognize an outdated answer, and would follow the creator's previous stream.
  const wire::PlacementResponse response = !leader_ ? make_refusal(make_not_leader_error())
                                           : election_.may_be_replaced()
                                               ? make_refusal(make_replaced_leader_error())
                                               : leader_->locate_newest_stream(creator, selected);
  if (!response.has_error() || !election_.get_store_error().empty() ||
      placements_.has_newer_stream(creator, selected) || (leader_ && leader_->has_successor(creator))) {
    return response;
  }
  const std::optional<wire::Placement> placement = find_placement(creator, selected);
  if (placement && (is_fresh || lookup->request.previous_stream_id() != 0)) {
    return make_location(*placement);
  }
  if (placement) {
    read_record(lookup);
    return std::nullopt;
  }
  const wire::RecordedStream* stream = find_recorded_stream(record, selected);
  return stream != nullptr && await_completion(lookup, stream->start_time_ms()) ? std::nullopt
                                                                                : std::optional(response);
}

std::optional<wire::Placement> StreamLocator::find_placement(CreatorId creator, StreamId id) const {
  return ends_.is_pending(id) ? std::nullopt : placements_.find_placement(creator, id);
}

bool StreamLocator::await_completion(const LookupPointer& lookup, std::uint64_t change_time_ms) {
  return is_recent_change(runtime_, change_time_ms) &&
         add_watch(lookup, std::min(get_watch_deadline(*lookup), runtime_.now()) + kMaxCompletionWait);
}

bool StreamLocator::add_watch(const LookupPointer& lookup, TimePoint deadline) {
  if (deadline <= runtime_.now() || watch_deadlines_.size() >= kMaxWatchCount) {
    return false;
  }
  const WatchKey key{CreatorId{lookup->request.creator_id()}, ++last_watch_serial_};
  watches_[key] = {lookup, deadline};
  watch_deadlines_.emplace(deadline, key);
  return true;
}

void StreamLocator::handle_change(CreatorId creator) {
  std::vector<LookupPointer> lookups;
  for (auto watch = watches_.lower_bound({creator, 0});
       watch != watches_.end() && watch->first.first == creator; watch = watches_.erase(watch)) {
    watch_deadlines_.erase({watch->second.deadline, watch->first});
    lookups.push_back(std::move(watch->second.lookup));
  }
  for (const LookupPointer& lookup : lookups) {
    load_record(lookup);
  }
}

void StreamLocator::handle_shard_change() {
  std::vector<CreatorId> creators;
  for (const auto& [key, watch] : watches_) {
    if (!records_.is_served(key.first)) {
      creators.push_back(key.first);
    }
  }
  for (const CreatorId creator : creators) {
    handle_change(creator);
  }
}

void StreamLocator::expire_watches() {
  while (!watch_deadlines_.empty() && watch_deadlines_.begin()->first <= runtime_.now()) {
    const WatchKey key = watch_deadlines_.extract(watch_deadlines_.begin()).value().second;
    read_record(LookupPointer(std::move(watches_.extract(key).mapped().lookup)));
  }
}

}  // namespace privacy_relay::controller
