#include "content/verify/decoys.h"

#include <algorithm>
#include <cstring>

#include "content/transform/seeded_random.h"

namespace privacy_relay::verify {
namespace {

Dimensions get_dimensions_with_copy(Dimensions dimensions) {
  const std::size_t decoy_row_count = (kDecoyCount - 1) / dimensions.column_count + 1;
  return {dimensions.column_count, static_cast<std::uint16_t>(decoy_row_count + 2UL * dimensions.row_count)};
}

}  // namespace

bool Decoys::has_intact_copy(const Transform& transform, Dimensions dimensions) {
  return !transform.has_checker() &&
         get_tile_count(get_dimensions_with_copy(dimensions)) <= kMaxDispatchedTileCount;
}

Decoys::Decoys(const Transform& transform, Dimensions dimensions, std::string_view reference,
               std::uint64_t seed)
    : transform_(transform),
      reference_(reference),
      dimensions_(dimensions),
      copy_tile_count_(has_intact_copy(transform, dimensions) ? get_tile_count(dimensions) : 0) {
  SeededRandom random(seed);
  std::array<std::size_t, kDecoyCount> preceding_real_tile_counts{};
  for (std::size_t& count : preceding_real_tile_counts) {
    count = random.generate_below(get_tile_count(dimensions) + 1);
  }
  std::sort(preceding_real_tile_counts.begin(), preceding_real_tile_counts.end());
  const std::size_t creator_index = random.generate_below(kDecoyCount);
  for (std::size_t index = 0; index < kDecoyCount; ++index) {
    Decoy& decoy = decoys_[index];
    decoy.tile_index = copy_tile_count_ + preceding_real_tile_counts[index] + index;
    decoy.kind = index == creator_index ? PRIVACY_RELAY_TILE_CREATOR : PRIVACY_RELAY_TILE_STRANGER;
    decoy.seed = random.generate();
  }
}

template <typename Visit>
void Decoys::visit_real_tiles(Visit visit) const {
  std::size_t begin = 0;
  for (std::size_t index = 0; index <= kDecoyCount; ++index) {
    const std::size_t end = index < kDecoyCount ? decoys_[index].tile_index - copy_tile_count_ - index
                                                : get_tile_count(dimensions_);
    const std::size_t offset = kFrameHeaderBytes + begin * kTileBytes;
    visit(offset, offset + (copy_tile_count_ + index) * kTileBytes, (end - begin) * kTileBytes);
    begin = end;
  }
}

Buffer Decoys::insert_into(ByteView input) const {
  const Dimensions dimensions =
      copy_tile_count_ > 0
          ? get_dimensions_with_copy(dimensions_)
          : Dimensions{static_cast<std::uint16_t>(get_tile_count(dimensions_) + kDecoyCount), 1};
  Buffer frame = Buffer::allocate(get_frame_bytes(dimensions));
  const MutableByteView bytes = frame.mutable_view();
  std::memcpy(&bytes[kFrameHeaderBytes], &input[kFrameHeaderBytes], copy_tile_count_ * kTileBytes);
  std::ranges::fill(bytes.subspan(input.size() + (copy_tile_count_ + kDecoyCount) * kTileBytes), 0);
  visit_real_tiles([&](std::size_t real_offset, std::size_t shifted_offset, std::size_t byte_count) {
    std::memcpy(bytes.data() + shifted_offset, input.data() + real_offset, byte_count);
  });
  std::array<std::uint8_t, kTileBytes> expected_tile{};
  for (const Decoy& decoy : decoys_) {
    transform_.create_known_tile(decoy.seed, decoy.kind, reference_, get_tile(bytes, decoy.tile_index),
                                 expected_tile);
  }
  write_frame_header(bytes, dimensions);
  return frame;
}

DecoyOutcome Decoys::check_output(ByteView output) const {
  std::array<std::uint8_t, kTileBytes> input_tile{};
  std::array<std::uint8_t, kTileBytes> expected_tile{};
  std::size_t wrong_stranger_count = 0;
  bool is_creator_wrong = false;
  for (const Decoy& decoy : decoys_) {
    transform_.create_known_tile(decoy.seed, decoy.kind, reference_, input_tile, expected_tile);
    if (to_string_view(get_tile(output, decoy.tile_index)) != to_string_view(expected_tile)) {
      is_creator_wrong |= decoy.kind == PRIVACY_RELAY_TILE_CREATOR;
      wrong_stranger_count += decoy.kind == PRIVACY_RELAY_TILE_STRANGER ? 1 : 0;
    }
  }
  if (wrong_stranger_count == kDecoyCount - 1 || (wrong_stranger_count == 0 && is_creator_wrong)) {
    return DecoyOutcome::kSystematicFault;
  }
  if (wrong_stranger_count > 0) {
    return DecoyOutcome::kSubtleFault;
  }
  bool are_copies_equal = true;
  visit_real_tiles([&](std::size_t real_offset, std::size_t shifted_offset, std::size_t byte_count) {
    are_copies_equal &= copy_tile_count_ == 0 || std::memcmp(output.data() + real_offset,
                                                             output.data() + shifted_offset, byte_count) == 0;
  });
  return are_copies_equal ? DecoyOutcome::kCorrect : DecoyOutcome::kCopiesDiffer;
}

Buffer Decoys::remove_from(ByteView output) const {
  Buffer frame = Buffer::allocate(get_frame_bytes(dimensions_));
  const MutableByteView bytes = frame.mutable_view();
  visit_real_tiles([&](std::size_t real_offset, std::size_t shifted_offset, std::size_t byte_count) {
    std::memcpy(bytes.data() + real_offset, output.data() + shifted_offset, byte_count);
  });
  write_frame_header(bytes, dimensions_);
  return frame;
}

}  // namespace privacy_relay::verify
