#include "controller/admission/unopened_grants.h"

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

// Longer than a write that was in flight at the release can take.
constexpr Duration kMinRetention = 5s;
constexpr Duration kMaxRetention = 180s;

}  // namespace

void UnopenedGrants::add_grant(const AdmittedStream& stream) {
  Grant& grant = grants_[stream.get_id()] = {.creator = stream.get_creator(), .release_time = runtime_.now()};
  for (const RelayAllocation* relay : {stream.relays.primary, stream.relays.standby}) {
    if (relay != nullptr && stream.is_disclosed) {
      grant.unconfirmed_relays.push_back(relay->endpoint.address());
    }
  }
}

void UnopenedGrants::record_confirmation(const std::string& relay_address,
                                         const wire::ReleaseConfirmation& confirmation) {
  const auto entry = grants_.find(StreamId{confirmation.stream_id()});
  if (entry == grants_.end()) {
    return;
  }
  Grant& grant = entry->second;
  std::erase(grant.unconfirmed_relays, relay_address);
  grant.was_opened = grant.was_opened || confirmation.was_opened();
  if (const std::optional<wire::StreamRecord> record = records_.find_record(grant.creator)) {
    write_result(entry->first, grant, *record);
  }
}

void UnopenedGrants::write_results(const wire::StreamRecord& record) {
  for (const wire::RecordedStream& stream : record.streams()) {
    if (const auto entry = grants_.find(StreamId{stream.stream_id()}); entry != grants_.end()) {
      write_result(entry->first, entry->second, record);
    }
  }
}

void UnopenedGrants::check_grants() {
  for (auto entry = grants_.begin(); entry != grants_.end();) {
    auto& [id, grant] = *entry;
    if (!grant.is_awaited && runtime_.now() - grant.release_time <= kMinRetention) {
      ++entry;
      continue;
    }
    const std::optional<wire::StreamRecord> record = records_.find_record(grant.creator);
    const wire::RecordedStream* stream = record ? find_recorded_stream(*record, id) : nullptr;
    const bool is_needed =
        stream != nullptr && (stream->state() == wire::RecordedStream::OPEN || stream->is_opening_unknown());
    if (record) {
      write_result(id, grant, *record);
    }
    const bool is_expired = runtime_.now() - grant.release_time > (is_needed ? kMaxRetention : kMinRetention);
    entry = is_expired ? grants_.erase(entry) : std::next(entry);
  }
}

void UnopenedGrants::write_result(StreamId id, Grant& grant, const wire::StreamRecord& record) {
  const wire::RecordedStream* stream = find_recorded_stream(record, id);
  // The closure is committed, so no later leader assigns the stream to further relays. None has done so
  // before if this one is still the only leader.
  const bool is_decided = grant.was_opened || (grant.unconfirmed_relays.empty() && is_sole_leader_());
  grant.is_awaited = stream != nullptr && stream->is_opening_unknown();
  if (!grant.is_awaited || !is_decided || grant.is_writing) {
    return;
  }
  grant.is_writing = true;
  records_.update_record(
      grant.creator,
      [id, is_unopened = !grant.was_opened](wire::StreamRecord& changed, std::uint64_t) {
        if (const wire::RecordedStream* closed = find_recorded_stream(changed, id);
            closed != nullptr && closed->is_opening_unknown()) {
          set_unopened(changed, id, is_unopened);
        }
      },
      [this, lifetime = std::weak_ptr(lifetime_), id](const wire::StreamRecord*) {
        if (!lifetime.expired() && grants_.contains(id)) {
          grants_.at(id).is_writing = false;
        }
      });
}

}  // namespace privacy_relay::controller
