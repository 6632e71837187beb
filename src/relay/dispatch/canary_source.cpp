#include "relay/dispatch/canary_source.h"

#include "content/frame/frame.h"

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kSelfTestFailureRetention = 60s;

}  // namespace

std::uint64_t compute_canary_fingerprint(verify::Verifier& verifier) {
  const auto face = std::make_shared<Face>(
      Face{CreatorId{kCanaryIdBit}, FaceVersion{1}, verifier.create_canary_reference(1)});
  const verify::Verification canary =
      verifier.prepare_canary(StreamId{kCanaryIdBit}, SequenceNumber{}, face, 1);
  // A picture has no expected output. Its answer is compared with the reference, from this relay's own model.
  return canary.binding.input_hash.low ^ compute_hash(canary.expected_output.view()).high ^
         compute_hash(to_bytes(face->reference)).low;
}

CanarySource::CanarySource(Runtime& runtime, verify::Verifier& verifier)
    : runtime_(runtime),
      verifier_(verifier),
      face_(std::make_shared<Face>(Face{CreatorId{runtime.generate_random() | kCanaryIdBit}, FaceVersion{1},
                                        verifier.create_canary_reference(runtime.generate_random())})) {}

Canary CanarySource::create_canary(SequenceNumber sequence, std::uint64_t seed) const {
  return {seed, verifier_.prepare_canary(StreamId{to_integer(face_->creator)}, sequence, face_, seed)};
}

bool CanarySource::check_answer(const Canary& canary, const Binding& claimed, const Buffer& output) {
  const bool is_correct = verifier_.is_canary_correct(canary.verification, claimed, output);
  if (is_correct && !known_answer_) {
    known_answer_ = KnownAnswer{canary.seed, claimed, Buffer::copy_from(output.view())};
  }
  return is_correct;
}

bool CanarySource::run_self_test(const Canary& canary, const Binding& claimed, const Buffer& output) {
  const Canary repeated = create_canary(canary.verification.binding.sequence, canary.seed);
  const auto is_still_correct = [this](const KnownAnswer& answer) {
    const Canary known = create_canary(answer.binding.sequence, answer.seed);
    return verifier_.is_canary_correct(known.verification, answer.binding, answer.output);
  };
  const bool has_passed = repeated.verification.binding == canary.verification.binding &&
                          !verifier_.is_canary_correct(repeated.verification, claimed, output) &&
                          (!known_answer_ || is_still_correct(*known_answer_));
  if (!has_passed) {
    failure_time_ = runtime_.now();
  }
  return runtime_.now() > failure_time_ + kSelfTestFailureRetention;
}

}  // namespace privacy_relay::dispatch
