#include "worker/frame_processor.h"

#include <algorithm>

#include "worker/tile_corrupter.h"

namespace privacy_relay::worker {
namespace {

class TransformProcessor final : public FrameProcessor {
 public:
  explicit TransformProcessor(const Transform& transform) : transform_(transform) {}

  [[nodiscard]] TransformVersion get_version() const override { return transform_.get_version(); }
  [[nodiscard]] LoadedFace load_face(std::string_view reference) const override {
    return transform_.load_face(reference);
  }
  [[nodiscard]] std::size_t get_max_output_bytes(std::size_t input_bytes) const override {
    return input_bytes;
  }

  [[nodiscard]] std::optional<std::size_t> process_frame(const void* face, ByteView input,
                                                         MutableByteView output) const override {
    if (!transform_.is_built_in()) {
      // The pooled block may hold an earlier raw frame, of any creator. If a faulty plugin left a tile
      // unwritten, two witnesses with the same earlier frame would agree on that frame's tile.
      std::ranges::fill(output, 0);
    }
    return transform_.process_frame(face, input, output) ? std::optional(output.size()) : std::nullopt;
  }

  [[nodiscard]] std::unique_ptr<OutputCorrupter> create_corrupter(std::uint64_t seed) const override {
    return std::make_unique<TileCorrupter>(transform_, seed);
  }

 private:
  Transform transform_;
};

}  // namespace

std::shared_ptr<const FrameProcessor> create_transform_processor(const Transform& transform) {
  return std::make_shared<TransformProcessor>(transform);
}

}  // namespace privacy_relay::worker
