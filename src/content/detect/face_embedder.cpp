#include "content/detect/face_embedder.h"

#include "content/detect/builtin_models.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

auto create_model_predicate(RecognitionModelId model_id) {
  return [model_id](const Detector& detector) {
    return detector.get_model().get_id() == model_id && detector.get_model().embedding_length > 0;
  };
}

}  // namespace

FaceEmbedder::FaceEmbedder(const PrivacyRelayDetector& plugin, const std::filesystem::path& model_directory) {
  detectors_.emplace_back(plugin, model_directory);
  if (has_model(get_sface_model().get_id()) && exists(model_directory / kDlibRecognitionFileName)) {
    detectors_.emplace_back(Detector::load_plugin("yunet"), model_directory);
  }
  // A detector's first call is several times slower.
  const Buffer picture =
      create_picture({.size = {80, 80}}, [](const MutablePictureView& view) { fill_picture(view, kGray); });
  for (const Detector& detector : detectors_) {
    std::ignore = embed_face(picture.view(), {0, 0, 80, 80}, detector.get_model().get_id());
  }
}

bool FaceEmbedder::has_model(RecognitionModelId model_id) const {
  return std::ranges::any_of(detectors_, create_model_predicate(model_id));
}

std::optional<FaceDescription> FaceEmbedder::embed_face(ByteView picture, const Box& face,
                                                        RecognitionModelId model_id) {
  const auto detector = std::ranges::find_if(detectors_, create_model_predicate(model_id));
  return detector == detectors_.end() ? std::nullopt : detector->describe_face(picture, face);
}

}  // namespace privacy_relay
