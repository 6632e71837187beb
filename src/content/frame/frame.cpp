#include "content/frame/frame.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <xxhash.h>

#if defined(__x86_64__)
// Redefines XXH3_128bits as the variant that selects SSE2, AVX2 or AVX-512 at run time.
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <array>
#include <cstring>

namespace privacy_relay {
namespace {

constexpr std::array<char, 4> kMagic = {'S', 'Y', 'N', '1'};

struct FrameHeader {
  std::array<char, 4> magic;
  std::uint32_t checksum;
  Dimensions dimensions;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

FrameHeader read_header(ByteView frame) {
  FrameHeader header{};
  std::memcpy(static_cast<void*>(&header), frame.data(), sizeof(header));
  return header;
}

std::uint32_t compute_checksum(ByteView frame) {
  return compute_crc32(frame.subspan(offsetof(FrameHeader, dimensions)));
}

}  // namespace

std::optional<Dimensions> parse_dimensions(ByteView frame, std::size_t max_tile_count) {
  if (frame.size() < kFrameHeaderBytes) {
    return std::nullopt;
  }
  const FrameHeader header = read_header(frame);
  const std::size_t tile_count = get_tile_count(header.dimensions);
  if (header.magic != kMagic || tile_count == 0 || tile_count > max_tile_count ||
      frame.size() != get_frame_bytes(header.dimensions)) {
    return std::nullopt;
  }
  return header.dimensions;
}

std::optional<Dimensions> validate_frame(ByteView frame, std::size_t max_tile_count) {
  const std::optional<Dimensions> dimensions = parse_dimensions(frame, max_tile_count);
  if (!dimensions || read_header(frame).checksum != compute_checksum(frame)) {
    return std::nullopt;
  }
  return dimensions;
}

std::string describe_frame_error(ByteView frame) {
  if (frame.size() < kFrameHeaderBytes || read_header(frame).magic != kMagic) {
    return fmt::format("the {}-byte frame does not start with a {}-byte header with the magic \"SYN1\"",
                       frame.size(), kFrameHeaderBytes);
  }
  const FrameHeader header = read_header(frame);
  if (!parse_dimensions(frame)) {
    return fmt::format("{} bytes is invalid for {} x {} tiles; a frame has 1 to {} tiles of {} bytes",
                       frame.size(), header.dimensions.column_count, header.dimensions.row_count,
                       kMaxTileCount, kTileBytes);
  }
  if (!validate_frame(frame)) {
    return fmt::format("checksum {:#010x} does not match the frame", header.checksum);
  }
  return {};
}

void write_frame_header(MutableByteView frame, Dimensions dimensions) {
  FrameHeader header{.magic = kMagic, .checksum = 0, .dimensions = dimensions};
  // The checksum covers the dimensions, so they are written first.
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = compute_checksum(frame);
  std::memcpy(frame.data(), &header, sizeof(header));
}

Buffer encode_frame(Dimensions dimensions, ByteView tiles) {
  Buffer frame = Buffer::allocate(kFrameHeaderBytes + tiles.size());
  std::copy(tiles.begin(), tiles.end(), frame.mutable_view().subspan(kFrameHeaderBytes).begin());
  write_frame_header(frame.mutable_view(), dimensions);
  return frame;
}

std::uint32_t compute_crc32(ByteView bytes) {
  return crc32_gzip_refl(0, bytes.data(), bytes.size());
}

Hash128 compute_hash(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.low = hash.low64, .high = hash.high64};
}

std::string format_hash(Hash128 hash) {
  return fmt::format("{:016x}{:016x}", hash.high, hash.low);
}

}  // namespace privacy_relay
