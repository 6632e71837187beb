#pragma once

#include <onnx/onnx_pb.h>

#include <filesystem>

#include "foundation/base/model_files.h"
#include "media/inference/network.h"

namespace privacy_relay {

// Throws std::runtime_error unless `file` is in `model_directory` and has its SHA-256.
[[nodiscard]] onnx::GraphProto read_graph(const std::filesystem::path& model_directory,
                                          const ModelFile& file);

// Requires that `graph` has the initializer `name`, of type float.
[[nodiscard]] std::vector<float> get_initializer(const onnx::GraphProto& graph, const std::string& name);

// Returns a layer with the window, stride, padding and groups of `node`, which are equal in both directions.
[[nodiscard]] Layer create_layer(const onnx::NodeProto& node, Layer::Kind kind, std::size_t input);

}  // namespace privacy_relay
