// The cost of the same work without a cluster: one process decodes, detects once, masks and encodes, as an
// ffmpeg filter would. It has no decoys, no second worker and no deadline. Usage: video_single_process INPUT
// OUTPUT MODEL_DIRECTORY PHOTOGRAPH DETECTOR
#include "content/detect/regions.h"
#include "content/picture/drawing.h"
#include "content/picture/mask.h"
#include "media/codec/decoder.h"
#include "media/codec/encoder.h"

namespace privacy_relay {
namespace {

Mask find_mask(Detector& detector, const Buffer& picture, const std::string& reference) {
  const PictureView input = view_picture(picture.view());
  const PictureSize size = limit_picture_size(input.get_size(), 360);
  const Buffer scene =
      create_picture({.size = size}, [&](const MutablePictureView& output) { scale_picture(input, output); });
  Regions regions{.faces = detector.detect_faces(scene.view()).value()};
  for (const Box& face : std::span(regions.faces).first(std::min(regions.faces.size(), kMaxCandidateCount))) {
    regions.candidates.push_back(detector.describe_face(scene.view(), face).value());
  }
  const auto creator = identify_creator(detector.get_model(), regions, reference, view_picture(scene.view()));
  return creator ? Mask{.shown_faces = {{creator->outline}}} : Mask{};
}

void process_video(const std::vector<std::string>& arguments) {
  Detector detector(Detector::load_plugin(arguments.at(4)), arguments.at(2));
  std::string reference;
  decode_video({"file:" + arguments.at(3), 1080, 1}, [&](const Buffer& photograph) {
    reference = encode_reference(detector.get_model(), {detector.enroll_face(photograph.view())});
  });
  std::optional<Encoder> encoder;
  decode_video({"file:" + arguments.at(0), 720, 30}, [&](const Buffer& picture) {
    if (!encoder) {
      encoder.emplace("file:" + arguments.at(1), parse_picture_header(picture.view()).value());
    }
    encoder->encode_picture(apply_mask(picture.view(), find_mask(detector, picture, reference)).view());
  });
  encoder.value().finish();
}

}  // namespace
}  // namespace privacy_relay

int main(int argument_count, char** arguments) {
  av_log_set_level(AV_LOG_ERROR);
  privacy_relay::process_video({arguments + 1, arguments + argument_count});
}
