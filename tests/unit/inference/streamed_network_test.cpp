#include "media/inference/streamed_network.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace privacy_relay {
namespace {

using Kind = Layer::Kind;

constexpr FixedPointFormat kFormat{
    .input_gain = 2, .input_offset = -255, .input_scale = 256, .max_activation = 32};

struct Tensor {
  int width = 0;
  int height = 0;
  int channel_count = 0;
  std::vector<float> values;

  [[nodiscard]] float get_value(int x, int y, int channel) const {
    return x < 0 || y < 0 || x >= width || y >= height ? 0
                                                       : values[(y * width + x) * channel_count + channel];
  }
};

float compute_value(const Layer& layer, const std::vector<Tensor>& tensors, int x, int y, int channel) {
  const Tensor& input = tensors[layer.inputs[0]];
  if (layer.kind == Kind::kAdd) {
    return input.get_value(x, y, channel) + tensors[layer.inputs[1]].get_value(x, y, channel);
  }
  if (layer.kind == Kind::kUpsample) {
    return input.get_value(x / 2, y / 2, channel);
  }
  const int depth = layer.kind == Kind::kMaxPool ? 1 : input.channel_count / layer.group_count;
  const int tap_count = depth * layer.window * layer.window;
  float result = layer.kind == Kind::kMaxPool ? -INFINITY : layer.biases[channel];
  for (int tap = 0; tap < tap_count; ++tap) {
    const float value = input.get_value(x * layer.stride - layer.padding + tap % layer.window,
                                        y * layer.stride - layer.padding + tap / layer.window % layer.window,
                                        depth == 1 ? channel : tap / layer.window / layer.window);
    result = layer.kind == Kind::kMaxPool ? std::max(result, value)
                                          : result + value * layer.weights[channel * tap_count + tap];
  }
  const float slope = !layer.negative_slopes.empty() ? layer.negative_slopes[channel]
                      : layer.has_relu               ? 0.0F
                                                     : 1.0F;
  return result < 0 ? result * slope : result;
}

class StreamedNetworkTest : public testing::Test {
 protected:
  enum class Activation : std::uint8_t { kNone, kRelu, kPrelu };

  std::vector<float> draw_values(int count, float deviation) {
    std::vector<float> values(count);
    std::ranges::generate(values, [&] { return std::normal_distribution<float>(0, deviation)(random); });
    return values;
  }

  // A `depth` of 1 makes it depthwise.
  void add_convolution(int depth, int channel_count, int window, int stride, Activation activation) {
    const int tap_count = depth * window * window;
    layers.push_back(
        {.inputs = {layers.size()},
         .window = window,
         .stride = stride,
         .padding = window == 3 ? 1 : 0,
         .has_relu = activation == Activation::kRelu,
         .group_count = depth == 1 ? channel_count : 1,
         .weights = draw_values(channel_count * tap_count, 1.4F / std::sqrt(static_cast<float>(tap_count))),
         .biases = draw_values(channel_count, 0.1F),
         .negative_slopes = draw_values(activation == Activation::kPrelu ? channel_count : 0, 0.3F)});
  }

