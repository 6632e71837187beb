// The inner loops of StreamedNetwork. row_kernels.cpp is compiled once for each instruction set.
#pragma once

#include <cstdint>

namespace privacy_relay {

// The int16 values of the widest vector.
inline constexpr int kMaxShortLaneCount = 32;

// One output row of a convolution. Rows hold their values by column and channel.
struct RowJob {
  const void* const* input_rows;  // One for each row of the window, starting at the padding.
  int window;
  int input_step;  // The input values between the windows of adjacent outputs.
  int pair_count;  // Of a dense convolution: the pairs of input values in one row of the window.
  const void* weights;
  // By channel. The output is sum * factor + bias, and is multiplied by the slope if it is negative.
  const float* factors;  // Only for a dense convolution.
  const float* biases;
  const float* negative_slopes;  // Null unless the activation is a PReLU.
  bool has_relu;                 // Only if `is_output_integer`.
  void* output;
  bool is_output_integer;  // int16 with saturation, or else float.
  int width;
  int channel_count;  // A multiple of 16.
};

struct RowKernels {
  int lane_count;
  // The input is int16. So are the weights, by group of lane_count channels, row, pair, channel and value.
  void (*convolve_dense)(const RowJob& job);
  // The window is 3 x 3, with a stride of 1 or 2. The input is float. So are the weights, by row, column and
  // channel.
  void (*convolve_depthwise)(const RowJob& job);
  // The same with a stride of 1 and a ReLU, in int16. The weights are fractions of 2^15, by row, column and
  // channel, and the biases follow them. 16 channels are stored twice; other counts, and the values of a row,
  // are multiples of kMaxShortLaneCount.
  void (*convolve_integer_depthwise)(const RowJob& job);
  // Writes `width` maxima of 2 x 2 pixels.
  void (*pool_rows)(const std::int16_t* upper, const std::int16_t* lower, std::int16_t* output, int width,
                    int channel_count);
};

extern const RowKernels kPortableKernels;
#if defined(__x86_64__)
extern const RowKernels kAvx2Kernels;
extern const RowKernels kAvx512Kernels;  // They need VNNI.
#endif

}  // namespace privacy_relay
