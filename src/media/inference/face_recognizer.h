#pragma once

#include <dlib/image_processing/shape_predictor.h>

#include "content/detect/builtin_models.h"
#include "media/inference/color_image.h"
#include "media/inference/resnet_model.h"

namespace privacy_relay {

// dlib's landmark predictor, and its ResNet on oneDNN.
class FaceRecognizer {
 public:
  // Throws std::exception if a model file is missing or invalid.
  explicit FaceRecognizer(const std::filesystem::path& model_directory);

  // Writes kResnetEmbeddingLength values, and returns the outline of the face. `face` is a square from the
  // eyebrows to the chin, and `roll` is the head's clockwise rotation in radians.
  PrivacyRelayBox compute_embedding(const ColorImage& image, const dlib::drectangle& face, double roll,
                                    float* embedding);

 private:
  [[nodiscard]] dlib::full_object_detection find_landmarks(const ColorImage& image,
                                                           const dlib::drectangle& face, double roll) const;

  dlib::shape_predictor landmark_predictor_;
  Network network_;
};

}  // namespace privacy_relay
