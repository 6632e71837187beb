#include "media/inference/face_recognizer.h"

namespace privacy_relay {
namespace {

constexpr double kChipPadding = 0.25;
constexpr std::array<float, 3> kMeanColor = {122.782F, 117.001F, 104.298F};  // Of the ResNet's training data.

// Landmarks 0 and 2 are the outer corners of the eyes, and 4 is the base of the nose. The ellipse reaches
// from the forehead to the chin and stays inside the cheeks, so that it excludes a person behind this one.
PrivacyRelayBox compute_outline(const dlib::full_object_detection& landmarks) {
  const dlib::dpoint eye_center = dlib::dpoint(landmarks.part(0) + landmarks.part(2)) / 2;
  const dlib::dpoint eye_line = landmarks.part(0) - landmarks.part(2);
  const dlib::dpoint center = eye_center + (dlib::dpoint(landmarks.part(4)) - eye_center) * 0.5;
  const double width = std::hypot(1.45 * eye_line.x(), 2.0 * eye_line.y());
  const double height = std::hypot(2.0 * eye_line.x(), 1.45 * eye_line.y());
  return to_plugin_box(dlib::centered_drect(center, width, height));
}

}  // namespace

FaceRecognizer::FaceRecognizer(const std::filesystem::path& model_directory)
    : network_(read_resnet_model(model_directory / kDlibRecognitionFileName), kResnetInputSide,
               kResnetInputSide) {
  dlib::deserialize(model_directory / "shape_predictor_5_face_landmarks.dat") >> landmark_predictor_;
}

// The predictor was trained on upright faces, so it reads a copy that is rotated by -roll.
dlib::full_object_detection FaceRecognizer::find_landmarks(const ColorImage& image,
                                                           const dlib::drectangle& face, double roll) const {
  constexpr int kSide = 160;
  const dlib::chip_details area(face * 2, dlib::chip_dims(kSide, kSide), roll);
  const ColorImage upright = sample_area(image, area);
  dlib::full_object_detection landmarks =
      landmark_predictor_(upright, dlib::shrink_rect(dlib::get_rect(upright), kSide / 4));
  const dlib::point_transform_affine map_to_image = dlib::inv(dlib::get_mapping_to_chip(area));
  for (std::size_t index = 0; index < landmarks.num_parts(); ++index) {
    landmarks.part(index) = map_to_image(landmarks.part(index));
  }
  return landmarks;
}

PrivacyRelayBox FaceRecognizer::compute_embedding(const ColorImage& image, const dlib::drectangle& face,
                                                  double roll, float* embedding) {
  const dlib::full_object_detection landmarks = find_landmarks(image, face, roll);
  ColorImage chip;
  dlib::extract_image_chip(image, dlib::get_face_chip_details(landmarks, kResnetInputSide, kChipPadding),
                           chip);
  auto input = network_.get_tensor(0).get_values().begin();
  for (const dlib::rgb_pixel& pixel : chip) {
    *input++ = (static_cast<float>(pixel.red) - kMeanColor[0]) / 256;
    *input++ = (static_cast<float>(pixel.green) - kMeanColor[1]) / 256;
    *input++ = (static_cast<float>(pixel.blue) - kMeanColor[2]) / 256;
  }
  network_.run();
  std::ranges::copy(network_.get_last_tensor().get_values(), embedding);
  return compute_outline(landmarks);
}

}  // namespace privacy_relay
