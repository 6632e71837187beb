#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "client/stream/frame_reader.h"
#include "client/stream/frame_writer.h"
#include "client/stream/synthetic_source.h"
#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/transform/transform.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string create_frame_bytes(Dimensions dimensions, char sample) {
  const std::string tiles(get_tile_count(dimensions) * kTileBytes, sample);
  return std::string(to_string_view(encode_frame(dimensions, to_bytes(tiles)).view()));
}

OutputFrame create_verified_output(Dimensions dimensions, char sample) {
  return {.dimensions = dimensions,
          .payload = Buffer::copy_from(to_bytes(create_frame_bytes(dimensions, sample)))};
}

std::vector<std::size_t> read_frame_sizes(const std::string& content) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "input", std::ios::binary) << content;
  FrameReader reader(directory.get_path() / "input");
  std::vector<std::size_t> sizes;
  while (const std::optional<Buffer> frame = reader.read_frame()) {
    sizes.push_back(frame->size());
  }
  EXPECT_TRUE(reader.is_at_end());
  return sizes;
}

TEST(FrameReaderTest, SplitsConcatenatedFrames) {
  EXPECT_THAT(read_frame_sizes(create_frame_bytes({1, 1}, 1) + create_frame_bytes({128, 128}, 2)),
              testing::ElementsAre(268, kMaxFrameBytes));
}

TEST(FrameReaderTest, AssemblesFramesThatArriveOneByteAtATime) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  FrameReader reader("/proc/self/fd/" + std::to_string(read_end.get()));
  for (const std::string& expected : {create_frame_bytes({1, 1}, 1), create_frame_bytes({2, 1}, 2)}) {
    for (const char byte : expected) {
      ASSERT_FALSE(reader.read_frame());
      ASSERT_EQ(write(write_end.get(), &byte, 1), 1);
    }
    EXPECT_TRUE(to_string_view(reader.read_frame().value().view()) == expected);
  }
  EXPECT_FALSE(reader.is_at_end());
}

TEST(FrameReaderTest, ErrorsNameTheOffset) {
  const std::string frame = create_frame_bytes({1, 1}, 1);
  EXPECT_THAT(
      [&] { read_frame_sizes(frame + frame.substr(0, 100)); },
      ThrowsMessage<std::runtime_error>(HasSubstr("inside the frame at byte 268: found 100 of 268 bytes")));
  EXPECT_THAT([&] { read_frame_sizes(frame + "twelve other bytes"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has no frame at byte 268")));
}

TEST(FrameWriterTest, RendersBlackWithTheNearestKnownDimensions) {
  std::ostringstream output;
  FrameWriter writer(output, OutputFormat::kFrames, 30);
  writer.write_frame({.black_reason = BlackReason::kNotRetained});
  writer.write_frame(create_verified_output({2, 1}, 7));
  writer.write_frame({.dimensions = {1, 3}, .black_reason = BlackReason::kDeadline});
  writer.write_frame({.black_reason = BlackReason::kNotRetained});
  writer.finish();
  EXPECT_TRUE(output.str() == create_frame_bytes({2, 1}, 0) + create_frame_bytes({2, 1}, 7) +
                                  create_frame_bytes({1, 3}, 0) + create_frame_bytes({1, 3}, 0));
}

TEST(FrameWriterTest, Y4mScalesEveryPictureToTheFirstSize) {
  std::ostringstream output;
  FrameWriter writer(output, OutputFormat::kY4m, 29.97);
  writer.write_frame(create_verified_output({2, 1}, 'a'));
  writer.write_frame(create_verified_output({1, 3}, 'b'));
  writer.write_frame({.black_reason = BlackReason::kShed});
  EXPECT_EQ(output.str(), "YUV4MPEG2 W32 H16 F29970:1000 Ip A1:1 Cmono XCOLORRANGE=FULL\nFRAME\n" +
                              std::string(512, 'a') + "FRAME\n" + std::string(512, 'b') + "FRAME\n" +
                              std::string(512, '\0'));
}

TEST(FrameWriterTest, Y4mTakesEachSampleFromItsNearestSource) {
  std::ostringstream output;
  FrameWriter writer(output, OutputFormat::kY4m, 30);
  for (const Dimensions source : {Dimensions{3, 2}, {3, 5}, {7, 1}, {1, 2}}) {
    const Buffer frame = create_known_frame(Transform::load("stand-in"), source, {}, 1).input;
    writer.write_frame({.dimensions = source, .payload = frame});
    std::string expected = "FRAME\n";
    for (std::size_t index = 0; index < std::size_t{48} * 32; ++index) {
      const std::size_t x = index % 48 * source.column_count / 3;
      const std::size_t y = index / 48 * source.row_count / 2;
      expected += static_cast<char>(
          get_tile(frame.view(), y / 16 * source.column_count + x / 16)[y % 16 * 16 + x % 16]);
    }
    EXPECT_TRUE(output.str().ends_with(expected)) << source.column_count << " x " << source.row_count;
  }
}

TEST(SyntheticSourceTest, TheTransformBlursExactlyTheStrangers) {
  const SyntheticScene scene{.stranger_count = 5, .reference_face = "0123456789abcdef"};
  const Transform transform = Transform::load("stand-in");
  const LoadedFace face = transform.load_face(scene.reference_face);
  const Buffer input = create_synthetic_frame(scene, 123);
  for (const auto& [reference, expected_count] :
       {std::pair(face.get(), 5), std::pair<const void*, int>(nullptr, 6)}) {
    Buffer output = Buffer::allocate(input.size());
    ASSERT_TRUE(transform.process_frame(reference, input.view(), output.mutable_view()));
    int changed_count = 0;
    for (std::size_t index = 0; index < get_tile_count(scene.dimensions); ++index) {
      changed_count +=
          to_string_view(get_tile(input.view(), index)) != to_string_view(get_tile(output.view(), index)) ? 1
                                                                                                          : 0;
    }
    EXPECT_EQ(changed_count, expected_count);
  }
}

}  // namespace
}  // namespace privacy_relay
