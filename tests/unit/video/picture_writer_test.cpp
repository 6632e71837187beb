#include "media/video/picture_writer.h"

#include <gmock/gmock.h>

#include <sstream>

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

OutputFrame create_gray_frame(std::chrono::microseconds timestamp) {
  return {.payload = create_picture({.size = {4, 2}, .timestamp = timestamp},
                                    [](const MutablePictureView& picture) { fill_picture(picture, kGray); })};
}

// Returns the timestamp, the width and the first sample of each written picture.
std::vector<std::tuple<Duration, int, int>> write_frames(const std::vector<OutputFrame>& frames) {
  std::ostringstream output;
  PictureWriter writer(output, 25);
  for (const OutputFrame& frame : frames) {
    writer.write_frame(frame);
  }
  writer.finish();
  std::vector<std::tuple<Duration, int, int>> pictures;
  for (ByteView bytes = to_bytes(output.view()); !bytes.empty();) {
    const ByteView picture = bytes.first(parse_frame_bytes(bytes).value());
    const PictureHeader header = validate_picture(picture).value();
    pictures.emplace_back(header.timestamp, header.size.width, picture[kPictureHeaderBytes]);
    bytes = bytes.subspan(picture.size());
  }
  return pictures;
}

TEST(PictureWriterTest, LateJoinStartsAtZeroAndBlackFramesKeepTheirSlots) {
  EXPECT_THAT(write_frames({{.black_reason = BlackReason::kNotRetained},
                            create_gray_frame(60s),
                            {.dimensions = {2, 4}, .black_reason = BlackReason::kDeadline},
                            create_gray_frame(60'500ms)}),
              ElementsAre(FieldsAre(0ms, 4, 16), FieldsAre(40ms, 4, 128), FieldsAre(80ms, 2, 16),
                          FieldsAre(540ms, 4, 128)));
}

TEST(PictureWriterTest, TimestampsIncreaseWhateverThePublisherSends) {
  EXPECT_THAT(write_frames({create_gray_frame(9s), create_gray_frame(9s), create_gray_frame(0s),
                            create_gray_frame(1us), create_gray_frame(50ms)}),
              ElementsAre(FieldsAre(0ms, 4, 128), FieldsAre(40ms, 4, 128), FieldsAre(80ms, 4, 128),
                          FieldsAre(81ms, 4, 128), FieldsAre(130ms, 4, 128)));
}

TEST(PictureWriterTest, NextStreamContinuesTheTimestamps) {
  std::vector frames = {create_gray_frame(9s), create_gray_frame(0s), create_gray_frame(50ms)};
  frames[1].stream = frames[2].stream = StreamId{2};
  EXPECT_THAT(write_frames(frames),
              ElementsAre(FieldsAre(0ms, 4, 128), FieldsAre(40ms, 4, 128), FieldsAre(90ms, 4, 128)));
}

TEST(PictureWriterTest, BlackFrameHasTheDurationOfItsOwnStream) {
  std::vector<OutputFrame> frames = {create_gray_frame(0s), {.black_reason = BlackReason::kDeadline}};
  frames[1].frames_per_second = 10;
  EXPECT_THAT(write_frames(frames), ElementsAre(FieldsAre(0ms, 4, 128), FieldsAre(100ms, 4, 16)));
}

TEST(PictureWriterTest, StreamWithoutAKnownSizeIsWrittenAtItsEnd) {
  EXPECT_THAT(write_frames({{.black_reason = BlackReason::kExpired}}), ElementsAre(FieldsAre(0ms, 320, 16)));
}

}  // namespace
}  // namespace privacy_relay
