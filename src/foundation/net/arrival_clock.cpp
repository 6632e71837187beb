#include "foundation/net/arrival_clock.h"

#include <algorithm>

#include "foundation/base/system_clock.h"

namespace privacy_relay {
namespace {

// The largest error of a sampled offset. A larger change of the offset is a step of the wall clock.
constexpr Duration kMaxOffsetError = 200us;

}  // namespace

ArrivalClock::Sample ArrivalClock::read_sample() {
  // The thread can be preempted between the two clocks, which would look like a step.
  for (;;) {
    const Duration start = read_clock(CLOCK_BOOTTIME);
    const Duration wall_time = read_clock(CLOCK_REALTIME);
    const Duration end = read_clock(CLOCK_BOOTTIME);
    if (end - start <= kMaxOffsetError) {
      return {TimePoint(end), wall_time - end};
    }
  }
}

TimePoint ArrivalClock::convert_timestamp(Duration timestamp, const Sample& sample) {
  if (offset_ && std::chrono::abs(sample.offset - *offset_) > kMaxOffsetError) {
    last_step_ = Sample{sample.now, *offset_};
  }
  offset_ = sample.offset;
  const TimePoint time(timestamp - sample.offset);
  if (last_step_) {
    const TimePoint time_before_step(timestamp - last_step_->offset);
    if (time_before_step <= last_step_->now && (time > sample.now || time_before_step > time)) {
      return time_before_step;
    }
  }
  return std::min(time, sample.now);
}

}  // namespace privacy_relay
