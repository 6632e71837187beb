#pragma once

#include "content/transform/transform.h"
#include "content/verify/verifier.h"

namespace privacy_relay::verify {

// The parts that do not depend on the content check: the binding and canaries.
class TransformVerifier : public Verifier {
 public:
  explicit TransformVerifier(const Transform& transform) : transform_(transform) {}

  [[nodiscard]] TransformVersion get_transform_version() const final { return transform_.get_version(); }
  [[nodiscard]] std::string create_canary_reference(std::uint64_t seed) final {
    return transform_.create_reference(seed);
  }
  [[nodiscard]] Verification prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) override;

 protected:
  [[nodiscard]] const Transform& get_transform() const { return transform_; }
  // True if `output` is a valid frame with the dimensions of the valid frame `payload`.
  [[nodiscard]] static bool has_valid_format(const Buffer& payload, const Buffer& output);
  // Requires Transform::has_checker() and has_valid_format().
  [[nodiscard]] bool is_postcondition_met(const Verification& verification, const Buffer& output) const {
    return transform_.check_tiles(verification.face->reference, verification.payload.view(), output.view());
  }

 private:
  // Returns the dimensions with which this verifier would dispatch that many tiles.
  [[nodiscard]] virtual Dimensions get_canary_dimensions(Dimensions dimensions) const { return dimensions; }

  Transform transform_;
};

}  // namespace privacy_relay::verify
