#include "controller/admission/stream_installer.h"

#include <utility>

#include "controller/admission/grant_pacer.h"

namespace privacy_relay::controller {
namespace {

// Allows for the detection and replacement of a silent relay.
constexpr Duration kInstallationTimeout = GrantPacer::kMaxDelay + 1s;
constexpr std::size_t kMaxWaiterCount = 8;

RelayAllocation* take_candidate(AdmittedStream& stream) {
  if (stream.candidate != nullptr) {
    RelayAllocations::account_candidate(stream.get_id(), *stream.relays.primary, *stream.candidate,
                                        -stream.get_load());
  }
  return std::exchange(stream.candidate, nullptr);
}

}  // namespace

StreamInstaller::StreamInstaller(Runtime& runtime, std::uint64_t term, AdmittedStreams& table)
    : runtime_(runtime), term_(term), last_generation_(term << kTermShift), table_(table) {}

void StreamInstaller::place_stream(AdmittedStream& stream, RelayPair pair) {
  wire::Placement& placement = *stream.assignment.mutable_placement();
  placement.set_generation(++last_generation_);
  *placement.mutable_primary() = pair.primary->endpoint;
  // A relay that leaves the placement is not asked later whether the publisher has opened the stream there.
  const auto is_leaving = [pair](const RelayAllocation* relay) {
    return relay != nullptr && relay != pair.primary && relay != pair.standby;
  };
  if (is_leaving(stream.relays.standby) && stream.replaced_standby_address.empty()) {
    stream.replaced_standby_address = stream.relays.standby->endpoint.address();
  }
  stream.assignment.set_may_be_opened(
      stream.assignment.may_be_opened() || stream.was_opened ||
      (stream.is_disclosed && (is_leaving(stream.relays.primary) || is_leaving(stream.relays.standby))));
  placement.clear_standby();
  if (pair.standby != nullptr) {
    *placement.mutable_standby() = pair.standby->endpoint;
  }
  set_relays(stream, pair);
  send_assignments(stream);
}

void StreamInstaller::propose_standby(AdmittedStream& stream, RelayAllocation& relay) const {
  if (stream.candidate == &relay) {
    return;
  }
  withdraw_candidate(stream);
  stream.candidate = &relay;
  RelayAllocations::account_candidate(stream.get_id(), *stream.relays.primary, relay, stream.get_load());
  send_assignment(relay, stream, false);
}

void StreamInstaller::withdraw_candidate(AdmittedStream& stream) const {
  if (const RelayAllocation* candidate = take_candidate(stream)) {
    send_release(*candidate, stream.assignment.placement(), wire::RELEASE_MOVED);
  }
}

void StreamInstaller::renew_generation(AdmittedStream& stream) {
  if (stream.get_generation() >> kTermShift < term_) {
    place_stream(stream, stream.relays);
  }
}

void StreamInstaller::adopt_placement(AdmittedStream& stream, const wire::Placement& placement,
                                      RelayPair pair) {
  *stream.assignment.mutable_placement() = placement;
  stream.is_disclosed = true;
  set_relays(stream, pair);
}

void StreamInstaller::send_assignments(AdmittedStream& stream) const {
  for (RelayAllocation* relay : {stream.relays.standby, stream.relays.primary}) {
    if (relay != nullptr && relay->is_synchronized() && !stream.is_deferred && !stream.is_withheld &&
        std::exchange(stream.find_installation(*relay)->sent_generation, stream.get_generation()) !=
            stream.get_generation()) {
      send_assignment(*relay, stream, false);
    }
  }
}

void StreamInstaller::repeat_candidate_assignment(const AdmittedStream& stream) const {
  if (stream.candidate != nullptr) {
    send_assignment(*stream.candidate, stream, false);
  }
}

void StreamInstaller::request_hand_over(const AdmittedStream& stream) const {
  send_assignment(*stream.relays.primary, stream, true);
}

void StreamInstaller::remove_stream(AdmittedStream& stream, wire::ReleaseReason reason,
                                    bool needs_confirmation) {
  for (const RelayAllocation* relay :
       {stream.relays.primary, stream.relays.standby, take_candidate(stream)}) {
    if (relay != nullptr) {
      send_release(*relay, stream.assignment.placement(), reason, needs_confirmation);
    }
  }
  const StreamId id = stream.get_id();
  RelayAllocations::account_stream(id, stream.relays, -stream.get_load());
  table_.erase(stream);
  notify_waiters(id, nullptr);
}

void StreamInstaller::send_release(const RelayAllocation& relay, const wire::Placement& placement,
                                   wire::ReleaseReason reason, bool needs_confirmation) const {
  // A disconnected relay lists the stream in its next inventory, and is told then.
  if (relay.node == nullptr) {
    return;
  }
  wire::ReleaseStream release;
  release.set_term(term_);
  release.set_stream_id(placement.stream_id());
  release.set_reason(reason);
  release.set_needs_confirmation(needs_confirmation);
  if (reason == wire::RELEASE_MOVED) {
    *release.mutable_placement() = placement;
  }
  relay.node->peer->send_proto(MessageType::kReleaseStream, release);
}

void StreamInstaller::await_installation(AdmittedStream& stream, InstalledCallback on_installed) {
  Waiters& waiters =
      waiters_.try_emplace(stream.get_id(), Waiters{runtime_.now() + kInstallationTimeout}).first->second;
  if (waiters.callbacks.size() >= kMaxWaiterCount) {
    on_installed(nullptr);
    return;
  }
  waiters.callbacks.push_back(std::move(on_installed));
  notify_if_installed(stream);
}

void StreamInstaller::notify_if_installed(AdmittedStream& stream) {
  if (!waiters_.contains(stream.get_id())) {
    return;
  }
  bool is_usable = false;
  for (const RelayAllocation* relay : {stream.relays.standby, stream.relays.primary}) {
    if (relay == nullptr || !relay->is_available()) {
      continue;
    }
    // A publisher that asks again may have lost its primary, whose silence the leader notices a second later.
    if (stream.find_installation(*relay)->confirmed_generation != stream.get_generation() &&
        !(is_usable && stream.epoch > 0)) {
      return;
    }
    if (!stream.is_disclosed && relay == stream.relays.primary && !stream.on_primary.has_face) {
      return;
    }
    is_usable = true;
  }
  if (is_usable) {
    stream.is_disclosed = true;
    notify_waiters(stream.get_id(), &stream);
  }
}

void StreamInstaller::expire_waiters(TimePoint now) {
  if (now <= next_deadline_) {
    return;
  }
  next_deadline_ = runtime_.now() + kInstallationTimeout;
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const auto current = entry++;
    if (current->second.deadline < now) {
      notify_waiters(current->first, nullptr);
    } else {
      next_deadline_ = std::min(next_deadline_, current->second.deadline);
    }
  }
}

