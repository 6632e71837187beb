#include "gateway/thumbnail_builder.h"

#include "content/detect/compressed_payload.h"
#include "content/picture/drawing.h"

namespace privacy_relay::gateway {
namespace {

// The search window has twice the side of the face, which every detector therefore sees with 96 pixels.
constexpr PictureSize kWindowSize{192, 192};

Box align_box(const Box& box) {
  return {box.left & ~1, box.top & ~1, box.width & ~1, box.height & ~1};
}

}  // namespace

FaceHint create_face_hint(const BoundMask& mask, PictureSize size) {
  const FrameMask& regions = mask.regions;
  return {size, select_candidate_faces(regions.mask.strangers, regions.matched_faces), mask.model_id,
          regions.matched_faces.size()};
}

std::string ThumbnailBuilder::build_thumbnail(ByteView picture, MaskingPolicy policy, const FaceHint& hint) {
  const PictureView input = view_picture(picture);
  const PictureSize size = input.get_size();
  ThumbnailHeader header{
      .size = size,
      .is_creator_only =
          policy == MaskingPolicy::kCreatorOnly || parse_picture_header(picture).value().is_creator_only,
      .detection_height = detection_height_,
      .decoy_pattern = select_decoy_pattern(decoy_secret_, SequenceNumber{thumbnail_count_++}),
      .model_id = hint.model_id};
  const Box scene_box = get_scene_box(size, detection_height_);
  const Buffer payload =
      create_payload(get_canvas_size(size, detection_height_), header.decoy_pattern,
                     select_search_mode(!header.is_creator_only),
                     [&](const MutablePictureView& canvas) { scale_picture(input, canvas.crop(scene_box)); });
  if (std::exchange(model_id_, hint.model_id) != hint.model_id || hint.size != size) {
    trackers_.clear();
    schedule_ = {};
  }
  const FaceModel* model = embedder_.get_detector().get_model().find_model(hint.model_id);
  if (hint.size == size && model != nullptr && embedder_.has_model(hint.model_id)) {
    update_trackers(picture, hint);
    header.candidates = list_candidates(*model, input, {scene_box.width, scene_box.height});
    schedule_.finish_picture(*model, header.candidates);
  }
  return encode_thumbnail(header, compress_payload(payload.view()).view());
}

std::vector<FaceDescription> ThumbnailBuilder::list_candidates(const FaceModel& model,
                                                               const PictureView& picture,
                                                               PictureSize scene_size) const {
  std::vector<FaceDescription> candidates;
  for (const FaceTracker& tracker : trackers_) {
    FaceDescription candidate = tracker.get_description();
    candidate.face = scale_box(candidate.face, picture.get_size(), scene_size);
    candidate.outline = scale_box(candidate.outline, picture.get_size(), scene_size);
    // Two windows can find one face, and two matching candidates would hide the creator.
    if (is_outline_on_face(candidate) &&
        is_face_identifiable(model, tracker.get_description().outline, picture) &&
        std::ranges::none_of(candidates, std::bind_front(is_same_face, candidate.face),
                             &FaceDescription::face)) {
      candidates.push_back(std::move(candidate));
    }
  }
  return candidates;
}

void ThumbnailBuilder::update_trackers(ByteView input, const FaceHint& hint) {
  const PictureView picture = view_picture(input);
  schedule_.start_picture(parse_picture_header(input).value().timestamp,
                          std::span(hint.faces).first(std::min(hint.shown_count, hint.faces.size())));
  std::vector<FaceTracker> previous = std::exchange(trackers_, {});
  for (const Box& face : hint.faces) {
    const auto tracker = std::ranges::find_if(
        previous, [&](const FaceTracker& other) { return is_same_face(face, other.get_description().face); });
    if (tracker != previous.end() && tracker->follow_face(picture)) {
      trackers_.push_back(std::move(*tracker));
      previous.erase(tracker);
    } else if (std::optional<FaceDescription> description =
                   schedule_.needs_embedding(face) ? describe_face_near(input, face, hint.model_id)
                                                   : std::nullopt) {
      trackers_.emplace_back(picture, std::move(*description));
    }
  }
}

std::optional<FaceDescription> ThumbnailBuilder::describe_face_near(ByteView input, const Box& previous_face,
                                                                    RecognitionModelId model_id) {
  const PictureView picture = view_picture(input);
  const int side = 2 * std::max(previous_face.width, previous_face.height);
  const Box area = align_box({previous_face.left + (previous_face.width - side) / 2,
                              previous_face.top + (previous_face.height - side) / 2, side, side});
  const Box visible = intersect_boxes(area, {0, 0, picture.get_size().width, picture.get_size().height});
  const auto map_to_window = [&](const Box& box) {
    return scale_box(move_box(box, -area.left, -area.top), {side, side}, kWindowSize);
  };
  const auto map_to_picture = [&](const Box& box) {
    return move_box(scale_box(box, kWindowSize, {side, side}), area.left, area.top);
  };
  if (map_to_window(visible).get_area() == 0) {
    return std::nullopt;
  }
  const Buffer window = create_picture({.size = kWindowSize}, [&](const MutablePictureView& canvas) {
    fill_picture(canvas, kGray);
    scale_picture(picture.crop(visible), canvas.crop(map_to_window(visible)));
  });
  const std::vector<Box> faces =
      embedder_.get_detector().detect_faces(window.view()).value_or(std::vector<Box>());
  if (faces.empty()) {
    return std::nullopt;
  }
  const Box face =
      std::ranges::max(faces, {}, std::bind_front(compute_overlap, map_to_window(previous_face)));
  return embedder_.embed_face(input, map_to_picture(face), model_id);
}

}  // namespace privacy_relay::gateway