  // The image has `margin` fewer columns and rows than the network's input.
  void expect_floating_point_result(int width, int height, int margin) {
    std::vector<std::uint8_t> pixels;
    std::vector<Tensor> tensors = {{width, height, 3}};
    for (int index = 0; index < width * height * 3; ++index) {
      const bool is_padding = index / 3 % width >= width - margin || index / 3 / width >= height - margin;
      tensors[0].values.push_back(
          is_padding ? 0 : (static_cast<float>(pixels.emplace_back(random())) - 127.5F) / 128);
    }
    for (const Layer& layer : layers) {
      const Tensor& input = tensors[layer.inputs[0]];
      const auto scale_side = [&](int side) {
        return layer.kind == Kind::kUpsample ? 2 * side
                                             : (side + 2 * layer.padding - layer.window) / layer.stride + 1;
      };
      Tensor output{scale_side(input.width), scale_side(input.height),
                    layer.biases.empty() ? input.channel_count : static_cast<int>(layer.biases.size())};
      for (int index = 0; index < output.width * output.height * output.channel_count; ++index) {
        const int pixel = index / output.channel_count;
        output.values.push_back(compute_value(layer, tensors, pixel % output.width, pixel / output.width,
                                              index % output.channel_count));
      }
      tensors.push_back(std::move(output));
    }
    for (const RowKernels* kernels : list_row_kernels()) {
      const PackedModel model(layers, kFormat, *kernels);
      StreamedNetwork network(model, width, height);
      // Nothing of an earlier picture may remain.
      network.run(std::vector<std::uint8_t>(tensors[0].values.size(), 255), width);
      network.run(pixels, width - margin);
      auto expected = tensors.back().values.begin();
      for (int y = 0; y < network.get_height(layers.size()); ++y) {
        for (const float value : network.get_output_row(layers.size(), y)) {
          ASSERT_NEAR(value, *expected++, 0.03) << "row " << y << " with lane_count " << kernels->lane_count;
        }
      }
      EXPECT_EQ(expected, tensors.back().values.end());
    }
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Layer> layers;
};

TEST_F(StreamedNetworkTest, DetectorWithPoolingAndUpsamplingMatchesFloatingPoint) {
  add_convolution(3, 16, 3, 2, Activation::kRelu);
  add_convolution(16, 64, 1, 1, Activation::kNone);
  add_convolution(1, 64, 3, 1, Activation::kRelu);
  layers.push_back({.kind = Kind::kMaxPool, .inputs = {3}, .window = 2, .stride = 2});
  add_convolution(64, 64, 1, 1, Activation::kNone);
  add_convolution(1, 64, 3, 1, Activation::kRelu);
  layers.push_back({.kind = Kind::kUpsample, .inputs = {6}});
  layers.push_back({.kind = Kind::kAdd, .inputs = {3, 7}});
  add_convolution(64, 16, 1, 1, Activation::kNone);
  add_convolution(1, 16, 3, 1, Activation::kNone);
  expect_floating_point_result(76, 60, 5);
}

TEST_F(StreamedNetworkTest, DepthwiseLayerWithFewerChannelsThanLanesMatchesFloatingPoint) {
  add_convolution(3, 16, 1, 1, Activation::kNone);
  add_convolution(1, 16, 3, 1, Activation::kRelu);
  add_convolution(16, 16, 1, 1, Activation::kNone);
  expect_floating_point_result(38, 20, 3);
  EXPECT_THROW(StreamedNetwork(PackedModel(layers, kFormat), 37, 20), std::invalid_argument);
}

TEST_F(StreamedNetworkTest, RecognizerWithStridesAndPreluMatchesFloatingPoint) {
  add_convolution(3, 32, 3, 1, Activation::kPrelu);
  add_convolution(1, 32, 3, 2, Activation::kPrelu);
  add_convolution(32, 112, 1, 1, Activation::kPrelu);
  add_convolution(1, 112, 3, 2, Activation::kPrelu);
  add_convolution(112, 32, 7, 1, Activation::kNone);
  expect_floating_point_result(28, 28, 0);
}

TEST_F(StreamedNetworkTest, ActivationsSaturateInsteadOfWrapping) {
  add_convolution(3, 16, 1, 1, Activation::kRelu);
  layers[0].biases.assign(16, 10 * kFormat.max_activation);
  layers.push_back({.inputs = {1}, .weights = std::vector(256, 1.0F), .biases = std::vector(16, 0.0F)});
  for (const RowKernels* kernels : list_row_kernels()) {
    const PackedModel model(layers, kFormat, *kernels);
    StreamedNetwork network(model, 1, 1);
    network.run({}, 1);
    EXPECT_NEAR(network.get_output_row(2, 0)[0], 16 * kFormat.max_activation, 0.1);
  }
}

TEST_F(StreamedNetworkTest, UnsupportedLayerIsRefused) {
  add_convolution(3, 24, 3, 1, Activation::kNone);
  EXPECT_THROW(PackedModel(layers, kFormat), std::invalid_argument);
}

}  // namespace
}  // namespace privacy_relay
