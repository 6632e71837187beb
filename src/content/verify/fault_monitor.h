// Measures how often workers return subtly wrong results, and derives the quorum that makes a coincidence of
// such results improbable. docs/design/verifiers.md has the model, and journal/witness-quorum.md the
// alternatives.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <deque>

#include "content/verify/verifier.h"

namespace privacy_relay::verify {

// Time is counted in results, so the same evidence has the same effect on a busy and on an idle relay.
class FaultMonitor {
 public:
  static constexpr std::uint32_t kMinQuorumSize = 2;
  static constexpr std::uint32_t kMaxQuorumSize = 4;
  static constexpr std::uint32_t kNoSafeQuorum = kMaxQuorumSize + 1;

  // Counts a result that could have shown a subtle fault, before any record_fault() for it.
  void record_result();
  // `source` returned a result that was wrong in some tiles only, so it could have passed the decoys.
  void record_fault(const ResultSource& source);
  // One of two results is wrong, and it is not yet known which.
  void record_disagreement(const ResultSource& first, const ResultSource& second);

  [[nodiscard]] std::uint64_t get_result_count() const { return result_count_; }
  // The largest quorum that was required since get_result_count() returned `start_index`, or kNoSafeQuorum.
  [[nodiscard]] std::uint32_t get_quorum_size(std::uint64_t start_index) const;
  // The quorum that the episode will require if its rate lasts, at most kMaxQuorumSize. It rises before
  // get_quorum_size(), which waits until the expected leaks are significant.
  [[nodiscard]] std::uint32_t predict_quorum_size() const;
  [[nodiscard]] bool has_fault_since(const ResultSource& source, std::uint64_t start_index) const;
  // True if any worker was subtly wrong after `start_index` or shortly before it.
  [[nodiscard]] bool has_recent_fault(std::uint64_t start_index) const {
    return start_index < recent_fault_end_index_;
  }

 private:
  using DomainSet = absl::InlinedVector<std::uint64_t, 2>;
  struct WorkerFault {
    std::uint64_t worker_incarnation;
    std::uint64_t index;
  };

  void record_event(DomainSet domains);
  void update_quorums();
  void update_prediction();
  void update_episode_end();

  std::uint64_t result_count_ = 0;
  std::deque<std::uint64_t> event_indices_;  // The result count at each event of the episode, newest first.
  DomainSet last_event_domains_;             // The domains that may have caused the newest event.
  std::uint64_t episode_end_index_ = 0;
  std::uint64_t recent_fault_end_index_ = 0;
  // Element i is the result count below which a quorum of kMinQuorumSize + i is too small.
  std::array<std::uint64_t, kMaxQuorumSize - kMinQuorumSize + 1> unsafe_end_indices_{};
  // The same for predict_quorum_size().
  std::array<std::uint64_t, kMaxQuorumSize - kMinQuorumSize> predicted_end_indices_{};
  std::deque<WorkerFault> worker_faults_;  // Newest first.
};

}  // namespace privacy_relay::verify
