#pragma once

#include "content/detect/decoy_band.h"
#include "content/detect/recognition_pool.h"
#include "content/detect/region_history.h"
#include "content/detect/regions.h"
#include "content/picture/mask.h"
#include "content/verify/verifier.h"
#include "foundation/config/config.h"

namespace privacy_relay::verify {

// Verifies pictures. Workers receive a reduced copy with decoys and return only regions. Once workers in two
// failure domains have found the decoys, this class masks the input, so no pixel of a worker reaches the
// output. A gateway's thumbnail is such a copy already, and its output is the mask itself. Under
// `creator_only`, the gateway's own search counts as one of the two results.
class RegionVerifier final : public Verifier {
 public:
  // It uses `detector` only during construction. Throws std::runtime_error if that cannot enroll the creator
  // of the canaries. The verifiers of one thread share `history`, because a stream may alternate between
  // them.
  RegionVerifier(Detector& detector, const VideoConfig& config,
                 std::shared_ptr<RegionHistory> history = std::make_shared<RegionHistory>());

  [[nodiscard]] TransformVersion get_transform_version() const override { return version_; }
  [[nodiscard]] Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                           FacePointer face, std::uint64_t secret_seed) override;
  [[nodiscard]] Demand get_demand(const Verification& verification) const override;
  [[nodiscard]] Verdict verify_result(Verification& verification, const AttemptResult& result) override;
  [[nodiscard]] std::optional<VerifiedFrame> release_frame(const Verification& verification, TimePoint now,
                                                           bool is_near_deadline) override;

  // Workers only detect faces, so they need no reference, and neither does a canary.
  [[nodiscard]] bool is_reference_secret() const override { return true; }

  [[nodiscard]] std::string create_canary_reference(std::uint64_t /*seed*/) override { return {}; }
  [[nodiscard]] Verification prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) override;
  [[nodiscard]] Verification prepare_hold_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                                 std::uint64_t secret_seed) override;
  [[nodiscard]] bool is_canary_correct(const Verification& canary, const Binding& claimed,
                                       const Buffer& output) const override;

 private:
  [[nodiscard]] Verification bind_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                         std::uint64_t secret_seed, SearchMode mode, int height) const;
  // Returns the regions without decoys, or nullopt if the result is wrong.
  [[nodiscard]] std::optional<Regions> check_result(const Verification& verification,
                                                    const Buffer& output) const;
  [[nodiscard]] std::vector<Regions> list_results(const Verification& verification) const;
  // Starts the embeddings of a raw picture's candidates, while the second worker still searches. It starts
  // again if a further result has other candidates.
  void start_recognition(Verification& verification);
  // Returns none until they are done.
  [[nodiscard]] Recognition match_own_recognition(const Verification& verification) const;
  // Both require a quorum.
  [[nodiscard]] std::optional<VerifiedFrame> release_picture(const Verification& verification,
                                                             bool is_near_deadline);
  [[nodiscard]] std::optional<VerifiedFrame> release_mask(const Verification& verification,
                                                          bool is_near_deadline) const;
  [[nodiscard]] static VerifiedFrame accept_masked_output(const Verification& verification, Buffer output,
                                                          const Mask& mask,
                                                          const std::vector<PersonMatch>& matches);

  FaceModel model_;
  TransformVersion version_;
  MaskingPolicy policy_;
  int detection_height_;
  std::optional<std::uint64_t> decoy_secret_;  // The secret_seed of the first frame.
  // Workers of commit 02fe6bb cannot read JPEG. None has SFace, and a thumbnail shows that none is left.
  bool compresses_canaries_;
  std::shared_ptr<RegionHistory> history_;
  RecognitionPool recognition_pool_;
};

}  // namespace privacy_relay::verify
