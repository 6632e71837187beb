#pragma once

#include <onnx/onnx_pb.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "foundation/base/model_files.h"
#include "media/inference/layer.h"

namespace privacy_relay {

// Throws std::runtime_error unless `file` is in `model_directory` and has its SHA-256.
[[nodiscard]] onnx::GraphProto read_graph(const std::filesystem::path& model_directory,
                                          const ModelFile& file);

// Requires that `graph` has the initializer `name`, of type float.
[[nodiscard]] std::vector<float> get_initializer(const onnx::GraphProto& graph, const std::string& name);

// Returns a layer with the window, stride, padding and groups of `node`, which are equal in both directions.
[[nodiscard]] Layer create_layer(const onnx::NodeProto& node, Layer::Kind kind, std::size_t input);

// Returns the result of ReadModel(), which all detectors of this process share while any of them uses it.
template <auto ReadModel>
[[nodiscard]] auto share_model(const std::filesystem::path& model_directory) {
  using Model = const decltype(ReadModel(model_directory));
  static std::mutex mutex;
  static std::map<std::filesystem::path, std::weak_ptr<Model>> models;
  const std::lock_guard lock(mutex);
  std::shared_ptr<Model> model = models[model_directory].lock();
  if (!model) {
    models[model_directory] = model = std::make_shared<Model>(ReadModel(model_directory));
  }
  return model;
}

}  // namespace privacy_relay
