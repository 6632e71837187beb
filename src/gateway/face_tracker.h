#pragma once

#include <array>

#include "content/detect/detector.h"
#include "content/picture/picture_view.h"

namespace privacy_relay::gateway {

// Follows the pixels of a face whose embedding is known, so that a few more frames can use that embedding.
// It compares each frame with the one that was recognized, never with a later one, so no gradual change can
// pass the identity on. journal/dissolves.md has the measurements.
class FaceTracker {
 public:
  static constexpr int kMaxReuseCount = 9;

  // `description` is in the pixels of `picture`.
  FaceTracker(const PictureView& picture, FaceDescription description);

  // Moves the description to the face in the stream's next picture. Returns false, permanently, once the face
  // has changed or the embedding has been reused kMaxReuseCount times.
  [[nodiscard]] bool follow_face(const PictureView& picture);
  [[nodiscard]] const FaceDescription& get_description() const { return description_; }

 private:
  static constexpr int kPatchSide = 24;
  struct Patch {
    // The luma of a face without its local means, which leaves eyes, nose and mouth. Its norm is 1, or 0 if
    // the face has no detail or is not wholly in the picture.
    std::array<float, std::size_t{kPatchSide} * kPatchSide> details;
    std::array<float, std::size_t{kPatchSide} * kPatchSide> local_means;
  };

  [[nodiscard]] static Patch extract_patch(const PictureView& picture, const Box& face);

  FaceDescription description_;
  Patch recognized_patch_;
  int reuse_count_ = 0;
};

}  // namespace privacy_relay::gateway
