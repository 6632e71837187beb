// The computation that a worker serves, apart from slots, queues and connections.
#pragma once

#include <memory>
#include <optional>

#include "content/transform/transform.h"
#include "foundation/base/buffer.h"
#include "protocol/worker_messages.h"
#include "worker/fault.h"

namespace privacy_relay::worker {

struct BoundOutput {
  Binding binding;
  Buffer frame;
};

// Implements the fault modes that depend on the format of a result.
class OutputCorrupter {
 public:
  virtual ~OutputCorrupter() = default;
  // Applies `mode` to `output`, which holds the correct result for `input` and may be modified in place.
  // While a fault is set it receives every result, with kNone for those that the fault does not affect.
  virtual void corrupt_output(FaultMode mode, const Buffer& input, BoundOutput& output) = 0;
};

// Every method is thread-safe.
class FrameProcessor {
 public:
  virtual ~FrameProcessor() = default;
  [[nodiscard]] virtual TransformVersion get_version() const = 0;
  // Returns null if `reference` is empty or invalid.
  [[nodiscard]] virtual LoadedFace load_face(std::string_view reference) const = 0;
  [[nodiscard]] virtual std::size_t get_max_output_bytes(std::size_t input_bytes) const = 0;
  // Returns the number of bytes written to `output`, or nullopt if `input` is invalid. `face` may be null.
  [[nodiscard]] virtual std::optional<std::size_t> process_frame(const void* face, ByteView input,
                                                                 MutableByteView output) const = 0;
  [[nodiscard]] virtual std::unique_ptr<OutputCorrupter> create_corrupter(std::uint64_t seed) const = 0;
};

[[nodiscard]] std::shared_ptr<const FrameProcessor> create_transform_processor(const Transform& transform);

}  // namespace privacy_relay::worker
