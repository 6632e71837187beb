#pragma once

#include <dlib/image_processing/shape_predictor.h>
#include <dlib/image_transforms.h>

#include "content/detect/detector_plugin.h"
#include "media/inference/resnet_model.h"

namespace privacy_relay {

using ColorImage = dlib::matrix<dlib::rgb_pixel>;

[[nodiscard]] ColorImage convert_to_rgb(PrivacyRelayPicture picture);
// Like dlib::extract_image_chip(), but faster and without its low-pass filter, whose time grows with `area`.
// Requires that `image` has at least 2 x 2 pixels.
[[nodiscard]] ColorImage sample_area(const ColorImage& image, const dlib::chip_details& area);
[[nodiscard]] PrivacyRelayBox to_plugin_box(const dlib::drectangle& box);  // At least 1 x 1.

// dlib's landmark predictor, and its ResNet on oneDNN.
class FaceRecognizer {
 public:
  // dlib balances both kinds of error at 0.6. Here a false match is a leak, and a miss only hides the
  // creator. journal/real-footage.md has the measured curve.
  static constexpr float kMatchDistance = 0.45F;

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
