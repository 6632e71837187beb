#include "content/detect/frame_mask.h"

#include <functional>

namespace privacy_relay {
namespace {

// Returns the box of `face` in each result, or nothing if one of them lacks it.
std::vector<Box> find_face_in_results(const Box& face, const std::vector<Regions>& results) {
  std::vector<Box> boxes;
  for (const Regions& regions : results) {
    const auto nearest = std::ranges::max_element(regions.faces, {}, std::bind_front(compute_overlap, face));
    if (nearest == regions.faces.end() || !is_same_face(face, *nearest)) {
      return {};
    }
    boxes.push_back(*nearest);
  }
  return boxes;
}

}  // namespace

FrameMask build_frame_mask(const PayloadLayout& layout, const std::vector<Regions>& results,
                           const std::optional<FaceDescription>& creator) {
  const std::vector<Box> creator_faces =
      creator ? find_face_in_results(creator->face, results) : std::vector<Box>();
  const auto add_unique = [](std::vector<Box>& boxes, const Box& box) {
    if (std::ranges::count(boxes, box) == 0) {
      boxes.push_back(box);
    }
  };
  Mask mask{.shows_scene = layout.may_show_scene};
  if (creator && !creator_faces.empty()) {
    mask.creator_outlines.push_back(layout.scale_to_picture(creator->outline));
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    mask.shows_scene = mask.shows_scene && !results[index].is_truncated;
    for (const Box& face : results[index].faces) {
      if (creator_faces.empty() || face != creator_faces[index]) {
        add_unique(mask.strangers, layout.scale_to_picture(face));
      }
      // The creator's head is covered too, around the ellipse, because the detector misses a face that it
      // half hides.
      if (layout.may_show_scene) {
        add_unique(mask.hidden_boxes, get_head_box(layout.scale_to_picture(face)));
      }
    }
  }
  return {.mask = std::move(mask),
          .creator_face = creator ? layout.scale_to_picture(creator->face) : Box{},
          .has_all_covers = layout.may_show_scene};
}

std::vector<Box> select_candidate_faces(std::vector<Box> faces, const std::optional<Box>& preferred) {
  std::ranges::stable_sort(faces, std::greater(), &Box::get_area);
  if (preferred) {
    faces.insert(faces.begin(), *preferred);
  }
  std::vector<Box> candidates;
  for (const Box& face : faces) {
    const bool is_plausible = face.get_area() > 0 && std::max(face.width, face.height) <= kMaxPictureSide;
    if (is_plausible && candidates.size() < kMaxCandidateCount &&
        std::ranges::none_of(candidates, std::bind_front(is_same_face, face))) {
      candidates.push_back(face);
    }
  }
  return candidates;
}

}  // namespace privacy_relay
