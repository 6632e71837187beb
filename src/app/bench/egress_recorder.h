#pragma once

#include <cstdint>
#include <optional>

#include "app/bench/load_plan.h"
#include "app/bench/load_statistics.h"

namespace privacy_relay::bench {

// Records the blanks and delays of one stream at the egress subscriber.
class EgressRecorder {
 public:
  EgressRecorder(const FrameSchedule& schedule, double frames_per_second, Duration warmup,
                 LoadStatistics& statistics)
      : schedule_(schedule),
        frames_per_second_(frames_per_second),
        warmup_(warmup),
        statistics_(statistics) {}

  // Sequence numbers must increase. Skipped ones are recorded as missing.
  void record_frame(std::uint64_t sequence, std::optional<BlackReason> black_reason, Duration arrival_time);
  // Records the frames below `end_sequence` that have not arrived as missing.
  void record_missing_frames(std::uint64_t end_sequence);

  // After the warm-up.
  [[nodiscard]] std::uint64_t get_blank_count() const { return blank_count_; }
  [[nodiscard]] bool was_shed() const { return was_shed_; }

 private:
  void record_outcome(Duration due_time, std::optional<std::size_t> blank_cause);

  FrameSchedule schedule_;
  double frames_per_second_;
  Duration warmup_;
  LoadStatistics& statistics_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t blank_count_ = 0;
  std::uint32_t blank_run_length_ = 0;
  bool was_shed_ = false;
};

}  // namespace privacy_relay::bench
