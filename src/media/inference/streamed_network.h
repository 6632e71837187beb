// Runs networks of depthwise separable convolutions row by row, so that their tensors stay in the CPU's
// cache, and multiplies in 16-bit fixed point. journal/video-inference.md compares it with oneDNN.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <span>

#include "media/inference/layer.h"
#include "media/inference/row_kernels.h"

namespace privacy_relay {

template <typename Value>
using AlignedVector = std::vector<Value, boost::alignment::aligned_allocator<Value, 64>>;

// The sets that this CPU can run, the fastest first. ONEDNN_MAX_CPU_ISA limits them, as it limits oneDNN.
[[nodiscard]] std::vector<const RowKernels*> list_row_kernels();

// How a network's numbers are represented.
struct FixedPointFormat {
  // The first layer's input is (byte * input_gain + input_offset) / input_scale.
  int input_gain = 1;
  int input_offset = 0;
  float input_scale = 1;
  float max_activation = 0;  // The input of a dense convolution saturates at this magnitude.
};

// The weights of a network, in the layout of the kernels. Threads can share it.
class PackedModel {
 public:
  // It supports these layers, with multiples of 16 output channels, and throws std::invalid_argument for
  // others: dense convolutions, depthwise ones of 3 x 3, maxima of 2 x 2, upsampling, and sums of equal
  // shapes. The input of a depthwise convolution must be a dense convolution without another reader.
  PackedModel(const std::vector<Layer>& layers, const FixedPointFormat& format,
              const RowKernels& kernels = *list_row_kernels().front());

  [[nodiscard]] std::size_t get_last_tensor() const { return stages_.size() - 1; }

 private:
  friend class StreamedNetwork;

  // Stage i computes tensor i. The input's stage has no inputs.
  struct Stage {
    Layer layer;  // Without weights. Its biases are scaled as the output is.
    int channel_count = 3;
    int pair_count = 0;
    bool is_integer = true;
    int reader_count = 0;
    int reader_window = 0;  // The largest of the readers, and likewise the padding.
    int reader_padding = 0;
    AlignedVector<std::int16_t> integer_weights;
    AlignedVector<float> float_weights;
    std::vector<float> factors;
  };

  void pack_dense_weights(const std::vector<float>& weights, float gain, Stage& stage) const;
  // It also scales each channel of `source`, so that the weights are at most 1.
  static void pack_depthwise_fractions(const std::vector<float>& weights, Stage& source, Stage& stage);

  FixedPointFormat format_;
  const RowKernels& kernels_;
  std::vector<Stage> stages_;
};

// The rows of a model's tensors for one input size. One thread at a time may use it.
class StreamedNetwork {
 public:
  // `model` must outlive this object.
  StreamedNetwork(const PackedModel& model, int width, int height);

  // `pixels` has rows of `width` pixels of 3 bytes. It may be smaller than the input, whose rest is 0.
  void run(std::span<const std::uint8_t> pixels, int width);

  [[nodiscard]] int get_height(std::size_t tensor) const { return tensors_.at(tensor).height; }
  // Returns row `y` of a tensor that no layer reads, by column and channel.
  [[nodiscard]] std::span<const float> get_output_row(std::size_t tensor, int y) const;

 private:
  struct Rows {
    int width = 0;
    int height = 0;
    int kept_count = 0;  // Row y has the index y % kept_count. A further row holds the padding's zeros.
    int computed_count = 0;
    std::size_t pixel_bytes = 0;
    std::size_t margin_bytes = 0;  // Of zeros, before and after each row.
    std::size_t stride_bytes = 0;
    AlignedVector<std::byte> bytes;

    [[nodiscard]] std::size_t get_offset(int y) const {
      return (y < 0 || y >= height ? kept_count : y % kept_count) * stride_bytes + margin_bytes;
    }
  };

  // Computes the row if that is needed.
  template <typename Value>
  [[nodiscard]] const Value* pull_row(std::size_t tensor, int y);
  void compute_row(std::size_t tensor, int y);
  void convert_input_row(int y, std::span<std::int16_t> output) const;
  void convolve_row(std::size_t tensor, int y, void* output);

  const PackedModel& model_;
  std::vector<Rows> tensors_;
  std::span<const std::uint8_t> pixels_;
  std::size_t pixel_row_bytes_ = 0;
};

}  // namespace privacy_relay
