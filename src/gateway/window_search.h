#pragma once

#include <span>

#include "content/detect/detector.h"
#include "content/picture/picture_view.h"

namespace privacy_relay::gateway {

// A search for faces in parts of a scene, at the scale at which workers search all of it. Boxes are in the
// scene's pixels.
class WindowSearch {
 public:
  // Searches a window around each of `faces`. If the detector fails in one, that one covers nothing.
  WindowSearch(Detector& detector, const PictureView& scene, std::span<const Box> faces);

  [[nodiscard]] const std::vector<Box>& get_faces() const { return faces_; }
  // True if one window has all of `outline` that is in the scene, with a margin.
  [[nodiscard]] bool covers_outline(const Box& outline) const;

 private:
  Box scene_box_;
  std::vector<Box> windows_;  // Disjoint, so that no face is found twice.
  std::vector<Box> faces_;
};

}  // namespace privacy_relay::gateway
