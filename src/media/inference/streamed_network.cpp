#include "media/inference/streamed_network.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <dnnl.hpp>
#include <numeric>
#include <stdexcept>

namespace privacy_relay {
namespace {

// The Euclidean norm of one channel's weights. No sum of 64 products can then overflow 32 bits, and a sum of
// 1,024 only if its inputs have a quarter of the saturating magnitude on average, and the weights' signs.
constexpr float kWeightNorm = 8'160;
constexpr int kMaxWindow = 7;
constexpr std::size_t kCacheLineBytes = 64;
// A smaller tensor is computed at once, so that the weights of only one layer need to be in the cache.
constexpr int kMinStreamedPixelCount = 256;

bool is_depthwise(const Layer& layer) {
  return layer.kind == Layer::Kind::kConvolution && layer.group_count > 1;
}

// Such a layer reads int16, which halves its instructions and the bytes of its rows.
bool is_integer_depthwise(const Layer& layer) {
  return is_depthwise(layer) && layer.has_relu && layer.stride == 1 &&
         (layer.group_count == 16 || layer.group_count % kMaxShortLaneCount == 0);
}

bool reads_floats(const Layer& layer) {
  return is_depthwise(layer) && !is_integer_depthwise(layer);
}

bool is_supported(const Layer& layer, int input_channel_count, bool is_input_integer,
                  bool is_output_integer) {
  if (layer.kind != Layer::Kind::kConvolution) {
    const bool is_pool = layer.kind == Layer::Kind::kMaxPool && layer.window == 2 && layer.stride == 2;
    return is_input_integer && is_output_integer &&
           (is_pool || layer.kind == Layer::Kind::kUpsample || layer.kind == Layer::Kind::kAdd);
  }
  const auto channel_count = static_cast<int>(layer.biases.size());
  return channel_count % 16 == 0 && layer.window <= kMaxWindow && is_input_integer != reads_floats(layer) &&
         std::ssize(layer.weights) ==
             channel_count * (input_channel_count / layer.group_count) * layer.window * layer.window &&
         (!layer.has_relu || is_output_integer) &&
         (!is_depthwise(layer) ||
          (layer.group_count == channel_count && layer.window == 3 && layer.stride <= 2));
}

// Unlike a clamped sum, it needs only 16-bit lanes.
constexpr auto kAddWithSaturation = [](std::int16_t left, std::int16_t right) {
  const auto minimum = static_cast<std::int16_t>(INT16_MIN - std::min<std::int16_t>(left, 0));
  const auto maximum = static_cast<std::int16_t>(INT16_MAX - std::max<std::int16_t>(left, 0));
  return static_cast<std::int16_t>(left + std::min(std::max(right, minimum), maximum));
};

std::size_t round_up_to_cache_line(std::size_t byte_count) {
  return (byte_count + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
}

}  // namespace

std::vector<const RowKernels*> list_row_kernels() {
  std::vector<const RowKernels*> sets;
#if defined(__x86_64__)
  for (const auto& [isa, kernels] : {std::pair(dnnl::cpu_isa::avx512_core_vnni, &kAvx512Kernels),
                                     std::pair(dnnl::cpu_isa::avx2, &kAvx2Kernels)}) {
    const auto required = static_cast<unsigned>(isa);
    if ((static_cast<unsigned>(dnnl::get_effective_cpu_isa()) & required) == required) {
      sets.push_back(kernels);
    }
  }
#endif
  sets.push_back(&kPortableKernels);
  return sets;
}

PackedModel::PackedModel(const std::vector<Layer>& layers, const FixedPointFormat& format,
                         const RowKernels& kernels)
    : format_(format), kernels_(kernels), stages_(layers.size() + 1) {
  for (const Layer& layer : layers) {
    for (const std::size_t input : layer.inputs) {
      Stage& source = stages_.at(input);
      ++source.reader_count;
      source.is_integer = !reads_floats(layer);
      source.reader_window = std::max(source.reader_window, layer.window);
      source.reader_padding = std::max(source.reader_padding, layer.padding);
    }
  }
  const auto get_scale = [&](std::size_t tensor) {
    return tensor == 0                  ? format.input_scale
           : stages_[tensor].is_integer ? INT16_MAX / format.max_activation
                                        : 1;
  };
  for (std::size_t tensor = 1; tensor < stages_.size(); ++tensor) {
    Stage& stage = stages_[tensor];
    Layer& layer = stage.layer = layers[tensor - 1];
    Stage& source = stages_[layer.inputs.at(0)];
    stage.is_integer = stage.is_integer && stage.reader_count > 0;
    if (!is_supported(layer, source.channel_count, source.is_integer, stage.is_integer) ||
        (is_depthwise(layer) && (source.factors.empty() || source.reader_count > 1))) {
      throw std::invalid_argument("layer " + std::to_string(tensor - 1) + " of the network is not supported");
    }
    stage.channel_count = layer.biases.empty() ? source.channel_count : static_cast<int>(layer.biases.size());
    for (float& bias : layer.biases) {
      bias *= get_scale(tensor);
    }
    const std::vector<float> weights = std::move(layer.weights);
    const float gain = get_scale(tensor) / get_scale(layer.inputs[0]);
    if (is_integer_depthwise(layer)) {
      pack_depthwise_fractions(weights, source, stage);
    } else if (is_depthwise(layer)) {
      stage.float_weights.resize(weights.size());
      for (std::size_t index = 0; index < weights.size(); ++index) {
        stage.float_weights[index % 9 * stage.channel_count + index / 9] = weights[index] * gain;
      }
    } else if (layer.kind == Layer::Kind::kConvolution) {
      pack_dense_weights(weights, gain, stage);
    }
  }
}

void PackedModel::pack_dense_weights(const std::vector<float>& weights, float gain, Stage& stage) const {
  const std::size_t window = stage.layer.window;
  const std::size_t input_channel_count = stages_[stage.layer.inputs[0]].channel_count;
  const std::size_t pair_count = (window * input_channel_count + 1) / 2;
  const std::size_t lane_count = kernels_.lane_count;
  const std::size_t filter_size = weights.size() / stage.channel_count;
  stage.pair_count = static_cast<int>(pair_count);
  stage.integer_weights.resize(stage.channel_count * window * pair_count * 2);
  for (std::size_t channel = 0; channel < stage.layer.biases.size(); ++channel) {
    const float* weight = &weights[channel * filter_size];
    const auto norm =
        static_cast<float>(std::sqrt(std::inner_product(weight, weight + filter_size, weight, 0.0)));
    const float scale = kWeightNorm / std::max(norm, 1e-20F);
    stage.factors.push_back(gain / scale);
    for (std::size_t input_channel = 0; input_channel < input_channel_count; ++input_channel) {
      for (std::size_t row = 0; row < window; ++row) {
        for (std::size_t column = 0; column < window; ++column) {
          const std::size_t value = column * input_channel_count + input_channel;
          const std::size_t pair = (channel / lane_count * window + row) * pair_count + value / 2;
          stage.integer_weights[(pair * lane_count + channel % lane_count) * 2 + value % 2] =
              static_cast<std::int16_t>(std::lrint(*weight++ * scale));
        }
      }
    }
  }
}

void PackedModel::pack_depthwise_fractions(const std::vector<float>& weights, Stage& source, Stage& stage) {
  constexpr std::size_t kTapCount = 9;
  const std::size_t channel_count = stage.channel_count;
  const std::size_t period = std::max<std::size_t>(channel_count, kMaxShortLaneCount);
  stage.integer_weights.resize((kTapCount + 1) * period);
  const auto to_short = [](float value) {
    return static_cast<std::int16_t>(std::clamp<long>(std::lrint(value), -INT16_MAX, INT16_MAX));
  };
  for (std::size_t channel = 0; channel < channel_count; ++channel) {
    const std::span taps = std::span(weights).subspan(channel * kTapCount, kTapCount);
    const float gain = std::max({std::ranges::max(taps), -std::ranges::min(taps), 1e-20F});
    source.factors[channel] *= gain;
    source.layer.biases[channel] *= gain;
    for (std::size_t lane = channel; lane < period; lane += channel_count) {
      for (std::size_t tap = 0; tap < kTapCount; ++tap) {
        stage.integer_weights[tap * period + lane] = to_short(taps[tap] / gain * (INT16_MAX + 1));
      }
      stage.integer_weights[kTapCount * period + lane] = to_short(stage.layer.biases[channel]);
    }
  }
}

StreamedNetwork::StreamedNetwork(const PackedModel& model, int width, int height) : model_(model) {
  for (const PackedModel::Stage& stage : model.stages_) {
    const Layer& layer = stage.layer;
    const auto scale_side = [&](int side) {
      return layer.kind == Layer::Kind::kUpsample
                 ? 2 * side
                 : (side + 2 * layer.padding - layer.window) / layer.stride + 1;
    };
    Rows rows{.width = layer.inputs.empty() ? width : scale_side(tensors_[layer.inputs[0]].width),
              .height = layer.inputs.empty() ? height : scale_side(tensors_[layer.inputs[0]].height),
              .pixel_bytes = stage.channel_count * (stage.is_integer ? sizeof(std::int16_t) : sizeof(float))};
    if ((layer.kind == Layer::Kind::kAdd && tensors_[layer.inputs.at(1)].width != rows.width) ||
        (is_integer_depthwise(layer) && rows.width * stage.channel_count % kMaxShortLaneCount != 0)) {
      throw std::invalid_argument("the network cannot read a width of " + std::to_string(width));
    }
    const bool is_streamed = stage.reader_count == 1 && rows.width * rows.height >= kMinStreamedPixelCount;
    rows.kept_count = is_streamed ? stage.reader_window : rows.height;
    // A dense convolution may read one value more, whose weight is 0.
    rows.margin_bytes =
        round_up_to_cache_line(stage.reader_padding * rows.pixel_bytes + sizeof(std::int16_t));
    rows.stride_bytes = round_up_to_cache_line(rows.width * rows.pixel_bytes) + 2 * rows.margin_bytes;
    rows.bytes.resize((rows.kept_count + 1) * rows.stride_bytes);
    tensors_.push_back(std::move(rows));
  }
}

void StreamedNetwork::run(std::span<const std::uint8_t> pixels, int width) {
  pixels_ = pixels;
  pixel_row_bytes_ = std::size_t{3} * width;
  for (Rows& rows : tensors_) {
    rows.computed_count = 0;
  }
  for (std::size_t tensor = 0; tensor < tensors_.size(); ++tensor) {
    if (tensors_[tensor].kept_count == tensors_[tensor].height) {
      std::ignore = pull_row<std::byte>(tensor, tensors_[tensor].height - 1);
    }
  }
}

std::span<const float> StreamedNetwork::get_output_row(std::size_t tensor, int y) const {
  const Rows& rows = tensors_.at(tensor);
  return {reinterpret_cast<const float*>(&rows.bytes[rows.get_offset(y)]),
          rows.width * rows.pixel_bytes / sizeof(float)};
}

// NOLINTBEGIN(misc-no-recursion): the depth is that of the network.
template <typename Value>
const Value* StreamedNetwork::pull_row(std::size_t tensor, int y) {
  Rows& rows = tensors_[tensor];
  while (rows.computed_count <= std::min(y, rows.height - 1)) {
    compute_row(tensor, rows.computed_count++);
  }
  return reinterpret_cast<const Value*>(&rows.bytes[rows.get_offset(y)]);
}

void StreamedNetwork::compute_row(std::size_t tensor, int y) {
  const Layer& layer = model_.stages_[tensor].layer;
  const int channel_count = model_.stages_[tensor].channel_count;
  Rows& rows = tensors_[tensor];
  const std::span output(reinterpret_cast<std::int16_t*>(&rows.bytes[rows.get_offset(y)]),
                         static_cast<std::size_t>(rows.width) * channel_count);
  const auto pull_input = [&](std::size_t index, int row) {
    return pull_row<std::int16_t>(layer.inputs[index], row);
  };
  if (tensor == 0) {
    convert_input_row(y, output);
  } else if (layer.kind == Layer::Kind::kConvolution) {
    convolve_row(tensor, y, output.data());
  } else if (layer.kind == Layer::Kind::kMaxPool) {
    model_.kernels_.pool_rows(pull_input(0, 2 * y), pull_input(0, 2 * y + 1), output.data(), rows.width,
                              channel_count);
  } else if (layer.kind == Layer::Kind::kUpsample) {
    const std::int16_t* input = pull_input(0, y / 2);
    for (std::ptrdiff_t x = 0; x < rows.width; ++x) {
      std::copy_n(input + x / 2 * channel_count, channel_count, output.begin() + x * channel_count);
    }
  } else {
    const std::int16_t* first = pull_input(0, y);
    std::transform(first, first + output.size(), pull_input(1, y), output.begin(), kAddWithSaturation);
  }
}

void StreamedNetwork::convolve_row(std::size_t tensor, int y, void* output) {
  const PackedModel::Stage& stage = model_.stages_[tensor];
  const Layer& layer = stage.layer;
  const std::size_t source = layer.inputs[0];
  std::array<const void*, kMaxWindow> input_rows{};
  for (int row = 0; row < layer.window; ++row) {
    input_rows[row] = pull_row<std::byte>(source, y * layer.stride - layer.padding + row) -
                      layer.padding * tensors_[source].pixel_bytes;
  }
  const RowKernels& kernels = model_.kernels_;
  const bool has_float_weights = !stage.float_weights.empty();
  (has_float_weights     ? kernels.convolve_depthwise
   : is_depthwise(layer) ? kernels.convolve_integer_depthwise
                         : kernels.convolve_dense)(
      {.input_rows = input_rows.data(),
       .window = layer.window,
       .input_step = layer.stride * model_.stages_[source].channel_count,
       .pair_count = stage.pair_count,
       .weights = !has_float_weights ? static_cast<const void*>(stage.integer_weights.data())
                                     : stage.float_weights.data(),
       .factors = stage.factors.data(),
       .biases = layer.biases.data(),
       .negative_slopes = layer.negative_slopes.empty() ? nullptr : layer.negative_slopes.data(),
       .has_relu = layer.has_relu,
       .output = output,
       .is_output_integer = stage.is_integer,
       .width = tensors_[tensor].width,
       .channel_count = stage.channel_count});
}
// NOLINTEND(misc-no-recursion)

void StreamedNetwork::convert_input_row(int y, std::span<std::int16_t> output) const {
  const std::span<const std::uint8_t> rest = pixels_.subspan(std::min(y * pixel_row_bytes_, pixels_.size()));
  const auto gain = static_cast<std::int16_t>(model_.format_.input_gain);
  const auto offset = static_cast<std::int16_t>(model_.format_.input_offset);
  const auto end =
      std::ranges::transform(rest.first(std::min({rest.size(), pixel_row_bytes_, output.size()})),
                             output.begin(), [=](std::uint8_t byte) { return byte * gain + offset; })
          .out;
  std::fill(end, output.end(), 0);
}

}  // namespace privacy_relay