void StreamInstaller::set_relays(AdmittedStream& stream, RelayPair pair) const {
  // A new generation of the same pair must not cancel the replacement of its standby, which nothing repeats.
  const bool is_same_pair = pair.primary == stream.relays.primary && pair.standby == stream.relays.standby;
  RelayAllocation* const candidate = is_same_pair ? nullptr : take_candidate(stream);
  for (const RelayAllocation* relay : {stream.relays.primary, stream.relays.standby, candidate}) {
    if (relay != nullptr && relay != pair.primary && relay != pair.standby) {
      send_release(*relay, stream.assignment.placement(), wire::RELEASE_MOVED);
    }
  }
  RelayAllocations::account_stream(stream.get_id(), stream.relays, -stream.get_load());
  RelayAllocations::account_stream(stream.get_id(), pair, stream.get_load());
  stream.relays = pair;
  stream.on_primary = {};
  stream.on_standby = {};
}

void StreamInstaller::send_assignment(const RelayAllocation& relay, const AdmittedStream& stream,
                                      bool hand_over) const {
  wire::AssignStream message;
  message.set_term(term_);
  *message.mutable_assignment() = stream.assignment;
  message.set_hand_over(hand_over);
  relay.node->peer->send_proto(MessageType::kAssignStream, message);
}

void StreamInstaller::notify_waiters(StreamId id, const AdmittedStream* stream) {
  const auto entry = waiters_.extract(id);
  if (!entry.empty()) {
    for (const InstalledCallback& callback : entry.mapped().callbacks) {
      callback(stream);
    }
  }
}

}  // namespace privacy_relay::controller
