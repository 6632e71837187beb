// What the clients of one load shard observed. Times are from the start of the load.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "app/bench/histogram.h"
#include "app/bench/late_frame_legs.h"
#include "protocol/black_reason.h"

namespace privacy_relay::bench {

inline constexpr Duration kTimelineInterval = 100ms;

// Blank causes are the values of BlackReason, followed by these.
inline constexpr std::size_t kLateCause = kBlackReasonNames.size();
inline constexpr std::size_t kMissingCause = kLateCause + 1;
inline constexpr std::size_t kBlankCauseCount = kMissingCause + 1;

// Violations of the invariants, at any subscriber and at any time.
struct Violations {
  std::uint64_t wrong_frames = 0;
  std::uint64_t duplicate_frames = 0;
  std::uint64_t reordered_frames = 0;
  std::uint64_t missing_frames = 0;
  std::uint64_t overdue_frames = 0;  // Arrived more than kMaxTailDelay after their stream had stopped.
  std::uint64_t stale_reference_frames = 0;
  std::uint64_t lost_writes = 0;
  std::uint64_t unreadable_creators = 0;  // Their writes could not be checked after the run.
  bool operator==(const Violations&) const = default;
};

// The frames that were due in one interval, warm-up included.
struct TimelineInterval {
  std::uint64_t published_frames = 0;
  std::array<std::uint64_t, kBlankCauseCount> blank_frames{};
  Duration total_delay{};
  Duration max_delay{};
  Duration max_generator_lag{};
  std::uint64_t grants = 0;
  std::uint64_t started_streams = 0;  // Their first verified frame has arrived in this interval.
};

struct LoadStatistics {
  Violations violations;

  // At the egress subscriber, after the warm-up.
  std::uint64_t published_frames = 0;
  std::uint64_t local_frames = 0;  // Published to a relay on the same host.
  std::array<std::uint64_t, kBlankCauseCount> blank_frames{};
  std::vector<Duration> blank_due_times;
  Duration max_blank_run{};
  Histogram delay;
  LateFrameLegs late_frames;
  Histogram generator_lag;  // From when a frame was due until the generator published it.

  std::uint64_t admitted_streams = 0;
  std::uint64_t refused_streams = 0;
  Histogram admission_time;
  Histogram start_time;  // From the request of a session until its first verified frame.

  std::uint64_t acknowledged_writes = 0;  // After the warm-up, like write_time.
  Histogram write_time;

  // Diagnostic counters that no limit refers to, by report field.
  std::map<std::string, std::uint64_t> details;
  // The number of occurrences of each error message. Messages past a fixed count are dropped.
  std::map<std::string, std::uint64_t> errors;
  std::vector<TimelineInterval> timeline;

  [[nodiscard]] TimelineInterval& get_interval(Duration time) {
    const auto index = static_cast<std::size_t>(time / kTimelineInterval);
    if (index >= timeline.size()) {
      timeline.resize(index + 1);
    }
    return timeline[index];
  }

  void record_error(const std::string& message) {
    constexpr std::size_t kMaxMessageCount = 20;
    if (errors.size() < kMaxMessageCount || errors.contains(message)) {
      ++errors[message];
    }
  }
};

}  // namespace privacy_relay::bench
