#include "support/simulated_processor.h"

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

// The order of a hypervisor's time slice.
constexpr double kMeanStallSeconds = 0.02;

}  // namespace

bool SimulatedProcessor::acquire_cpu(EventTarget& target, EventPriority priority, bool continues_read) {
  if (events_.now() >= busy_end_time_ && (is_running(target) || !is_turn_scheduled_)) {
    iteration_count_ += is_running(target) ? 0 : 1;
    return true;
  }
  if (!std::exchange(target.is_waiting_for_cpu_, true)) {
    if (continues_read) {
      iteration_.push_front(target.shared_from_this());
    } else {
      (priority == EventPriority::kTimer ? due_timers_ : ready_sockets_).push_back(target.shared_from_this());
    }
    schedule_next_turn();
  }
  return false;
}

void SimulatedProcessor::consume_cpu_time(Duration cost) {
  cost = std::chrono::duration_cast<Duration>(cost * slowdown_);
  cpu_time_ += cost;
  busy_end_time_ = std::max(busy_end_time_, events_.now()) + cost;
  if (stolen_fraction_ > 0 && std::generate_canonical<double, 53>(random_) * kMeanStallSeconds <
                                  to_seconds(cost) * stolen_fraction_ / (1 - stolen_fraction_)) {
    const Duration stall = from_seconds(std::exponential_distribution(1 / kMeanStallSeconds)(random_));
    stolen_time_ += stall;
    busy_end_time_ += stall;
  }
}

void SimulatedProcessor::schedule_next_turn() {
  if (has_waiting_targets() && !std::exchange(is_turn_scheduled_, true)) {
    events_.schedule(std::max(busy_end_time_, events_.now()), EventPriority::kInputOutput, *this);
  }
}

void SimulatedProcessor::handle_event() {
  // A callback can be charged further costs after it has scheduled this turn.
  if (events_.now() >= busy_end_time_) {
    if (iteration_.empty()) {
      ++iteration_count_;
      std::swap(iteration_, ready_sockets_);
      std::ranges::move(due_timers_, std::back_inserter(iteration_));
      due_timers_.clear();
    }
    const std::shared_ptr<EventTarget> target = std::move(iteration_.front());
    iteration_.pop_front();
    target->is_waiting_for_cpu_ = false;
    running_target_ = target.get();
    target->handle_event();
    running_target_ = nullptr;
  }
  is_turn_scheduled_ = false;
  schedule_next_turn();
}

}  // namespace privacy_relay
