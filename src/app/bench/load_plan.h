// The complete schedule of streams and registry writes, computed from the scenario alone. Every host and
// thread computes the same plan and runs its shard of it. Times are from the start of the load.
#pragma once

#include <cstdint>
#include <vector>

#include "app/bench/scenario.h"

namespace privacy_relay::bench {

struct PlannedSession {
  std::uint32_t creator_index = 0;
  Duration start{};
  Duration stop{};
  Duration stall_phase{};  // Stalls end at this time plus multiples of the stall period.
};

// One of the `count` streams of a group, followed by its replacements.
struct PlannedStream {
  std::uint32_t group_index = 0;
  std::uint32_t viewer_count = 0;
  std::uint32_t slow_viewer_count = 0;  // Included in viewer_count.
  std::vector<PlannedSession> sessions;
};

struct PlannedWrite {
  Duration time{};
  std::uint32_t creator_index = 0;
  bool is_deletion = false;
};

struct LoadPlan {
  std::vector<PlannedStream> streams;
  std::vector<PlannedWrite> writes;  // Sorted by time.
  // For each creator to register: the index of the stream that it publishes on, or its own index if it stays
  // offline. Streams and writes are sharded by this key, so one thread sees a creator's writes and frames.
  std::vector<std::uint32_t> shard_keys;

  [[nodiscard]] std::uint32_t get_creator_count() const {
    return static_cast<std::uint32_t>(shard_keys.size());
  }
};

[[nodiscard]] LoadPlan create_load_plan(const Scenario& scenario);

// When the frames of one session are due.
class FrameSchedule {
 public:
  FrameSchedule(const StreamGroup& group, const PlannedSession& session, Duration first_frame_time)
      : group_(group), session_(session), first_frame_time_(first_frame_time) {}

  // Whether frame `sequence` is captured before the session stops.
  [[nodiscard]] bool has_frame(std::uint64_t sequence) const {
    return get_capture_time(sequence) < session_.stop;
  }
  // Returns the capture time, or the end of the stall that it falls into.
  [[nodiscard]] Duration get_due_time(std::uint64_t sequence) const;

 private:
  [[nodiscard]] Duration get_capture_time(std::uint64_t sequence) const {
    return first_frame_time_ + from_seconds(static_cast<double>(sequence) / group_.frames_per_second);
  }

  const StreamGroup& group_;
  const PlannedSession& session_;
  Duration first_frame_time_;
};

}  // namespace privacy_relay::bench
