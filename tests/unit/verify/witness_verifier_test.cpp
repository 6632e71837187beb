#include <set>

#include "content/verify/decoys.h"
#include "verifier_fixture.h"

namespace privacy_relay::verify {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WitnessFixture : public VerifierFixture {
 protected:
  explicit WitnessFixture(const std::string& transform_name)
      : VerifierFixture(VerifierKind::kWitness, transform_name) {
    prepare_frame();
  }

  // Returns whether each tile of the dispatched frame, without its padding, is a decoy.
  [[nodiscard]] std::vector<bool> find_decoys() const {
    std::vector<bool> is_decoy;
    const std::string_view input = to_string_view(frame.input.view());
    const std::size_t tile_count =
        input.size() / kTileBytes * (transform.has_checker() ? 1 : 2) + kDecoyCount;
    for (std::size_t index = 0; index < tile_count; ++index) {
      is_decoy.push_back(input.find(to_string_view(get_tile(verification.payload.view(), index))) ==
                         std::string_view::npos);
    }
    return is_decoy;
  }

  worker::BoundOutput compute_result_with_wrong_tile(std::size_t tile_index) {
    worker::BoundOutput result = compute_result();
    get_tile(result.frame.mutable_view(), tile_index).back() ^= 1U;
    write_frame_header(result.frame.mutable_view(), parse_dimensions(result.frame.view()).value());
    return result;
  }

  // Wrong in a way that neither a decoy nor the intact copy shows.
  worker::BoundOutput compute_plausible_wrong_result() {
    worker::BoundOutput result = compute_result();
    for (std::size_t index = 0; index < verification.payload.size() / kTileBytes; ++index) {
      if (std::ranges::equal(get_tile(verification.payload.view(), index), get_tile(frame.input.view(), 0))) {
        get_tile(result.frame.mutable_view(), index).back() ^= 1U;
      }
    }
    write_frame_header(result.frame.mutable_view(), parse_dimensions(result.frame.view()).value());
    return result;
  }

  [[nodiscard]] std::uint32_t count_missing_results() const {
    return verifier->get_demand(verification).result_count;
  }

  // Returns the verdict on a canary that starts at `now`.
  Verdict submit_canary(worker::FaultMode mode = worker::FaultMode::kNone,
                        const ResultSource& source = {9, 90}) {
    const Verification held =
        std::exchange(verification, verifier->prepare_canary({}, {}, face, random.generate()));
    Verdict verdict = submit_output(compute_result(mode), source);
    verification = held;
    if (verdict.wrong_worker_incarnations.empty()) {
      verification.record_own_canary(source.worker_incarnation);
    }
    return verdict;
  }

  // Confirms other frames, which start `delay` after the current one.
  void confirm_other_frames(int frame_count, Duration delay) {
    for (int index = 0; index < frame_count; ++index) {
      Verification other = verifier->prepare_frame({}, {}, frame.input, face, verification.secret_seed);
      for (const ResultSource& source : {kThirdWorker, kFourthWorker}) {
        (void)verifier->verify_result(other, {other.binding, compute_result().frame, source, now + delay});
      }
    }
  }

  Verdict release_frame(Duration delay = 40ms) {
    return {verifier->release_frame(verification, now + delay, false)};
  }

  // Returns the frame if only the hold kept it back.
  Verdict release_after_canary() {
    (void)submit_canary(worker::FaultMode::kNone, verification.votes.back().source);
    return release_frame();
  }

