#include "gateway/embedding_schedule.h"

namespace privacy_relay::gateway {
namespace {

using Timestamp = EmbeddingSchedule::Timestamp;

// A similar face is examined in every picture for this long, so that it returns at once. That includes a
// twin, because two faces that match one person hide each other.
constexpr auto kSimilarFaceRetention = 1s;
// Between the examinations of one other face while a similar one is in the picture, and of any two.
constexpr auto kSurveyPeriod = 250ms;
constexpr auto kMinSurveyInterval = 80ms;

bool is_recent(std::optional<Timestamp> time, Timestamp now, Timestamp max_age) {
  return time && now - *time < max_age;
}

bool is_similar(Timestamp now, const FaceTrack& track) {
  return is_recent(track.similar_time, now, kSimilarFaceRetention);
}

}  // namespace

FaceHint create_face_hint(const BoundMask& mask, PictureSize size) {
  FaceHint hint{size, select_candidate_faces(mask.regions.similar_faces), mask.model_id};
  hint.similar_count = hint.faces.size();
  for (const Box& face : select_candidate_faces(mask.regions.mask.strangers)) {
    if (hint.faces.size() < kMaxShownCount &&
        std::ranges::none_of(hint.faces, std::bind_front(is_same_face, face))) {
      hint.faces.push_back(face);
    }
  }
  return hint;
}

void EmbeddingSchedule::apply_hint(const FaceHint& hint, Timestamp now) {
  std::vector<FaceTrack> previous = std::exchange(tracks_, {});
  for (const Box& face : hint.faces) {
    const auto get_overlap = [&](const FaceTrack& track) { return compute_overlap(face, track.face); };
    const auto nearest = std::ranges::max_element(previous, {}, get_overlap);
    FaceTrack& track = tracks_.emplace_back();
    if (nearest != previous.end() && get_overlap(*nearest) > 0) {
      track = std::move(*nearest);
      previous.erase(nearest);
    }
    // A tracker has seen a later picture than the hint.
    track.face = track.tracker ? track.face : face;
    track.similar_time = tracks_.size() <= hint.similar_count ? now : track.similar_time;
  }
  // A face that the detector has lost is still searched for, and so is whoever passes in front of it.
  for (FaceTrack& track : previous) {
    if (tracks_.size() < kMaxShownCount && is_similar(now, track)) {
      tracks_.push_back(std::move(track));
    }
  }
}

std::vector<FaceTrack*> EmbeddingSchedule::select_tracks(Timestamp now) {
  std::vector<FaceTrack*> selected;
  FaceTrack* oldest = nullptr;
  const bool has_similar_face = std::ranges::any_of(tracks_, [&](const FaceTrack& track) {
    return is_recent(track.similar_time, now, kMinSurveyInterval);
  });
  for (FaceTrack& track : tracks_) {
    if (is_similar(now, track)) {
      selected.push_back(&track);
      continue;
    }
    track.tracker.reset();
    track.recent_embeddings.clear();
    oldest = oldest == nullptr || track.selection_time < oldest->selection_time ? &track : oldest;
  }
  if (oldest != nullptr && !(has_similar_face && is_recent(oldest->selection_time, now, kSurveyPeriod)) &&
      !is_recent(survey_time_, now, kMinSurveyInterval)) {
    survey_time_ = now;
    selected.push_back(oldest);
  }
  for (FaceTrack* track : selected) {
    track->selection_time = now;
  }
  return selected;
}

}  // namespace privacy_relay::gateway
