#include "client/stream/stream_mover.h"

#include <utility>

#include "client/stream/placement.h"

namespace privacy_relay {
namespace {

// For the leader's answer, and then for the move without it.
constexpr Duration kSlowRelayTimeout = 1s;

}  // namespace

StreamMover::StreamMover(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant,
                         PublisherLink& link, StandbyConnection& standby, RelaySelector::Callbacks callbacks)
    : runtime_(runtime),
      controllers_(controllers),
      grant_(grant),
      link_(link),
      standby_(standby),
      callbacks_(std::move(callbacks)) {}

std::optional<wire::Error> StreamMover::continue_move(TimePoint now) {
  const TimePoint outage_start_time = outage_start_time_.value_or(now);
  outage_start_time_ = outage_start_time;
  std::vector<wire::RelayEndpoint> candidates = get_placement_relays(grant_.placement);
  const bool is_relay_placed = std::erase_if(candidates, [this](const auto& relay) {
                                 return relay.address() == link_.get_relay().address();
                               }) > 0;
  if (!link_.is_connected() && !candidates.empty() && standby_.is_confirmed(candidates[0].address())) {
    // Without a connection there is no relay to stay with, so the probe would only cost a round trip.
    callbacks_.on_selected(candidates[0], standby_.take_connection(candidates[0].address()));
    return std::nullopt;
  }
  if (!search_) {
    search_ = std::make_unique<RelaySearch>(runtime_, controllers_, grant_, standby_, callbacks_,
                                            outage_start_time);
  }
  if (is_relay_placed && (!link_.is_connected() || link_.get_silence() >= kHalfOpenTimeout)) {
    candidates.push_back(link_.get_relay());
  }
  return search_->advance(candidates, link_.is_responsive()  ? CurrentRelayState::kResponsive
                                      : link_.is_connected() ? CurrentRelayState::kSilent
                                                             : CurrentRelayState::kLost);
}

void StreamMover::stay(bool may_leave_slow_relay) {
  search_.reset();
  standby_.set_address(get_standby_address(), comparator_.has_recent_late_frame(runtime_.now()));
  if (may_leave_slow_relay && comparator_.is_standby_better() && !slow_relay_request_) {
    report_slow_relay();
  }
}

void StreamMover::record_move() {
  search_.reset();
  slow_relay_request_.reset();
  leave_deadline_ = TimePoint::min();
  comparator_.record_move();
}

void StreamMover::probe_relays_if_due(TimePoint now) {
  if (link_.is_open() && standby_.has_stream(get_standby_address())) {
    if (const std::optional<std::uint32_t> probe_number =
            comparator_.start_probe(now, standby_.get_round_trip())) {
      link_.send_probe(*probe_number);
      standby_.send_probe(*probe_number);
    }
  }
}

void StreamMover::reset() {
  record_move();
  standby_.set_address({});
}

// After a move, the placement names the current relay as the standby until the leader replaces it.
const std::string& StreamMover::get_standby_address() const {
  const wire::Placement& placement = grant_.placement;
  const bool is_on_primary = placement.primary().address() == link_.get_relay().address();
  return (is_on_primary ? placement.standby() : placement.primary()).address();
}

// The leader redirects the stream if the standby has room for its viewers, and does not move it back.
void StreamMover::report_slow_relay() {
  comparator_.record_report();
  wire::ResumeRequest report = grant_.create_resume_request();
  report.add_unusable_relays(link_.get_relay().address());
  slow_relay_request_ = controllers_.send_request(MessageType::kResumeRequest, report, kSlowRelayTimeout,
                                                  [this](const auto& response) {
                                                    slow_relay_request_.reset();
                                                    if (response.error().code() == wire::UNAVAILABLE) {
                                                      leave_deadline_ = runtime_.now() + kSlowRelayTimeout;
                                                      callbacks_.on_progress();
                                                    }
                                                  });
}

}  // namespace privacy_relay
