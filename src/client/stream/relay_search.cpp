#include "client/stream/relay_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/stream/placement.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// How long the probes may take before the controllers are asked, and the longest time between such requests.
constexpr Duration kResumeDelay = 1s;
constexpr Duration kMinResumeInterval = 50ms;
constexpr Duration kResumeTimeout = 5s;
// Until the leader has answered for this long, a failed connection may be due to the publisher's own network.
constexpr Duration kMinLeaderContact = 3s;

}  // namespace

RelaySearch::RelaySearch(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant,
                         StandbyConnection& standby, const RelaySelector::Callbacks& callbacks,
                         TimePoint outage_start_time)
    : runtime_(runtime),
      controllers_(controllers),
      grant_(grant),
      on_progress_(callbacks.on_progress),
      selector_(runtime, StreamId{grant.placement.stream_id()}, standby, callbacks),
      placement_time_(runtime.now()),
      contact_time_(outage_start_time),
      next_resume_time_(placement_time_),
      resume_backoff_(kMinResumeInterval, kResumeDelay) {}

std::optional<wire::Error> RelaySearch::advance(const std::vector<wire::RelayEndpoint>& candidates,
                                                CurrentRelayState current_state) {
  const bool is_current_relay_responsive = current_state == CurrentRelayState::kResponsive;
  // A relay that still serves the stream outweighs a controller that does not know it.
  if (auto refusal = std::exchange(refusal_, std::nullopt);
      refusal && (refusal->code() == wire::STREAM_REPLACED || !is_current_relay_responsive)) {
    return refusal;
  }
  const TimePoint now = runtime_.now();
  contact_time_ = is_current_relay_responsive ? now : contact_time_;
  if (now - contact_time_ >= kOutageTimeout) {
    return make_error(wire::UNAVAILABLE, fmt::format("no relay of stream {} was reachable for {} s{}",
                                                     grant_.placement.stream_id(), to_seconds(kOutageTimeout),
                                                     selector_.describe_candidates()));
  }
  selector_.set_candidates(candidates, current_state);
  if (!resume_request_ && now >= next_resume_time_ &&
      (selector_.have_all_failed() || now - placement_time_ >= kResumeDelay)) {
    resume_request_ =
        controllers_.send_request(MessageType::kResumeRequest, create_resume_request(), kResumeTimeout,
                                  [this](const auto& response) { handle_resume_response(response); });
  }
  return std::nullopt;
}

wire::ResumeRequest RelaySearch::create_resume_request() {
  if (leader_contact_time_ && runtime_.now() - *leader_contact_time_ >= kMinLeaderContact) {
    for (std::string& address : selector_.list_unreachable_candidates()) {
      unreachable_relays_.insert(std::move(address));
    }
  }
  wire::ResumeRequest request = grant_.create_resume_request();
  request.mutable_unusable_relays()->Add(unreachable_relays_.begin(), unreachable_relays_.end());
  return request;
}

void RelaySearch::handle_resume_response(const wire::PlacementResponse& response) {
  resume_request_.reset();
  const TimePoint now = runtime_.now();
  next_resume_time_ = now + resume_backoff_.take_delay();
  leader_contact_time_ =
      response.has_error() ? std::nullopt : std::optional(leader_contact_time_.value_or(now));
  if (response.has_error()) {
    const wire::ErrorCode code = response.error().code();
    if (code != wire::UNAVAILABLE && code != wire::NO_CAPACITY) {
      refusal_ = response.error();
    }
  } else if (response.placement().generation() > grant_.placement.generation()) {
    placement_time_ = now;
    adopt_newer_placement(grant_.placement, response.placement());
  } else {
    controllers_.rotate_controller();
  }
  grant_.ticket = response.ticket().empty() ? grant_.ticket : response.ticket();
  on_progress_();
}

}  // namespace privacy_relay
