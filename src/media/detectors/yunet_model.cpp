#include "media/detectors/yunet_model.h"

#include <fmt/format.h>
#include <onnx/onnx_pb.h>
#include <openssl/sha.h>

#include <fstream>

namespace privacy_relay {
namespace {

// The score threshold and the measured recall hold only for these weights.
constexpr std::string_view kExpectedDigest =
    "104ee26c71d5c270ce79a6b3dced91c91013260d29a6bf18f9296c5b8c4c2b12";

onnx::GraphProto read_graph(const std::filesystem::path& path) {
  std::string bytes(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest_bytes{};
  SHA256(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size(), digest_bytes.data());
  const std::string digest = fmt::format("{:02x}", fmt::join(digest_bytes, ""));
  onnx::ModelProto model;
  if (digest != kExpectedDigest || !model.ParseFromString(bytes)) {
    throw std::runtime_error(
        fmt::format("{} has the SHA-256 {}, expected {}", path.string(), digest, kExpectedDigest));
  }
  return model.graph();
}

// Windows, strides and paddings of this model are equal in both directions.
int get_attribute(const onnx::NodeProto& node, const std::string& name, int default_value) {
  for (const onnx::AttributeProto& attribute : node.attribute()) {
    if (attribute.name() == name) {
      return static_cast<int>(attribute.has_i() ? attribute.i() : attribute.ints(0));
    }
  }
  return default_value;
}

std::vector<float> get_initializer(const onnx::GraphProto& graph, const std::string& name) {
  const std::string& bytes =
      std::ranges::find(graph.initializer(), name, &onnx::TensorProto::name)->raw_data();
  std::vector<float> values(bytes.size() / sizeof(float));
  std::memcpy(values.data(), bytes.data(), bytes.size());
  return values;
}

}  // namespace

YunetModel read_yunet_model(const std::filesystem::path& path) {
  const std::map<std::string, Layer::Kind> kinds = {{"Conv", Layer::Kind::kConvolution},
                                                    {"MaxPool", Layer::Kind::kMaxPool},
                                                    {"Add", Layer::Kind::kAdd},
                                                    {"Resize", Layer::Kind::kUpsample}};
  const onnx::GraphProto graph = read_graph(path);
  YunetModel model{.tensor_indices = {{"input", 0}}};
  for (const onnx::NodeProto& node : graph.node()) {
    if (node.input().empty() || !model.tensor_indices.contains(node.input(0))) {
      continue;
    }
    std::size_t tensor_index = model.tensor_indices[node.input(0)];
    if (const auto kind = kinds.find(node.op_type()); kind != kinds.end()) {
      Layer layer{.kind = kind->second,
                  .inputs = {tensor_index},
                  .window = get_attribute(node, "kernel_shape", 1),
                  .stride = get_attribute(node, "strides", 1),
                  .padding = get_attribute(node, "pads", 0),
                  .group_count = get_attribute(node, "group", 1)};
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
