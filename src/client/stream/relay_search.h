#pragma once

#include <optional>
#include <set>

#include "client/stream/relay_selector.h"
#include "client/stream/stream_grant.h"
#include "foundation/base/backoff.h"

namespace privacy_relay {

// A publisher's search for another relay, which lasts while the current one is lost, silent or redirecting.
// It probes the placement's relays, and asks the controllers for a new placement if none can be used.
class RelaySearch {
 public:
  // How long the publisher tries without any responsive relay.
  static constexpr Duration kOutageTimeout = 60s;

  // It updates `grant`. callbacks.on_progress asks for a call of advance().
  RelaySearch(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant,
              StandbyConnection& standby, const RelaySelector::Callbacks& callbacks,
              TimePoint outage_start_time);

  // Call it at least every 50 ms. Returns an error if the stream cannot continue.
  [[nodiscard]] std::optional<wire::Error> advance(const std::vector<wire::RelayEndpoint>& candidates,
                                                   CurrentRelayState current_state);

 private:
  [[nodiscard]] wire::ResumeRequest create_resume_request();
  void handle_resume_response(const wire::PlacementResponse& response);

  Runtime& runtime_;
  ControllerSession& controllers_;
  StreamGrant& grant_;
  std::function<void()> on_progress_;
  RelaySelector selector_;
  TimePoint placement_time_;  // When the search began to use the current placement.
  TimePoint contact_time_;    // When the current relay was last responsive.
  std::unique_ptr<PlacementRequest> resume_request_;
  TimePoint next_resume_time_;
  Backoff resume_backoff_;
  std::optional<wire::Error> refusal_;
  std::optional<TimePoint> leader_contact_time_;  // Since when every request has brought a placement.
  std::set<std::string> unreachable_relays_;      // Also of earlier placements.
};

}  // namespace privacy_relay
