#pragma once

#include <filesystem>

#include "media/inference/network.h"

namespace privacy_relay {

inline constexpr int kResnetInputSide = 150;
inline constexpr std::uint32_t kResnetEmbeddingLength = 128;

// Reads dlib_face_recognition_resnet_model_v1.dat. The last layer's output is the embedding. Throws
// std::exception if the file is missing or invalid.
[[nodiscard]] std::vector<Layer> read_resnet_model(const std::filesystem::path& path);

}  // namespace privacy_relay
