#include "media/inference/network.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>

// clang-tidy cannot parse GCC's omp.h.
extern "C" void omp_set_num_threads(int thread_count);

namespace privacy_relay {
namespace {

using Format = dnnl::memory::format_tag;
constexpr auto kFloat = dnnl::memory::data_type::f32;
constexpr auto kInference = dnnl::prop_kind::forward_inference;

// oneDNN's own scratchpad belongs to the thread that creates a primitive, and any thread may call run().
dnnl::primitive_attr create_attributes(bool has_relu = false) {
  dnnl::primitive_attr attributes;
  attributes.set_scratchpad_mode(dnnl::scratchpad_mode::user);
  if (has_relu) {
    dnnl::post_ops operations;
    operations.append_eltwise(1, dnnl::algorithm::eltwise_relu, 0, 0);
    attributes.set_post_ops(operations);
  }
  return attributes;
}

Tensor compute_output_shape(const Layer& layer, const Tensor& first, const Tensor& last) {
  if (layer.kind == Layer::Kind::kAdd) {
    return {std::max(first.height, last.height), std::max(first.width, last.width),
            std::max(first.channel_count, last.channel_count)};
  }
  const auto scale_side = [&](int side) {
    return (side + 2 * layer.padding - layer.window) / layer.stride + 1;
  };
  return {scale_side(first.height), scale_side(first.width),
          layer.biases.empty() ? first.channel_count : static_cast<int>(layer.biases.size())};
}

struct Bfloat16 {
  std::uint16_t bits = 0;

