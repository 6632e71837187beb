#include "controller/events/event_service.h"

#include <absl/strings/ascii.h>

#include "controller/streams/stream_records.h"

namespace privacy_relay::events {
namespace {

constexpr Duration kTickPeriod = 50ms;
// 40,000 open streams take 40 s.
constexpr std::size_t kChecksPerTick = 50;
constexpr Duration kCheckPause = 10s;

}  // namespace

EventService::EventService(Runtime& runtime, store::Store& store, controller::Controller& controller,
                           const EventsConfig& config, std::string_view face_key,
                           EventSender::Transport transport, const Metrics& metrics)
    : runtime_(runtime),
      store_(store),
      controller_(controller),
      metrics_(metrics),
      cipher_(runtime, face_key),
      stored_events_(config.max_queue_size, metrics),
      transient_events_(config.max_queue_size, metrics),
      sender_(runtime, {&stored_events_, &transient_events_}, config.max_batch_size, std::move(transport),
              metrics),
      tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }),
      refusal_timer_(runtime, kRefusalPeriod, [this] { recent_refusals_ = {}; }) {}

void EventService::add_refusal(CreatorId creator, const wire::Error& error) {
  if (!recent_refusals_.emplace(creator, error.code()).second) {
    return;
  }
  Event event;
  event.set_type(Event::REFUSED);
  event.set_time_ms(runtime_.get_wall_time() / 1ms);
  event.set_creator_id(to_integer(creator));
  event.set_reason(absl::AsciiStrToLower(wire::ErrorCode_Name(error.code())));
  event.set_description(error.description());
  event.set_count(error.retry_after_ms());
  transient_events_.add_event(std::move(event));
}

void EventService::add_condition(Event event) {
  if (controller_.is_leader()) {
    event.set_time_ms(runtime_.get_wall_time() / 1ms);
    transient_events_.add_event(std::move(event));
  }
}

void EventService::on_tick() {
  if (!controller_.is_leader() || (reader_ && reader_->is_fenced())) {
    reader_.reset();
  } else if (!reader_) {
    reader_.emplace(runtime_, store_, cipher_, stored_events_,
                    [this] { return controller_.get_registry().get_revision(); });
  } else if (runtime_.now() >= next_check_time_) {
    check_open_streams();
  }
}

// A leader expires only the streams whose record it reads. One whose publisher left under an earlier leader
// would otherwise never end.
void EventService::check_open_streams() {
  for (std::size_t count = 0; count < kChecksPerTick; ++count) {
    const absl::btree_set<CreatorId>& creators = reader_.value().get_open_creators();
    const auto entry = creators.lower_bound(next_checked_creator_);
    if (entry == creators.end()) {
      next_checked_creator_ = {};
      next_check_time_ = runtime_.now() + kCheckPause;
      return;
    }
    const CreatorId creator = *entry;
    next_checked_creator_ = CreatorId{to_integer(creator) + 1};
    if (controller_.get_stream_records().is_foreign(creator)) {
      reader_.value().remove_open_creator(creator);
      continue;
    }
    controller_.get_stream_records().load_record(
        creator, [this, lifetime = std::weak_ptr(lifetime_), creator](const wire::StreamRecord* record) {
          if (lifetime.expired() || record == nullptr || !reader_) {
            return;
          }
          if (get_open_stream(*record) == StreamId{}) {
            reader_->remove_open_creator(creator);
          } else {
            controller_.reconcile_creator(creator);
          }
        });
  }
}

}  // namespace privacy_relay::events
