#include "client/stream/uplink_controller.h"

#include <algorithm>

namespace privacy_relay {
namespace {

// Each acknowledgment without a queue raises the rate by this factor, until it no longer limits the stream.
constexpr double kProbeFactor = 1.25;
constexpr double kUnlimitedRateFactor = 2;
constexpr Duration kMinDelayDecrease = 50ms;

}  // namespace

// The window holds twice the target, so that a saturated uplink keeps a measurable queue.
bool UplinkController::can_send_payload() const {
  if (bytes_per_second_ && !has_path_sample_) {
    return sent_offset_ == acknowledged_offset_;  // Its acknowledgment will be one.
  }
  return !bytes_per_second_ || static_cast<double>(sent_offset_ - acknowledged_offset_) <=
                                   *bytes_per_second_ * to_seconds(base_latency_ + 2 * kTargetDelay);
}

UplinkController::Transmission UplinkController::record_payload(std::size_t byte_count, TimePoint now) {
  const std::uint64_t start_offset = sent_offset_;
  sent_offset_ += byte_count;
  return {now, start_offset, sent_offset_, acknowledged_offset_};
}

void UplinkController::record_acknowledgment(const Transmission& newest, TimePoint now) {
  const Duration latency = now - newest.send_time;
  // Without earlier bytes in flight, a higher latency is that of the path.
  const bool is_path_sample =
      (newest.start_offset == newest.acknowledged_offset && newest.start_offset != connection_offset_) ||
      path_latency_ == Duration{};
  has_path_sample_ = has_path_sample_ || is_path_sample;
  base_latency_ = is_path_sample || !latency_ ? latency : std::min(base_latency_, latency);
  path_latency_ = is_path_sample ? latency : std::min(path_latency_, latency);
  latency_ = latency;
  acknowledged_offset_ = newest.end_offset;
  const Duration queue_delay = latency - base_latency_;
  // A delay that stays within the window may be a longer path, so it starts no limit.
  if (queue_delay <= (bytes_per_second_ ? kTargetDelay : 2 * kTargetDelay)) {
    queue_start_time_.reset();
    const double probed_rate = kProbeFactor * bytes_per_second_.value_or(0);
    if (bytes_per_second_) {
      bytes_per_second_ = probed_rate < kUnlimitedRateFactor * declared_bytes_per_second_
                              ? std::optional(probed_rate)
                              : std::nullopt;
    }
    return;
  }
  // While the delay falls, the link is faster than the stream and is delivering the backlog of a stall.
  if (!queue_start_time_ || (!bytes_per_second_ && queue_delay < queue_start_delay_ - kMinDelayDecrease)) {
    queue_start_time_ = now;
    queue_start_delay_ = queue_delay;
  }
  // TCP needs some round trips to clear the backlog of a stall.
  const bool is_standing = now - *queue_start_time_ >= kInterval + 2 * path_latency_;
  if (bytes_per_second_ || is_standing) {
    bytes_per_second_ =
        static_cast<double>(newest.end_offset - newest.acknowledged_offset) / to_seconds(latency);
    has_excessive_queue_ = is_standing && latency - path_latency_ > kMaxDelay;
  }
}

void UplinkController::reset_connection() {
  acknowledged_offset_ = sent_offset_;
  connection_offset_ = sent_offset_;
  latency_.reset();
  has_path_sample_ = false;
  queue_start_time_.reset();
  has_excessive_queue_ = false;
}

}  // namespace privacy_relay
