#include "content/verify/reference_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "content/transform/transform.h"

namespace privacy_relay::verify {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;
using testing::Optional;

const std::string kPadding(64, 'x');

TEST(ReferenceCheck, StandInRefusesFilesAtRegistrationAndWhenItLoadsAStoredOne) {
  for (const auto& [header, format] : {std::pair{"\xff\xd8\xff\xe0\0\x10JFIF"s, "JPEG"},
                                       {"\xff\xd8\xff\xfe\0\x10Lavc59\xff\xdb"s, "JPEG"},
                                       {"\x89PNG\r\n\x1a\n"s, "PNG"},
                                       {"\0\0\0\x18"s + "ftypheic", "HEIF"},
                                       {"P6\n8 8\n255\n"s, "Netpbm"},
                                       {"EMB1"s, "embedding"}}) {
    EXPECT_THAT(find_reference_format_error({}, header + kPadding), Optional(HasSubstr(format)));
    EXPECT_EQ(Transform::load("stand-in").load_face(header + kPadding), nullptr) << format;
    EXPECT_FALSE(find_reference_format_error({.transforms = {"./plugin.so"}}, header + kPadding));
  }
}

TEST(ReferenceCheck, StandInAcceptsRandomReferences) {
  const Transform transform = Transform::load("stand-in");
  for (std::uint64_t seed = 0; seed < 100'000; ++seed) {
    ASSERT_FALSE(find_reference_format_error({}, transform.create_reference(seed))) << seed;
  }
}

TEST(ReferenceCheck, RegionVerifierAcceptsOnlyEmbeddings) {
  const Config config{.verifier = VerifierKind::kRegions};
  EXPECT_FALSE(find_reference_format_error(config, "EMB1" + kPadding));
  EXPECT_THAT(find_reference_format_error(config, "\xff\xd8\xff\xe0" + kPadding),
              Optional(HasSubstr("not an embedding")));
}

}  // namespace
}  // namespace privacy_relay::verify
