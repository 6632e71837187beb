#pragma once

#include "content/detect/face_embedder.h"
#include "foundation/config/config.h"
#include "gateway/embedding_schedule.h"

namespace privacy_relay::gateway {

// Turns the pictures of one stream into the frames that the gateway publishes.
class ThumbnailBuilder {
 public:
  // `decoy_secret` must be unpredictable to workers. `embedder` must outlive this object.
  ThumbnailBuilder(FaceEmbedder& embedder, int detection_height, std::uint64_t decoy_secret)
      : embedder_(embedder), detection_height_(detection_height), decoy_secret_(decoy_secret) {}

  // `picture` must be valid. `hints` are of the masks that have arrived since the previous call, in order.
  [[nodiscard]] std::string build_thumbnail(ByteView picture, MaskingPolicy policy,
                                            std::span<const FaceHint> hints);

 private:
  void apply_hints(const PictureHeader& header, std::span<const FaceHint> hints);
  // Sets the candidates of `header`, and under `creator_only` its own_faces. `scene` is the reduced `input`.
  void find_candidates(ByteView input, const PictureView& scene, const FaceModel& model,
                       ThumbnailHeader& header);
  // Gives `track` a tracker with a new embedding of `face`, which is in the pixels of the picture `input`.
  void embed_face(ByteView input, const Box& face, const FaceModel& model, FaceTrack& track);

  FaceEmbedder& embedder_;
  int detection_height_;
  std::uint64_t decoy_secret_;
  std::uint64_t thumbnail_count_ = 0;
  // The schedule's boxes are in a picture of size_, and its embeddings are of model_id_.
  EmbeddingSchedule schedule_;
  PictureSize size_;
  RecognitionModelId model_id_{};
};

}  // namespace privacy_relay::gateway
