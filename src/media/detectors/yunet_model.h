#pragma once

#include <filesystem>
#include <map>

#include "media/inference/network.h"

namespace privacy_relay {

struct YunetModel {
  std::vector<Layer> layers;
  // By ONNX name. The outputs keep their rows and columns, and lack the final sigmoid.
  std::map<std::string, std::size_t> tensor_indices;
};

// Throws as read_graph() does.
[[nodiscard]] YunetModel read_yunet_model(const std::filesystem::path& model_directory);

}  // namespace privacy_relay
