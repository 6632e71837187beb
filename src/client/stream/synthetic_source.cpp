#include "client/stream/synthetic_source.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "content/frame/frame.h"
#include "content/transform/seeded_random.h"
#include "content/transform/stand_in.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kFramesPerStep = 10;
// One bit for each sample of a tile; set bits are dark.
constexpr std::array<std::uint16_t, kTileSideSamples> kFacePattern = {
    0x0000, 0x0000, 0x0000, 0x0000, 0x1c38, 0x1c38, 0x1c38, 0x0000,
    0x0180, 0x0180, 0x2004, 0x1008, 0x0ff0, 0x0000, 0x0000, 0x0000};

constexpr std::size_t kGradientPeriod = 64;
// The background: one period, and enough of the next for a tile's row that starts at its end.
constexpr auto kGradient = [] {
  std::array<std::uint8_t, kGradientPeriod + kTileSideSamples> samples{};
  for (std::size_t index = 0; index < samples.size(); ++index) {
    samples[index] = 64 + index % kGradientPeriod;
  }
  return samples;
}();

void draw_face(MutableByteView tile, ByteView identity) {
  for (std::size_t index = 0; index < kTileBytes; ++index) {
    const bool is_dark = ((kFacePattern[index / kTileSideSamples] >> (index % kTileSideSamples)) & 1U) != 0;
    tile[index] = is_dark ? 20 : 230;
  }
  const auto identity_position = std::copy(kFaceMarker.begin(), kFaceMarker.end(), tile.begin());
  std::copy_n(identity.begin(), kIdentityBytes, identity_position);
}

}  // namespace

Buffer create_synthetic_frame(const SyntheticScene& scene, std::uint64_t frame_index) {
  Buffer frame = Buffer::allocate(get_frame_bytes(scene.dimensions));
  const std::size_t tile_count = get_tile_count(scene.dimensions);
  for (std::size_t tile_index = 0; tile_index < tile_count; ++tile_index) {
    const MutableByteView tile = get_tile(frame.mutable_view(), tile_index);
    const std::size_t diagonal =
        (tile_index % scene.dimensions.column_count + tile_index / scene.dimensions.column_count) *
        kTileSideSamples;
    for (std::size_t row = 0; row < kTileSideSamples; ++row) {
      std::memcpy(&tile[row * kTileSideSamples], &kGradient[(diagonal + row + frame_index) % kGradientPeriod],
                  kTileSideSamples);
    }
  }
  // Face 0 is the creator's.
  const std::size_t face_count = std::min<std::size_t>(scene.stranger_count + std::size_t{1}, tile_count);
  for (std::size_t face_index = scene.reference_face.empty() ? 1 : 0; face_index < face_count; ++face_index) {
    std::array<std::uint8_t, kIdentityBytes> identity{};
    SeededRandom(face_index).fill_bytes(identity);
    const std::size_t tile_index =
        (face_index * tile_count / face_count + frame_index / kFramesPerStep) % tile_count;
    draw_face(get_tile(frame.mutable_view(), tile_index),
              face_index == 0 ? to_bytes(scene.reference_face) : identity);
  }
  write_frame_header(frame.mutable_view(), scene.dimensions);
  return frame;
}

}  // namespace privacy_relay
