#include "content/verify/changed_regions.h"

#include <algorithm>
#include <cstring>

#include "content/frame/frame.h"

namespace privacy_relay::verify {

ChangedRegions ChangedRegions::compare_tiles(ByteView input, ByteView output,
                                             const std::optional<PatchRegions>& patch_regions) {
  const Dimensions dimensions = parse_dimensions(input).value();
  const PatchRegion whole_frame{0, static_cast<std::uint32_t>(input.size())};
  std::span<const PatchRegion> candidates =
      patch_regions ? std::span(*patch_regions) : std::span(&whole_frame, 1);
  ChangedRegions regions;
  for (std::uint16_t row = 0; row < dimensions.row_count; ++row) {
    const auto is_changed = [&](std::uint16_t column) {
      const std::size_t index = std::size_t{row} * dimensions.column_count + column;
      const std::size_t offset = kFrameHeaderBytes + index * kTileBytes;
      while (!candidates.empty() && candidates[0].offset + candidates[0].byte_count <= offset) {
        candidates = candidates.subspan(1);
      }
      return !candidates.empty() && candidates[0].offset < offset + kTileBytes &&
             std::memcmp(get_tile(input, index).data(), get_tile(output, index).data(), kTileBytes) != 0;
    };
    for (std::uint16_t column = 0; column < dimensions.column_count; ++column) {
      const std::uint16_t left = column;
      while (column < dimensions.column_count && is_changed(column)) {
        ++column;
      }
      if (column > left) {
        regions.add_rectangle({left, row, column, static_cast<std::uint16_t>(row + 1)});
      }
    }
  }
  return regions;
}

void ChangedRegions::add_rectangle(const Rectangle& rectangle) {
  if (count_ < kMaxCount) {
    rectangles_[count_++] = rectangle;
    return;
  }
  Rectangle& last = rectangles_.back();
  last = {std::min(last.left, rectangle.left), std::min(last.top, rectangle.top),
          std::max(last.right, rectangle.right), std::max(last.bottom, rectangle.bottom)};
}

}  // namespace privacy_relay::verify
