#pragma once

#include <filesystem>
#include <memory>

#include "detect/detector_plugin.h"

namespace privacy_relay {

// dlib's landmark predictor and ResNet. Their types stay in one translation unit, which is slow to compile.
class FaceRecognizer {
 public:
  static constexpr std::uint32_t kEmbeddingLength = 128;

  // Throws std::exception if a model file is missing or invalid.
  explicit FaceRecognizer(const std::filesystem::path& model_directory);
  ~FaceRecognizer();

  // Writes kEmbeddingLength values, and returns the outline of the face.
  PrivacyRelayBox compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding);

 private:
  struct Models;

  std::unique_ptr<Models> models_;
};

}  // namespace privacy_relay
