#pragma once

#include <map>

#include "media/detectors/yunet_model.h"
#include "media/inference/color_image.h"

namespace privacy_relay {

// The centers of the eyes, the tip of the nose and the corners of the mouth, from the picture's left.
using Landmarks = std::array<dlib::dpoint, 5>;

// A box gets an outline only if its face has this score when it is upright and of a fixed size.
inline constexpr double kMinRecognitionScore = 0.75;

struct Detection {
  dlib::drectangle box;
  double score = 0;
  double roll = 0;  // Clockwise, in radians.
  Landmarks landmarks;
};

// The face detector YuNet, which also finds small, tilted and profile faces.
class Yunet {
 public:
  explicit Yunet(const std::filesystem::path& model_directory);

  [[nodiscard]] std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture);
  // Returns the score, roll and landmarks, in `image`, of the face at the center of the square `area`, which
  // has twice its size. The score is 0 if there is none.
  [[nodiscard]] Detection detect_central_face(const ColorImage& image, const dlib::drectangle& area);
  // Likewise, but it reads only the copy that `area` describes.
  [[nodiscard]] Detection detect_central_face(const ColorImage& image, const dlib::chip_details& area);

 private:
  [[nodiscard]] StreamedNetwork& get_network(const ColorImage& image);
  [[nodiscard]] std::vector<Detection> run_model(const ColorImage& image);

  std::shared_ptr<const YunetModel> model_;
  std::map<std::pair<int, int>, StreamedNetwork> networks_;  // By input width and height.
};

}  // namespace privacy_relay
