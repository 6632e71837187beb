#include "content/detect/regions.h"

#include <cstring>
#include <numbers>

#include "content/detect/decoy_band.h"
#include "content/detect/face_quality.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// HOG's boxes overlap the true ones by 0.6 or more. The rest allows for other detectors' conventions.
constexpr double kMinCoveringOverlap = 0.4;
// These bound what two faulty workers can reveal.
constexpr double kMaxOutlineShare = 0.5;  // Of the scene's area.
constexpr int kMaxOutlineAspectRatio = 2;

struct RegionsHeader {
  std::uint16_t face_count;
  std::uint16_t candidate_count;
};

using EncodedBox = std::array<std::int16_t, 4>;

template <typename Value>
void append_values(std::string& bytes, const Value* values, std::size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(Value));
}

void append_box(std::string& bytes, const Box& box) {
  const auto narrow = [](int value) {
    return static_cast<std::int16_t>(std::clamp(value, INT16_MIN, INT16_MAX));
  };
  const EncodedBox encoded = {narrow(box.left), narrow(box.top), narrow(box.width), narrow(box.height)};
  append_values(bytes, &encoded);
}

// Removes the values from the start of `bytes`, or returns false.
template <typename Value>
bool consume_values(ByteView& bytes, Value* values, std::size_t count = 1) {
  if (bytes.size() < count * sizeof(Value)) {
    return false;
  }
  std::memcpy(values, bytes.data(), count * sizeof(Value));
  bytes = bytes.subspan(count * sizeof(Value));
  return true;
}

bool consume_box(ByteView& bytes, Box& box) {
  EncodedBox encoded{};
  const bool is_complete = consume_values(bytes, &encoded);
  box = {encoded[0], encoded[1], encoded[2], encoded[3]};
  return is_complete && box.width > 0 && box.height > 0;
}

bool is_outline_plausible(const Box& outline, PictureSize scene_size) {
  const auto [short_side, long_side] = std::minmax(outline.width, outline.height);
  return long_side <= kMaxOutlineAspectRatio * short_side &&
         outline.get_area() <= kMaxOutlineShare * scene_size.width * scene_size.height;
}

// True if `box`, from a copy of the scene, shows a face that `regions` already has.
bool is_duplicate(const Regions& regions, std::span<const Box> largest_faces, const Box& box) {
  const Box center{box.left + box.width / 2, box.top + box.height / 2, 1, 1};
  // A rotated copy yields inexact boxes on an upright face, which would hide the creator.
  return std::ranges::any_of(largest_faces, [&](const Box& face) { return contains_box(face, center); }) ||
         std::ranges::any_of(regions.faces,
                             [&](const Box& face) { return contains_box(get_head_box(face), box); });
}

// Searches copies of `scene` at half its size, in four orientations. The upright one has the faces that an
// adjacent decoy hides from the detector. Returns false if the detector fails.
bool add_faces_of_rotated_copies(Detector& detector, const PictureView& scene,
                                 std::span<const Box> largest_faces, Regions& regions) {
  const PictureSize size{(scene.get_size().width + 2) / 4 * 2, (scene.get_size().height + 2) / 4 * 2};
  if (size.height == 0) {
    return false;
  }
  const Buffer reduced = create_picture({.size = size}, std::bind_front(scale_picture, scene));
  for (int turn_count = 0; turn_count < 4; ++turn_count) {
    const PictureSize copy_size = turn_count % 2 == 0 ? size : PictureSize{size.height, size.width};
    const Rotation rotation(size, copy_size, turn_count * std::numbers::pi / 2);
    const Buffer copy = create_picture(
        {.size = copy_size}, std::bind_front(turn_picture, view_picture(reduced.view()), turn_count));
    const std::optional<std::vector<Box>> boxes = detector.detect_faces(copy.view());
    if (!boxes) {
      return false;
    }
    for (const Box& copy_box : *boxes) {
      const Box box = scale_box(rotation.map_box_to_source(copy_box), size, scene.get_size());
      if (regions.faces.size() < kMaxFaceCount && box.top < scene.get_size().height &&
          !is_duplicate(regions, largest_faces, box)) {
        regions.faces.push_back(box);
      }
    }
  }
  return true;
}

}  // namespace

std::optional<Regions> find_regions(Detector& detector, ByteView payload) {
  std::optional<std::vector<Box>> faces = detector.detect_faces(payload);
  if (!faces) {
    return std::nullopt;
  }
  Regions regions{.faces = *faces};
  const SearchMode mode = get_search_mode(payload);
  const bool has_candidates = detector.get_model().embedding_length > 0 &&
                              (mode == SearchMode::kUpright || mode == SearchMode::kAllOrientations);
  std::erase_if(*faces, [&](const Box& face) { return is_in_decoy_band(face, payload); });
  for (std::size_t index = 0; has_candidates && index < kMaxCandidateCount; ++index) {
    // For lack of a face it computes an embedding that it discards, which takes the same time.
    const bool has_face = index < faces->size();
    std::optional<FaceDescription> candidate =
        detector.describe_face(payload, has_face ? (*faces)[index] : Box{0, 0, 80, 80});
    if (has_face && !candidate) {
      return std::nullopt;
    }
    // On a turned head the landmarks can be far from the face. That is a miss, not a wrong result.
    if (has_face && is_outline_on_face(*candidate)) {
      regions.candidates.push_back(std::move(*candidate));
    }
  }
  // The faces that can be shown.
  faces->resize(std::min(faces->size(), kMaxShownCount));
  if (has_candidates) {
    std::erase_if(*faces, [&](const Box& face) {
      return std::ranges::count(regions.candidates, face, &FaceDescription::face) == 0;
    });
  }
  if ((mode == SearchMode::kAllOrientations || mode == SearchMode::kAllOrientationsWithoutCandidates) &&
      !add_faces_of_rotated_copies(detector, view_scene(payload), *faces, regions)) {
    return std::nullopt;
  }
  return regions;
}

