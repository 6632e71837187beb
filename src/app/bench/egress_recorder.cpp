#include "app/bench/egress_recorder.h"

#include <algorithm>

namespace privacy_relay::bench {

void EgressRecorder::record_frame(std::uint64_t sequence, std::optional<BlackReason> black_reason,
                                  Duration arrival_time) {
  record_missing_frames(sequence);
  const Duration due_time = schedule_.get_due_time(next_sequence_++);
  const Duration delay = arrival_time - due_time;
  TimelineInterval& interval = statistics_.get_interval(due_time);
  interval.total_delay += delay;
  interval.max_delay = std::max(interval.max_delay, delay);
  if (due_time >= warmup_) {
    statistics_.delay.record_duration(delay);
  }
  was_shed_ = was_shed_ || black_reason == BlackReason::kShed;
  if (black_reason) {
    // The checker counts an undefined reason as a wrong frame.
    record_outcome(due_time, std::min<std::size_t>(to_integer(*black_reason), kMissingCause));
  } else {
    record_outcome(due_time, delay > kMaxFrameDelay ? std::optional(kLateCause) : std::nullopt);
  }
}

void EgressRecorder::record_missing_frames(std::uint64_t end_sequence) {
  while (next_sequence_ < end_sequence) {
    record_outcome(schedule_.get_due_time(next_sequence_++), kMissingCause);
  }
}

void EgressRecorder::record_outcome(Duration due_time, std::optional<std::size_t> blank_cause) {
  TimelineInterval& interval = statistics_.get_interval(due_time);
  ++interval.published_frames;
  if (blank_cause) {
    ++interval.blank_frames[*blank_cause];
  }
  if (due_time < warmup_) {
    return;
  }
  ++statistics_.published_frames;
  if (!blank_cause) {
    blank_run_length_ = 0;
    return;
  }
  ++statistics_.blank_frames[*blank_cause];
  statistics_.blank_due_times.push_back(due_time);
  ++blank_count_;
  ++blank_run_length_;
  statistics_.max_blank_run =
      std::max(statistics_.max_blank_run, from_seconds(blank_run_length_ / frames_per_second_));
}

}  // namespace privacy_relay::bench
