#include "verify/decoys.h"

#include <algorithm>
#include <cstring>

#include "transform/seeded_random.h"

namespace privacy_relay::verify {

Decoys::Decoys(const Transform& transform, Dimensions dimensions, std::string_view reference,
               std::uint64_t seed)
    : transform_(transform), reference_(reference), dimensions_(dimensions) {
  SeededRandom random(seed);
  std::array<std::size_t, kDecoyCount> preceding_real_tile_counts{};
  for (std::size_t& count : preceding_real_tile_counts) {
    count = random.generate_below(get_tile_count(dimensions) + 1);
  }
  std::sort(preceding_real_tile_counts.begin(), preceding_real_tile_counts.end());
  const std::size_t creator_index = random.generate_below(kDecoyCount);
  for (std::size_t index = 0; index < kDecoyCount; ++index) {
    Decoy& decoy = decoys_[index];
    decoy.tile_index = preceding_real_tile_counts[index] + index;
    decoy.kind = index == creator_index ? PRIVACY_RELAY_TILE_CREATOR : PRIVACY_RELAY_TILE_STRANGER;
    decoy.seed = random.generate();
  }
}

template <typename Visit>
void Decoys::visit_real_tiles(Visit visit) const {
  std::size_t begin = 0;
  for (std::size_t index = 0; index <= kDecoyCount; ++index) {
    const std::size_t end =
        index < kDecoyCount ? decoys_[index].tile_index - index : get_tile_count(dimensions_);
    const std::size_t offset = kFrameHeaderBytes + begin * kTileBytes;
    visit(offset, offset + index * kTileBytes, (end - begin) * kTileBytes);
    begin = end;
  }
}

Buffer Decoys::insert_into(ByteView input) const {
  const Dimensions dimensions{static_cast<std::uint16_t>(get_tile_count(dimensions_) + kDecoyCount), 1};
  Buffer frame = Buffer::allocate(get_frame_bytes(dimensions));
  const MutableByteView bytes = frame.mutable_view();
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
  if (wrong_stranger_count == 0) {
    return is_creator_wrong ? DecoyOutcome::kSystematicFault : DecoyOutcome::kCorrect;
  }
  return wrong_stranger_count == kDecoyCount - 1 ? DecoyOutcome::kSystematicFault
                                                 : DecoyOutcome::kSubtleFault;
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
