// A detector plugin with dlib's HOG detector, whose model is part of the library, and optional recognition.
#include <dlib/image_processing/frontal_face_detector.h>

#include <cstdio>
#include <optional>

#include "dlib_detector/face_recognizer.h"
#include "dlib_detector/luma_image.h"

namespace privacy_relay {
namespace {

// dlib balances both kinds of error at 0.6. Here a false match is a leak, and a miss only hides the creator.
constexpr float kMatchDistance = 0.5F;

struct Instance {
  dlib::frontal_face_detector detector = dlib::get_frontal_face_detector();
  std::optional<FaceRecognizer> recognizer;
};

void* create_instance(const char* model_directory, PrivacyRelayModelInfo* info, char* error,
                      std::size_t error_size) try {
  auto instance = std::make_unique<Instance>();
  *info = {.version = "dlib-hog/1"};
  if (*model_directory != '\0') {
    instance->recognizer.emplace(model_directory);
    *info = {"dlib-hog-resnet/1", FaceRecognizer::kEmbeddingLength, kMatchDistance};
  }
  return instance.release();
} catch (const std::exception& exception) {
  std::snprintf(error, error_size, "%s", exception.what());
  return nullptr;
}

void destroy_instance(void* instance) {
  delete static_cast<Instance*>(instance);
}

std::int32_t detect_faces(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox* boxes,
                          std::int32_t capacity) try {
  std::int32_t face_count = 0;
  for (const dlib::rectangle& face : static_cast<Instance*>(instance)->detector(copy_luma_image(picture))) {
    if (face_count < capacity) {
      boxes[face_count] = {static_cast<std::int32_t>(face.left()), static_cast<std::int32_t>(face.top()),
                           static_cast<std::int32_t>(face.width()), static_cast<std::int32_t>(face.height())};
    }
    ++face_count;
  }
  return face_count;
} catch (const std::exception&) {
  return -1;
}

bool compute_embedding(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox box, float* embedding,
                       PrivacyRelayBox* outline) try {
  *outline = static_cast<Instance*>(instance)->recognizer.value().compute_embedding(picture, box, embedding);
  return true;
} catch (const std::exception&) {
  return false;
}

constexpr PrivacyRelayDetector kDetector = {.abi_version = PRIVACY_RELAY_DETECTOR_ABI_VERSION,
                                            .create_instance = create_instance,
                                            .destroy_instance = destroy_instance,
                                            .detect_faces = detect_faces,
                                            .compute_embedding = compute_embedding};

}  // namespace
}  // namespace privacy_relay

const PrivacyRelayDetector* privacy_relay_get_detector() {
  return &privacy_relay::kDetector;
}
