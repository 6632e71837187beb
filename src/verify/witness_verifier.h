#pragma once

#include "verify/decoys.h"
#include "verify/transform_verifier.h"

namespace privacy_relay {

// Accepts an output whose decoys are correct and whose hash two failure domains agree on.
class WitnessVerifier final : public TransformVerifier {
 public:
  using TransformVerifier::TransformVerifier;

  [[nodiscard]] Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) override;
  [[nodiscard]] Demand get_demand(const Verification& verification) const override;
  [[nodiscard]] Judgment verify_result(Verification& verification, const Binding& claimed,
                                       const Buffer& output, bool is_hash_only,
                                       const ResultSource& source) override;
  // Without a reference, no decoy has to stay visible.
  [[nodiscard]] bool needs_reference() const override { return true; }

 private:
  [[nodiscard]] Dimensions get_canary_dimensions(Dimensions dimensions) const override;
  // Returns nullopt if the result is wrong regardless of other results.
  [[nodiscard]] std::optional<Vote> create_vote(const Verification& verification, const Buffer& output,
                                                bool is_hash_only, const ResultSource& source) const;
};

}  // namespace privacy_relay
