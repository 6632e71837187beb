// The frame format, defined by tests/reference/stand_in.py:
//   "SYN1" | u32 CRC-32 of all later bytes | u16 column_count | u16 row_count | tiles in row order
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "foundation/base/buffer.h"
#include "foundation/base/types.h"

namespace privacy_relay {

inline constexpr std::size_t kFrameHeaderBytes = 12;
inline constexpr std::size_t kTileSideSamples = 16;
inline constexpr std::size_t kTileBytes = kTileSideSamples * kTileSideSamples;
inline constexpr std::size_t kMaxTileCount = 16'384;
inline constexpr std::size_t kMaxFrameBytes = kFrameHeaderBytes + kMaxTileCount * kTileBytes;
// A frame between a relay and a worker may also hold the decoys of the witness verifier.
inline constexpr std::size_t kMaxDispatchedTileCount = kMaxTileCount + 64;

[[nodiscard]] constexpr std::size_t get_tile_count(Dimensions dimensions) {
  return std::size_t{dimensions.column_count} * dimensions.row_count;
}

[[nodiscard]] constexpr std::size_t get_frame_bytes(Dimensions dimensions) {
  return kFrameHeaderBytes + get_tile_count(dimensions) * kTileBytes;
}

// `Bytes` is ByteView or MutableByteView. Requires that `frame` holds tile `index`.
template <typename Bytes>
[[nodiscard]] constexpr Bytes get_tile(Bytes frame, std::size_t index) {
  return frame.subspan(kFrameHeaderBytes + index * kTileBytes, kTileBytes);
}

// Checks the magic, the tile count and the size, but not the checksum.
[[nodiscard]] std::optional<Dimensions> parse_dimensions(ByteView frame,
                                                         std::size_t max_tile_count = kMaxTileCount);

// Returns the dimensions if `frame` is valid, including its checksum.
[[nodiscard]] std::optional<Dimensions> validate_frame(ByteView frame,
                                                       std::size_t max_tile_count = kMaxTileCount);

// Returns why `frame` is invalid, or an empty string. The text contains no bytes of the frame's tiles.
[[nodiscard]] std::string describe_frame_error(ByteView frame);

// Writes the header and checksum over the first kFrameHeaderBytes of `frame`, whose tiles are complete.
// Requires frame.size() == get_frame_bytes(dimensions).
void write_frame_header(MutableByteView frame, Dimensions dimensions);

// Requires tiles.size() == get_tile_count(dimensions) * kTileBytes.
[[nodiscard]] Buffer encode_frame(Dimensions dimensions, ByteView tiles);

// The CRC-32 of zlib.
[[nodiscard]] std::uint32_t compute_crc32(ByteView bytes);

// XXH3-128 with seed 0.
[[nodiscard]] Hash128 compute_hash(ByteView bytes);

// 32 hexadecimal digits, as `xxh128sum` prints them.
[[nodiscard]] std::string format_hash(Hash128 hash);

}  // namespace privacy_relay
