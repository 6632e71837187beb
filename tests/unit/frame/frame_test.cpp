#include "content/frame/frame.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <zlib.h>

#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "content/transform/seeded_random.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;

Buffer create_frame(Dimensions dimensions) {
  std::vector<std::uint8_t> tiles(get_tile_count(dimensions) * kTileBytes);
  SeededRandom(1).fill_bytes(tiles);
  return encode_frame(dimensions, tiles);
}

TEST(Frame, ValidatesEncodedFrames) {
  for (const Dimensions dimensions : {Dimensions{1, 1}, {3, 5}, {16'384, 1}, {128, 128}}) {
    const Buffer frame = create_frame(dimensions);
    EXPECT_EQ(validate_frame(frame.view()), dimensions);
    EXPECT_EQ(describe_frame_error(frame.view()), "");
  }
}

TEST(Frame, RejectsTileCountsOutsideTheLimit) {
  EXPECT_FALSE(validate_frame(create_frame({0, 3}).view()));
  const Buffer oversized = create_frame({16'385, 1});
  EXPECT_FALSE(validate_frame(oversized.view()));
  EXPECT_THAT(describe_frame_error(oversized.view()), HasSubstr("16385 x 1 tiles"));
  EXPECT_TRUE(validate_frame(oversized.view(), kMaxDispatchedTileCount));
}

TEST(Frame, RejectsEveryTruncation) {
  const Buffer frame = create_frame({2, 1});
  for (std::size_t size = 0; size < frame.size(); ++size) {
    EXPECT_FALSE(parse_dimensions(frame.view().first(size))) << size;
    EXPECT_NE(describe_frame_error(frame.view().first(size)), "") << size;
  }
}

TEST(Frame, RejectsTrailingBytesWithAValidChecksum) {
  Buffer frame = create_frame({3, 1});
  write_frame_header(frame.mutable_view(), {2, 1});
  EXPECT_FALSE(validate_frame(frame.view()));
}

TEST(Frame, RejectsEveryFlippedBit) {
  Buffer frame = create_frame({2, 1});
  for (std::size_t bit_index = 0; bit_index < frame.size() * 8; ++bit_index) {
    frame.mutable_view()[bit_index / 8] ^= 1U << (bit_index % 8);
    EXPECT_FALSE(validate_frame(frame.view())) << bit_index;
    frame.mutable_view()[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

TEST(Frame, KeepsDimensionsReadableWhenOnlyTheChecksumIsWrong) {
  Buffer frame = create_frame({2, 3});
  frame.mutable_view().back() ^= 1U;
  EXPECT_EQ(parse_dimensions(frame.view()), (Dimensions{2, 3}));
  EXPECT_THAT(describe_frame_error(frame.view()), HasSubstr("checksum"));
}

TEST(Frame, VectorizedChecksumAndHashMatchThePortableOnes) {
  const Buffer frame = create_frame({7, 7});
  for (std::size_t size = 0; size < frame.size() - 8; size += 1 + size / 16) {
    const ByteView bytes = frame.view().subspan(size % 8, size);
    EXPECT_EQ(compute_crc32(bytes), crc32_z(0, bytes.data(), bytes.size())) << size;
    const XXH128_hash_t expected = XXH3_128bits(bytes.data(), bytes.size());
    EXPECT_EQ(compute_hash(bytes), (Hash128{expected.low64, expected.high64})) << size;
  }
}

}  // namespace
}  // namespace privacy_relay
