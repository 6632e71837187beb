#include "media/detectors/onnx_graph.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <fstream>

namespace privacy_relay {
namespace {

int get_attribute(const onnx::NodeProto& node, const std::string& name, int default_value) {
  for (const onnx::AttributeProto& attribute : node.attribute()) {
    if (attribute.name() == name) {
      return static_cast<int>(attribute.has_i() ? attribute.i() : attribute.ints(0));
    }
  }
  return default_value;
}

}  // namespace

onnx::GraphProto read_graph(const std::filesystem::path& model_directory, const ModelFile& file) {
  const std::filesystem::path path = model_directory / file.name;
  if (!exists(path)) {
    throw std::runtime_error(
        fmt::format("{}: No such file; `privacy-relay models download` gets it", path.string()));
  }
  std::string bytes(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest_bytes{};
  SHA256(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size(), digest_bytes.data());
  const std::string digest = fmt::format("{:02x}", fmt::join(digest_bytes, ""));
  onnx::ModelProto model;
  if (digest != file.sha256 || !model.ParseFromString(bytes)) {
    throw std::runtime_error(
        fmt::format("{} has the SHA-256 {}, expected {}", path.string(), digest, file.sha256));
  }
  return std::move(*model.mutable_graph());
}

std::vector<float> get_initializer(const onnx::GraphProto& graph, const std::string& name) {
  const onnx::TensorProto& tensor = *std::ranges::find(graph.initializer(), name, &onnx::TensorProto::name);
  if (!tensor.has_raw_data()) {
    return {tensor.float_data().begin(), tensor.float_data().end()};
  }
  std::vector<float> values(tensor.raw_data().size() / sizeof(float));
  std::memcpy(values.data(), tensor.raw_data().data(), tensor.raw_data().size());
  return values;
}

Layer create_layer(const onnx::NodeProto& node, Layer::Kind kind, std::size_t input) {
  return {.kind = kind,
          .inputs = {input},
          .window = get_attribute(node, "kernel_shape", 1),
          .stride = get_attribute(node, "strides", 1),
          .padding = get_attribute(node, "pads", 0),
          .group_count = get_attribute(node, "group", 1)};
}

}  // namespace privacy_relay
