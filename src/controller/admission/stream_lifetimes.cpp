#include "controller/admission/stream_lifetimes.h"

#include <algorithm>
#include <utility>

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kTickPeriod = 250ms;
// If a publisher has opened a grant just before its release, the relay reports that within this time.
constexpr Duration kReleaseRefusalTimeout = 250ms;

}  // namespace

StreamLifetimes::StreamLifetimes(Context context, std::uint64_t term)
    : context_(std::move(context)),
      term_(term),
      tick_timer_(context_.runtime, kTickPeriod, [this] { on_tick(); }) {}

void StreamLifetimes::handle_shard_change() {
  shard_change_time_ = context_.runtime.now();
  std::vector<CreatorId> creators;
  for (const auto& [id, stream] : context_.table.get_streams()) {
    if (!context_.records.is_served(stream.get_creator())) {
      creators.push_back(stream.get_creator());
    }
  }
  for (const CreatorId creator : creators) {
    drop_streams(creator);
  }
  absl::erase_if(absent_streams_,
                 [this](const auto& entry) { return !context_.records.is_served(entry.second.creator); });
}

// Their records stay open, so they resume in the shard's next cell.
void StreamLifetimes::drop_streams(CreatorId creator) {
  while (AdmittedStream* stream = context_.table.get_creator_streams(creator).find_stream(
             [](const AdmittedStream&) { return true; })) {
    context_.installer.remove_stream(*stream, wire::RELEASE_MOVED, false);
  }
}

void StreamLifetimes::reconcile_creator(CreatorId creator) {
  if (!context_.records.is_served(creator)) {
    drop_streams(creator);
    return;
  }
  const std::optional<wire::StreamRecord> record = context_.records.find_record(creator);
  if (!record) {
    if (context_.table.get_creator_streams(creator).current != nullptr &&
        !requesting_creators_.contains(creator)) {
      context_.records.load_record(creator, start_request(creator));
    }
    return;
  }
  const auto is_closed = [&](const AdmittedStream& stream) {
    return is_stream_closed(*record, stream.get_id());
  };
  while (AdmittedStream* stream = context_.table.get_creator_streams(creator).find_stream(is_closed)) {
    const StreamId id = stream->get_id();
    const wire::RecordedStream* recorded = find_recorded_stream(*record, id);
    // Its opening has crossed the write that closed it.
    if (recorded != nullptr && recorded->is_opening_unknown() && !is_unopened(id)) {
      context_.records.update_record(
          creator, [id](wire::StreamRecord& changed, std::uint64_t) { set_unopened(changed, id, false); },
          [](const wire::StreamRecord*) {});
    }
    remove_stream(*stream, get_release_reason(*record, id));
  }
  unopened_grants_.write_results(*record);
  for (const wire::RecordedStream& recorded : record->streams()) {
    const StreamId id{recorded.stream_id()};
    if (recorded.state() == wire::RecordedStream::OPEN && context_.table.find_stream(id) == nullptr) {
      track_stream(creator, id);
    } else {
      absent_streams_.erase(id);
    }
  }
  const CreatorStreams streams = context_.table.get_creator_streams(creator);
  for (AdmittedStream* stream : {streams.current, streams.successor}) {
    if (stream != nullptr) {
      reconcile_stream(*stream, *record);
    }
  }
}

void StreamLifetimes::reconcile_stream(AdmittedStream& stream, const wire::StreamRecord& record) {
  const CreatorId creator = stream.get_creator();
  unopened_grants_.remove_grant(stream.get_id());
  stream.is_recorded = get_open_stream(record) == stream.get_id();
  if (stream.is_recorded) {
    if (!stream.assignment.awaits_record()) {
      return;
    }
    if (!record.needs_confirmation() || context_.records.is_confirmed(creator)) {
      stream.assignment.set_awaits_record(false);
      stream.on_primary.sent_generation = 0;
      stream.on_standby.sent_generation = 0;
      context_.installer.repeat_candidate_assignment(stream);
    } else {
      unconfirmed_creators_.insert(creator);
      // A new publisher waits for its grant. One that resumes would give up meanwhile, so it gets black
      // frames.
      if (!stream.assignment.may_be_opened()) {
        return;
      }
    }
  } else if (stream.epoch > 0 || (is_import_complete_ && get_open_stream(record) == StreamId{} &&
                                  context_.table.get_creator_streams(creator).current == &stream)) {
    // A grant that replaces nothing is recorded before its installation, so its first frame waits for no
    // write.
    if (!requesting_creators_.contains(creator)) {
      write_opening(stream);
    }
    return;
  }
  stream.is_withheld = false;
  context_.installer.send_assignments(stream);
}

