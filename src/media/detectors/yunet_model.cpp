#include "media/detectors/yunet_model.h"

#include "media/detectors/onnx_graph.h"

namespace privacy_relay {

YunetModel read_yunet_model(const std::filesystem::path& model_directory) {
  const std::map<std::string, Layer::Kind> kinds = {{"Conv", Layer::Kind::kConvolution},
                                                    {"MaxPool", Layer::Kind::kMaxPool},
                                                    {"Add", Layer::Kind::kAdd},
                                                    {"Resize", Layer::Kind::kUpsample}};
  const onnx::GraphProto graph = read_graph(model_directory, kYunetFile);
  YunetModel model{.tensor_indices = {{"input", 0}}};
  for (const onnx::NodeProto& node : graph.node()) {
    if (node.input().empty() || !model.tensor_indices.contains(node.input(0))) {
      continue;
    }
    std::size_t tensor_index = model.tensor_indices[node.input(0)];
    if (const auto kind = kinds.find(node.op_type()); kind != kinds.end()) {
      Layer layer = create_layer(node, kind->second, tensor_index);
      if (layer.kind == Layer::Kind::kConvolution) {
        layer.weights = get_initializer(graph, node.input(1));
        layer.biases = get_initializer(graph, node.input(2));
      } else if (layer.kind == Layer::Kind::kAdd) {
        layer.inputs.push_back(model.tensor_indices.at(node.input(1)));
      }
      model.layers.push_back(std::move(layer));
      tensor_index = model.layers.size();
    } else if (node.op_type() == "Relu") {
      model.layers.at(tensor_index - 1).has_relu = true;
    }
    model.tensor_indices[node.output(0)] = tensor_index;
  }
  return model;
}

}  // namespace privacy_relay
