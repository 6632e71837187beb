#pragma once

#include <dnnl.hpp>
#include <functional>
#include <span>
#include <vector>

#include "media/inference/layer.h"

namespace privacy_relay {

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
  // Requires that no layer has groups, a PReLU or the kind kUpsample. Throws std::exception if their shapes
  // are inconsistent.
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