  Bfloat16() = default;
  explicit Bfloat16(float value) : bits((std::bit_cast<std::uint32_t>(value) + 0x8000) >> 16U) {}
  explicit operator float() const { return std::bit_cast<float>(std::uint32_t{bits} << 16U); }
};

template <typename Value>
void add_tensors(const Tensor& first, const Tensor& second, const Tensor& sum, bool has_relu) {
  std::ranges::fill(sum.get_values<Value>(), Value{});
  for (const Tensor& input : {first, second}) {
    for (int y = 0; y < input.height; ++y) {
      for (int x = 0; x < input.width; ++x) {
        const std::span<Value> channels = sum.get_channels<Value>(x, y);
        const std::span<Value> terms = input.get_channels<Value>(x, y);
        std::transform(terms.begin(), terms.end(), channels.begin(), channels.begin(),
                       [](Value left, Value right) {
                         return Value(static_cast<float>(left) + static_cast<float>(right));
                       });
      }
    }
  }
  for (Value& value : has_relu ? sum.get_values<Value>() : std::span<Value>()) {
    value = Value(std::max(static_cast<float>(value), 0.0F));
  }
}

// bf16 halves the memory traffic, and multiplies faster with AMX and on AMD's CPUs. On Intel's without AMX it
// takes 1.3 to 1.6 times as long as f32.
dnnl::memory::data_type select_inner_type() {
  auto required = static_cast<unsigned>(dnnl::cpu_isa::avx512_core_amx);
#if defined(__x86_64__)
  if (__builtin_cpu_is("amd")) {
    required = static_cast<unsigned>(dnnl::cpu_isa::avx512_core_bf16);
  }
#endif
  return (static_cast<unsigned>(dnnl::get_effective_cpu_isa()) & required) == required
             ? dnnl::memory::data_type::bf16
             : kFloat;
}

// oneDNN crashes if it cannot map the code that it generates for a layer.
void require_address_space() {
  constexpr std::size_t kByteCount = std::size_t{64} << 20U;
  void* mapping = mmap(nullptr, kByteCount, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    throw std::bad_alloc();
  }
  munmap(mapping, kByteCount);
}

}  // namespace

Network::Network(const std::vector<Layer>& layers, int width, int height) : inner_type_(select_inner_type()) {
  // A worker runs one frame in each slot. More threads would compete with the other slots.
  omp_set_num_threads(1);
  std::vector<int> reader_counts(layers.size() + 1);
  for (const Layer& layer : layers) {
    for (const std::size_t input : layer.inputs) {
      ++reader_counts.at(input);
    }
  }
  tensors_.push_back(allocate_tensor({height, width, 3}, kFloat));
  for (const Layer& layer : layers) {
    tensors_.push_back(allocate_tensor(
        compute_output_shape(layer, tensors_.at(layer.inputs.front()), tensors_.at(layer.inputs.back())),
        reader_counts[tensors_.size()] > 0 ? inner_type_ : kFloat));
    require_address_space();
    add_step(layer, tensors_.back());
    for (const std::size_t input : layer.inputs) {
      if (--reader_counts[input] == 0 && input > 0) {
        tensors_[input].values = nullptr;
      }
    }
  }
}

void Network::run() {
  omp_set_num_threads(1);  // The setting is per thread.
  for (const auto& step : steps_) {
    step();
  }
}

// It reuses a buffer that no tensor refers to, which keeps the working set in the CPU cache.
Tensor Network::allocate_tensor(Tensor shape, dnnl::memory::data_type type) {
  const dnnl::memory::desc layout({std::ssize(shape.get_values())}, type, Format::x);
  auto buffer = std::ranges::find_if(buffers_, [&](const dnnl::memory& memory) {
    return memory.get_desc().get_size() >= layout.get_size() &&
           std::ranges::none_of(
               tensors_, [&](const Tensor& tensor) { return tensor.values == memory.get_data_handle(); });
  });
  if (buffer == buffers_.end()) {
    buffer = buffers_.emplace(buffer, layout, engine_);
  }
  shape.type = type;
  shape.values = buffer->get_data_handle();
  return shape;
}

dnnl::memory Network::wrap_tensor(const Tensor& tensor) const {
  return {{{1, tensor.channel_count, tensor.height, tensor.width}, tensor.type, Format::nhwc},
          engine_,
          tensor.values};
}

void Network::add_step(const Layer& layer, const Tensor& output) {
  dnnl::memory source = wrap_tensor(tensors_[layer.inputs.front()]);
  if (source.get_desc().data_type() != inner_type_) {
    const dnnl::memory input =
        std::exchange(source, {{source.get_desc().dims(), inner_type_, Format::nhwc}, engine_});
    add_primitive(dnnl::reorder::primitive_desc(input, source, create_attributes()),
                  {{DNNL_ARG_SRC, input}, {DNNL_ARG_DST, source}});
  }
  const dnnl::memory destination = wrap_tensor(output);
  if (layer.kind == Layer::Kind::kConvolution) {
    add_convolution(layer, source, destination);
  } else if (layer.kind == Layer::Kind::kAdd) {
    steps_.emplace_back(std::bind_front(inner_type_ == kFloat ? add_tensors<float> : add_tensors<Bfloat16>,
                                        tensors_[layer.inputs.front()], tensors_[layer.inputs.back()], output,
                                        layer.has_relu));
  } else {
    const dnnl::pooling_forward::desc operation(
        kInference,
        layer.kind == Layer::Kind::kMaxPool ? dnnl::algorithm::pooling_max : dnnl::algorithm::pooling_avg,
        source.get_desc(), destination.get_desc(), {layer.stride, layer.stride}, {layer.window, layer.window},
        {layer.padding, layer.padding}, {layer.padding, layer.padding});
    add_primitive(dnnl::pooling_forward::primitive_desc(operation, create_attributes(), engine_),
                  {{DNNL_ARG_SRC, source}, {DNNL_ARG_DST, destination}});
  }
}

dnnl::memory Network::copy_values(const dnnl::memory::desc& layout, const std::vector<float>& values) const {
  if (layout.get_size() != values.size() * sizeof(float)) {
    throw std::runtime_error("the weights of a convolution do not match its channel counts");
  }
  dnnl::memory memory(layout, engine_);
  std::ranges::copy(values, static_cast<float*>(memory.get_data_handle()));
  return memory;
}

void Network::add_convolution(const Layer& layer, const dnnl::memory& input, const dnnl::memory& output) {
  const dnnl::memory::dims shape = {std::ssize(layer.biases), input.get_desc().dims()[1], layer.window,
                                    layer.window};
  dnnl::memory plain_weights = copy_values({shape, kFloat, Format::oihw}, layer.weights);
  const dnnl::memory biases = copy_values({{std::ssize(layer.biases)}, kFloat, Format::x}, layer.biases);
  const dnnl::convolution_forward::primitive_desc descriptor(
      {kInference, dnnl::algorithm::convolution_direct, input.get_desc(),
       dnnl::memory::desc(shape, inner_type_, Format::any), biases.get_desc(), output.get_desc(),
       dnnl::memory::dims(2, layer.stride), dnnl::memory::dims(2, layer.padding),
       dnnl::memory::dims(2, layer.padding)},
      create_attributes(layer.has_relu), engine_);
  dnnl::memory weights(descriptor.weights_desc(), engine_);
  dnnl::reorder(plain_weights, weights).execute(stream_, plain_weights, weights);
  stream_.wait();
  add_primitive(
      descriptor,
      {{DNNL_ARG_SRC, input}, {DNNL_ARG_WEIGHTS, weights}, {DNNL_ARG_BIAS, biases}, {DNNL_ARG_DST, output}});
}

void Network::add_primitive(const dnnl::primitive_desc_base& descriptor,
                            std::unordered_map<int, dnnl::memory> arguments) {
  arguments[DNNL_ARG_SCRATCHPAD] = dnnl::memory(descriptor.scratchpad_desc(), engine_);
  steps_.emplace_back(
      [this, primitive = dnnl::primitive(descriptor.get()), arguments = std::move(arguments)] {
        primitive.execute(stream_, arguments);
        stream_.wait();
      });
}

}  // namespace privacy_relay
