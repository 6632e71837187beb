#pragma once

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <dnnl.hpp>
#include <exception>
#include <vector>

#include "content/detect/detector_plugin.h"

namespace privacy_relay {

[[nodiscard]] inline const char* describe_failure(const std::exception& exception) {
  const auto* dnnl_error = dynamic_cast<const dnnl::error*>(&exception);
  const bool lacks_memory = dnnl_error != nullptr
                                ? dnnl_error->status == dnnl_out_of_memory
                                : dynamic_cast<const std::bad_alloc*>(&exception) != nullptr;
  return lacks_memory ? "out of memory" : exception.what();
}

// The C interface has no message for a failed picture. Only the first is printed, because the write can
// block.
inline void report_failure(const std::exception& exception) {
  static std::atomic_flag has_reported;
  if (!has_reported.test_and_set()) {
    std::fprintf(stderr, "the detector has failed on a picture: %s\n", describe_failure(exception));
  }
}

// The C interface of a class whose methods throw on failure.
template <typename Instance>
struct PluginAdapter {
  static void* create_instance(const char* model_directory, PrivacyRelayModelInfo* info, char* error,
                               std::size_t error_size) try {
    return new Instance(model_directory, *info);
  } catch (const std::exception& exception) {
    std::snprintf(error, error_size, "%s", describe_failure(exception));
    return nullptr;
  }

  static void destroy_instance(void* instance) { delete static_cast<Instance*>(instance); }

  static std::int32_t detect_faces(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox* boxes,
                                   std::int32_t capacity) try {
    const std::vector<PrivacyRelayBox> faces = static_cast<Instance*>(instance)->detect_faces(picture);
    const auto face_count = static_cast<std::int32_t>(faces.size());
    std::copy_n(faces.begin(), std::min(face_count, capacity), boxes);
    return face_count;
  } catch (const std::exception& exception) {
    report_failure(exception);
    return -1;
  }

  static bool compute_embedding(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox box,
                                float* embedding, PrivacyRelayBox* outline) try {
    *outline = static_cast<Instance*>(instance)->compute_embedding(picture, box, embedding);
    return true;
  } catch (const std::exception& exception) {
    report_failure(exception);
    return false;
  }

  static constexpr PrivacyRelayDetector kDetector = {PRIVACY_RELAY_DETECTOR_ABI_VERSION, create_instance,
                                                     destroy_instance, detect_faces, compute_embedding};
};

}  // namespace privacy_relay
