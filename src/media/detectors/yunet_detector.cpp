// A detector plugin with YuNet and dlib's recognition.
#include "media/detectors/yunet.h"
#include "media/inference/face_recognizer.h"
#include "media/inference/plugin_adapter.h"

namespace privacy_relay {
namespace {

class YunetDetector {
 public:
  YunetDetector(const std::filesystem::path& model_directory, PrivacyRelayModelInfo& info)
      : yunet_(model_directory), recognizer_(model_directory) {
    info = kDlibModelInfo;
    info.version = "dlib-hog-resnet/1+yunet/1";
  }

  std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture) {
    return yunet_.detect_faces(picture);
  }

  PrivacyRelayBox compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding) {
    const ColorImage image = convert_to_rgb(picture);
    const double side = std::sqrt(box.width * box.height);
    const dlib::dpoint center(box.left + box.width / 2.0, box.top + box.height / 2.0);
    const Detection face =
        yunet_.detect_central_face(image, dlib::centered_drect(center, 2 * side, 2 * side));
    // YuNet's box includes the forehead, and the recognizer's does not.
    const dlib::dpoint offset = dlib::dpoint(-std::sin(face.roll), std::cos(face.roll)) * (0.08 * side);
    const PrivacyRelayBox outline = recognizer_.compute_embedding(
        image, dlib::centered_drect(center + offset, side, side), face.roll, embedding);
    return face.score >= kMinRecognitionScore ? outline : PrivacyRelayBox{};
  }

 private:
  Yunet yunet_;
  FaceRecognizer recognizer_;
};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::PluginAdapter<privacy_relay::YunetDetector>::kDetector;
}
