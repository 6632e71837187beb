#include "media/inference/face_recognizer.h"

#include <libyuv/convert_argb.h>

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

PrivacyRelayBox to_plugin_box(const dlib::drectangle& box) {
  const auto round = [](double value) { return static_cast<std::int32_t>(std::lround(value)); };
  return {round(box.left()), round(box.top()), std::max(1, round(box.width())),
          std::max(1, round(box.height()))};
}

ColorImage convert_to_rgb(PrivacyRelayPicture picture) {
  ColorImage image(picture.height, picture.width);
  libyuv::H420ToRAW(picture.y, picture.width, picture.u, picture.width / 2, picture.v, picture.width / 2,
                    &image(0, 0).red, picture.width * 3, picture.width, picture.height);
  return image;
}

// Bilinear interpolation, with positions in units of 1/256 pixel. It repeats the edge pixels, because YuNet
// takes a rotated picture on a black background for a head.
ColorImage sample_area(const ColorImage& image, const dlib::chip_details& area) {
  const dlib::point_transform_affine map_to_image = dlib::inv(dlib::get_mapping_to_chip(area));
  ColorImage chip(static_cast<int>(area.rows), static_cast<int>(area.cols));
  const dlib::dpoint max_position(static_cast<double>(image.nc() * 256 - 257),
                                  static_cast<double>(image.nr() * 256 - 257));
  const dlib::dpoint step = (map_to_image({1, 0}) - map_to_image({0, 0})) * 256;
  for (int row = 0; row < chip.nr(); ++row) {
    dlib::dpoint position = map_to_image(dlib::dpoint(0, row)) * 256;
    for (dlib::rgb_pixel& pixel : std::span(&chip(row, 0), chip.nc())) {
      const auto x = static_cast<int>(std::clamp(position.x(), 0.0, max_position.x()));
      const auto y = static_cast<int>(std::clamp(position.y(), 0.0, max_position.y()));
      position += step;
      const dlib::rgb_pixel* top = &image(y / 256, x / 256);
      const dlib::rgb_pixel* bottom = top + image.nc();
      for (const auto channel : {&dlib::rgb_pixel::red, &dlib::rgb_pixel::green, &dlib::rgb_pixel::blue}) {
        const auto blend = [](int first, int second, int weight) {
          return first * 256 + (second - first) * weight;
        };
        pixel.*channel = blend(blend(top[0].*channel, top[1].*channel, x % 256),
                               blend(bottom[0].*channel, bottom[1].*channel, x % 256), y % 256) >>
                         16;
      }
    }
  }
  return chip;
}

FaceRecognizer::FaceRecognizer(const std::filesystem::path& model_directory)
    : network_(read_resnet_model(model_directory / "dlib_face_recognition_resnet_model_v1.dat"),
               kResnetInputSide, kResnetInputSide) {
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
