#include "content/frame/picture.h"

#include <gtest/gtest.h>

#include <vector>

namespace privacy_relay {
namespace {

std::vector<std::uint8_t> create_picture(const PictureHeader& header) {
  std::vector<std::uint8_t> picture(get_picture_bytes(header.size), 77);
  write_picture_header(picture, header);
  return picture;
}

TEST(PictureTest, HeaderSurvivesEncoding) {
  const auto picture = create_picture({.size = {6, 2}, .timestamp = 5'000'000'000us, .duration = 40ms});
  ASSERT_EQ(picture.size(), 24U + 18U);
  const PictureHeader header = validate_picture(picture).value();
  EXPECT_EQ(header.size, (PictureSize{6, 2}));
  EXPECT_EQ(header.timestamp, 5'000s);
  EXPECT_EQ(header.duration, 40ms);
  EXPECT_EQ(parse_frame_bytes(ByteView(picture).first(kFrameHeaderBytes)), picture.size());
  EXPECT_EQ(parse_dimensions(FrameFormat::kPicture, picture), (Dimensions{6, 2}));
}

TEST(PictureTest, EveryChangedByteAndEveryTruncationIsInvalid) {
  const auto picture = create_picture({.size = {4, 4}});
  for (std::size_t index = 0; index < picture.size(); ++index) {
    auto changed = picture;
    changed[index] ^= 1U;
    EXPECT_FALSE(validate_picture(changed)) << index;
    EXPECT_FALSE(validate_picture(ByteView(picture).first(index))) << index;
  }
}

TEST(PictureTest, SizeIsEvenAndLimited) {
  EXPECT_TRUE(is_valid_picture_size({2, 2}));
  EXPECT_TRUE(is_valid_picture_size({1080, 1920}));
  for (const PictureSize size : {PictureSize{0, 2}, {3, 2}, {2, 3}, {4098, 2}, {2560, 1440}}) {
    EXPECT_FALSE(is_valid_picture_size(size)) << size.width << " x " << size.height;
  }
}

TEST(PictureTest, NeitherFormatAcceptsTheOther) {
  const auto picture = create_picture({.size = {16, 16}});
  const Buffer frame = encode_frame({1, 1}, std::vector<std::uint8_t>(kTileBytes));
  EXPECT_TRUE(is_valid_frame(FrameFormat::kPicture, picture));
  EXPECT_TRUE(is_valid_frame(FrameFormat::kSynthetic, frame.view()));
  EXPECT_FALSE(is_valid_frame(FrameFormat::kSynthetic, picture));
  EXPECT_FALSE(is_valid_frame(FrameFormat::kPicture, frame.view()));
}

}  // namespace
}  // namespace privacy_relay
