#pragma once

#include <chrono>
#include <deque>

#include "content/thumbnail/thumbnail.h"
#include "gateway/face_tracker.h"

namespace privacy_relay::gateway {

// Where a mask has faces. It only directs the search: a wrong hint hides the creator.
struct FaceHint {
  PictureSize size;
  std::vector<Box> faces;  // At most kMaxShownCount.
  RecognitionModelId model_id{};
  std::size_t similar_count = 0;  // That many of the first `faces` resemble a registered person.
};

// Selects the faces that resemble a registered person, and then the largest other ones.
[[nodiscard]] FaceHint create_face_hint(const BoundMask& mask, PictureSize size);

// One face in successive pictures, by its position alone. It says nothing about the face's identity.
struct FaceTrack {
  Box face;
  std::optional<std::chrono::microseconds> similar_time;    // Of the latest hint that had it as similar.
  std::optional<std::chrono::microseconds> selection_time;  // Of the latest picture that examined it.
  // Both are empty unless the previous picture has examined the face.
  std::optional<FaceTracker> tracker;
  std::deque<Embedding> recent_embeddings;
};

// Decides which faces of one stream's pictures are worth an embedding. Times are the pictures' timestamps,
// and do not decrease.
class EmbeddingSchedule {
 public:
  using Timestamp = std::chrono::microseconds;

  void apply_hint(const FaceHint& hint, Timestamp now);
  // Call it once for each picture. It omits faces that can wait for a later picture, which only keeps them
  // hidden. The pointers are valid until the next apply_hint().
  [[nodiscard]] std::vector<FaceTrack*> select_tracks(Timestamp now);

 private:
  std::vector<FaceTrack> tracks_;
  std::optional<Timestamp> survey_time_;  // Of the latest picture that examined a face which is not similar.
};

}  // namespace privacy_relay::gateway
