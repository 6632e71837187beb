#pragma once

#include <filesystem>

#include "media/inference/streamed_network.h"

namespace privacy_relay {

inline constexpr int kSfaceInputSide = 112;

// The input is RGB. The last layer's output is the embedding, of any norm. Throws as read_graph() does.
[[nodiscard]] PackedModel read_sface_model(const std::filesystem::path& model_directory);

}  // namespace privacy_relay
