#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/stream/publisher_link.h"
#include "client/stream/relay_comparator.h"
#include "client/stream/relay_search.h"

namespace privacy_relay {

// Selects a publisher's relay: it finds another one when the current one cannot be used, and asks the leader
// for a move when the standby is clearly better.
class StreamMover {
 public:
  // After this much silence the connection may be half open, so the same relay is tried on a new one.
  static constexpr Duration kHalfOpenTimeout = 500ms;

  // callbacks.on_progress asks for a call of continue_move() or stay().
  StreamMover(Runtime& runtime, ControllerSession& controllers, StreamGrant& grant, PublisherLink& link,
              StandbyConnection& standby, RelaySelector::Callbacks callbacks);

  // Call it at least every 50 ms while the stream must move. Returns an error if it cannot continue.
  [[nodiscard]] std::optional<wire::Error> continue_move(TimePoint now);
  // Abandons a move, and keeps the standby connection.
  void stay(bool may_leave_slow_relay);
  // Call it before the link opens another epoch.
  void record_move();
  // The current relay has answered within an accepted epoch.
  void record_contact() { outage_start_time_.reset(); }
  // Call it before each frame, behind which a Ping would wait.
  void probe_relays_if_due(TimePoint now);
  // Closes every connection, and cancels the requests.
  void reset();

  [[nodiscard]] RelayComparator& get_comparator() { return comparator_; }
  [[nodiscard]] bool is_searching() const { return search_ != nullptr; }
  // True for a while after no leader has answered the request for a move.
  [[nodiscard]] bool is_leaving_slow_relay(TimePoint now) const { return now < leave_deadline_; }
  // How much longer the publisher tries without any responsive relay.
  [[nodiscard]] Duration get_remaining_outage(TimePoint now) const {
    return outage_start_time_.value_or(now) + RelaySearch::kOutageTimeout - now;
  }

 private:
  [[nodiscard]] const std::string& get_standby_address() const;
  void report_slow_relay();

  Runtime& runtime_;
  ControllerSession& controllers_;
  StreamGrant& grant_;
  PublisherLink& link_;
  StandbyConnection& standby_;
  RelaySelector::Callbacks callbacks_;
  std::unique_ptr<RelaySearch> search_;
  // It outlasts a search whose relay answers the probe, and then does not accept the stream.
  std::optional<TimePoint> outage_start_time_;
  RelayComparator comparator_;
  std::unique_ptr<PlacementRequest> slow_relay_request_;
  TimePoint leave_deadline_ = TimePoint::min();
};

}  // namespace privacy_relay