  void submit_correct_results(std::initializer_list<ResultSource> sources) {
    for (const ResultSource& source : sources) {
      EXPECT_FALSE(submit_output(compute_result(), source).frame);
    }
  }
};

class WitnessVerifierTest : public testing::TestWithParam<std::string>, public WitnessFixture {
 protected:
  WitnessVerifierTest() : WitnessFixture(GetParam()) {}
};

// Without a checker, a wrong real tile shows only in the votes.
class OpaqueWitnessTest : public testing::Test, public WitnessFixture {
 protected:
  OpaqueWitnessTest() : WitnessFixture(kOpaqueV1Path) {}
};

TEST_P(WitnessVerifierTest, AcceptsTwoEqualResults) {
  for (const Dimensions dimensions : {Dimensions{1, 1}, {6, 4}, {1, 9}, {128, 128}}) {
    prepare_frame(dimensions);
    EXPECT_EQ(count_missing_results(), 2U);
    submit_correct_results({kFirstWorker});
    EXPECT_EQ(count_missing_results(), 1U);
    EXPECT_FALSE(release_after_canary().frame);
    EXPECT_THAT(submit_output(compute_result(), kSecondWorker).wrong_worker_incarnations, IsEmpty());
    EXPECT_EQ(count_missing_results(), 0U);
    EXPECT_TRUE(has_expected_frame(release_frame()));
  }
}

TEST_P(WitnessVerifierTest, IgnoresAgreementWithinAFailureDomain) {
  submit_correct_results({kFirstWorker, kFirstWorker, {4, kFirstWorker.failure_domain_hash}});
  EXPECT_FALSE(release_after_canary().frame);
  submit_correct_results({kSecondWorker});
  EXPECT_TRUE(has_expected_frame(release_frame()));
}

TEST_P(WitnessVerifierTest, HoldsAFrameUntilALaterCanaryPassesAndTheHoldTimeEnds) {
  (void)submit_canary();
  prepare_frame();
  submit_correct_results({kFirstWorker, kSecondWorker});
  EXPECT_FALSE(submit_canary(worker::FaultMode::kSkipFace).wrong_worker_incarnations.empty());
  EXPECT_TRUE(verifier->get_demand(verification).needs_canary);
  EXPECT_FALSE(verifier->release_frame(verification, now + 1s, true));
  (void)submit_canary(worker::FaultMode::kNone, kFirstWorker);
  EXPECT_FALSE(verifier->get_demand(verification).needs_canary);
  EXPECT_FALSE(release_frame(39ms).frame);
  EXPECT_TRUE(verifier->release_frame(verification, now, true));
  EXPECT_TRUE(has_expected_frame(release_frame(40ms)));
}

TEST_P(WitnessVerifierTest, HoldsAFrameUntil32LaterFramesAreConfirmed) {
  submit_correct_results({kFirstWorker, kSecondWorker});
  confirm_other_frames(40, -1ms);
  confirm_other_frames(31, 1ms);
  if (!transform.has_checker()) {
    (void)submit_canary(worker::FaultMode::kNone, kFirstWorker);
  }
  EXPECT_FALSE(release_frame(transform.has_checker() ? 40ms : 39ms).frame);
  confirm_other_frames(1, 1ms);
  EXPECT_TRUE(has_expected_frame(release_frame(0ms)));
}

TEST_F(OpaqueWitnessTest, LaterFramesOnOtherWorkersDoNotReplaceTheOwnCanary) {
  const worker::BoundOutput wrong_result = compute_plausible_wrong_result();
  for (const ResultSource& source : {kFirstWorker, kSecondWorker}) {
    (void)submit_output(wrong_result, source);
  }
  confirm_other_frames(256, 1ms);
  EXPECT_TRUE(verifier->get_demand(verification).needs_own_canary);
  EXPECT_FALSE(verifier->release_frame(verification, now + 1s, true));
  (void)submit_canary(worker::FaultMode::kSkipFace, kFirstWorker);
  EXPECT_FALSE(verifier->release_frame(verification, now + 1s, true));
}

TEST_F(OpaqueWitnessTest, DiscardsTheVoteOfAWorkerThatIsWrongDuringTheHold) {
  submit_correct_results({kFirstWorker, kSecondWorker});
  (void)submit_canary(worker::FaultMode::kSkipFace, kFirstWorker);
  EXPECT_FALSE(release_after_canary().frame);
  submit_correct_results({kThirdWorker});
  EXPECT_TRUE(has_expected_frame(release_frame()));
}

TEST_F(OpaqueWitnessTest, AfterAFaultACanaryOnAnotherWorkerReleasesNothing) {
  const worker::BoundOutput wrong_result = compute_plausible_wrong_result();
  for (const ResultSource& source : {kFirstWorker, kSecondWorker}) {
    (void)submit_output(wrong_result, source);
  }
  // The canary fails on one worker, and its retry passes on another.
  (void)submit_canary(worker::FaultMode::kSkipFace, kThirdWorker);
  (void)submit_canary(worker::FaultMode::kNone, kFourthWorker);
  EXPECT_FALSE(verifier->release_frame(verification, now + 40ms, true));
  EXPECT_TRUE(verifier->get_demand(verification).needs_own_canary);
  confirm_other_frames(256, -1ms);
  EXPECT_TRUE(verifier->get_demand(verification).needs_own_canary);
  EXPECT_FALSE(release_frame().frame);
  // No later frame arrives.
  now += 60ms;
  (void)submit_canary(worker::FaultMode::kNone, kFourthWorker);
  EXPECT_TRUE(verifier->get_demand(verification).needs_own_canary);
  EXPECT_FALSE(release_frame().frame);
}

TEST_P(WitnessVerifierTest, ACanaryOnAnotherWorkerSufficesOnlyWithAChecker) {
  EXPECT_NE(verifier->get_demand(verification).needs_own_canary, transform.has_checker());
  submit_correct_results({kFirstWorker, kSecondWorker});
  (void)submit_canary();
  EXPECT_EQ(has_expected_frame(release_frame()), transform.has_checker());
  EXPECT_TRUE(has_expected_frame(release_after_canary()));
}

TEST_F(OpaqueWitnessTest, BareMajorityNeitherOutvotesNorReportsACorrectWorker) {
  const worker::BoundOutput wrong_result = compute_plausible_wrong_result();
  submit_correct_results({kFirstWorker});
  for (const ResultSource& source : {kSecondWorker, kThirdWorker}) {
    EXPECT_THAT(submit_output(wrong_result, source).wrong_worker_incarnations, IsEmpty());
  }
  EXPECT_FALSE(release_after_canary().frame);
}

TEST_F(OpaqueWitnessTest, ThreeWorkersOutvoteOne) {
  (void)submit_output(compute_plausible_wrong_result());
  submit_correct_results({kSecondWorker});
  EXPECT_EQ(count_missing_results(), 2U);
  submit_correct_results({kThirdWorker});
  EXPECT_THAT(submit_output(compute_result(), kFourthWorker).wrong_worker_incarnations,
              ElementsAre(kFirstWorker.worker_incarnation));
  EXPECT_TRUE(has_expected_frame(release_after_canary()));
}

TEST_F(OpaqueWitnessTest, FaultsDuringTheHoldRaiseTheQuorumAndThenBlankTheFrame) {
  submit_correct_results({kFirstWorker, kSecondWorker});
  std::uint64_t incarnation = 100;
  const auto submit_faults = [&](int fault_count) {
    for (int index = 0; index < fault_count; ++index, ++incarnation) {
      confirm_other_frames(5, 1ms);
      (void)submit_canary(worker::FaultMode::kSkipFace, {incarnation, incarnation});
    }
  };
  submit_faults(2);
  EXPECT_EQ(count_missing_results(), 1U);
  EXPECT_FALSE(release_after_canary().frame);
  submit_faults(40);
  submit_correct_results({kThirdWorker, kFourthWorker, {5, 50}});
  confirm_other_frames(1000, 1ms);
  EXPECT_FALSE(release_after_canary().frame);
  prepare_frame();
  submit_correct_results({kFirstWorker, kSecondWorker});
  EXPECT_TRUE(has_expected_frame(release_after_canary()));
}

TEST_F(OpaqueWitnessTest, FaultsThatDecoysAlwaysExposeDoNotRaiseTheQuorum) {
  std::uint64_t incarnation = 100;
  for (const worker::FaultMode mode :
       {worker::FaultMode::kEcho, worker::FaultMode::kGarbage, worker::FaultMode::kWrongReference}) {
    for (int index = 0; index < 20; ++index, ++incarnation) {
      (void)submit_output(compute_result(mode), {incarnation, incarnation});
    }
  }
  EXPECT_EQ(count_missing_results(), 2U);
}

TEST_P(WitnessVerifierTest, RejectsEachWrongBindingField) {
  const Buffer output = compute_result().frame;
  for (const Binding& binding : create_wrong_bindings(verification.binding)) {
    EXPECT_TRUE(is_rejection_of(submit_output({binding, output}), kFirstWorker));
  }
}

TEST_P(WitnessVerifierTest, RejectsCorrectTilesInAWrongFormat) {
  for (const Buffer& output : create_wrong_formats(compute_result().frame)) {
    EXPECT_TRUE(is_rejection_of(submit_output({verification.binding, output}), kFirstWorker));
  }
}

TEST_P(WitnessVerifierTest, ChecksEveryDecoyAndRunsTheChecker) {
  const std::vector<bool> is_decoy = find_decoys();
  ASSERT_EQ(std::count(is_decoy.begin(), is_decoy.end(), true), kDecoyCount);
  for (std::size_t index = 0; index < is_decoy.size(); ++index) {
    EXPECT_TRUE(is_rejection_of(submit_output(compute_result_with_wrong_tile(index)), kFirstWorker));
  }
}

TEST_P(WitnessVerifierTest, PlacesDecoysAtEveryPosition) {
  std::set<std::size_t> positions;
  for (int frame_index = 0; frame_index < 200; ++frame_index) {
    prepare_frame();
    const std::vector<bool> is_decoy = find_decoys();
    for (std::size_t index = 0; index < is_decoy.size(); ++index) {
      if (is_decoy[index]) {
        positions.insert(index);
      }
    }
  }
  EXPECT_EQ(positions.size(), 24 + kDecoyCount);
}

TEST_P(WitnessVerifierTest, DecoysCatchTwoWorkersThatFailWholesaleInTheSameWay) {
  for (const worker::FaultMode mode : {worker::FaultMode::kEcho, worker::FaultMode::kStale,
                                       worker::FaultMode::kGarbage, worker::FaultMode::kWrongReference}) {
    for (int index = 0; index < 100; ++index) {
      prepare_frame();
      const worker::BoundOutput result = compute_result(mode);
      ASSERT_TRUE(is_rejection_of(submit_output(result, kSecondWorker), kSecondWorker));
      ASSERT_TRUE(is_rejection_of(submit_output(result), kFirstWorker))
          << worker::kFaultModeNames[to_integer(mode)];
    }
  }
}

TEST_P(WitnessVerifierTest, OneFaultyWorkerNeverCausesAWrongFrameOrAFalseAccusation) {
  for (int index = 0; index < 2000; ++index) {
    prepare_frame();
    const worker::FaultMode mode = kWrongResultModes[index % kWrongResultModes.size()];
    const std::uint64_t faulty_rank = 1 + random.generate_below(3);
    for (std::uint64_t rank = 1; count_missing_results() > 0; ++rank) {
      ASSERT_LE(rank, 4U);
      const bool is_faulty = rank == faulty_rank;
      const Verdict verdict = submit_output(compute_result(is_faulty ? mode : worker::FaultMode::kNone),
                                            is_faulty ? ResultSource{7, 7} : ResultSource{rank, rank});
      ASSERT_THAT(verdict.wrong_worker_incarnations, testing::Each(7U));
    }
    ASSERT_TRUE(has_expected_frame(release_after_canary())) << worker::kFaultModeNames[to_integer(mode)];
  }
}

TEST_P(WitnessVerifierTest, AcceptsFramesOfACreatorWithoutAReferenceFace) {
  face = std::make_shared<Face>(Face{face->creator, FaceVersion{7}, {}});
  prepare_frame();
  submit_correct_results({kFirstWorker, kSecondWorker});
  EXPECT_TRUE(has_expected_frame(release_after_canary()));
}

INSTANTIATE_TEST_SUITE_P(Transforms, WitnessVerifierTest, testing::Values(kStandInName, kOpaqueV1Path));

}  // namespace
}  // namespace privacy_relay::verify
