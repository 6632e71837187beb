#pragma once

#include <dnnl.hpp>
#include <functional>
#include <span>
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

struct Tensor {
  int height = 0;
  int width = 0;
  int channel_count = 0;
  dnnl::memory::data_type type = dnnl::memory::data_type::f32;
  void* values = nullptr;  // By row, column and channel.

  template <typename Value = float>
  [[nodiscard]] std::span<Value> get_values() const {
    return {static_cast<Value*>(values), static_cast<std::size_t>(height) * width * channel_count};
  }
  template <typename Value = float>
  [[nodiscard]] std::span<Value> get_channels(int x, int y) const {
    return get_values<Value>().subspan(static_cast<std::size_t>(y * width + x) * channel_count,
                                       channel_count);
  }
};

// A convolutional network that oneDNN has compiled for one input size. It runs on the calling thread.
class Network {
 public:
  // Throws std::exception if the layers' shapes are inconsistent.
  Network(const std::vector<Layer>& layers, int width, int height);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;

  // Only tensor 0 and the tensors that no layer reads have values, of type f32. The others share their
  // memory.
  [[nodiscard]] const Tensor& get_tensor(std::size_t index) const { return tensors_.at(index); }
  [[nodiscard]] const Tensor& get_last_tensor() const { return tensors_.back(); }
  void run();

 private:
  [[nodiscard]] Tensor allocate_tensor(Tensor shape, dnnl::memory::data_type type);
  [[nodiscard]] dnnl::memory wrap_tensor(const Tensor& tensor) const;
  void add_step(const Layer& layer, const Tensor& output);
  void add_convolution(const Layer& layer, const dnnl::memory& input, const dnnl::memory& output);
  void add_prelu(const Layer& layer, const dnnl::memory& values);
  [[nodiscard]] dnnl::memory copy_values(const dnnl::memory::desc& layout,
                                         const std::vector<float>& values) const;
  void add_primitive(const dnnl::primitive_desc_base& descriptor,
                     std::unordered_map<int, dnnl::memory> arguments);

  dnnl::memory::data_type inner_type_;
  dnnl::engine engine_{dnnl::engine::kind::cpu, 0};
  dnnl::stream stream_{engine_};
  std::vector<dnnl::memory> buffers_;
  std::vector<Tensor> tensors_;
  std::vector<std::function<void()>> steps_;
};

}  // namespace privacy_relay
