#pragma once

#include <absl/container/flat_hash_set.h>

#include "controller/controller.h"
#include "controller/events/event_sender.h"
#include "controller/events/outbox_reader.h"

namespace privacy_relay::events {

// One controller's part of docs/reference/events.md. Starts and ends come from the store's outbox while it
// leads. The other events are only in its memory, in a queue of their own, so that they cannot displace
// those.
class EventService {
 public:
  // The arguments must outlive the runtime's loop.
  EventService(Runtime& runtime, store::Store& store, controller::Controller& controller,
               const EventsConfig& config, std::string_view face_key, EventSender::Transport transport,
               const Metrics& metrics);

  // Reports one refusal for each creator and reason in each kRefusalPeriod.
  void add_refusal(CreatorId creator, const wire::Error& error);
  // Every controller observes the relays' reports, so only the leader's call counts.
  void add_condition(Event event);

 private:
  static constexpr Duration kRefusalPeriod = 10s;

  void on_tick();
  void check_open_streams();

  Runtime& runtime_;
  store::Store& store_;
  controller::Controller& controller_;
  Metrics metrics_;  // It owns the series.
  registry::RecordCipher cipher_;
  EventQueue stored_events_;
  EventQueue transient_events_;
  EventSender sender_;
  std::optional<OutboxReader> reader_;
  CreatorId next_checked_creator_{};
  TimePoint next_check_time_ = TimePoint::min();
  absl::flat_hash_set<std::pair<CreatorId, wire::ErrorCode>> recent_refusals_;
  PeriodicTimer tick_timer_;
  PeriodicTimer refusal_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::events
