// From workers' verified regions to the mask of one picture, for raw pictures and thumbnails alike.
#pragma once

#include "content/detect/decoy_band.h"
#include "content/picture/mask.h"

namespace privacy_relay {

// How a picture was shown to workers.
struct PayloadLayout {
  PictureSize picture_size;
  int detection_height = 0;
  DecoyPattern decoy_pattern{};
  bool may_show_scene = false;  // The policy of this picture is `strangers`.

  [[nodiscard]] Box get_scene_box() const {
    return privacy_relay::get_scene_box(picture_size, detection_height);
  }
  // From the pixels of the payload to those of the picture.
  [[nodiscard]] Box scale_to_picture(const Box& box) const {
    const Box scene = get_scene_box();
    return scale_box(box, {scene.width, scene.height}, picture_size);
  }
};

// The regions of only one picture. RegionHistory adds those of earlier ones.
struct FrameMask {
  Mask mask;
  std::vector<Box> similar_faces;  // Both as in Recognition.
  std::vector<Box> dissimilar_faces;
  FaceVersion face_version{};   // Of the registered faces that the candidates were compared with.
  bool has_all_covers = false;  // The picture was searched as `strangers` requires.
};

// `results` has no decoys. `recognition` is in the pixels of the payload. A match is shown
// only if every result has a face there.
[[nodiscard]] FrameMask build_frame_mask(const PayloadLayout& layout, const std::vector<Regions>& results,
                                         const Recognition& recognition, FaceVersion face_version);

[[nodiscard]] std::uint64_t get_person_key(const PersonMatch& match);

// Returns the `max_count` largest of `faces`, which may have several boxes of one face.
[[nodiscard]] std::vector<Box> select_candidate_faces(std::vector<Box> faces,
                                                      std::size_t max_count = kMaxShownCount);

// True for two detections of one face.
[[nodiscard]] inline bool is_same_face(const Box& first, const Box& second) {
  return compute_overlap(first, second) >= 0.5;
}

}  // namespace privacy_relay
