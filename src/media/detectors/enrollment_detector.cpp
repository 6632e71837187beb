// A detector plugin with dlib's MMOD network, which finds the profiles and partial faces that HOG misses. It
// takes about a second for each picture, so only `face register` uses it.
#include <dlib/dnn.h>

#include <filesystem>

#include "media/inference/color_image.h"
#include "media/inference/plugin_adapter.h"

namespace privacy_relay {
namespace {

// The layers of mmod_human_face_detector.dat, from the output to the input.
template <int FilterCount, int Stride, typename Input>
using Block = dlib::relu<dlib::affine<dlib::con<FilterCount, 5, 5, Stride, Stride, Input>>>;
using Stem = Block<32, 2, Block<32, 2, Block<16, 2, dlib::input_rgb_image_pyramid<dlib::pyramid_down<6>>>>>;
using Mmod = dlib::loss_mmod<dlib::con<1, 9, 9, 1, 1, Block<45, 1, Block<45, 1, Block<45, 1, Stem>>>>>;

class EnrollmentDetector {
 public:
  EnrollmentDetector(const std::filesystem::path& model_directory, PrivacyRelayModelInfo& info) {
    info = {.version = "dlib-mmod/1"};
    dlib::deserialize(model_directory / "mmod_human_face_detector.dat") >> network_;
  }

  std::vector<PrivacyRelayBox> detect_faces(PrivacyRelayPicture picture) {
    std::vector<PrivacyRelayBox> boxes;
    for (const dlib::mmod_rect& face : network_(convert_to_rgb(picture))) {
      boxes.push_back(to_plugin_box(face.rect));
    }
    return boxes;
  }

  // Never called, because embedding_length is 0.
  static PrivacyRelayBox compute_embedding(PrivacyRelayPicture /*picture*/, PrivacyRelayBox /*box*/,
                                           float* /*embedding*/) {
    return {};
  }

 private:
  Mmod network_;
};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::PluginAdapter<privacy_relay::EnrollmentDetector>::kDetector;
}
