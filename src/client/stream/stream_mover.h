#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "client/stream/publisher_link.h"
#include "client/stream/relay_comparator.h"
#include "client/stream/standby_connection.h"

namespace privacy_relay {

// Selects a publisher's relay. While the current one is lost, silent or redirecting, it pings the placement's
// relays, which changes nothing on them, and asks the controllers for a new placement if none can be used. It
// asks the leader for a move when the standby is clearly better.
class StreamMover {
 public:
  // After this much silence the connection may be half open, so the same relay is tried on a new one.
  static constexpr Duration kHalfOpenTimeout = 500ms;

  // It needs a call of continue_move() or stay() after each on_standby_change().
  class Delegate : public StandbyConnection::Delegate {
   public:
    virtual void on_selected(wire::RelayEndpoint relay, std::unique_ptr<Connection> connection) = 0;
    // The first failure of a connection to each relay during one search.
    virtual void on_unreachable(const std::string& address, const std::string& cause) = 0;
  };

  // It updates `grant`.
  StreamMover(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant, PublisherLink& link,
              StandbyConnection& standby, Delegate& delegate);

  // Call it at least every 50 ms while the stream must move. Returns an error if it cannot continue.
  [[nodiscard]] std::optional<wire::Error> continue_move(TimePoint now);
  // Abandons a move, and keeps the standby connection. If `is_standby_better`, it asks the leader for a move.
  void stay(bool is_standby_better);
  // The current relay has answered within an accepted epoch.
  void record_contact() { outage_start_time_.reset(); }
  // Call it before each frame, behind which a Ping would wait.
  void probe_relays_if_due(TimePoint now);
  // Also ends the search, and starts the comparison of the relays again.
  void cancel_requests();

  [[nodiscard]] RelayComparator& get_comparator() { return comparator_; }
  [[nodiscard]] bool is_searching() const { return search_ != nullptr; }
  // True for a while after no leader has answered the request for a move.
  [[nodiscard]] bool is_leaving_slow_relay(TimePoint now) const { return now < leave_deadline_; }
  // How much longer the publisher tries without any responsive relay.
  [[nodiscard]] Duration get_remaining_outage(TimePoint now) const;

 private:
  struct Search {
    TimePoint placement_time;  // When the search began to use the current placement.
    StandbyConnection spare;   // To the placement's relay that the standby connection does not lead to.
    Backoff resume_backoff;
    TimePoint next_resume_time;
    std::unique_ptr<PlacementRequest> resume_request;
    std::optional<wire::Error> refusal;
    std::optional<TimePoint> leader_contact_time;  // Since when every request has brought a placement.
    std::set<std::string> reported_relays;         // To on_unreachable().
    std::set<std::string> unusable_relays;         // For the leader; also of earlier placements.
  };

  [[nodiscard]] const wire::RelayEndpoint& get_standby() const;
  // In order of preference.
  [[nodiscard]] std::vector<wire::RelayEndpoint> list_candidates() const;
  void handle_resume_response(const wire::PlacementResponse& response);

  Runtime& runtime_;
  ControllerSession& controllers_;
  StreamGrant& grant_;
  PublisherLink& link_;
  StandbyConnection& standby_;
  Delegate& delegate_;
  std::unique_ptr<Search> search_;
  // It outlasts a search whose relay answers the probe, and then does not accept the stream.
  std::optional<TimePoint> outage_start_time_;
  RelayComparator comparator_;
  std::unique_ptr<PlacementRequest> slow_relay_request_;
  TimePoint leave_deadline_ = TimePoint::min();
};

}  // namespace privacy_relay
