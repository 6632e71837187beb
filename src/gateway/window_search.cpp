#include "gateway/window_search.h"

#include "content/picture/drawing.h"

namespace privacy_relay::gateway {
namespace {

// YuNet pads its input to this multiple, and its cells then have the same positions as in a worker.
constexpr int kWindowStep = 32;
// Both are fractions of a face's side. The difference allows for its motion.
constexpr double kWindowMargin = 0.4;
constexpr double kMinOutlineMargin = 0.15;

Box create_window(const Box& face, const Box& scene_box) {
  const int margin =
      std::max(kWindowStep / 2, static_cast<int>(kWindowMargin * std::max(face.width, face.height)));
  const auto round_down = [](int position) { return std::max(position, 0) / kWindowStep * kWindowStep; };
  const int left = round_down(face.left - margin);
  const int top = round_down(face.top - margin);
  return intersect_boxes({left, top, round_down(face.get_right() + margin + kWindowStep - 1) - left,
                          round_down(face.get_bottom() + margin + kWindowStep - 1) - top},
                         scene_box);
}

}  // namespace

WindowSearch::WindowSearch(Detector& detector, const PictureView& scene, std::span<const Box> faces)
    : scene_box_{0, 0, scene.get_size().width, scene.get_size().height} {
  for (const Box& face : faces) {
    Box window = create_window(face, scene_box_);
    const auto is_overlapped = [&](const Box& other) {
      return intersect_boxes(window, other).get_area() > 0;
    };
    for (auto other = std::ranges::find_if(windows_, is_overlapped); other != windows_.end();
         other = std::ranges::find_if(windows_, is_overlapped)) {
      window = enclose_boxes(window, *other);
      windows_.erase(other);
    }
    if (window.get_area() > 0) {
      windows_.push_back(window);
    }
  }
  for (Box& window : windows_) {
    const Buffer copy = create_picture({.size = {window.width, window.height}},
                                       std::bind_front(scale_picture, scene.crop(window)));
    const std::optional<std::vector<Box>> found = detector.detect_faces(copy.view());
    if (!found || faces_.size() + found->size() >= kMaxFaceCount) {
      window = {};
      continue;
    }
    for (const Box& face : *found) {
      if (const Box box = move_box(face, window.left, window.top);
          intersect_boxes(box, window).get_area() > 0) {
        faces_.push_back(box);
      }
    }
  }
}

bool WindowSearch::covers_outline(const Box& outline) const {
  const Box required = intersect_boxes(add_margin(outline, kMinOutlineMargin), scene_box_);
  return required.get_area() > 0 &&
         std::ranges::any_of(windows_, [&](const Box& window) { return contains_box(window, required); });
}

}  // namespace privacy_relay::gateway
