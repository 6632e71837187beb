#include "media/detectors/sface_model.h"

#include <cmath>

#include "media/detectors/onnx_graph.h"

namespace privacy_relay {
namespace {

// For each channel, output = input * factor + offset.
struct Normalization {
  std::vector<float> factors;
  std::vector<float> offsets;
};

Normalization read_normalization(const onnx::GraphProto& graph, const onnx::NodeProto& node) {
  Normalization result{get_initializer(graph, node.input(1)), get_initializer(graph, node.input(2))};
  const std::vector<float> means = get_initializer(graph, node.input(3));
  const std::vector<float> variances = get_initializer(graph, node.input(4));
  const float epsilon = std::ranges::find(node.attribute(), "epsilon", &onnx::AttributeProto::name)->f();
  for (std::size_t channel = 0; channel < means.size(); ++channel) {
    result.factors[channel] /= std::sqrt(variances[channel] + epsilon);
    result.offsets[channel] -= means[channel] * result.factors[channel];
  }
  return result;
}

void fold_into_output(const Normalization& normalization, Layer& layer) {
  const std::size_t filter_size = layer.weights.size() / normalization.factors.size();
  layer.biases.resize(normalization.factors.size());
  for (std::size_t index = 0; index < layer.weights.size(); ++index) {
    layer.weights[index] *= normalization.factors[index / filter_size];
  }
  for (std::size_t channel = 0; channel < layer.biases.size(); ++channel) {
    layer.biases[channel] =
        layer.biases[channel] * normalization.factors[channel] + normalization.offsets[channel];
  }
}

// Requires that `layer` has no padding and one group.
void fold_into_input(const Normalization& normalization, Layer& layer) {
  const std::size_t filter_size = layer.weights.size() / layer.biases.size();
  const std::size_t position_count = filter_size / normalization.factors.size();
  for (std::size_t index = 0; index < layer.weights.size(); ++index) {
    const std::size_t channel = index % filter_size / position_count;
    layer.biases[index / filter_size] += layer.weights[index] * normalization.offsets[channel];
    layer.weights[index] *= normalization.factors[channel];
  }
}

}  // namespace

// The graph is a chain of convolutions, each with a batch normalization and a PReLU, and then a fully
// connected layer between two batch normalizations.
PackedModel read_sface_model(const std::filesystem::path& model_directory) {
  const onnx::GraphProto graph = read_graph(model_directory, kSfaceFile);
  std::vector<Layer> layers;
  Normalization feature_normalization;
  for (const onnx::NodeProto& node : graph.node()) {
    if (node.op_type() == "Conv") {
      layers.push_back(create_layer(node, Layer::Kind::kConvolution, layers.size()));
      layers.back().weights = get_initializer(graph, node.input(1));
    } else if (node.op_type() == "PRelu") {
      layers.back().negative_slopes = get_initializer(graph, node.input(1));
    } else if (node.op_type() == "BatchNormalization" && layers.back().negative_slopes.empty()) {
      fold_into_output(read_normalization(graph, node), layers.back());
    } else if (node.op_type() == "BatchNormalization") {
      feature_normalization = read_normalization(graph, node);
    } else if (node.op_type() == "Gemm") {
      layers.push_back({.inputs = {layers.size()},
                        .window = kSfaceInputSide / 16,
                        .weights = get_initializer(graph, node.input(1)),
                        .biases = get_initializer(graph, node.input(2))});
      fold_into_input(feature_normalization, layers.back());
    }
  }
  // The input is (value - 127.5) / 128. Activations reach about 10 for faces, and 53 for black and white
  // noise.
  return {layers, {.input_gain = 2, .input_offset = -255, .input_scale = 256, .max_activation = 64}};
}

}  // namespace privacy_relay
