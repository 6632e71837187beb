#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "protocol/runtime.h"

namespace privacy_relay {

// A token bucket that limits the hedges which gain nothing. The publishers of one Runtime share it, because
// they share a host and an uplink: the failures of some show that the hedges of the others would fail too.
class HedgeBackoff : public std::enable_shared_from_this<HedgeBackoff> {
 public:
  [[nodiscard]] static std::shared_ptr<HedgeBackoff> acquire(Runtime& runtime) {
    thread_local std::map<const Runtime*, std::weak_ptr<HedgeBackoff>> backoffs;
    std::erase_if(backoffs, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<HedgeBackoff> backoff = backoffs[&runtime].lock();
    if (!backoff) {
      backoffs[&runtime] = backoff = std::make_shared<HedgeBackoff>();
    }
    backoff->balance_ += backoff->balance_ < backoff->get_capacity() ? kCapacityPerPublisher : 0;
    return backoff;
  }

  [[nodiscard]] bool has_tokens(TimePoint now) { return now >= backlog_end_time_ && refill_tokens(now) > 0; }
  // An early hedge leaves half of the bucket to the frames that are near their deadline.
  [[nodiscard]] bool has_spare_tokens(TimePoint now) { return refill_tokens(now) > get_capacity() / 2; }
  // From 0 for a full bucket to 1 for a half-full one.
  [[nodiscard]] double get_depletion(TimePoint now) {
    return std::clamp(2 * (1 - refill_tokens(now) / get_capacity()), 0.0, 1.0);
  }
  // This process was stalled. Hedges would only queue behind the frames that it now publishes at once.
  void record_stall(TimePoint now) { backlog_end_time_ = now + kFrameDeadline; }
  // `count` is negative for a charge. `credit` is the publisher's: it keeps the tokens that do not fit, and
  // pays first, because a stall's losses follow its wins. In the bucket they would allow a burst of all
  // publishers.
  void add_tokens(double count, double& credit) {
    const double total = balance_ + credit + count;
    balance_ = std::min(std::max(total, -count_publishers()),
                        count < 0 ? balance_ : std::max(balance_, get_capacity()));
    credit = std::clamp(total - balance_, 0.0, kBaseCapacity);
  }

 private:
  static constexpr double kTokensPerSecond = 0.25;  // For each publisher.
  // The first covers a stall of both relays of one stream. Many publishers need few tokens each, because the
  // first wins refill the bucket before most of them hedge.
  static constexpr double kBaseCapacity = 10;
  static constexpr double kCapacityPerPublisher = 2;

  [[nodiscard]] double count_publishers() const { return static_cast<double>(weak_from_this().use_count()); }
  [[nodiscard]] double get_capacity() const {
    return kBaseCapacity + kCapacityPerPublisher * count_publishers();
  }
  double refill_tokens(TimePoint now) {
    const double elapsed_seconds = to_seconds(now - std::exchange(refill_time_, now).value_or(now));
    const double refilled_balance = balance_ + kTokensPerSecond * count_publishers() * elapsed_seconds;
    return balance_ = std::max(balance_, std::min(refilled_balance, get_capacity()));
  }

  double balance_ = kBaseCapacity;
  TimePoint backlog_end_time_ = TimePoint::min();
  std::optional<TimePoint> refill_time_;
};

}  // namespace privacy_relay
