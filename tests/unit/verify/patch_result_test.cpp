// A patch is verified exactly as strictly as the whole output that it describes.
#include "verifier_fixture.h"

namespace privacy_relay::verify {
namespace {

class PatchResultTest : public testing::TestWithParam<VerifierKind>, public VerifierFixture {
 protected:
  PatchResultTest() : VerifierFixture(GetParam(), kStandInName) { prepare_frame(); }

  Verdict submit_patch(const Buffer& patch, const Binding& binding) {
    return submit_body({.binding = binding, .status = ResultStatus::kPatch}, patch);
  }
};

TEST_P(PatchResultTest, RejectsEveryFaultModeAndLeavesTheInputUnchanged) {
  for (const worker::FaultMode mode : kWrongResultModes) {
    for (int index = 0; index < 100; ++index) {
      prepare_frame();
      const worker::BoundOutput result = compute_result(mode);
      // One region, so that outputs that a worker would return whole are covered too.
      const Hash128 hash = compute_hash(result.frame.view());
      const std::array<std::uint32_t, 2> region = {0, static_cast<std::uint32_t>(result.frame.size())};
      std::string patch(reinterpret_cast<const char*>(&hash), sizeof(hash));
      patch.append(reinterpret_cast<const char*>(region.data()), sizeof(region))
          .append(to_string_view(result.frame.view()));
      ASSERT_TRUE(apply_patch(verification.payload.view(), to_bytes(patch)));
      ASSERT_TRUE(
          is_rejection_of(submit_patch(Buffer::copy_from(to_bytes(patch)), result.binding), kFirstWorker))
          << worker::kFaultModeNames[to_integer(mode)];
      ASSERT_EQ(compute_hash(verification.payload.view()), verification.binding.input_hash);
    }
  }
}

TEST_P(PatchResultTest, RejectsAnEmptyOrMalformedPatchAndAcceptsTheCorrectOne) {
  const ByteView payload = verification.payload.view();
  const Buffer patch = create_patch(payload, compute_result().frame.view()).value();
  for (const Buffer& wrong_patch :
       {create_patch(payload, payload).value(), Buffer(), patch.slice(0, sizeof(Hash128)),
        patch.slice(0, patch.size() - 1), compute_result().frame}) {
    EXPECT_TRUE(is_rejection_of(submit_patch(wrong_patch, verification.binding), kFirstWorker));
  }
  EXPECT_THAT(submit_patch(patch, verification.binding).wrong_worker_incarnations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Verifiers, PatchResultTest,
                         testing::Values(VerifierKind::kChecker, VerifierKind::kWitness));

TEST(ChangedRegions, CoverRunsOfChangedTilesAndMergeTheExcess) {
  using Rectangle = ChangedRegions::Rectangle;
  const Buffer input = encode_frame({4, 9}, std::vector<std::uint8_t>(36 * kTileBytes));
  Buffer output = Buffer::copy_from(input.view());
  EXPECT_EQ(ChangedRegions::compare_tiles(input.view(), output.view()).get_rectangles().size(), 0U);
  for (const std::size_t index : {0, 2, 3, 4, 9, 13, 17, 21, 35}) {
    get_tile(output.mutable_view(), index).back() = 1;
  }
  const ChangedRegions regions = ChangedRegions::compare_tiles(input.view(), output.view());
  const std::vector<Rectangle> expected = {{0, 0, 1, 1}, {2, 0, 4, 1}, {0, 1, 1, 2}, {1, 2, 2, 3},
                                           {1, 3, 2, 4}, {1, 4, 2, 5}, {1, 5, 4, 9}};
  EXPECT_TRUE(std::ranges::equal(regions.get_rectangles(), expected));
  // A patch may repeat unchanged bytes, and need not be aligned with the tiles.
  const auto last_offset = static_cast<std::uint32_t>(input.size() - 1);
  for (const PatchRegions& patch_regions :
       {apply_patch(input.view(), create_patch(input.view(), output.view())->view())->regions,
        PatchRegions{{0, 1}, {kFrameHeaderBytes + kTileBytes - 1, 25 * kTileBytes}, {last_offset, 1}}}) {
    const ChangedRegions patched = ChangedRegions::compare_tiles(input.view(), output.view(), patch_regions);
    EXPECT_TRUE(std::ranges::equal(patched.get_rectangles(), expected));
  }
}

}  // namespace
}  // namespace privacy_relay::verify
