#include "foundation/net/timer_queue.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

constexpr std::size_t kUnarmed = SIZE_MAX;

}  // namespace

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(TimerQueue& queue, std::function<void()> function)
      : callback(std::make_shared<std::function<void()>>(std::move(function))), queue_(queue) {}
  ~QueuedTimer() override {
    queue_.remove(*this);
    --queue_.timer_count_;
  }

  void arm_at(TimePoint expiry) override { queue_.arm(*this, expiry); }
  void cancel() override { queue_.remove(*this); }

  // Shared with a running invocation, which may destroy the timer.
  std::shared_ptr<std::function<void()>> callback;
  std::size_t heap_index = kUnarmed;

 private:
  TimerQueue& queue_;
};

std::unique_ptr<Timer> TimerQueue::create_timer(std::function<void()> callback) {
  if (++timer_count_ > heap_.capacity()) {
    heap_.reserve(2 * timer_count_);
  }
  return std::make_unique<QueuedTimer>(*this, std::move(callback));
}

void TimerQueue::run_expired(TimePoint time) {
  min_expiry_ = time + Duration(1);
  while (get_next_expiry() <= time) {
    QueuedTimer& timer = *heap_[0].timer;
    remove(timer);
    const auto callback = timer.callback;
    (*callback)();
  }
  min_expiry_ = TimePoint::min();
}

void TimerQueue::arm(QueuedTimer& timer, TimePoint expiry) {
  if (timer.heap_index == kUnarmed) {
    timer.heap_index = heap_.size();
    heap_.emplace_back();
  }
  sift_entry(timer.heap_index, {std::max(expiry, min_expiry_), next_sequence_++, &timer});
}

void TimerQueue::remove(QueuedTimer& timer) {
  const std::size_t index = std::exchange(timer.heap_index, kUnarmed);
  if (index == kUnarmed) {
    return;
  }
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) {
    sift_entry(index, last);
  }
}

void TimerQueue::sift_entry(std::size_t index, Entry entry) {
  const auto move_from = [&](std::size_t source) {
    heap_[index] = heap_[source];
    heap_[index].timer->heap_index = index;
    index = source;
  };
  while (index > 0 && entry.precedes(heap_[(index - 1) / 2])) {
    move_from((index - 1) / 2);
  }
  for (std::size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].precedes(heap_[child])) {
      ++child;
    }
    if (!heap_[child].precedes(entry)) {
      break;
    }
    move_from(child);
  }
  heap_[index] = entry;
  entry.timer->heap_index = index;
}

}  // namespace privacy_relay
