// `witness` with a transform that recognizes a face only from two tiles, one above the other.
#include "content/transform/stand_in.h"
#include "content/verify/witness_verifier.h"
#include "verifier_fixture.h"

namespace privacy_relay::verify {
namespace {

bool has_face(PrivacyRelayFrame input) {
  return input.row_count > 1 && to_string_view({input.tiles, 4}) == "EYES" &&
         to_string_view({input.tiles + input.column_count * kTileBytes, 4}) == "NOSE";
}

PrivacyRelayPlugin create_plugin(bool has_checker) {
  PrivacyRelayPlugin plugin = get_stand_in_plugin();
  plugin.process_frame = [](const void* face, PrivacyRelayFrame input, std::uint8_t* output) {
    const bool is_processed = get_stand_in_plugin().process_frame(face, input, output);
    std::fill_n(output, has_face(input) ? kTileBytes : 0, 0);
    return is_processed;
  };
  plugin.check_frame = [](PrivacyRelayReference reference, PrivacyRelayFrame input,
                          const std::uint8_t* output) {
    return has_face(input) ? output[0] == 0 : get_stand_in_plugin().check_frame(reference, input, output);
  };
  plugin.check_frame = has_checker ? plugin.check_frame : nullptr;
  return plugin;
}

class CrossTileTest : public testing::TestWithParam<bool>, public VerifierFixture {
 protected:
  CrossTileTest() : VerifierFixture(VerifierKind::kWitness, kStandInName) {
    transform = Transform(plugin_);
    verifier = std::make_unique<WitnessVerifier>(transform);
  }

  std::optional<VerifiedFrame> verify_frame(std::string_view lower_text) {
    std::string tiles(6 * kTileBytes, 'x');
    tiles.replace(0, 4, "EYES").replace(3 * kTileBytes, 4, lower_text);
    verification = verifier->prepare_canary({}, {}, face, 1);
    std::ignore = submit_output(compute_result());
    verification = verifier->prepare_frame({}, {}, encode_frame({3, 2}, to_bytes(tiles)), face, 2);
    for (const ResultSource& source : {kFirstWorker, kSecondWorker}) {
      std::ignore = submit_output(compute_result(), source);
      verification.record_own_canary(source.worker_incarnation);
    }
    return verifier->release_frame(verification, now, true);
  }

 private:
  PrivacyRelayPlugin plugin_ = create_plugin(GetParam());
};

TEST_P(CrossTileTest, OnlyAFrameWithoutSuchAFaceIsEmitted) {
  EXPECT_TRUE(verify_frame("WALL"));
  EXPECT_FALSE(verify_frame("NOSE"));
}

TEST_P(CrossTileTest, SuchFramesDoNotRaiseTheQuorum) {
  for (int index = 0; index < 50; ++index) {
    EXPECT_FALSE(verify_frame("NOSE"));
  }
  EXPECT_TRUE(verify_frame("WALL"));
}

TEST_P(CrossTileTest, SkippedTilesOfSuchAStreamStillRaiseTheQuorum) {
  EXPECT_FALSE(verify_frame("NOSE"));
  for (int index = 0; index < 50 && !GetParam(); ++index) {
    const KnownFrame known = create_known_frame(transform, {6, 4}, face->reference, random.generate());
    verification = verifier->prepare_frame({}, {}, known.input, face, random.generate());
    for (const ResultSource& source : {kFirstWorker, kSecondWorker}) {
      // Each changes another byte of the intact copy.
      worker::BoundOutput result = compute_result();
      get_tile(result.frame.mutable_view(), source.worker_incarnation)[0] ^= 1U;
      write_frame_header(result.frame.mutable_view(), parse_dimensions(verification.payload.view()).value());
      const Verdict verdict = submit_output(result, source);
      EXPECT_EQ(verdict.wrong_worker_incarnations.size(), source.worker_incarnation == 1 ? 0U : 2U);
    }
  }
  EXPECT_EQ(verify_frame("WALL").has_value(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(HasChecker, CrossTileTest, testing::Bool());

}  // namespace
}  // namespace privacy_relay::verify
