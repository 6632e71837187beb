#include "content/detect/region_history.h"

#include <functional>
#include <utility>

namespace privacy_relay {
namespace {

// At the most pictures that one event loop can mask, this takes several seconds.
constexpr std::size_t kPicturesPerGeneration = 16'384;
// For each stream. It exceeds kHeldPictureCount by the pictures of a long burst.
constexpr std::size_t kMaxPictureCount = 256;
// Of two boxes of one face: in successive pictures, and from two workers for one picture.
constexpr double kMinTrackOverlap = 0.5;
constexpr double kMinDuplicateOverlap = 0.8;
// The recognizer matches some blends of two faces, but with less than this share of one face's own
// similarity. journal/dissolves.md has the measurements of these constants.
constexpr float kMinSimilarityRatio = 0.85F;
// A lower similarity that has changed by less for kHeldPictureCount pictures is from a new pose or light.
constexpr float kMaxRestingChange = 0.05F;
// A narrower face can be dissimilar for lack of detail alone.
constexpr int kMinDissimilarFaceWidth = 48;

const ShownFace* find_person(const std::vector<ShownFace>& faces, std::uint64_t person_key) {
  const auto face = std::ranges::find(faces, person_key, &ShownFace::person_key);
  return face != faces.end() ? &*face : nullptr;
}

}  // namespace

RegionHistory::Pictures& RegionHistory::get_pictures(StreamId stream) {
  current_generation_.insert(previous_generation_.extract(stream));
  return current_generation_[stream];
}

auto RegionHistory::find_held_pictures(StreamId stream, SequenceNumber sequence)
    -> std::pair<Pictures::iterator, Pictures::iterator> {
  Pictures& pictures = get_pictures(stream);
  const SequenceNumber first{to_integer(sequence) - std::min(to_integer(sequence), kHeldPictureCount)};
  const auto range = std::pair(pictures.lower_bound(first), pictures.upper_bound(sequence));
  for (auto [entry, end] = range; entry != end; ++entry) {
    if (entry->second.state == State::kPending && entry->second.pending_token.expired()) {
      entry->second.state = State::kAbandoned;
    }
  }
  return range;
}

std::shared_ptr<void> RegionHistory::expect_boxes(StreamId stream, SequenceNumber sequence) {
  if (++picture_count_ % kPicturesPerGeneration == 0) {
    previous_generation_ = std::exchange(current_generation_, {});
  }
  Pictures& pictures = get_pictures(stream);
  auto token = std::make_shared<bool>();
  Picture& picture = pictures[sequence];
  picture.state = State::kPending;
  picture.pending_token = token;
  while (pictures.size() > kMaxPictureCount) {
    pictures.erase(pictures.begin());
  }
  return token;
}

void RegionHistory::record_mask(StreamId stream, SequenceNumber sequence, PictureSize size,
                                const FrameMask& frame, bool is_confirmed) {
  Picture& picture = get_pictures(stream)[sequence];
  picture.state = is_confirmed ? State::kConfirmed : picture.state;
  picture.boxes = {size,
                   frame.mask.hidden_boxes,
                   frame.mask.strangers,
                   frame.mask.shown_faces,
                   frame.dissimilar_faces,
                   frame.face_version,
                   frame.has_all_covers};
  picture.has_quorum = true;
}

void RegionHistory::record_first_faces(StreamId stream, SequenceNumber sequence, PictureSize size,
                                       std::vector<Box> faces) {
  if (Picture& picture = get_pictures(stream)[sequence]; !picture.has_quorum) {
    picture.boxes = {.size = size, .strangers = std::move(faces)};
  }
}

bool RegionHistory::has_pending_picture(StreamId stream, SequenceNumber sequence) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  return std::any_of(begin, end, [](const auto& entry) { return entry.second.state == State::kPending; });
}

void RegionHistory::abandon_pending_pictures(StreamId stream, SequenceNumber sequence) {
  for (auto [entry, end] = find_held_pictures(stream, sequence); entry != end; ++entry) {
    if (entry->second.state == State::kPending) {
      entry->second.state = State::kAbandoned;
    }
  }
}

Mask RegionHistory::add_held_regions(StreamId stream, SequenceNumber sequence, PictureSize size,
                                     const FrameMask& frame) {
  Mask mask = frame.mask;
  if (has_unknown_strangers(stream, sequence)) {
    mask.shown_faces.clear();
  }
  std::erase_if(mask.shown_faces, [&](const ShownFace& shown) {
    const bool is_hidden = !is_match_steady(stream, sequence, size, frame.face_version, shown);
    if (is_hidden) {
      mask.strangers.push_back(shown.face);
    }
    return is_hidden;
  });
  // The caller has waited for them if this picture depends on them.
  if (frame.has_all_covers || !frame.mask.shown_faces.empty()) {
    abandon_pending_pictures(stream, sequence);
  }
  for (ShownFace& shown : mask.shown_faces) {
    shown.held_strangers = list_held_strangers(stream, sequence, size, frame.mask, shown);
  }
  std::optional<std::vector<Box>> held_boxes =
      mask.shows_scene ? list_held_boxes(stream, sequence, size) : std::nullopt;
  mask.shows_scene = held_boxes.has_value();
  mask.hidden_boxes = std::move(held_boxes).value_or(std::vector<Box>());
  return mask;
}

