#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "content/frame/patch.h"

namespace privacy_relay::verify {

// Rectangles that cover what processing changed in a frame, for the audit log. No check depends on them.
class ChangedRegions {
 public:
  // In tiles for a synthetic frame, and in pixels for a picture. `right` and `bottom` are exclusive.
  struct Rectangle {
    std::uint16_t left = 0;
    std::uint16_t top = 0;
    std::uint16_t right = 0;
    std::uint16_t bottom = 0;
    bool operator==(const Rectangle&) const = default;
  };
  static constexpr std::size_t kMaxCount = 7;

  // Requires two valid synthetic frames of equal dimensions. With `patch_regions`, only their tiles are read.
  [[nodiscard]] static ChangedRegions compare_tiles(ByteView input, ByteView output,
                                                    const std::optional<PatchRegions>& patch_regions = {});

  // Beyond kMaxCount, the last rectangle grows to cover `rectangle`.
  void add_rectangle(const Rectangle& rectangle);
  [[nodiscard]] std::span<const Rectangle> get_rectangles() const { return {rectangles_.data(), count_}; }

 private:
  std::array<Rectangle, kMaxCount> rectangles_{};
  std::uint8_t count_ = 0;
};

}  // namespace privacy_relay::verify
