#include "controller/events/event_sender.h"

#include <spdlog/spdlog.h>

namespace privacy_relay::events {
namespace {

constexpr Duration kTickPeriod = 50ms;
constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 8s;

}  // namespace

EventSender::EventSender(Runtime& runtime, Queues queues, std::size_t max_batch_size, Transport transport,
                         const Metrics& metrics)
    : runtime_(runtime),
      queues_(queues),
      max_batch_size_(max_batch_size),
      transport_(std::move(transport)),
      delivered_counter_(
          metrics.add_counter("events_delivered_total", "Events that the receiver has accepted.")),
      failure_counter_(
          metrics.add_counter("events_failed_requests_total", "Webhook requests without a 2xx.")),
      queue_gauge_(metrics.add_gauge("events_queued", "Events that wait for the receiver.")),
      timer_(runtime, kTickPeriod, [this] { send_batch(); }) {}

EventSender::Batch EventSender::select_batch() {
  Batch batch;
  std::size_t free_count = max_batch_size_;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const EventQueue& queue = *queues_[index];
    const std::size_t count = std::min(free_count, queue.get_events().size());
    free_count -= count;
    batch.shares[index] = {queue.get_first_index() + count, queue.dropped_count};
    batch.drop_report.set_count(batch.drop_report.count() + queue.dropped_count);
  }
  batch.drop_report.set_type(Event::DROPPED);
  batch.drop_report.set_time_ms(runtime_.get_wall_time() / 1ms);
  return batch;
}

void EventSender::send_batch() {
  queue_gauge_.Set(static_cast<double>(queues_[0]->get_events().size() + queues_[1]->get_events().size()));
  if (is_in_flight_ || runtime_.now() < retry_time_) {
    return;
  }
  const Batch& batch = batch_ ? *batch_ : batch_.emplace(select_batch());
  std::vector<Event> events(batch.drop_report.count() > 0 ? 1 : 0, batch.drop_report);
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const std::uint64_t first_index = queues_[index]->get_first_index();
    std::copy_n(queues_[index]->get_events().begin(),
                std::max(batch.shares[index].end_index, first_index) - first_index,
                std::back_inserter(events));
  }
  if (events.empty()) {
    batch_.reset();
    return;
  }
  is_in_flight_ = true;
  const std::size_t event_count = events.size();
  transport_(std::move(events), std::bind_front(&EventSender::handle_result, this, event_count));
}

void EventSender::handle_result(std::size_t event_count, const std::string& error) {
  is_in_flight_ = false;
  if (!error.empty()) {
    failure_counter_.Increment();
    retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    retry_time_ = runtime_.now() + retry_delay_;
    spdlog::warn("cannot deliver {} events to events.url: {}; retrying in {} s", event_count, error,
                 to_seconds(retry_delay_));
    return;
  }
  delivered_counter_.Increment(static_cast<double>(event_count));
  retry_delay_ = {};
  const Batch batch = std::exchange(batch_, std::nullopt).value();
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    EventQueue& queue = *queues_[index];
    queue.remove_events(batch.shares[index].end_index);
    queue.dropped_count -= std::min(queue.dropped_count, batch.shares[index].dropped_count);
  }
  send_batch();
}

}  // namespace privacy_relay::events
