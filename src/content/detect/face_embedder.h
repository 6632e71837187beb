#pragma once

#include "content/detect/detector.h"

namespace privacy_relay {

// Computes embeddings with the model that a creator is registered with. One thread at a time may use it.
class FaceEmbedder {
 public:
  // Beside "sface" it loads dlib's model if `model_directory` has that, for faces that were registered with
  // it. Throws as the constructor of Detector does.
  FaceEmbedder(const PrivacyRelayDetector& plugin, const std::filesystem::path& model_directory);

  // The configured detector, which new registrations use.
  [[nodiscard]] Detector& get_detector() { return detectors_.front(); }
  [[nodiscard]] bool has_model(RecognitionModelId model_id) const;

  // `face` is a box from detect_faces(), scaled to `picture`. The outline of the result is empty if `face`
  // shows nobody recognizable. Returns nullopt if the model is not loaded or fails.
  [[nodiscard]] std::optional<FaceDescription> embed_face(ByteView picture, const Box& face,
                                                          RecognitionModelId model_id);

 private:
  std::vector<Detector> detectors_;
  bool has_reported_missing_model_ = false;
};

}  // namespace privacy_relay
