#include "content/transform/transform.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/transform/stand_in.h"
#include "support/transform_names.h"

namespace privacy_relay {
namespace {

auto throws_error_with(const std::string& text) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
}

TEST(Transform, NamesTheCauseOfALoadFailure) {
  EXPECT_THAT([] { (void)Transform::load("libblur.so"); },
              throws_error_with("unknown transform \"libblur.so"));
  EXPECT_THAT([] { (void)Transform::load("./absent.so"); }, throws_error_with("./absent.so"));
  EXPECT_THAT([] { (void)Transform::load(SOURCE_DIRECTORY "/CMakeLists.txt"); }, throws_error_with("ELF"));
}

TEST(Transform, RejectsAnIncompatiblePlugin) {
  PrivacyRelayPlugin plugin = get_stand_in_plugin();
  plugin.create_known_tile = nullptr;
  EXPECT_THAT([&] { (void)Transform(plugin); }, throws_error_with("create_known_tile"));
  plugin.abi_version = 2;
  EXPECT_THAT([&] { (void)Transform(plugin); }, throws_error_with("abi_version 2"));
}

TEST(Transform, OpaqueExampleChangesEveryByteAndDiffersByVersion) {
  const Transform first = Transform::load(kOpaqueV1Path);
  const Transform second = Transform::load(kOpaqueV2Path);
  EXPECT_FALSE(first.has_checker());
  EXPECT_NE(first.get_version(), second.get_version());

  const Transform stand_in = Transform::load(kStandInName);
  const std::string reference = stand_in.create_reference(1);
  const KnownFrame frame = create_known_frame(stand_in, {7, 7}, reference, 2);
  Buffer first_output = Buffer::allocate(frame.input.size());
  Buffer second_output = Buffer::allocate(frame.input.size());
  ASSERT_TRUE(
      first.process_frame(first.load_face(reference).get(), frame.input.view(), first_output.mutable_view()));
  ASSERT_TRUE(second.process_frame(second.load_face(reference).get(), frame.input.view(),
                                   second_output.mutable_view()));
  for (std::size_t offset = kFrameHeaderBytes; offset < frame.input.size(); ++offset) {
    ASSERT_NE(first_output.view()[offset], frame.expected_output.view()[offset]) << offset;
  }
  EXPECT_NE(compute_hash(first_output.view()), compute_hash(second_output.view()));
}

}  // namespace
}  // namespace privacy_relay
