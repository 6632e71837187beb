#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>

#include "controller/health/decaying_sum.h"
#include "protocol/health.pb.h"

namespace privacy_relay {

// Identifies a relay process. Its event loops share a network path and memory, so they count as one source.
enum class EvidenceSource : std::uint64_t {};

// Records whether a sequence of values contains at least two distinct ones.
template <typename Value>
class DistinctPair {
 public:
  void add(Value value) {
    has_two_ = has_two_ || (first_ && *first_ != value);
    first_ = first_.value_or(value);
  }
  [[nodiscard]] bool has_two() const { return has_two_; }

 private:
  std::optional<Value> first_;
  bool has_two_ = false;
};

// The state that the evidence about one worker process justifies: probation, healthy or quarantined.
class WorkerVerdict {
 public:
  static constexpr std::uint32_t kRequiredPassCount = 3;
  static constexpr std::uint32_t kQuarantineTimeoutCount = 3;
  static constexpr Duration kWrongFrameTimeConstant = 2s;

  [[nodiscard]] wire::WorkerState get_state() const { return state_; }

  void record_pass(TimePoint now);
  // Returns true if the timeouts fail the worker. `has_one_source` means that no second relay can confirm.
  [[nodiscard]] bool record_timeout(TimePoint now, EvidenceSource source, bool has_one_source);
  // Whether `source` has reported one of the consecutive timeouts, and when the first of them arrived.
  [[nodiscard]] bool has_timeout_from(EvidenceSource source) const {
    return consecutive_timeout_sources_.contains(source);
  }
  [[nodiscard]] TimePoint get_first_timeout_time() const { return first_timeout_at_; }
  // Returns true if the wrong frames fail the worker. `pool_mean` is the mean of get_wrong_frame_score().
  [[nodiscard]] bool record_wrong_frame(TimePoint now, EvidenceSource source, CreatorId creator,
                                        double pool_mean, bool has_one_source);
  [[nodiscard]] double get_wrong_frame_score(TimePoint now) const { return wrong_frames_.get_value(now); }

  // Readmission takes `min_duration` from now, and up to as long a run of consecutive passes.
  void quarantine(TimePoint now, Duration min_duration);
  // Withdraws this controller's verdict, so that the other controllers decide. A quarantine's remaining
  // duration still applies.
  void start_probation();
  void reset_passes();

 private:
  wire::WorkerState state_ = wire::WORKER_PROBATION;

  std::uint32_t pass_count_ = 0;
  TimePoint first_pass_at_;
  Duration required_pass_duration_{};
  std::optional<TimePoint> earliest_readmission_;
  // Since the run of passes started. One relay's timeouts may be its path, and must not block readmission.
  DistinctPair<EvidenceSource> timeout_sources_during_passes_;

  std::uint32_t consecutive_timeout_count_ = 0;
  absl::btree_set<EvidenceSource> consecutive_timeout_sources_;
  TimePoint first_timeout_at_;

  DecayingSum wrong_frames_{kWrongFrameTimeConstant};
  DistinctPair<EvidenceSource> wrong_frame_sources_;
  DistinctPair<CreatorId> wrong_frame_creators_;
};

}  // namespace privacy_relay
