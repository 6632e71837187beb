#include "content/detect/frame_mask.h"

#include <functional>

#include "content/frame/frame.h"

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
                           const Recognition& recognition, FaceVersion face_version) {
  const auto add_unique = [](std::vector<Box>& boxes, const Box& box) {
    if (std::ranges::count(boxes, box) == 0) {
      boxes.push_back(box);
    }
  };
  Mask mask{.shows_scene = layout.may_show_scene};
  std::vector<std::vector<Box>> shown_boxes;  // For each shown face, its box in each result.
  for (const PersonMatch& match : recognition.matches) {
    if (std::vector<Box> boxes = find_face_in_results(match.face, results); !boxes.empty()) {
      mask.shown_faces.push_back({layout.scale_to_picture(match.outline), layout.scale_to_picture(match.face),
                                  get_person_key(match), match.similarity});
      shown_boxes.push_back(std::move(boxes));
    }
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    mask.shows_scene = mask.shows_scene && !results[index].is_truncated;
    for (const Box& face : results[index].faces) {
      if (std::ranges::none_of(shown_boxes, [&](const auto& boxes) { return boxes[index] == face; })) {
        add_unique(mask.strangers, layout.scale_to_picture(face));
      }
      // A shown person's head is covered too, around the ellipse, because the detector misses a face that it
      // half hides.
      if (layout.may_show_scene) {
        add_unique(mask.hidden_boxes, get_head_box(layout.scale_to_picture(face)));
      }
    }
  }
  const auto scale_boxes = [&](std::vector<Box> boxes) {
    std::ranges::transform(boxes, boxes.begin(), std::bind_front(&PayloadLayout::scale_to_picture, layout));
    return boxes;
  };
  return {.mask = std::move(mask),
          .similar_faces = scale_boxes(recognition.similar_faces),
          .dissimilar_faces = scale_boxes(recognition.dissimilar_faces),
          .face_version = face_version,
          .has_all_covers = layout.may_show_scene};
}

std::uint64_t get_person_key(const PersonMatch& match) {
  return match.guest_id.empty() ? 0 : compute_hash(to_bytes(match.guest_id)).low;
}

std::vector<Box> select_candidate_faces(std::vector<Box> faces, std::size_t max_count) {
  std::ranges::stable_sort(faces, std::greater(), &Box::get_area);
  std::vector<Box> candidates;
  for (const Box& face : faces) {
    const bool is_plausible = face.get_area() > 0 && std::max(face.width, face.height) <= kMaxPictureSide;
    if (is_plausible && candidates.size() < max_count &&
        std::ranges::none_of(candidates, std::bind_front(is_same_face, face))) {
      candidates.push_back(face);
    }
  }
  return candidates;
}

}  // namespace privacy_relay
