#include "worker/attempt_queue.h"

#include <algorithm>
#include <utility>

namespace privacy_relay::worker {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{256} << 20U;

bool starts_before(const Attempt& first, const Attempt& second) {
  return std::pair(first.is_burst(), first.deadline) < std::pair(second.is_burst(), second.deadline);
}

}  // namespace

bool AttemptQueue::has_room_for(const Attempt& attempt) const {
  const std::size_t divisor = attempt.is_burst() ? 2 : 1;
  return attempts_.size() < max_count_ / divisor &&
         byte_count_ + attempt.input.size() <= kMaxQueuedBytes / divisor;
}

std::size_t AttemptQueue::count_ahead_of(const Attempt& attempt, TimePoint now) const {
  return static_cast<std::size_t>(std::ranges::count_if(attempts_, [&](const Attempt& queued) {
    return !starts_before(attempt, queued) && queued.deadline > now;
  }));
}

void AttemptQueue::insert(Attempt attempt) {
  burst_count_ += attempt.is_burst() ? 1 : 0;
  byte_count_ += attempt.input.size();
  const auto position = std::ranges::upper_bound(attempts_, attempt, starts_before);
  attempts_.insert(position, std::move(attempt));
}

Attempt AttemptQueue::remove(const Attempt* attempt) {
  const auto position = attempts_.begin() + (attempt - attempts_.data());
  Attempt removed = std::move(*position);
  attempts_.erase(position);
  burst_count_ -= removed.is_burst() ? 1 : 0;
  byte_count_ -= removed.input.size();
  return removed;
}

}  // namespace privacy_relay::worker