std::optional<std::vector<Box>> RegionHistory::list_held_boxes(StreamId stream, SequenceNumber sequence,
                                                               PictureSize size) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  if (std::distance(begin, end) != kHeldPictureCount + 1) {
    return std::nullopt;
  }
  std::vector<Box> held_boxes;
  for (auto entry = begin; entry != end; ++entry) {
    const std::optional<PictureBoxes>& boxes = entry->second.boxes;
    if (entry->second.state != State::kConfirmed || !boxes || !boxes->has_all_covers) {
      return std::nullopt;
    }
    for (const Box& cover : boxes->covers) {
      held_boxes.push_back(scale_box(cover, boxes->size, size));
    }
  }
  return held_boxes;
}

std::vector<Box> RegionHistory::list_held_strangers(StreamId stream, SequenceNumber sequence,
                                                    PictureSize size, const Mask& frame,
                                                    const ShownFace& shown) {
  std::vector<Box> held_boxes;
  // Backward, so that each picture is compared with the person's next known position.
  Box next_face = shown.face;
  for (auto [begin, entry] = find_held_pictures(stream, sequence); entry != begin;) {
    const std::optional<PictureBoxes>& boxes = (--entry)->second.boxes;
    if (!boxes) {
      continue;
    }
    std::vector<Box> strangers = boxes->strangers;
    // A person who is no longer shown may have been revoked.
    for (const ShownFace& other : boxes->shown_faces) {
      if (find_person(frame.shown_faces, other.person_key) == nullptr) {
        strangers.push_back(other.face);
      }
    }
    if (const ShownFace* earlier = find_person(boxes->shown_faces, shown.person_key)) {
      next_face = scale_box(earlier->face, boxes->size, size);
      // Holding a stranger who was not in front would hide a person who moves to where that stranger was.
      std::erase_if(strangers, [&](const Box& face) {
        return 2 * intersect_boxes(face, earlier->outline).get_area() <= face.get_area();
      });
    } else if (!boxes->strangers.empty()) {
      const auto get_overlap = std::bind_front(compute_overlap, scale_box(next_face, size, boxes->size));
      if (const Box own_face = std::ranges::max(boxes->strangers, {}, get_overlap);
          get_overlap(own_face) >= kMinTrackOverlap) {
        std::erase_if(strangers, [&](const Box& face) {
          return compute_overlap(face, own_face) >= kMinDuplicateOverlap;
        });
        next_face = scale_box(own_face, boxes->size, size);
      }
    }
    for (const Box& face : strangers) {
      held_boxes.push_back(scale_box(face, boxes->size, size));
    }
  }
  return held_boxes;
}

bool RegionHistory::is_match_steady(StreamId stream, SequenceNumber sequence, PictureSize size,
                                    FaceVersion face_version, const ShownFace& shown) {
  const Pictures& pictures = get_pictures(stream);
  float max_similarity = shown.similarity;
  bool is_resting = true;
  std::optional<std::uint64_t> lower_age;  // Of the latest picture with a much lower similarity.
  std::optional<std::uint64_t> stranger_age;
  for (std::uint64_t age = 1; age <= std::min(to_integer(sequence), kMatchPictureCount); ++age) {
    const auto entry = pictures.find(SequenceNumber{to_integer(sequence) - age});
    if (entry == pictures.end()) {
      continue;
    }
    const std::optional<PictureBoxes>& boxes = entry->second.boxes;
    if (!boxes || boxes->face_version != face_version) {
      continue;
    }
    const ShownFace* earlier = find_person(boxes->shown_faces, shown.person_key);
    const float similarity = earlier != nullptr ? earlier->similarity : 0;
    max_similarity = std::max(max_similarity, similarity);
    if (age <= kHeldPictureCount && std::abs(similarity / shown.similarity - 1) > kMaxRestingChange) {
      is_resting = false;
    }
    if (!lower_age && similarity < kMinSimilarityRatio * shown.similarity) {
      lower_age = age;
    }
    const auto is_at_same_position = [&](const Box& face) {
      return face.width >= kMinDissimilarFaceWidth &&
             intersect_boxes(scale_box(face, boxes->size, size), shown.outline).get_area() > 0;
    };
    if (!stranger_age && std::ranges::any_of(boxes->dissimilar_faces, is_at_same_position)) {
      stranger_age = age;
    }
  }
  const bool is_falling = !is_resting && shown.similarity < kMinSimilarityRatio * max_similarity;
  // After a cut or an occlusion, the similarity jumps. In a dissolve it rises during all of the time since.
  const bool is_rising = stranger_age && lower_age && 2 * *lower_age <= *stranger_age;
  return !is_falling && !is_rising;
}

bool RegionHistory::has_unknown_strangers(StreamId stream, SequenceNumber sequence) {
  const auto [begin, end] = find_held_pictures(stream, sequence);
  const auto known_count = std::count_if(begin, end, [](const auto& entry) {
    return entry.second.has_quorum || entry.second.state == State::kAbandoned;
  });
  return std::cmp_less_equal(known_count, std::min(to_integer(sequence), kHeldPictureCount));
}

}  // namespace privacy_relay
