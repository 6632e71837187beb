#include <bit>

#include "worker/debug_json.h"
#include "worker_fixture.h"

namespace privacy_relay::worker {
namespace {

constexpr int kSampleCount = 400;

auto is_about(double fraction) {
  return testing::AllOf(testing::Gt((fraction - 0.08) * kSampleCount),
                        testing::Lt((fraction + 0.08) * kSampleCount));
}

class WorkerFaultTest : public WorkerTest {
 protected:
  WorkerFaultTest() { start_worker(); }

  WorkerResult get_next_result() {
    dispatch();
    return relay->receive_result();
  }

  [[nodiscard]] std::vector<std::size_t> find_wrong_tiles(const Buffer& output) const {
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < output.size() / kTileBytes; ++index) {
      if (!std::ranges::equal(get_tile(output.view(), index),
                              get_tile(frame.expected_output.view(), index))) {
        indices.push_back(index);
      }
    }
    return indices;
  }
};

TEST_F(WorkerFaultTest, EchoAppliesWithItsProbability) {
  worker->set_fault({.mode = FaultMode::kEcho, .probability = 0.25});
  int echo_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const Buffer output = get_next_result().output;
    ASSERT_TRUE(are_equal(output, frame.input) || are_equal(output, frame.expected_output));
    echo_count += are_equal(output, frame.input) ? 1 : 0;
  }
  EXPECT_THAT(echo_count, is_about(0.25));
}

TEST_F(WorkerFaultTest, PeriodicFaultIsActiveInTheFirstHalf) {
  worker->set_fault({.mode = FaultMode::kEcho, .period = 100ms});
  for (int index = 0; index < 30; ++index) {
    const Buffer output = get_next_result().output;
    EXPECT_EQ(are_equal(output, frame.input), index % 10 < 5) << index;
  }
}

TEST_F(WorkerFaultTest, StaleReturnsThePreviousOutputAndHalfOfTheTimeItsBinding) {
  worker->set_fault({.mode = FaultMode::kStale});
  const Buffer first_output = get_next_result().output;
  EXPECT_FALSE(are_equal(first_output, frame.expected_output));
  int current_binding_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const Buffer previous_output = frame.expected_output;
    const WorkerResult result = get_next_result();
    ASSERT_TRUE(are_equal(result.output, previous_output));
    ASSERT_EQ(result.header.attempt_id, header.attempt_id);
    current_binding_count += result.header.binding == header.binding ? 1 : 0;
  }
  EXPECT_THAT(current_binding_count, is_about(0.5));
}

TEST_F(WorkerFaultTest, GarbageAndBitFlipHaveAValidChecksumHalfOfTheTime) {
  for (const FaultMode mode : {FaultMode::kGarbage, FaultMode::kBitFlip}) {
    worker->set_fault({.mode = mode});
    int valid_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const Buffer output = get_next_result().output;
      int flipped_bit_count = 0;
      for (std::size_t offset = kFrameHeaderBytes; offset < output.size(); ++offset) {
        flipped_bit_count +=
            std::popcount<unsigned>(output.view()[offset] ^ frame.expected_output.view()[offset]);
      }
      ASSERT_TRUE(mode == FaultMode::kBitFlip ? flipped_bit_count == 1 : flipped_bit_count > 10'000);
      valid_count += validate_frame(output.view()) ? 1 : 0;
    }
    EXPECT_THAT(valid_count, is_about(0.5));
  }
}

TEST_F(WorkerFaultTest, SkipFaceLeavesExactlyOneStrangerInAValidFrame) {
  worker->set_fault({.mode = FaultMode::kSkipFace});
  for (int index = 0; index < 100; ++index) {
    const Buffer output = get_next_result().output;
    ASSERT_TRUE(validate_frame(output.view()));
    const std::vector<std::size_t> tiles = find_wrong_tiles(output);
    ASSERT_EQ(tiles.size(), 1U);
    ASSERT_TRUE(
        std::ranges::equal(get_tile(output.view(), tiles[0]), get_tile(frame.input.view(), tiles[0])));
  }
}

TEST_F(WorkerFaultTest, WrongReferenceShowsAnotherCreatorAndBlursThisOne) {
  worker->set_fault({.mode = FaultMode::kWrongReference});
  const Buffer output = get_next_result().output;
  EXPECT_EQ(find_wrong_tiles(output).size(), 1U);

  const Face other_face = create_face(2);
  relay->load_face(other_face);
  frame = create_known_frame(options.transform, {4, 3}, other_face.reference, 1);
  relay->send_attempt(relay->create_header(face, frame.input, kFrameDeadline), frame.input);
  EXPECT_TRUE(are_equal(relay->receive_result().output, frame.expected_output));
}

TEST_F(WorkerFaultTest, SlowWorkerAdmitsByItsNormalTime) {
  worker->set_fault({.mode = FaultMode::kSlow, .delay = 400ms});
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(measure_attempt(), 400ms);
  }
  const std::array ids = {dispatch(), dispatch(25ms)};
  expect_result(ids[0]);
  expect_result(ids[1], ResultStatus::kExpired);
}

TEST_F(WorkerFaultTest, StallHoldsItsSlotUntilItIsClearedAndNeverReplies) {
  worker->set_fault({.mode = FaultMode::kStall});
  dispatch();
  const std::uint64_t queued_id = dispatch();
  network.run_for(60s);
  EXPECT_FALSE(relay->has_message());
  worker->set_fault({});
  expect_result(queued_id, ResultStatus::kExpired);
  EXPECT_EQ(measure_attempt(), 10ms);
}

TEST_F(WorkerFaultTest, StalledWorkerRefusesFramesButLetsCanariesTimeOut) {
  const Face frame_face = std::exchange(face, create_face(kCanaryIdBit | 1U));
  relay->load_face(face);
  worker->set_fault({.mode = FaultMode::kStall});
  dispatch();
  expect_result(dispatch(5ms), ResultStatus::kOverloaded);
  network.run_for(300ms);
  dispatch(5ms);
  network.run_for(1s);
  EXPECT_FALSE(relay->has_message());
  face = frame_face;
  expect_result(dispatch(5ms), ResultStatus::kOverloaded);
}

TEST_F(WorkerFaultTest, StallWithADelayReleasesItsSlot) {
  worker->set_fault({.mode = FaultMode::kStall, .delay = 50ms, .period = 80ms});
  dispatch();
  EXPECT_EQ(measure_attempt(), 60ms);
}

TEST(FaultJson, ParsesAllKeys) {
  const Fault fault = parse_fault_json(R"({"mode":"slow","probability":0.5,"delay_ms":250,"period_s":1.5})");
  EXPECT_EQ(fault.mode, FaultMode::kSlow);
  EXPECT_EQ(fault.probability, 0.5);
  EXPECT_EQ(fault.delay, 250ms);
  EXPECT_EQ(fault.period, 1500ms);
}

TEST(FaultJson, NamesTheInvalidKey) {
  for (const auto& test_case : {std::pair{"[", "JSON object"},
                                {"{}", "\"mode\" must be one of none, slow"},
                                {R"({"mode":3})", "\"mode\""},
                                {R"({"mode":"slow"})", "delay_ms"},
                                {R"({"mode":"echo","probability":2})", "probability"},
                                {R"({"mode":"echo","period_s":"1"})", "period_s"},
                                {R"({"mode":"echo","rate":1})", "rate"}}) {
    EXPECT_THAT([&] { (void)parse_fault_json(test_case.first); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace privacy_relay::worker
