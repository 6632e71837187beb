// Embeddings of small or blurred faces lie close together, whoever they show. journal/real-footage.md has the
// curves from which these limits come.
#pragma once

#include "content/picture/picture_view.h"

namespace privacy_relay {

struct FaceQuality {
  int width = 0;  // The shorter side of the outline, in pixels.
  double sharpness =
      0;  // Second differences over first differences, at a fixed size. Contrast does not change it.

  [[nodiscard]] bool is_at_least(const FaceQuality& minimum) const {
    return width >= minimum.width && sharpness >= minimum.sharpness;
  }
};

inline constexpr FaceQuality kMinEnrollmentQuality = {64, 0.85};
inline constexpr FaceQuality kMinMatchingQuality = {28, 0.75};
// Down to it, SFace has no more false matches than for sharp faces. See journal/small-and-dim-faces.md.
inline constexpr FaceQuality kMinSfaceMatchingQuality = {28, 0.65};

// Measures the part of `outline` that is inside `picture`.
[[nodiscard]] FaceQuality measure_face_quality(const PictureView& picture, const Box& outline);

}  // namespace privacy_relay