void StreamLifetimes::write_opening(const AdmittedStream& stream) {
  const CreatorId creator = stream.get_creator();
  context_.records.update_record(
      creator,
      [this, lifetime = std::weak_ptr(lifetime_), id = stream.get_id()](wire::StreamRecord& record,
                                                                        std::uint64_t time_ms) {
        const AdmittedStream* opened = lifetime.expired() ? nullptr : context_.table.find_stream(id);
        const StreamId previous_id = get_open_stream(record);
        if (opened == nullptr || (opened->epoch == 0 && previous_id != StreamId{})) {
          return;
        }
        open_stream(record, id, opened->assignment.request_id(), time_ms);
        if (get_open_stream(record) != previous_id && is_unopened(previous_id)) {
          set_opening_unknown(record, previous_id);
        }
      },
      start_request(creator));
}

StreamRecords::Callback StreamLifetimes::start_request(CreatorId creator) {
  requesting_creators_.insert(creator);
  return [this, lifetime = std::weak_ptr(lifetime_), creator](const wire::StreamRecord* record) {
    if (lifetime.expired()) {
      return;
    }
    requesting_creators_.erase(creator);
    if (record != nullptr) {
      reconcile_creator(creator);
      return;
    }
    due_creators_.insert(creator);
    // No relay has it, so no timeout would free its capacity.
    const auto is_unused = [](const AdmittedStream& stream) { return stream.is_withheld; };
    while (AdmittedStream* stream = context_.table.get_creator_streams(creator).find_stream(is_unused)) {
      release_stream(*stream);
    }
  };
}

void StreamLifetimes::check_confirmations() {
  std::vector<CreatorId> creators;
  std::ranges::copy_if(unconfirmed_creators_, std::back_inserter(creators),
                       [this](CreatorId creator) { return context_.records.is_confirmed(creator); });
  for (const CreatorId creator : creators) {
    unconfirmed_creators_.erase(creator);
    reconcile_creator(creator);
  }
}

void StreamLifetimes::release_stream(AdmittedStream& stream) {
  absent_streams_[stream.get_id()] = {.creator = stream.get_creator(),
                                      .release_time = context_.runtime.now(),
                                      .is_unopened = is_unopened(stream.get_id()),
                                      .unreachable_relays = list_unreachable_relays(stream)};
  due_creators_.insert(stream.get_creator());
  remove_stream(stream, wire::RELEASE_UNUSED);
}

void StreamLifetimes::remove_stream(AdmittedStream& stream, wire::ReleaseReason reason) {
  released_placements_.add_stream(context_.runtime.now(), stream.assignment.placement());
  const bool may_be_unopened = is_unopened(stream.get_id());
  if (may_be_unopened) {
    unopened_grants_.add_grant(stream);
  } else {
    unopened_grants_.remove_grant(stream.get_id());
  }
  context_.installer.remove_stream(stream, reason, may_be_unopened);
}

bool StreamLifetimes::release_if_closed(const RelayAllocation& relay, const wire::StreamStatus& status) {
  const wire::Placement& placement = status.assignment().placement();
  const StreamId id{placement.stream_id()};
  const CreatorId creator{placement.creator_id()};
  const std::optional<wire::StreamRecord> record = context_.records.find_record(creator);
  if (!record || !is_stream_closed(*record, id)) {
    return false;
  }
  context_.installer.send_release(relay, placement, get_release_reason(*record, id));
  return true;
}

StreamLifetimes::AbsentStream& StreamLifetimes::track_stream(CreatorId creator, StreamId id) {
  // A stream of an earlier term may have come with its shard.
  const TimePoint release_time = get_admission_term(id) < term_ ? shard_change_time_ : context_.runtime.now();
  return absent_streams_.try_emplace(id, AbsentStream{creator, release_time}).first->second;
}

bool StreamLifetimes::may_resume(CreatorId creator, StreamId id) {
  const AbsentStream& stream = track_stream(creator, id);
  return !stream.is_unopened && get_absence(stream) < kResumeDuration;
}

bool StreamLifetimes::accept_resume_request(CreatorId creator, StreamId id) {
  if (!may_resume(creator, id)) {
    return false;
  }
  track_stream(creator, id).release_time = context_.runtime.now();
  return true;
}

