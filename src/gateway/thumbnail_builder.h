#pragma once

#include "content/detect/face_embedder.h"
#include "content/thumbnail/thumbnail.h"
#include "foundation/config/config.h"
#include "gateway/embedding_schedule.h"
#include "gateway/face_tracker.h"

namespace privacy_relay::gateway {

// Where the latest mask has faces. It only directs the search: a wrong hint hides the creator.
struct FaceHint {
  PictureSize size;
  std::vector<Box> faces;  // At most kMaxCandidateCount.
  RecognitionModelId model_id{};
  std::size_t shown_count = 0;  // That many of the first `faces` have matched a registered person.
};

// Selects the creator's face, and then the largest other ones.
[[nodiscard]] FaceHint create_face_hint(const BoundMask& mask, PictureSize size);

// Turns the pictures of one stream into the frames that the gateway publishes.
class ThumbnailBuilder {
 public:
  // `decoy_secret` must be unpredictable to workers. `embedder` must outlive this object.
  ThumbnailBuilder(FaceEmbedder& embedder, int detection_height, std::uint64_t decoy_secret)
      : embedder_(embedder), detection_height_(detection_height), decoy_secret_(decoy_secret) {}

  // `picture` must be valid.
  [[nodiscard]] std::string build_thumbnail(ByteView picture, MaskingPolicy policy, const FaceHint& hint);

 private:
  // Afterwards trackers_ has the faces of `hint` that the picture `input` still shows.
  void update_trackers(ByteView input, const FaceHint& hint);
  // Returns the faces of trackers_ that can match, in the pixels of a scene of `scene_size`.
  [[nodiscard]] std::vector<FaceDescription> list_candidates(const FaceModel& model,
                                                             const PictureView& picture,
                                                             PictureSize scene_size) const;
  // Returns the face that is now nearest to `previous_face`, in the pixels of the picture `input`.
  [[nodiscard]] std::optional<FaceDescription> describe_face_near(ByteView input, const Box& previous_face,
                                                                  RecognitionModelId model_id);

  FaceEmbedder& embedder_;
  int detection_height_;
  std::uint64_t decoy_secret_;
  std::uint64_t thumbnail_count_ = 0;
  std::vector<FaceTracker> trackers_;
  EmbeddingSchedule schedule_;
  RecognitionModelId model_id_{};  // Of the trackers' embeddings.
};

}  // namespace privacy_relay::gateway
