#include <set>

#include "verifier_fixture.h"

namespace privacy_relay::verify {
namespace {

class CanaryTest : public testing::TestWithParam<std::pair<VerifierKind, std::string>>,
                   public VerifierFixture {
 protected:
  CanaryTest() : VerifierFixture(GetParam().first, GetParam().second) { prepare_canary(); }

  void prepare_canary() {
    verification =
        verifier->prepare_canary(StreamId{kCanaryIdBit}, SequenceNumber{1}, face, random.generate());
  }

  [[nodiscard]] bool is_correct(const worker::BoundOutput& result) const {
    return verifier->is_canary_correct(verification, result.binding, result.frame);
  }
};

TEST_P(CanaryTest, OneProbeExposesEveryFaultMode) {
  std::set<std::uint64_t> input_hashes;
  for (int index = 0; index < 300; ++index) {
    prepare_canary();
    ASSERT_TRUE(input_hashes.insert(verification.binding.input_hash.low).second);
    ASSERT_TRUE(is_correct(compute_result()));
    for (const worker::FaultMode mode : kWrongResultModes) {
      ASSERT_FALSE(is_correct(compute_result(mode))) << worker::kFaultModeNames[to_integer(mode)];
    }
  }
}

TEST_P(CanaryTest, FailsOnAWrongBinding) {
  for (const Binding& binding : create_wrong_bindings(verification.binding)) {
    EXPECT_FALSE(is_correct({binding, compute_result().frame}));
  }
}

INSTANTIATE_TEST_SUITE_P(Verifiers, CanaryTest,
                         testing::Values(std::pair(VerifierKind::kChecker, kStandInName),
                                         std::pair(VerifierKind::kWitness, kStandInName),
                                         std::pair(VerifierKind::kWitness, kOpaqueV1Path)));

}  // namespace
}  // namespace privacy_relay::verify
