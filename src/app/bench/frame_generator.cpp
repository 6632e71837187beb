#include "app/bench/frame_generator.h"

#include <isa-l/crc.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "app/bench/random.h"

namespace privacy_relay::bench {
namespace {

static_assert(std::endian::native == std::endian::little, "header fields are copied in host byte order");

constexpr std::array<std::uint8_t, 4> kMagic = {'S', 'Y', 'N', '1'};
constexpr std::array<std::uint8_t, 8> kFaceMarker = {0xff, 'F', 'A', 'C', 'E', 0x00, 0xff, 0x00};
constexpr std::size_t kChecksumOffset = 4;
constexpr std::size_t kDimensionsOffset = 8;
// Small enough to stay in the L1 cache.
constexpr std::uint32_t kTextureBytes = 8192;

using Texture = std::array<std::uint8_t, kTextureBytes + kTileBytes>;

const Texture& get_texture() {
  static const Texture texture = [] {
    Texture bytes{};
    Random random{kTexturePurpose};
    for (std::uint8_t& byte : bytes) {
      byte = static_cast<std::uint8_t>(random.generate_word());
    }
    return bytes;
  }();
  return texture;
}

// Returns the most nearly square grid of exactly `tile_count` tiles.
Dimensions factorize_tile_count(std::uint32_t tile_count) {
  auto row_count = static_cast<std::uint32_t>(std::sqrt(tile_count));
  while (tile_count % row_count != 0) {
    --row_count;
  }
  return {static_cast<std::uint16_t>(tile_count / row_count), static_cast<std::uint16_t>(row_count)};
}

void write_header(MutableByteView frame, Dimensions dimensions) {
  std::memcpy(frame.data(), kMagic.data(), kMagic.size());
  const std::array<std::uint16_t, 2> counts = {dimensions.column_count, dimensions.row_count};
  std::memcpy(&frame[kDimensionsOffset], counts.data(), sizeof(counts));
  const std::uint32_t checksum =
      crc32_gzip_refl(0, &frame[kDimensionsOffset], frame.size() - kDimensionsOffset);
  std::memcpy(&frame[kChecksumOffset], &checksum, sizeof(checksum));
}

void blur_tile(std::uint8_t* tile) {
  const std::uint32_t sum = std::accumulate(tile, tile + kTileBytes, std::uint32_t{0});
  std::memset(tile, static_cast<int>(sum / kTileBytes), kTileBytes);
}

// The encoding of version 1 of examples/opaque_transform: a key from the position and the sample above.
void encode_opaque_tile(std::uint8_t* tile) {
  constexpr std::uint32_t kRowBytes = 16;
  std::array<std::uint8_t, kRowBytes> above{};
  for (std::uint32_t offset = 0; offset < kTileBytes; offset += kRowBytes) {
    for (std::uint32_t column = 0; column < kRowBytes; ++column) {
      above[column] =
          tile[offset + column] ^ static_cast<std::uint8_t>(2 * (above[column] + offset + column) + 3);
    }
    std::memcpy(tile + offset, above.data(), kRowBytes);
  }
}

}  // namespace

FrameGenerator::FrameGenerator(const StreamGroup& group, std::uint64_t seed, CreatorId creator,
                               KnownTransform transform)
    : seed_(Random{seed, kFramePurpose, to_integer(creator)}.generate_word()),
      transform_(transform),
      keyframe_interval_(group.keyframe_interval),
      max_stranger_count_(group.max_stranger_count),
      keyframe_dimensions_(factorize_tile_count(group.get_tile_count(true))),
      other_dimensions_(factorize_tile_count(group.get_tile_count(false))) {}

template <typename FaceCallback>
Buffer FrameGenerator::create_tiles(std::uint64_t sequence, std::span<const Identity> identities,
                                    FaceCallback on_face) const {
  const Dimensions dimensions = get_dimensions(sequence);
  const std::uint32_t tile_count = std::uint32_t{dimensions.column_count} * dimensions.row_count;
  Buffer frame = Buffer::allocate(kHeaderBytes + std::size_t{tile_count} * kTileBytes);
  std::uint8_t* tile = &frame.mutable_view()[kHeaderBytes];
  const Texture& texture = get_texture();

  Random random{seed_, sequence};
  const auto identity_count = std::min(static_cast<std::uint32_t>(identities.size()), tile_count);
  const std::uint32_t face_count =
      std::min(identity_count + random.generate_below(max_stranger_count_ + 1), tile_count);
  // Rotates the order of the faces, so that the creator is not always the first.
  const std::uint32_t rotation = random.generate_below(face_count);
  std::uint32_t remaining_face_count = face_count;
  for (std::uint32_t remaining_tile_count = tile_count; remaining_tile_count > 0; --remaining_tile_count) {
    // The random word at the end makes every tile unique.
    const std::uint64_t word = random.generate_word();
    std::memcpy(tile, &texture[word % kTextureBytes], kTileBytes);
    std::memcpy(tile + kTileBytes - sizeof(word), &word, sizeof(word));
    // Selection sampling: every set of face positions is equally likely.
    if (random.generate_below(remaining_tile_count) < remaining_face_count) {
      const std::uint32_t face_index = (--remaining_face_count + rotation) % face_count;
      const auto identity =
          face_index < identity_count
              ? identities[face_index]
              : std::bit_cast<Identity>(std::array{random.generate_word(), random.generate_word()});
      std::memcpy(tile, kFaceMarker.data(), kFaceMarker.size());
      std::memcpy(tile + kFaceMarker.size(), identity.data(), identity.size());
      on_face(tile, identity);
    }
    tile += kTileBytes;
  }
  return frame;
}

Buffer FrameGenerator::create_input(std::uint64_t sequence, std::span<const Identity> identities) const {
  Buffer frame =
      create_tiles(sequence, identities, [](std::uint8_t* /*tile*/, const Identity& /*identity*/) {});
  write_header(frame.mutable_view(), get_dimensions(sequence));
  return frame;
}

Buffer FrameGenerator::create_output(std::uint64_t sequence, std::span<const Identity> identities,
                                     const std::optional<Identity>& reference) const {
  Buffer frame =
      create_tiles(sequence, identities, [&reference](std::uint8_t* tile, const Identity& identity) {
        if (identity != reference) {
          blur_tile(tile);
        }
      });
  if (transform_ == KnownTransform::kOpaque) {
    for (std::size_t offset = kHeaderBytes; offset < frame.size(); offset += kTileBytes) {
      encode_opaque_tile(&frame.mutable_view()[offset]);
    }
  }
  write_header(frame.mutable_view(), get_dimensions(sequence));
  return frame;
}

}  // namespace privacy_relay::bench
