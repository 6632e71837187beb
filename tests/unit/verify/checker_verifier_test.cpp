#include "verifier_fixture.h"

namespace privacy_relay::verify {
namespace {

class CheckerVerifierTest : public testing::Test, public VerifierFixture {
 protected:
  CheckerVerifierTest() : VerifierFixture(VerifierKind::kChecker, kStandInName) { prepare_frame(); }
};

TEST_F(CheckerVerifierTest, AcceptsOneCorrectResult) {
  EXPECT_EQ(verifier->get_demand(verification).result_count, 1U);
  const Verdict verdict = submit_output(compute_result());
  EXPECT_TRUE(has_expected_frame(verdict));
  EXPECT_TRUE(verdict.wrong_worker_incarnations.empty());
}

TEST_F(CheckerVerifierTest, RejectsEachWrongBindingField) {
  for (const Binding& binding : create_wrong_bindings(verification.binding)) {
    EXPECT_TRUE(is_rejection_of(submit_output({binding, frame.expected_output}), kFirstWorker));
  }
}

TEST_F(CheckerVerifierTest, RejectsCorrectTilesInAWrongFormat) {
  for (const Buffer& output : create_wrong_formats(frame.expected_output)) {
    EXPECT_TRUE(is_rejection_of(submit_output({verification.binding, output}), kFirstWorker));
  }
}

TEST_F(CheckerVerifierTest, RejectsEveryFaultModeAndAcceptsTheRetry) {
  for (const worker::FaultMode mode : kWrongResultModes) {
    for (int index = 0; index < 200; ++index) {
      prepare_frame();
      ASSERT_TRUE(is_rejection_of(submit_output(compute_result(mode)), kFirstWorker))
          << worker::kFaultModeNames[to_integer(mode)];
      ASSERT_TRUE(has_expected_frame(submit_output(compute_result(), kSecondWorker)));
    }
  }
}

TEST_F(CheckerVerifierTest, RejectsACorrectPrefixFollowedByStaleBytes) {
  const Buffer stale_output = frame.expected_output;
  prepare_frame();
  for (std::size_t size = kFrameHeaderBytes; size < stale_output.size() - 8; size += 97) {
    Buffer output = Buffer::copy_from(stale_output.view());
    std::copy_n(frame.expected_output.data(), size, output.mutable_view().begin());
    write_frame_header(output.mutable_view(), {6, 4});
    ASSERT_TRUE(is_rejection_of(submit_output({verification.binding, output}), kFirstWorker)) << size;
  }
}

TEST_F(CheckerVerifierTest, RejectsAVisibleCreatorAfterADeletionOrReplacement) {
  for (const std::string& reference : {std::string(), transform.create_reference(77)}) {
    const auto new_face = std::make_shared<Face>(Face{face->creator, FaceVersion{7}, reference});
    verification = verifier->prepare_frame(StreamId{3}, SequenceNumber{1}, frame.input, new_face, 0);
    EXPECT_TRUE(is_rejection_of(submit_output({verification.binding, frame.expected_output}), kFirstWorker));
  }
}

TEST(CreateVerifiers, RefusesTheCheckerForATransformWithoutOne) {
  EXPECT_THAT(
      [] {
        (void)create_verifiers(VerifierKind::kChecker, {kStandInName, kOpaqueV1Path});
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("has no checker")));
}

TEST(CreateVerifiers, RefusesTwoTransformsOfOneVersion) {
  EXPECT_EQ(create_verifiers(VerifierKind::kWitness, {kOpaqueV1Path, kOpaqueV2Path}).size(), 2U);
  EXPECT_THAT(
      [] {
        (void)create_verifiers(VerifierKind::kWitness, {kOpaqueV1Path, kOpaqueV1Path});
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("opaque/1")));
}

}  // namespace
}  // namespace privacy_relay::verify
