#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "verify/transform_verifier.h"

namespace privacy_relay {

// Accepts one result that satisfies the transform's postcondition. Requires Transform::has_checker().
class CheckerVerifier final : public TransformVerifier {
 public:
  using TransformVerifier::TransformVerifier;

  [[nodiscard]] Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t /*secret_seed*/) override {
    return bind_payload(stream, sequence, std::move(input), std::move(face));
  }

  [[nodiscard]] Demand get_demand(const Verification& /*verification*/) const override { return {}; }

  [[nodiscard]] Judgment verify_result(Verification& verification, const Binding& claimed,
                                       const Buffer& output, bool /*is_hash_only*/,
                                       const ResultSource& source) override {
    if (claimed != verification.binding) {
      return reject_result(source);
    }
    // The input has left the CPU cache. It loads while the output's checksum is computed.
    prefetch_bytes(
        verification.payload.view().first(std::min(verification.payload.size(), kMaxPrefetchBytes)));
    if (!has_valid_format(verification.payload, output)) {
      return reject_result(source);
    }
    if (!get_transform().check_tiles(verification.face->reference, verification.payload.view(),
                                     output.view())) {
      return reject_result(source);
    }
    return {.frame = accept_output(verification.binding, output)};
  }

 private:
  // Prefetching all of a large frame would evict its first bytes before they are read.
  static constexpr std::size_t kMaxPrefetchBytes = std::size_t{16} << 10U;
};

}  // namespace privacy_relay