Recognition match_persons(const FaceModel& model, std::span<const FaceDescription> candidates,
                          std::string_view reference, std::chrono::system_clock::time_point now) {
  const FaceReference registered = decode_reference(reference).value_or(FaceReference());
  Recognition recognition;
  std::vector<PersonMatch> matches;
  for (const FaceDescription& candidate : candidates) {
    if (const std::optional<FaceMatch> match = match_face(model, candidate.embedding, registered, now)) {
      matches.push_back({candidate, *match, model.compute_similarity(match->distance)});
    }
    const bool is_similar = resembles_anyone(model, candidate.embedding, registered);
    (is_similar ? recognition.similar_faces : recognition.dissimilar_faces).push_back(candidate.face);
  }
  std::ranges::copy_if(matches, std::back_inserter(recognition.matches), [&](const PersonMatch& match) {
    return std::ranges::count(matches, match.guest_id, &PersonMatch::guest_id) == 1;
  });
  return recognition;
}

bool is_outline_on_face(const FaceDescription& candidate) {
  return candidate.outline.get_area() > 0 && contains_box(get_head_box(candidate.face), candidate.outline);
}

bool is_face_identifiable(const FaceModel& model, const Box& outline, const PictureView& scene) {
  return is_outline_plausible(outline, scene.get_size()) &&
         measure_face_quality(scene, outline)
             .is_at_least(model.get_id() == get_sface_model().get_id() ? kMinSfaceMatchingQuality
                                                                       : kMinMatchingQuality);
}

std::optional<PersonMatch> identify_creator(const FaceModel& model, const Regions& regions,
                                            std::string_view reference, const PictureView& scene) {
  for (PersonMatch& match :
       match_persons(model, regions.candidates, reference, std::chrono::system_clock::now()).matches) {
    if (match.guest_id.empty() && is_face_identifiable(model, match.outline, scene)) {
      return std::move(match);
    }
  }
  return std::nullopt;
}

std::string encode_regions(const Regions& regions) {
  const RegionsHeader header{static_cast<std::uint16_t>(regions.faces.size()),
                             static_cast<std::uint16_t>(regions.candidates.size())};
  std::string bytes;
  append_values(bytes, &header);
  for (const Box& face : regions.faces) {
    append_box(bytes, face);
  }
  for (const FaceDescription& candidate : regions.candidates) {
    append_box(bytes, candidate.face);
    append_box(bytes, candidate.outline);
    append_values(bytes, candidate.embedding.data(), candidate.embedding.size());
  }
  return bytes;
}

std::optional<Regions> decode_regions(ByteView bytes, std::size_t embedding_length) {
  RegionsHeader header{};
  if (!consume_values(bytes, &header) || header.face_count > kMaxFaceCount ||
      header.candidate_count > (embedding_length > 0 ? kMaxCandidateCount : 0)) {
    return std::nullopt;
  }
  Regions regions{.faces = std::vector<Box>(header.face_count),
                  .candidates = std::vector(header.candidate_count,
                                            FaceDescription{.embedding = Embedding(embedding_length)}),
                  .is_truncated = header.face_count == kMaxFaceCount};
  const auto consume_candidate = [&](FaceDescription& candidate) {
    return consume_box(bytes, candidate.face) && consume_box(bytes, candidate.outline) &&
           consume_values(bytes, candidate.embedding.data(), embedding_length) &&
           std::ranges::count(regions.faces, candidate.face) > 0 && is_outline_on_face(candidate) &&
           std::ranges::all_of(candidate.embedding, [](float value) { return std::isfinite(value); });
  };
  const bool is_valid =
      std::ranges::all_of(regions.faces, [&](Box& face) { return consume_box(bytes, face); }) &&
      std::ranges::all_of(regions.candidates, consume_candidate) && bytes.empty();
  return is_valid ? std::optional(std::move(regions)) : std::nullopt;
}

std::optional<std::size_t> find_covering_face(const Regions& regions, const Box& face) {
  const auto match = std::ranges::find_if(regions.faces, [&](const Box& box) {
    return compute_overlap(box, face) >= kMinCoveringOverlap && contains_box(get_head_box(box), face);
  });
  return match == regions.faces.end() ? std::nullopt
                                      : std::optional<std::size_t>(match - regions.faces.begin());
}

}  // namespace privacy_relay
