#include "media/inference/resnet_model.h"

#include <dlib/dnn.h>

namespace privacy_relay {
namespace {

// The layers of dlib_face_recognition_resnet_model_v1.dat. Each is written from its output to its input.
template <int FilterCount, int Stride, typename Input>
using Convolution = dlib::affine<dlib::con<FilterCount, 3, 3, Stride, Stride, Input>>;
template <int FilterCount, int Stride, typename Input>
using Branch = Convolution<FilterCount, 1, dlib::relu<Convolution<FilterCount, Stride, dlib::tag1<Input>>>>;
template <int FilterCount, typename Input>
using Keep = dlib::relu<dlib::add_prev1<Branch<FilterCount, 1, Input>>>;
template <int FilterCount, typename Input>
using Halve = dlib::relu<
    dlib::add_prev2<dlib::avg_pool<2, 2, 2, 2, dlib::skip1<dlib::tag2<Branch<FilterCount, 2, Input>>>>>>;

using Stem = dlib::max_pool<
    3, 3, 2, 2,
    dlib::relu<dlib::affine<dlib::con<32, 7, 7, 2, 2, dlib::input_rgb_image_sized<kResnetInputSide>>>>>;
using Stage32 = Keep<32, Keep<32, Keep<32, Stem>>>;
using Stage64 = Keep<64, Keep<64, Keep<64, Halve<64, Stage32>>>>;
using Stage128 = Keep<128, Keep<128, Halve<128, Stage64>>>;
using Stage256 = Halve<256, Keep<256, Keep<256, Halve<256, Stage128>>>>;
using Resnet =
    dlib::loss_metric<dlib::fc_no_bias<kResnetEmbeddingLength, dlib::avg_pool_everything<Stage256>>>;

// Converts dlib's layers, which it must receive from the input to the output.
struct LayerConverter {
  std::vector<Layer> layers;
  std::size_t block_input = 0;  // The tensor that the current residual block reads.

  template <long FilterCount, long Window, int Stride, int Padding>  // NOLINT(google-runtime-int)
  void convert_layer(const dlib::con_<FilterCount, Window, Window, Stride, Stride, Padding, Padding>& layer) {
    const dlib::tensor& values = layer.get_layer_params();
    layers.push_back({.inputs = {layers.size()},
                      .window = Window,
                      .stride = Stride,
                      .padding = Padding,
                      .weights = {values.begin(), values.end() - FilterCount},
                      .biases = {values.end() - FilterCount, values.end()}});
  }

  void convert_layer(const dlib::affine_& layer) {
    Layer& convolution = layers.back();
    const std::size_t filter_size = convolution.weights.size() / convolution.biases.size();
    const float* factors = layer.get_gamma().get().host();
    const float* offsets = layer.get_beta().get().host();
    for (std::size_t index = 0; index < convolution.weights.size(); ++index) {
      convolution.weights[index] *= factors[index / filter_size];
    }
    for (std::size_t index = 0; index < convolution.biases.size(); ++index) {
      convolution.biases[index] = convolution.biases[index] * factors[index] + offsets[index];
    }
  }

  void convert_layer(const dlib::relu_& /*layer*/) { layers.back().has_relu = true; }

  void convert_layer(const dlib::max_pool_<3, 3, 2, 2>& /*layer*/) {
    layers.push_back({.kind = Layer::Kind::kMaxPool, .inputs = {layers.size()}, .window = 3, .stride = 2});
    block_input = layers.size();
  }

  // The shortcut of Halve. The sum that follows reads it and the output of the branch.
  void convert_layer(const dlib::avg_pool_<2, 2, 2, 2>& /*layer*/) {
    const std::size_t input = std::exchange(block_input, layers.size());
    layers.push_back({.kind = Layer::Kind::kAveragePool, .inputs = {input}, .window = 2, .stride = 2});
  }

  template <template <typename> typename Tag>
  void convert_layer(const dlib::add_prev_<Tag>& /*layer*/) {
    layers.push_back({.kind = Layer::Kind::kAdd, .inputs = {block_input, layers.size()}});
    block_input = layers.size();
  }

  // The output of Stage256 has 2 x 2 positions.
  void convert_layer(const dlib::avg_pool_<0, 0, 1, 1>& /*layer*/) {
    layers.push_back({.kind = Layer::Kind::kAveragePool, .inputs = {layers.size()}, .window = 2});
  }

  void convert_layer(const dlib::fc_<kResnetEmbeddingLength, dlib::FC_NO_BIAS>& layer) {
    const dlib::matrix<float> weights = dlib::trans(dlib::mat(layer.get_layer_params()));
    layers.push_back({.inputs = {layers.size()},
                      .weights = {weights.begin(), weights.end()},
                      .biases = std::vector<float>(kResnetEmbeddingLength)});
  }
};

}  // namespace

std::vector<Layer> read_resnet_model(const std::filesystem::path& path) {
  const auto resnet = std::make_unique<Resnet>();
  dlib::deserialize(path) >> *resnet;
  LayerConverter converter;
  dlib::visit_layers_backwards(*resnet, [&](std::size_t /*index*/, const auto& layer) {
    if constexpr (requires { layer.layer_details(); }) {
      converter.convert_layer(layer.layer_details());
    }
  });
  return std::move(converter.layers);
}

}  // namespace privacy_relay
