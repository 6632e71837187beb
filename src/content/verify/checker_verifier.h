#pragma once

#include "content/verify/transform_verifier.h"

namespace privacy_relay::verify {

// Accepts one result that satisfies the transform's postcondition. Requires Transform::has_checker().
class CheckerVerifier : public TransformVerifier {
 public:
  using TransformVerifier::TransformVerifier;

  [[nodiscard]] Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t /*secret_seed*/) override {
    return bind_payload(stream, sequence, std::move(input), std::move(face));
  }

  [[nodiscard]] Demand get_demand(const Verification& /*verification*/) const override { return {}; }

  [[nodiscard]] Verdict verify_result(Verification& verification, const AttemptResult& result) override {
    if (result.binding != verification.binding || !has_valid_format(verification.payload, result.output) ||
        !is_postcondition_met(verification, result.output)) {
      return reject_result(result);
    }
    return {.frame = accept_output(verification.binding, result.output,
                                   ChangedRegions::compare_tiles(verification.payload.view(),
                                                                 result.output.view(), result.patch_regions),
                                   result.output_hash)};
  }
};

}  // namespace privacy_relay::verify
