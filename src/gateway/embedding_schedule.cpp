#include "gateway/embedding_schedule.h"

#include "foundation/base/types.h"

namespace privacy_relay::gateway {
namespace {

// A face that was shown gets an embedding in every picture for this long, so that it returns at once.
constexpr auto kShownFaceRetention = 1s;
// Between the embeddings of other faces, while one is shown and while none is.
constexpr auto kSurveyPeriod = 250ms;
constexpr auto kSearchPeriod = 60ms;
// Two faces that match one person hide each other, so both need an embedding in every picture.
constexpr float kSimilarDistanceRatio = 1.15F;

}  // namespace

void EmbeddingSchedule::start_picture(Timestamp timestamp, std::span<const Box> shown_faces) {
  timestamp_ = timestamp;
  std::erase_if(shown_faces_,
                [&](const Entry& entry) { return timestamp - entry.timestamp > kShownFaceRetention; });
  for (const Box& face : shown_faces) {
    shown_faces_.push_back({timestamp, face});
  }
  if (!survey_time_ || has_similar_faces_ ||
      timestamp - *survey_time_ >= (shown_faces_.empty() ? kSearchPeriod : kSurveyPeriod)) {
    survey_time_ = timestamp;
  }
}

bool EmbeddingSchedule::needs_embedding(const Box& face) const {
  return survey_time_ == timestamp_ || std::ranges::any_of(shown_faces_, [&](const Entry& entry) {
           return intersect_boxes(entry.face, face).get_area() > 0;
         });
}

void EmbeddingSchedule::finish_picture(const FaceModel& model, std::span<const FaceDescription> candidates) {
  has_similar_faces_ = false;
  for (std::size_t index = 1; index < candidates.size(); ++index) {
    has_similar_faces_ |= std::ranges::any_of(candidates.first(index), [&](const FaceDescription& other) {
      return model.compute_distance(candidates[index].embedding, {&other.embedding, 1}) <
             kSimilarDistanceRatio * model.match_distance;
    });
  }
}

}  // namespace privacy_relay::gateway
