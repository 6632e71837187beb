#include "relay/dispatch/worker_meter.h"

#include <utility>

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kBacklogWait = kFrameDeadline / 4;
// One result counts as at most this multiple of the worker's slot time, so that a stall of a host is not
// taken for a loss of capacity.
constexpr double kMaxMeanRatio = 3;
constexpr double kMinMeanSeconds = 0.001;
constexpr double kMinSampleCount = 8;
constexpr double kMeanSampleCount = 32;
constexpr int kNegligibleWaitDivisor = 10;

}  // namespace

Duration WorkerMeter::record_result(const ResultSample& sample) {
  const ResultHeader& header = sample.header;
  const Duration wait = sample.get_wait();
  const double interval_seconds = sums_.service_seconds / std::max(sums_.result_count, kMaxMeanRatio);
  const double max_seconds =
      mean_.count == 0
          ? to_seconds(kFrameDeadline)
          : kMaxMeanRatio * std::max({mean_.seconds, slot_seconds_, interval_seconds, kMinMeanSeconds});
  const double service_seconds = std::min(to_seconds(sample.latency - wait), max_seconds);
  mean_.add_sample(service_seconds, kMeanSampleCount);
  if (wait <= sample.latency / kNegligibleWaitDivisor) {
    unqueued_mean_.add_sample(service_seconds, kMinSampleCount);
  }
  const bool has_queue = header.queued_count > 0 || header.queued_burst_count > 0;
  ++sums_.result_count;
  sums_.canary_count += sample.is_canary ? 1 : 0;
  sums_.backlogged_count += wait > kBacklogWait && !has_queue && !sample.is_cold ? 1 : 0;
  sums_.service_seconds += service_seconds;
  sums_.squared_service_seconds += service_seconds * service_seconds;
  sums_.occupied_seconds += std::min(to_seconds(header.slot_time * kSlotTimeUnit), service_seconds);
  sums_.queue_wait_seconds += to_seconds(sample.get_queue_wait());
  sums_.worker_share += 1 / std::min(header.busy_slot_count + 1.0, slot_count_);
  // Single results vary, so their bound is lower than that of the mean.
  return std::clamp<Duration>(from_seconds(min_slot_seconds_ / 2), sample.latency - wait, sample.latency);
}

WorkerMeter::Sums WorkerMeter::close_interval() {
  if (sums_.result_count > 0) {
    const double earlier_count = std::clamp(kMinSampleCount - sums_.result_count, 0.0, sample_count_);
    sample_count_ = earlier_count + sums_.result_count;
    slot_seconds_ = (earlier_count * slot_seconds_ + sums_.service_seconds) / sample_count_;
  }
  min_slot_seconds_ = kMinSlotSeconds;
  return std::exchange(sums_, {});
}

void WorkerMeter::apply_peer_bound(double peer_slot_seconds) {
  // Without it, the higher of two noisy means would understate every worker's rate.
  constexpr double kNoiseMargin = 0.85;
  const double seconds =
      unqueued_mean_.count > 0 ? std::min(unqueued_mean_.seconds, peer_slot_seconds) : peer_slot_seconds;
  min_slot_seconds_ = std::max(kNoiseMargin * seconds, kMinSlotSeconds);
}

}  // namespace privacy_relay::dispatch
