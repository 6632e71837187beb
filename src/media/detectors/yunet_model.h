#pragma once

#include <array>
#include <filesystem>

#include "media/inference/streamed_network.h"

namespace privacy_relay {

inline constexpr std::array kYunetStrides = {8, 16, 32};

// The channels of one cell of an output, which predicts one face. Positions are in units of the output's
// stride, relative to that cell.
struct YunetCell {
  float class_logit;
  float object_logit;
  std::array<float, 2> center;
  std::array<float, 2> log_size;
  std::array<std::array<float, 2>, 5> landmarks;
};

struct YunetModel {
  PackedModel network;  // Its input is RGB.
  std::array<std::size_t, kYunetStrides.size()> output_tensors;
};

// Throws as read_graph() does.
[[nodiscard]] YunetModel read_yunet_model(const std::filesystem::path& model_directory);

}  // namespace privacy_relay
