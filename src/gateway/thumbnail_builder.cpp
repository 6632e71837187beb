#include "gateway/thumbnail_builder.h"

#include "content/detect/compressed_payload.h"
#include "content/picture/drawing.h"
#include "gateway/window_search.h"

namespace privacy_relay::gateway {
namespace {

// The embeddings of a narrower face are noisy, so the latest few are averaged. See
// journal/small-and-dim-faces.md.
constexpr int kMinSteadyFaceWidth = 64;
constexpr std::size_t kMaxAveragedCount = 4;
// Of the match distance, between the newest embedding and one that is averaged with it. After a cut to
// another person, none is that close.
constexpr float kMaxAveragedDistanceRatio = 0.88F;

Embedding average_with_newest(const FaceModel& model, const std::deque<Embedding>& embeddings) {
  std::vector<Embedding> close_embeddings{embeddings.back()};
  std::copy_if(embeddings.begin(), embeddings.end() - 1, std::back_inserter(close_embeddings),
               [&](const Embedding& earlier) {
                 return model.compute_distance(earlier, {&embeddings.back(), 1}) <
                        kMaxAveragedDistanceRatio * model.match_distance;
               });
  return compute_mean_direction(close_embeddings);
}

// Removes the one of `faces` that overlaps `position` most, and returns it.
std::optional<Box> take_nearest_face(std::vector<Box>& faces, const Box& position) {
  const auto nearest = std::ranges::max_element(faces, {}, std::bind_front(compute_overlap, position));
  if (nearest == faces.end() || intersect_boxes(position, *nearest).get_area() == 0) {
    return std::nullopt;
  }
  const Box face = *nearest;
  faces.erase(nearest);
  return face;
}

}  // namespace

std::string ThumbnailBuilder::build_thumbnail(ByteView picture, MaskingPolicy policy,
                                              std::span<const FaceHint> hints) {
  const PictureHeader input = parse_picture_header(picture).value();
  const FaceModel& detector_model = embedder_.get_detector().get_model();
  apply_hints(input, hints);
  ThumbnailHeader header{.size = input.size,
                         .is_creator_only = policy == MaskingPolicy::kCreatorOnly || input.is_creator_only,
                         .detection_height = detection_height_,
                         .decoy_pattern = select_decoy_pattern(detector_model, decoy_secret_,
                                                               SequenceNumber{thumbnail_count_++}),
                         .model_id = model_id_};
  const Box scene_box = get_scene_box(input.size, detection_height_);
  const Buffer payload =
      create_payload(get_canvas_size(input.size, detection_height_), header.decoy_pattern,
                     select_search_mode(!header.is_creator_only), [&](const MutablePictureView& canvas) {
                       scale_picture(view_picture(picture), canvas.crop(scene_box));
                     });
  if (header.is_creator_only) {
    header.own_faces.emplace();
  }
  if (const FaceModel* model = detector_model.find_model(model_id_);
      model != nullptr && embedder_.has_model(model_id_)) {
    find_candidates(picture, view_picture(payload.view()).crop(scene_box), *model, header);
  }
  return encode_thumbnail(header, compress_payload(payload.view()).view());
}

void ThumbnailBuilder::apply_hints(const PictureHeader& header, std::span<const FaceHint> hints) {
  const RecognitionModelId model_id = hints.empty() ? model_id_ : hints.back().model_id;
  if (model_id != model_id_ || header.size != size_) {
    schedule_ = {};
    model_id_ = model_id;
    size_ = header.size;
  }
  for (const FaceHint& hint : hints) {
    if (hint.size == size_) {
      schedule_.apply_hint(hint, header.timestamp);
    }
  }
}

void ThumbnailBuilder::find_candidates(ByteView input, const PictureView& scene, const FaceModel& model,
                                       ThumbnailHeader& header) {
  const PictureView picture = view_picture(input);
  const auto scale_to_scene = [&](const Box& box) { return scale_box(box, size_, scene.get_size()); };
  const std::vector<FaceTrack*> tracks =
      schedule_.select_tracks(parse_picture_header(input).value().timestamp);
  std::vector<Box> positions;
  for (FaceTrack* track : tracks) {
    if (track->tracker && track->tracker->follow_face(picture)) {
      track->face = track->tracker->get_description().face;
    } else {
      track->tracker.reset();
    }
    if (!track->tracker || header.is_creator_only) {
      positions.push_back(scale_to_scene(track->face));
    }
  }
  const WindowSearch search(embedder_.get_detector(), scene, positions);
  std::vector<Box> unassigned_faces = search.get_faces();
  for (FaceTrack* track : tracks) {
    const std::optional<Box> face = take_nearest_face(unassigned_faces, scale_to_scene(track->face));
    if (face && !track->tracker) {
      embed_face(input, scale_box(*face, scene.get_size(), size_), model, *track);
    }
    if (!track->tracker) {
      track->recent_embeddings.clear();
      continue;
    }
    const FaceDescription& description = track->tracker->get_description();
    FaceDescription candidate{scale_to_scene(description.face), scale_to_scene(description.outline),
                              description.embedding};
    // Two tracks can reach one face, and two matching candidates would hide the creator.
    if (is_outline_on_face(candidate) && is_face_identifiable(model, description.outline, picture) &&
        (!header.is_creator_only || search.covers_outline(candidate.outline)) &&
        std::ranges::none_of(header.candidates, std::bind_front(is_same_face, candidate.face),
                             &FaceDescription::face)) {
      header.candidates.push_back(std::move(candidate));
    }
  }
  if (header.is_creator_only) {
    header.own_faces = search.get_faces();
  }
}

void ThumbnailBuilder::embed_face(ByteView input, const Box& face, const FaceModel& model, FaceTrack& track) {
  std::optional<FaceDescription> description = embedder_.embed_face(input, face, model_id_);
  if (!description || description->outline.get_area() == 0) {
    return;
  }
  if (track.recent_embeddings.size() == kMaxAveragedCount) {
    track.recent_embeddings.pop_front();
  }
  track.recent_embeddings.push_back(description->embedding);
  if (model.compares_directions() && face.width < kMinSteadyFaceWidth) {
    description->embedding = average_with_newest(model, track.recent_embeddings);
  }
  track.face = face;
  track.tracker.emplace(view_picture(input), std::move(*description));
}

}  // namespace privacy_relay::gateway
