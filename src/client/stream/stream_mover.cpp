#include "client/stream/stream_mover.h"

#include <fmt/format.h>

#include <utility>

#include "client/stream/placement.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// How long a relay or the leader may take before the next alternative is tried. A slow handshake usually
// means overload, which a second handshake makes worse.
constexpr Duration kFallbackDelay = 1s;
constexpr Duration kResumeTimeout = 5s;
// Until the leader has answered for this long, a failed connection may be due to the publisher's own network.
constexpr Duration kMinLeaderContact = 3s;
constexpr Duration kOutageTimeout = 60s;

}  // namespace

StreamMover::StreamMover(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant,
                         PublisherLink& link, StandbyConnection& standby, Delegate& delegate)
    : runtime_(runtime),
      controllers_(controllers),
      grant_(grant),
      link_(link),
      standby_(standby),
      delegate_(delegate) {}

std::optional<wire::Error> StreamMover::continue_move(TimePoint now) {
  outage_start_time_ = link_.is_responsive() ? now : outage_start_time_.value_or(now);
  if (!search_) {
    search_.reset(new Search{now,
                             {runtime_, grant_, delegate_, StandbyConnection::Purpose::kProbe},
                             {StandbyConnection::kMinRetryDelay, kFallbackDelay},
                             now});
    standby_.reset_attempts();
  }
  // A relay that still serves the stream outweighs a controller that does not know it.
  if (auto refusal = std::exchange(search_->refusal, std::nullopt);
      refusal && (refusal->code() == wire::STREAM_REPLACED || !link_.is_responsive())) {
    return refusal;
  }
  // Without a connection there is no relay to stay with. A silent relay gets one more round trip: the
  // publisher's own uplink may just have recovered from a stall, and a Ping overtaken its frames.
  const int required_pong_count = !link_.is_connected() ? 0 : link_.is_responsive() ? 1 : 2;
  bool have_all_failed = true;
  const bool is_fallback_due = now - search_->placement_time >= kFallbackDelay;
  std::string outcomes;
  for (const wire::RelayEndpoint& relay : list_candidates()) {
    StandbyConnection& probe = relay.address() == get_standby().address() ? standby_ : search_->spare;
    probe.set_address(relay.address());
    // Any relay is better than none, but leaving a responsive relay pays only for a ready one.
    const bool is_usable = probe.has_stream() && (probe.is_ready() || !link_.is_responsive());
    if (is_usable && probe.is_confirmed(required_pong_count)) {
      delegate_.on_selected(relay, probe.take_connection());
      cancel_requests();
      return std::nullopt;
    }
    probe.request_pong();
    probe.replace_silent_connection();
    if (probe.is_unreachable() && search_->reported_relays.insert(relay.address()).second) {
      delegate_.on_standby_change();  // The callback may end the search, so a later call continues it.
      delegate_.on_unreachable(relay.address(), probe.describe_outcome());
      return std::nullopt;
    }
    if (probe.is_unreachable() && now - search_->leader_contact_time.value_or(now) >= kMinLeaderContact) {
      search_->unusable_relays.insert(relay.address());
    }
    outcomes += fmt::format("; {}: {}", relay.address(), probe.describe_outcome());
    have_all_failed = have_all_failed && !is_usable && probe.has_outcome();
    if (!have_all_failed && !is_fallback_due) {
      break;
    }
  }
  if (get_remaining_outage(now) <= Duration{}) {
    return make_error(wire::UNAVAILABLE,
                      fmt::format("no relay of stream {} was reachable for {} s{}",
                                  grant_.placement.stream_id(), to_seconds(kOutageTimeout), outcomes));
  }
  if (!search_->resume_request && now >= search_->next_resume_time &&
      ((have_all_failed && !outcomes.empty()) || is_fallback_due)) {
    wire::ResumeRequest request = grant_.create_resume_request();
    request.mutable_unusable_relays()->Add(search_->unusable_relays.begin(), search_->unusable_relays.end());
    search_->resume_request =
        controllers_.send_request(MessageType::kResumeRequest, request, kResumeTimeout,
                                  [this](const auto& response) { handle_resume_response(response); });
  }
  return std::nullopt;
}

std::vector<wire::RelayEndpoint> StreamMover::list_candidates() const {
  std::vector<wire::RelayEndpoint> relays = get_placement_relays(grant_.placement);
  const auto is_current = [this](const auto& relay) {
    return relay.address() == link_.get_relay().address();
  };
  if (std::erase_if(relays, is_current) > 0 &&
      (!link_.is_connected() || link_.get_silence() >= kHalfOpenTimeout)) {
    relays.push_back(link_.get_relay());
  }
  return relays;
}

void StreamMover::handle_resume_response(const wire::PlacementResponse& response) {
  search_->resume_request.reset();
  const TimePoint now = runtime_.now();
  search_->next_resume_time = now + search_->resume_backoff.take_delay();
  search_->leader_contact_time =
      response.has_error() ? std::nullopt : std::optional(search_->leader_contact_time.value_or(now));
  if (response.has_error()) {
    const wire::ErrorCode code = response.error().code();
    if (code != wire::UNAVAILABLE && code != wire::NO_CAPACITY) {
      search_->refusal = response.error();
    }
  } else if (response.placement().generation() > grant_.placement.generation()) {
    search_->placement_time = now;
    adopt_newer_placement(grant_.placement, response.placement());
  } else {
    controllers_.rotate_controller();
  }
  grant_.ticket = response.ticket().empty() ? grant_.ticket : response.ticket();
  delegate_.on_standby_change();
}

void StreamMover::stay(bool is_standby_better) {
  search_.reset();
  standby_.set_address(get_standby().address());
  if (!is_standby_better || slow_relay_request_) {
    return;
  }
  // The leader redirects the stream if the standby has room for its viewers, and does not move it back.
  comparator_.record_report();
  wire::ResumeRequest report = grant_.create_resume_request();
  report.add_unusable_relays(link_.get_relay().address());
  slow_relay_request_ = controllers_.send_request(MessageType::kResumeRequest, report, kFallbackDelay,
                                                  [this](const auto& response) {
                                                    slow_relay_request_.reset();
                                                    if (response.error().code() == wire::UNAVAILABLE) {
                                                      leave_deadline_ = runtime_.now() + kFallbackDelay;
                                                      delegate_.on_standby_change();
                                                    }
                                                  });
}

void StreamMover::probe_relays_if_due(TimePoint now) {
  if (link_.is_open() && standby_.has_stream()) {
    if (const auto probe_number = comparator_.start_probe(now, standby_.get_round_trip())) {
      link_.send_probe(*probe_number);
      standby_.send_probe(*probe_number);
    }
  }
}

void StreamMover::cancel_requests() {
  search_.reset();
  slow_relay_request_.reset();
  leave_deadline_ = TimePoint::min();
  comparator_.record_move();
}

Duration StreamMover::get_remaining_outage(TimePoint now) const {
  return outage_start_time_.value_or(now) + kOutageTimeout - now;
}

// After a move, the placement names the current relay as the standby until the leader replaces it.
const wire::RelayEndpoint& StreamMover::get_standby() const {
  const std::string& address = link_.get_relay().address();
  const wire::Placement& placement = grant_.placement;
  return address.empty() || address == placement.primary().address() ? placement.standby()
                                                                     : placement.primary();
}

}  // namespace privacy_relay
