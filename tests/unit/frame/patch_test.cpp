#include "content/frame/patch.h"

#include <gtest/gtest.h>

#include "content/frame/frame.h"

namespace privacy_relay {
namespace {

struct Region {
  std::uint32_t offset;
  std::uint32_t byte_count;
};

const std::string kInput(kFrameHeaderBytes + 49 * kTileBytes, 'a');

template <typename Value>
std::string serialize_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// The patch has the hash that a lenient decoder would compute, so only its structure can be wrong.
std::string create_raw_patch(const std::vector<Region>& regions) {
  std::string output = kInput;
  std::string body;
  for (const Region& region : regions) {
    const std::size_t byte_count = std::min<std::size_t>(region.byte_count, 1000);
    body += serialize_value(region) + std::string(byte_count, 'b');
    if (region.offset < output.size()) {
      output.replace(region.offset, byte_count, byte_count, 'b');
    }
  }
  output.resize(kInput.size());
  return serialize_value(compute_hash(to_bytes(output))) + body;
}

bool is_accepted(const std::string& patch) {
  return apply_patch(to_bytes(kInput), to_bytes(patch)).has_value();
}

TEST(Patch, ReproducesAChangeOfAnyByte) {
  for (std::size_t offset = 0; offset < kInput.size(); ++offset) {
    std::string output = kInput;
    output[offset] = 'b';
    const Buffer patch = create_patch(to_bytes(kInput), to_bytes(output)).value();
    ASSERT_LE(patch.size(), 16 + 8 + kTileBytes);
    const PatchedFrame patched = apply_patch(to_bytes(kInput), patch.view()).value();
    ASSERT_EQ(to_string_view(patched.frame.view()), output);
    ASSERT_EQ(patched.hash, compute_hash(to_bytes(output)));
  }
}

TEST(Patch, IsOnlyAHashForAnUnchangedFrame) {
  const Buffer patch = create_patch(to_bytes(kInput), to_bytes(kInput)).value();
  EXPECT_EQ(patch.size(), sizeof(Hash128));
  EXPECT_EQ(to_string_view(apply_patch(to_bytes(kInput), patch.view()).value().frame.view()), kInput);
}

TEST(Patch, IsNotCreatedForAnotherSizeOrIfEveryTileChanges) {
  EXPECT_FALSE(create_patch(to_bytes(kInput), to_bytes(kInput + "a")));
  EXPECT_FALSE(create_patch(to_bytes(kInput), to_bytes(std::string(kInput.size(), 'b'))));
}

TEST(Patch, RejectsEmptyOverlappingUnorderedAndOutOfRangeRegions) {
  const auto size = static_cast<std::uint32_t>(kInput.size());
  EXPECT_TRUE(is_accepted(create_raw_patch({{0, 10}, {10, 10}, {size - 1, 1}})));
  for (const std::vector<Region>& regions : std::vector<std::vector<Region>>{{{5, 0}},
                                                                             {{0, 10}, {9, 10}},
                                                                             {{0, 10}, {0, 10}},
                                                                             {{20, 10}, {0, 10}},
                                                                             {{size - 1, 2}},
                                                                             {{size, 1}},
                                                                             {{UINT32_MAX, 2}},
                                                                             {{1, UINT32_MAX}}}) {
    EXPECT_FALSE(is_accepted(create_raw_patch(regions)))
        << regions.back().offset << " " << regions.back().byte_count;
  }
}

TEST(Patch, RejectsEveryTruncationTrailingByteAndChangedByte) {
  const std::string patch = create_raw_patch({{12, 20}, {100, 20}});
  for (std::size_t index = 0; index < patch.size(); ++index) {
    EXPECT_FALSE(is_accepted(patch.substr(0, index))) << index;
    std::string changed_patch = patch;
    changed_patch[index] ^= 1;
    EXPECT_FALSE(is_accepted(changed_patch)) << index;
  }
  EXPECT_FALSE(is_accepted(patch + "b"));
}

}  // namespace
}  // namespace privacy_relay
