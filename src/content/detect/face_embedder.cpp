#include "content/detect/face_embedder.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "content/detect/builtin_models.h"
#include "content/detect/portraits.h"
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
  // A detector's first call is several times slower. Without a face, it may skip its model.
  const Box tile{0, 0, 160, 160};
  const Buffer picture =
      create_picture({.size = {tile.width, tile.height}},
                     [&](const MutablePictureView& view) { draw_portrait(Portrait::kFirst, view, tile); });
  for (Detector& detector : detectors_) {
    if (detector.get_model().embedding_length > 0) {
      std::ignore = detector.describe_face(picture.view(), get_portrait_face(tile));
    }
  }
}

bool FaceEmbedder::has_model(RecognitionModelId model_id) const {
  return std::ranges::any_of(detectors_, create_model_predicate(model_id));
}

std::optional<FaceDescription> FaceEmbedder::embed_face(ByteView picture, const Box& face,
                                                        RecognitionModelId model_id) {
  const auto detector = std::ranges::find_if(detectors_, create_model_predicate(model_id));
  if (detector != detectors_.end()) {
    return detector->describe_face(picture, face);
  }
  if (!std::exchange(has_reported_missing_model_, true)) {
    spdlog::warn(
        "a creator stays hidden, because its face is registered with {}, which is not loaded from "
        "video.model_directory",
        model_id == get_dlib_model().get_id() ? "dlib's recognition model" : "another recognition model");
  }
  return std::nullopt;
}

}  // namespace privacy_relay
