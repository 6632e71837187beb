#pragma once

#include <absl/container/flat_hash_set.h>

#include "content/verify/decoys.h"
#include "content/verify/fault_monitor.h"
#include "content/verify/onset_guard.h"
#include "content/verify/transform_verifier.h"

namespace privacy_relay::verify {

// Accepts an output whose decoys are correct and on which a quorum of workers in at least two failure domains
// agrees, once later results have shown no common fault. Each dissent needs one more agreeing worker.
class WitnessVerifier final : public TransformVerifier {
 public:
  using TransformVerifier::TransformVerifier;

  [[nodiscard]] std::uint32_t predict_raised_quorum_size() const override;
  [[nodiscard]] bool can_verify_frame(ByteView input) const override;
  [[nodiscard]] Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) override;
  [[nodiscard]] Demand get_demand(const Verification& verification) const override;
  [[nodiscard]] Verdict verify_result(Verification& verification, const AttemptResult& result) override;
  [[nodiscard]] std::optional<VerifiedFrame> release_frame(const Verification& verification, TimePoint now,
                                                           bool is_near_deadline) override;
  // Without a reference, no decoy has to stay visible.
  [[nodiscard]] bool needs_reference() const override { return true; }

 private:
  // The votes for the output that is closest to being confirmed.
  struct Tally {
    std::uint32_t quorum_size = 0;
    std::uint32_t missing_count = 0;
    std::uint8_t group = 0;
    TimePoint start_time = TimePoint::max();  // Of the earliest of these votes.
    bool has_canary = false;                  // A later canary has passed that can release these votes.

    [[nodiscard]] bool is_confirmed() const {
      return missing_count == 0 && quorum_size != FaultMonitor::kNoSafeQuorum;
    }
  };

  [[nodiscard]] Dimensions get_canary_dimensions(Dimensions dimensions) const override;
  [[nodiscard]] Decoys create_decoys(const Verification& verification) const;
  [[nodiscard]] bool requires_own_canary(const Verification& verification) const;
  [[nodiscard]] Tally count_votes(const Verification& verification) const;
  [[nodiscard]] bool is_held(const Verification& verification, const Tally& tally, TimePoint now,
                             bool is_near_deadline) const;
  [[nodiscard]] Verdict judge_result(Verification& verification, const AttemptResult& result);
  [[nodiscard]] Verdict verify_canary(Verification& canary, const AttemptResult& result);
  [[nodiscard]] Verdict add_vote(Verification& verification, const AttemptResult& result, std::uint8_t group);

  FaultMonitor monitor_;
  OnsetGuard onset_guard_;
  absl::flat_hash_set<StreamId> cross_tile_streams_;  // Those that had a Discrepancy::State::kInputFault.
};

}  // namespace privacy_relay::verify
