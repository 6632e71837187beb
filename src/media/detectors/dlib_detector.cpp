// A detector plugin with dlib's HOG detector, whose model is part of the library, and optional recognition.
#include <dlib/image_processing/frontal_face_detector.h>

#include <optional>

#include "media/inference/face_recognizer.h"
#include "media/inference/plugin_adapter.h"

namespace privacy_relay {
namespace {

class DlibDetector {
 public:
  DlibDetector(const std::filesystem::path& model_directory, PrivacyRelayModelInfo& info) {
    info = {.version = "dlib-hog/1"};
    if (!model_directory.empty()) {
      recognizer_.emplace(model_directory);
      info = kDlibModelInfo;
    }
  }

  std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture) {
    dlib::matrix<std::uint8_t> luma(picture.height, picture.width);
    std::copy_n(picture.y, luma.size(), luma.begin());
    std::vector<PrivacyRelayBox> boxes;
    for (const dlib::rectangle& face : detector_(luma)) {
      boxes.push_back(to_plugin_box(face));
    }
    return boxes;
  }

  PrivacyRelayBox compute_embedding(PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding) {
    const dlib::drectangle face(box.left, box.top, box.left + box.width - 1, box.top + box.height - 1);
    return recognizer_.value().compute_embedding(convert_to_rgb(picture), face, 0, embedding);
  }

 private:
  dlib::frontal_face_detector detector_ = dlib::get_frontal_face_detector();
  std::optional<FaceRecognizer> recognizer_;
};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::PluginAdapter<privacy_relay::DlibDetector>::kDetector;
}