Duration StreamLifetimes::get_absence(const AbsentStream& stream) const {
  return rebuilt_at_ ? context_.runtime.now() - std::max(stream.release_time, *rebuilt_at_) : Duration{};
}

void StreamLifetimes::on_tick() {
  released_placements_.expire_streams(context_.runtime.now());
  unopened_grants_.check_grants();
  for (const CreatorId creator : std::exchange(due_creators_, {})) {
    reconcile_creator(creator);
  }
  absl::erase_if(unconfirmed_creators_, [this](CreatorId creator) {
    return context_.table.get_creator_streams(creator).current == nullptr;
  });
  absl::erase_if(absent_streams_,
                 [this](const auto& entry) { return context_.table.find_stream(entry.first) != nullptr; });
  if (!context_.is_sole_leader()) {
    return;
  }
  // A publisher may have moved to a standby that the leader had already replaced, so any relay counts.
  const bool may_miss_streams = has_unreachable_lease_holder();
  const auto is_reachable = [this](const std::string& address) { return is_relay_reachable(address); };
  for (auto& [id, stream] : absent_streams_) {
    // A relay without a lease emits only black, but may still have the publisher.
    const Duration timeout =
        std::ranges::all_of(stream.unreachable_relays, is_reachable) ? kResumeDuration : kMaxOutageDuration;
    if (!stream.is_expiring && (stream.is_unopened ? get_absence(stream) >= kReleaseRefusalTimeout
                                                   : get_absence(stream) >= timeout && !may_miss_streams)) {
      write_expiry(id, stream);
    }
  }
}

void StreamLifetimes::write_expiry(StreamId id, AbsentStream& stream) {
  stream.is_expiring = true;
  const auto find_expiring = [this, lifetime = std::weak_ptr(lifetime_), id]() -> AbsentStream* {
    if (lifetime.expired() || context_.table.find_stream(id) != nullptr) {
      return nullptr;
    }
    const auto entry = absent_streams_.find(id);
    return entry != absent_streams_.end() && entry->second.is_expiring ? &entry->second : nullptr;
  };
  context_.records.update_record(
      stream.creator,
      [find_expiring, id](wire::StreamRecord& record, std::uint64_t time_ms) {
        if (const AbsentStream* expiring = get_open_stream(record) == id ? find_expiring() : nullptr) {
          expire_stream(record, id, time_ms);
          if (expiring->is_unopened) {
            set_opening_unknown(record, id);
          }
        }
      },
      [this, find_expiring, id](const wire::StreamRecord* record) {
        if (AbsentStream* expiring = find_expiring(); expiring != nullptr && record == nullptr) {
          expiring->is_expiring = false;
        } else if (expiring != nullptr) {
          absent_streams_.erase(id);
        }
      });
}

bool StreamLifetimes::is_unopened(StreamId id) {
  if (const AdmittedStream* stream = context_.table.find_stream(id)) {
    return !stream->was_opened && stream->assignment.epoch() == 0 && !stream->assignment.may_be_opened() &&
           (!stream->is_disclosed || list_unreachable_relays(*stream).empty());
  }
  const auto absent = absent_streams_.find(id);
  return absent != absent_streams_.end() && absent->second.is_unopened;
}

bool StreamLifetimes::is_relay_reachable(const std::string& address) const {
  const auto& allocations = context_.allocations.get_all();
  const auto entry = allocations.find(address);
  return entry != allocations.end() && entry->second.is_synchronized() && entry->second.node->is_live;
}

std::vector<std::string> StreamLifetimes::list_unreachable_relays(const AdmittedStream& stream) const {
  std::vector<std::string> addresses;
  for (const RelayAllocation* relay : {stream.relays.primary, stream.relays.standby}) {
    if (relay != nullptr && !is_relay_reachable(relay->endpoint.address())) {
      addresses.push_back(relay->endpoint.address());
    }
  }
  if (!addresses.empty() && !stream.replaced_standby_address.empty()) {
    addresses.push_back(stream.replaced_standby_address);
  }
  return addresses;
}

bool StreamLifetimes::has_unreachable_lease_holder() const {
  const auto& addresses = context_.lease_holders.get_addresses();
  return !addresses || !std::ranges::all_of(*addresses, [this](const std::string& address) {
    return is_relay_reachable(address);
  });
}

}  // namespace privacy_relay::controller
