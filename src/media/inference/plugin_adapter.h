#pragma once

#include <algorithm>
#include <cstdio>
#include <dnnl.hpp>
#include <exception>
#include <vector>

#include "content/detect/detector_plugin.h"

namespace privacy_relay {

// The C interface of a class whose methods throw on failure.
template <typename Instance>
struct PluginAdapter {
  static void* create_instance(const char* model_directory, PrivacyRelayModelInfo* info, char* error,
                               std::size_t error_size) try {
    return new Instance(model_directory, *info);
  } catch (const std::bad_alloc&) {
    std::snprintf(error, error_size, "out of memory");
    return nullptr;
  } catch (const dnnl::error& exception) {
    std::snprintf(error, error_size, "oneDNN %s%s", exception.what(),
                  exception.status == dnnl_out_of_memory ? ": out of memory" : "");
    return nullptr;
  } catch (const std::exception& exception) {
    std::snprintf(error, error_size, "%s", exception.what());
    return nullptr;
  }

  static void destroy_instance(void* instance) { delete static_cast<Instance*>(instance); }

  static std::int32_t detect_faces(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox* boxes,
                                   std::int32_t capacity) try {
    const std::vector<PrivacyRelayBox> faces = static_cast<Instance*>(instance)->detect_faces(picture);
    const auto face_count = static_cast<std::int32_t>(faces.size());
    std::copy_n(faces.begin(), std::min(face_count, capacity), boxes);
    return face_count;
  } catch (const std::exception&) {
    return -1;
  }

  static bool compute_embedding(void* instance, PrivacyRelayPicture picture, PrivacyRelayBox box,
                                float* embedding, PrivacyRelayBox* outline) try {
    *outline = static_cast<Instance*>(instance)->compute_embedding(picture, box, embedding);
    return true;
  } catch (const std::exception&) {
    return false;
  }

  static constexpr PrivacyRelayDetector kDetector = {PRIVACY_RELAY_DETECTOR_ABI_VERSION, create_instance,
                                                     destroy_instance, detect_faces, compute_embedding};
};

}  // namespace privacy_relay
