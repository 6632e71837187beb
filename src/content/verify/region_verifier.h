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
// output.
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

  // A worker that knew the reference could return it as the embedding of any box.
  [[nodiscard]] bool is_reference_secret() const override { return true; }

  [[nodiscard]] std::string create_canary_reference(std::uint64_t /*seed*/) override {
    return canary_reference_;
  }
  [[nodiscard]] Verification prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                            std::uint64_t secret_seed) override;
  [[nodiscard]] Verification prepare_hold_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                                 std::uint64_t secret_seed) override;
  [[nodiscard]] bool is_canary_correct(const Verification& canary, const Binding& claimed,
                                       const Buffer& output) const override;

 private:
  [[nodiscard]] Verification bind_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                         std::uint64_t secret_seed, SearchMode mode) const;
  // The part of the payload that holds the reduced input.
  [[nodiscard]] Box get_scene_box(PictureSize input_size) const;
  // Returns the regions without decoys, or nullopt if the result is wrong.
  [[nodiscard]] std::optional<Regions> check_result(const Verification& verification,
                                                    const Buffer& output) const;
  // The faces of every vote, in the pixels of the input.
  [[nodiscard]] std::vector<Box> list_faces(const Verification& verification) const;
  // `model` computed the embeddings of `regions`.
  [[nodiscard]] std::optional<CreatorMatch> find_creator(const Verification& verification,
                                                         const Regions& regions,
                                                         const FaceModel& model) const;
  // The model that the creator is registered with, or model_ if that is unknown.
  [[nodiscard]] const FaceModel& get_reference_model(const Verification& verification) const;
  // Starts this relay's own embedding of each candidate that may be the creator.
  void start_recognition(Verification& verification, const Regions& regions);
  // Returns a mask with the covers of only this picture, and the creator's face and distance if the mask
  // shows it.
  [[nodiscard]] std::pair<Mask, CreatorMatch> compute_mask(const Verification& verification) const;

  FaceModel model_;
  TransformVersion version_;
  MaskingPolicy policy_;
  int detection_height_;
  std::string canary_reference_;
  std::optional<std::uint64_t> decoy_secret_;  // The secret_seed of the first frame.
  std::shared_ptr<RegionHistory> history_;
  RecognitionPool recognition_pool_;
};

}  // namespace privacy_relay::verify
