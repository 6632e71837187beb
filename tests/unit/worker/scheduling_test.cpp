#include "content/frame/patch.h"
#include "worker_fixture.h"

namespace privacy_relay::worker {
namespace {

TEST_F(WorkerTest, RunsOneAttemptInEachSlot) {
  options.config.slot_count = 2;
  start_worker();
  const std::array ids = {dispatch(), dispatch(), dispatch()};
  const ResultHeader first = expect_result(ids[0]);
  EXPECT_EQ(first.busy_slot_count, 1);
  EXPECT_EQ(first.queued_count, 1U);
  EXPECT_EQ(expect_result(ids[1]).wait_microseconds, 0U);
  EXPECT_EQ(expect_result(ids[2]).wait_microseconds, 10'000U);
}

TEST_F(WorkerTest, ReportsTheSlotTimeOnlyIfTheRelayAllowsIt) {
  start_worker();
  const std::array ids = {dispatch(), dispatch(140ms, kDispatchAllowSlotTime)};
  EXPECT_EQ(expect_result(ids[0]).slot_time, 0);
  EXPECT_EQ(expect_result(ids[1]).slot_time * kSlotTimeUnit, 10ms);
}

TEST_F(WorkerTest, ReportsTheBusyTimeOfAMeanSlotOnlyIfTheRelayAllowsIt) {
  start_worker();
  const std::array ids = {dispatch(140ms, kDispatchAllowBusyTime), dispatch(),
                          dispatch(140ms, kDispatchAllowBusyTime)};
  const Duration first_busy_time = expect_result(ids[0]).busy_time * kBusyTimeUnit;
  EXPECT_EQ(expect_result(ids[1]).busy_time, 0);
  EXPECT_EQ(expect_result(ids[2]).busy_time * kBusyTimeUnit - first_busy_time,
            20ms / options.config.slot_count);
}

TEST_F(WorkerTest, ServesInDeadlineOrderWithBurstAttemptsLast) {
  start_worker();
  const std::array ids = {dispatch(), dispatch(128ms, kDispatchBurst), dispatch(130ms), dispatch(90ms)};
  const ResultHeader first = expect_result(ids[0]);
  EXPECT_EQ(first.queued_count, 2U);
  EXPECT_EQ(first.queued_burst_count, 1U);
  expect_result(ids[3]);
  expect_result(ids[2]);
  expect_result(ids[1]);
}

TEST_F(WorkerTest, BurstPromotionCountsTheWaitAtTheRelay) {
  start_worker();
  const std::array ids = {dispatch(), dispatch(), dispatch(100ms, kDispatchBurst)};
  expect_result(ids[0]);
  expect_result(ids[2]);
  expect_result(ids[1]);
}

TEST_F(WorkerTest, BurstOvertakesOtherAttemptsOnlyWhileTheyHaveHalfOfTheDeadlineLeft) {
  start_worker();
  std::uint64_t last_burst_id = 0;
  for (int index = 0; index < 30; ++index) {
    last_burst_id = dispatch(1s, kDispatchBurst);
  }
  // The other attempts alone keep the slot busy.
  int burst_count = 0;
  std::uint32_t max_wait_microseconds = 0;
  for (int index = 0; index < 40; ++index) {
    dispatch();
    const ResultHeader result = relay->receive_result().header;
    ASSERT_EQ(result.status, ResultStatus::kOk);
    if (result.attempt_id <= last_burst_id) {
      ++burst_count;
    } else {
      max_wait_microseconds = std::max(max_wait_microseconds, result.wait_microseconds);
    }
  }
  EXPECT_GE(burst_count, 7);
  EXPECT_EQ(max_wait_microseconds, 70'000U);
}

TEST_F(WorkerTest, RefusesOnArrivalWhatCannotFinishInTime) {
  start_worker();
  const TimePoint start_time = network.now();
  const std::array ids = {dispatch(35ms), dispatch(35ms), dispatch(35ms), dispatch(35ms)};
  expect_result(ids[3], ResultStatus::kOverloaded);
  EXPECT_EQ(network.now(), start_time);
  for (std::size_t index = 0; index < 3; ++index) {
    expect_result(ids[index]);
  }
}

TEST_F(WorkerTest, QueuesALateAttemptWhoseWaitIsShort) {
  options.config.slot_count = 8;
  options.config.service_median = 40ms;
  options.config.service_p99 = 80ms;
  start_worker();
  for (int index = 0; index < 200; ++index) {
    expect_result(dispatch(1s));
  }
  for (int index = 0; index < 8; ++index) {
    dispatch(1s);
  }
  dispatch(62ms);  // Less than the upper bound of the service time.
  expect_result(dispatch(45ms), ResultStatus::kOverloaded);
}

TEST_F(WorkerTest, BoundsTheQueueWhateverTheDeadlines) {
  start_worker();
  for (int index = 0; index < 1 + 128; ++index) {
    dispatch(1h);
  }
  EXPECT_EQ(expect_result(dispatch(1h), ResultStatus::kOverloaded).queued_count, 128U);
}

TEST_F(WorkerTest, ExpiresAnOvertakenAttemptWhenASlotBecomesFree) {
  start_worker();
  const TimePoint start_time = network.now();
  const std::array ids = {dispatch(), dispatch(25ms, kDispatchBurst), dispatch(60ms)};
  expect_result(ids[0]);
  expect_result(ids[2]);
  expect_result(ids[1], ResultStatus::kExpired);
  EXPECT_EQ(network.now() - start_time, 20ms);
}

TEST_F(WorkerTest, CancelsOnlyAQueuedAttemptOfTheSameConnection) {
  start_worker();
  const auto other_relay = connect_relay();
  const std::array ids = {dispatch(), dispatch(), dispatch()};
  send_header(relay->get_connection(), MessageType::kCancel, CancelHeader{ids[0]});
  send_header(relay->get_connection(), MessageType::kCancel, CancelHeader{ids[1]});
  expect_result(ids[1], ResultStatus::kCancelled);
  send_header(other_relay->get_connection(), MessageType::kCancel, CancelHeader{ids[2]});
  expect_result(ids[0]);
  expect_result(ids[2]);
}

TEST_F(WorkerTest, DropsTheQueuedAttemptsOfAClosedConnection) {
  start_worker();
  auto other_relay = connect_relay();
  other_relay->load_face(face);
  for (int index = 0; index < 10; ++index) {
    dispatch();
  }
  relay = std::move(other_relay);
  network.run_for(1ms);
  EXPECT_EQ(measure_attempt(), 19ms);
}

TEST_F(WorkerTest, AnswersInlineWithoutAServiceTime) {
  options.config = {};
  start_worker();
  EXPECT_EQ(measure_attempt(), 0ms);
}

TEST_F(WorkerTest, DrawsLogNormalServiceTimesScaledByTheSlowdown) {
  options.config.service_p99 = 30ms;
  options.slowdown = 2;
  start_worker();
  std::vector<Duration> times(5000);
  std::ranges::generate(times, [this] { return measure_attempt(); });
  std::ranges::sort(times);
  EXPECT_NEAR(to_seconds(times[2500]), 0.020, 0.001);
  EXPECT_NEAR(to_seconds(times[4950]), 0.060, 0.006);
}

TEST_F(WorkerTest, SharesAFaceUntilNoConnectionHoldsIt) {
  start_worker();
  auto other_relay = connect_relay();
  const TimePoint start_time = network.now();
  other_relay->load_face(face);
  EXPECT_EQ(network.now(), start_time);
  EXPECT_EQ(worker->get_statistics().reference_load_count, 1U);

  send_header(relay->get_connection(), MessageType::kUnloadFace, FaceKey{face.creator, face.version});
  other_relay.reset();
  network.run_for(300ms);
  EXPECT_EQ(metrics.add_gauge("worker_cached_faces", "Reference faces in the cache.").Value(), 0);
  relay->load_face(face);
  EXPECT_EQ(worker->get_statistics().reference_load_count, 2U);
}

TEST_F(WorkerTest, KeepsDifferentReferencesWithOneKeyApart) {
  start_worker();
  const auto first_relay = std::exchange(relay, connect_relay());
  face.reference = create_face(2).reference;
  relay->load_face(face);
  dispatch();
  EXPECT_TRUE(are_equal(relay->receive_result().output, frame.expected_output));
}

TEST_F(WorkerTest, KeepsAReplacedFaceForAttemptsAlreadyReceived) {
  start_worker();
  dispatch();
  dispatch();
  relay->send_face({face.creator, FaceVersion{2}, create_face(2).reference});
  (void)relay->receive_result();
  EXPECT_TRUE(are_equal(relay->receive_result().output, frame.expected_output));
}

TEST_F(WorkerTest, FaceLoadYieldsToQueuedFramesUnlessAnAttemptWaitsForIt) {
  start_worker();
  const std::uint64_t running_id = dispatch();
  relay->send_face(create_face(2));
  relay->send_face(create_face(3));
  const std::uint64_t late_id = dispatch(140ms);
  face = create_face(3);
  const std::uint64_t urgent_id = dispatch(100ms);

  expect_result(running_id);
  EXPECT_EQ(parse_header<FaceKey>(relay->receive_message(MessageType::kFaceLoaded))->creator, CreatorId{3});
  EXPECT_EQ(expect_result(urgent_id).wait_microseconds, 30'000U);
  expect_result(late_id);
  EXPECT_EQ(parse_header<FaceKey>(relay->receive_message(MessageType::kFaceLoaded))->creator, CreatorId{2});
}

TEST_F(WorkerTest, BackgroundLoadsLeaveSlotsForFrames) {
  options.config.slot_count = 4;
  start_worker();
  for (std::uint64_t creator = 2; creator < 50; ++creator) {
    relay->send_face(create_face(creator));
  }
  EXPECT_EQ(measure_attempt(), 10ms);
}

TEST_F(WorkerTest, FaceThatChangesConstantlyIsRarelyPreloadedAndDelaysNoOtherCreator) {
  options.config.slot_count = 2;
  start_worker();
  const auto other_relay = connect_relay();
  Face changing_face = create_face(2);
  for (std::uint64_t version = 1; version <= 200; ++version) {
    changing_face.version = FaceVersion{version};
    other_relay->send_face(changing_face);
    ASSERT_EQ(measure_attempt(), 10ms);
  }
  EXPECT_LE(worker->get_statistics().reference_load_count, 1U + 2000 / 200);
  EXPECT_LE(expect_result(dispatch()).queued_count, 1U);
  for (int index = 0; index < 199; ++index) {
    (void)other_relay->receive_message(MessageType::kFaceLoaded);
  }
  EXPECT_EQ(parse_header<FaceKey>(other_relay->receive_message(MessageType::kFaceLoaded))->version,
            FaceVersion{200});
}

TEST_F(WorkerTest, AnswersWithAPatchOnlyIfTheAttemptAndTheConfigurationAllowIt) {
  start_worker();
  dispatch(kFrameDeadline, kDispatchAllowPatch);
  const WorkerResult result = relay->receive_result();
  EXPECT_EQ(result.header.status, ResultStatus::kPatch);
  EXPECT_TRUE(
      are_equal(apply_patch(frame.input.view(), result.output.view()).value().frame, frame.expected_output));
  expect_result(dispatch(), ResultStatus::kOk);

  options.config.is_patching_enabled = false;
  start_worker();
  expect_result(dispatch(kFrameDeadline, kDispatchAllowPatch), ResultStatus::kOk);
}

TEST_F(WorkerTest, RefusesAttemptsWhoseReferenceIsInvalid) {
  face.reference = "short";
  start_worker();
  expect_result(dispatch(), ResultStatus::kInvalidInput);
}

}  // namespace
}  // namespace privacy_relay::worker
