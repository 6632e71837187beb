#pragma once

#include <cstdint>
#include <vector>

namespace privacy_relay {

// Tensor 0 is a network's RGB input, and tensor i + 1 is the output of layer i.
struct Layer {
  // kAdd pads the smaller input with zeros. kUpsample doubles the height and the width.
  enum class Kind : std::uint8_t { kConvolution, kMaxPool, kAveragePool, kAdd, kUpsample };

  Kind kind = Kind::kConvolution;
  std::vector<std::size_t> inputs;
  int window = 1;
  int stride = 1;
  int padding = 0;
  bool has_relu = false;  // For kConvolution and kAdd.
  int group_count = 1;
  std::vector<float> weights;          // By output channel, input channel, row and column.
  std::vector<float> biases;           // One for each output channel.
  std::vector<float> negative_slopes;  // If not empty, a PReLU follows a kConvolution.
};

}  // namespace privacy_relay
