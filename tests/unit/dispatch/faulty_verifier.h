#pragma once

#include <functional>

#include "content/verify/checker_verifier.h"
#include "content/verify/create_verifiers.h"

namespace privacy_relay::dispatch {

// The `checker` of a relay that miscalculates a canary's answer whenever `should_corrupt` returns true.
class FaultyVerifier : public verify::CheckerVerifier {
 public:
  explicit FaultyVerifier(const std::function<bool()>& should_corrupt)
      : CheckerVerifier(Transform::load("stand-in")), should_corrupt_(should_corrupt) {}

  verify::Verification prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                      std::uint64_t secret_seed) override {
    verify::Verification canary =
        CheckerVerifier::prepare_canary(stream, sequence, std::move(face), secret_seed);
    if (should_corrupt_ && should_corrupt_()) {
      canary.expected_output.mutable_view().back() ^= 1U;
    }
    return canary;
  }

 private:
  const std::function<bool()>& should_corrupt_;
};

inline std::vector<std::unique_ptr<verify::Verifier>> create_faulty_verifiers(
    const Config& config, const std::function<bool()>& should_corrupt) {
  auto verifiers = verify::create_verifiers(config.verifier, config.transforms);
  if (config.verifier == VerifierKind::kChecker) {
    verifiers[0] = std::make_unique<FaultyVerifier>(should_corrupt);
  }
  return verifiers;
}

}  // namespace privacy_relay::dispatch
