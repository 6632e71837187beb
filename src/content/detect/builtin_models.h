// The recognition models of the built-in detectors. docs/results/video-accuracy.md has their error rates.
#pragma once

#include <string_view>

#include "content/detect/detector_plugin.h"

namespace privacy_relay {

// Its embeddings have a norm of 1. journal/small-and-dim-faces.md explains the match distance.
inline constexpr PrivacyRelayModelInfo kSfaceModelInfo = {"sface/2+yunet/1", 128, 1.017F};
// dlib balances both kinds of error at 0.6. Here a false match is a leak, and a miss only hides the creator.
inline constexpr PrivacyRelayModelInfo kDlibModelInfo = {"dlib-hog-resnet/1", 128, 0.45F};

inline constexpr std::string_view kDlibRecognitionFileName = "dlib_face_recognition_resnet_model_v1.dat";

}  // namespace privacy_relay
