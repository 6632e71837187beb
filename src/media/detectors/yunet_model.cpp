#include "media/detectors/yunet_model.h"

#include "media/detectors/onnx_graph.h"

namespace privacy_relay {
namespace {

struct LayerGraph {
  std::vector<Layer> layers;
  // By ONNX name. The outputs keep their rows and columns, and lack the final sigmoid.
  std::map<std::string, std::size_t> tensor_indices;
};

LayerGraph read_layers(const std::filesystem::path& model_directory) {
  const std::map<std::string, Layer::Kind> kinds = {{"Conv", Layer::Kind::kConvolution},
                                                    {"MaxPool", Layer::Kind::kMaxPool},
                                                    {"Add", Layer::Kind::kAdd},
                                                    {"Resize", Layer::Kind::kUpsample}};
  const onnx::GraphProto graph = read_graph(model_directory, kYunetFile);
  LayerGraph model{.tensor_indices = {{"input", 0}}};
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

void append_channels(const Layer& source, Layer& destination) {
  std::ranges::copy(source.weights, std::back_inserter(destination.weights));
  std::ranges::copy(source.biases, std::back_inserter(destination.biases));
}

}  // namespace

// Each stride has four outputs of a 1 x 1 and a depthwise convolution, which are merged into one of
// YunetCell.
YunetModel read_yunet_model(const std::filesystem::path& model_directory) {
  const LayerGraph graph = read_layers(model_directory);
  std::vector<Layer> layers(
      graph.layers.begin(),
      graph.layers.begin() + static_cast<std::ptrdiff_t>(graph.tensor_indices.at("cls_8") - 2));
  // The file's model reads BGR.
  constexpr std::ptrdiff_t kPlaneSize = 9;
  for (auto filter = layers[0].weights.begin(); filter != layers[0].weights.end(); filter += 3 * kPlaneSize) {
    std::swap_ranges(filter, filter + kPlaneSize, filter + 2 * kPlaneSize);
  }
  std::array<std::size_t, kYunetStrides.size()> output_tensors{};
  for (std::size_t index = 0; index < kYunetStrides.size(); ++index) {
    Layer dense;
    Layer depthwise{.inputs = {layers.size() + 1},
                    .window = 3,
                    .padding = 1,
                    .group_count = sizeof(YunetCell) / sizeof(float)};
    for (const char* prefix : {"cls_", "obj_", "bbox_", "kps_"}) {
      const std::size_t tensor = graph.tensor_indices.at(prefix + std::to_string(kYunetStrides[index]));
      dense.inputs = graph.layers[tensor - 2].inputs;
      append_channels(graph.layers[tensor - 2], dense);
      append_channels(graph.layers[tensor - 1], depthwise);
    }
    layers.push_back(std::move(dense));
    layers.push_back(std::move(depthwise));
    output_tensors[index] = layers.size();
  }
  // Activations reach about 12.
  return {{layers, {.max_activation = 32}}, output_tensors};
}

}  // namespace privacy_relay
