#include "content/transform/stand_in.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/transform/seeded_random.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

struct Case {
  Buffer input;
  std::string reference;
};

// Includes near misses of the marker and the identity, and tiles at both ends of the range of means.
Case create_case(const Transform& transform, Dimensions dimensions, SeededRandom& random) {
  const std::string reference = transform.create_reference(random.generate());
  Buffer input = Buffer::allocate(get_frame_bytes(dimensions));
  for (std::size_t index = 0; index < get_tile_count(dimensions); ++index) {
    const MutableByteView tile = get_tile(input.mutable_view(), index);
    random.fill_bytes(tile);
    if (random.generate_below(4) == 0) {
      std::ranges::fill(tile, random.generate_below(2) == 0 ? 0x00 : 0xff);
    }
    if (random.generate_below(4) != 0) {
      std::ranges::copy(kFaceMarker, tile.begin());
    }
    if (random.generate_below(2) == 0) {
      std::copy_n(reference.begin(), kIdentityBytes, &tile[kFaceMarker.size()]);
    }
    if (random.generate_below(2) == 0) {
      tile[random.generate_below(kFaceMarker.size() + kIdentityBytes + 1)] ^= 1U << random.generate_below(8);
    }
  }
  write_frame_header(input.mutable_view(), dimensions);
  return {input, random.generate_below(4) == 0 ? "" : reference.substr(0, 16 + random.generate_below(100))};
}

std::vector<Case> create_cases(const Transform& transform) {
  SeededRandom random(7);
  std::vector<Case> cases = {create_case(transform, {128, 128}, random)};
  for (int index = 0; index < 300; ++index) {
    const Dimensions dimensions{static_cast<std::uint16_t>(random.generate_below(9)),
                                static_cast<std::uint16_t>(1 + random.generate_below(8))};
    Case& test_case = cases.emplace_back(create_case(transform, dimensions, random));
    if (index % 10 == 0) {
      test_case.input.mutable_view()[random.generate_below(kFrameHeaderBytes)] ^= 0x10U;
    } else if (index % 10 == 1) {
      test_case.input = test_case.input.slice(0, random.generate_below(test_case.input.size()));
    } else if (index % 10 == 2) {
      test_case.input = create_known_frame(transform, {5, 4}, test_case.reference, random.generate()).input;
    }
  }
  return cases;
}

TEST(StandIn, TransformAndCheckerMatchThePythonReference) {
  const Transform transform = Transform::load("stand-in");
  const std::vector<Case> cases = create_cases(transform);
  const TemporaryDirectory directory;
  const auto get_path = [&](std::size_t index, std::string_view extension) {
    return directory.get_path() / fmt::format("{}.{}", index, extension);
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    std::ofstream(get_path(index, "frame")) << to_string_view(cases[index].input.view());
    std::ofstream(get_path(index, "reference")) << cases[index].reference;
  }
  const std::string command = fmt::format("python3 '{}/tests/unit/transform/run_reference.py' '{}'",
                                          SOURCE_DIRECTORY, directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c)

  std::size_t valid_count = 0;
  for (std::size_t index = 0; index < cases.size(); ++index) {
    const auto& [input, reference] = cases[index];
    Buffer output = Buffer::allocate(input.size());
    const bool is_valid = std::filesystem::exists(get_path(index, "output"));
    ASSERT_EQ(validate_frame(input.view()).has_value(), is_valid) << index;
    ASSERT_EQ(
        transform.process_frame(transform.load_face(reference).get(), input.view(), output.mutable_view()),
        is_valid);
    if (is_valid) {
      ++valid_count;
      std::ostringstream expected;
      expected << std::ifstream(get_path(index, "output")).rdbuf();
      ASSERT_TRUE(to_string_view(output.view()) == expected.view()) << index;
      ASSERT_TRUE(transform.check_tiles(reference, input.view(), to_bytes(expected.view()))) << index;
    }
  }
  EXPECT_GT(valid_count, 200U);
  EXPECT_GT(cases.size() - valid_count, 50U);
}

TEST(StandIn, CheckerRejectsEveryFlippedBitAndEveryOtherBlurLevel) {
  const Transform transform = Transform::load("stand-in");
  const std::string reference = transform.create_reference(1);
  const KnownFrame frame = create_known_frame(transform, {3, 1}, reference, 2);
  Buffer output = Buffer::copy_from(frame.expected_output.view());
  ASSERT_TRUE(transform.check_tiles(reference, frame.input.view(), output.view()));
  for (std::size_t tile_index = 0; tile_index < 3; ++tile_index) {
    const MutableByteView tile = get_tile(output.mutable_view(), tile_index);
    const ByteView expected_tile = get_tile(frame.expected_output.view(), tile_index);
    for (std::size_t bit_index = 0; bit_index < kTileBytes * 8; ++bit_index) {
      tile[bit_index / 8] ^= 1U << (bit_index % 8);
      ASSERT_FALSE(transform.check_tiles(reference, frame.input.view(), output.view())) << bit_index;
      tile[bit_index / 8] ^= 1U << (bit_index % 8);
    }
    for (int level = 0; level < 256; ++level) {
      std::ranges::fill(tile, level);
      ASSERT_EQ(transform.check_tiles(reference, frame.input.view(), output.view()),
                std::ranges::equal(tile, expected_tile));
    }
    std::ranges::copy(expected_tile, tile.begin());
  }
}

TEST(StandIn, LoadsOnlyReferencesOf16To4096Bytes) {
  const Transform transform = Transform::load("stand-in");
  for (const std::size_t size : {0, 15, 16, 4096, 4097}) {
    EXPECT_EQ(transform.load_face(std::string(size, 'x')) != nullptr, size >= 16 && size <= 4096) << size;
  }
}

}  // namespace
}  // namespace privacy_relay
