#include <gmock/gmock.h>

#include "protocol/gray_relay.h"
#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay::dispatch {
namespace {

using testing::Each;
using testing::IsEmpty;

TEST_F(DispatchTest, LoadsFaceOnSixWorkersBeforeFirstFrame) {
  start_cluster(40);
  std::uint64_t load_count = 0;
  for (const TestWorker& worker : workers) {
    load_count += worker.worker->get_statistics().reference_load_count;
  }
  EXPECT_EQ(load_count, 6);
  stream_frames(300);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_LE(count_all_real_frames(), 305);
}

class FaultModeTest : public DispatchTest, public testing::WithParamInterface<worker::FaultMode> {};

TEST_P(FaultModeTest, FaultyWorkersCostNoFrameAndStopReceivingFrames) {
  start_cluster(6);
  stream_frames(100, 2ms);
  for (const std::size_t index : {0, 1}) {
    workers[index].worker->set_fault({.mode = GetParam(), .delay = 400ms});
  }
  stream_frames(300, 2ms);
  const std::uint64_t frame_count = count_real_frames(0) + count_real_frames(1);
  stream_frames(1000, 2ms);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_EQ(count_real_frames(0) + count_real_frames(1), frame_count);
  EXPECT_EQ(count_quarantines(*relay, 0) + count_quarantines(*relay, 1), 2);

  workers[0].worker->set_fault({});
  workers[1].worker->set_fault({});
  stream_frames(3000, 2ms);
  EXPECT_GT(count_real_frames(0) + count_real_frames(1), frame_count);
}

INSTANTIATE_TEST_SUITE_P(Modes, FaultModeTest,
                         testing::Values(worker::FaultMode::kSlow, worker::FaultMode::kStall,
                                         worker::FaultMode::kEcho, worker::FaultMode::kStale,
                                         worker::FaultMode::kGarbage, worker::FaultMode::kBitFlip,
                                         worker::FaultMode::kSkipFace));

class WrongResultTest : public DispatchTest {
 protected:
  // Empties the results of the first `worker_count` workers, but not their answers to canaries.
  void corrupt_results(std::size_t worker_count) {
    network.set_send_interceptor([this, worker_count](const auto& sender, const auto&, Message& message) {
      const auto is_sender = [&](const TestWorker& worker) { return worker.node == &sender; };
      if (message.type == MessageType::kResult &&
          std::ranges::any_of(std::span(workers).first(worker_count), is_sender) &&
          !is_canary_id(parse_header<ResultHeader>(message).value().binding.stream)) {
        message.body = Buffer::copy_from(message.body.view().first(sizeof(ResultHeader)));
      }
      return true;
    });
  }
};

TEST_F(WrongResultTest, InputThatFailsEverywhereSuspendsWorkersOnlyOnce) {
  start_cluster(6);
  corrupt_results(6);
  stream_frames(1);
  const double suspension_count = count_suspensions();
  stream_frames(100);
  EXPECT_EQ(verified_count, 0);
  EXPECT_GE(count_all_real_frames(), 100);
  EXPECT_EQ(count_suspensions(), suspension_count);
  EXPECT_EQ(count_all_quarantines(*relay), 0);
}

TEST_F(WrongResultTest, InputsOfOneCreatorQuarantineNoWorker) {
  start_cluster(3);
  corrupt_results(1);
  stream_frames(600);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_GT(count_suspensions(), 10);
  EXPECT_EQ(count_all_quarantines(*relay), 0);
}

TEST_F(DispatchTest, EmitsOnlyBlackIfEveryWorkerIsWrong) {
  start_cluster(6);
  for (const TestWorker& worker : workers) {
    worker.worker->set_fault({.mode = worker::FaultMode::kEcho});
  }
  stream_frames(60);
  EXPECT_EQ(verified_count, 0);
  EXPECT_EQ(black_reasons.front(), BlackReason::kUnverified);
}

TEST_F(DispatchTest, ExecutesFourAttemptsUnlessThreeAreWrongForASuspectInput) {
  start_cluster(6);
  stream_frames(100);
  for (const auto& [mode, expected_count] : {std::pair{worker::FaultMode::kStall, 4},
                                             {worker::FaultMode::kEcho, 4},
                                             {worker::FaultMode::kEcho, 3}}) {
    for (const TestWorker& worker : workers) {
      worker.worker->set_fault({.mode = mode});
    }
    const std::uint64_t frame_count = count_all_real_frames();
    stream_frames(1);
    EXPECT_EQ(count_all_real_frames() - frame_count, expected_count);
    for (const TestWorker& worker : workers) {
      worker.worker->set_fault({});
    }
    network.run_for(5s);
  }
}

TEST_F(DispatchTest, RetriesAttemptsOfAKilledWorker) {
  start_cluster(6);
  for (int count = 0; count < 24; ++count) {
    submit_frame();
  }
  network.run_for(1ms);
  ASSERT_GT(count_real_frames(0), 0);
  workers[0].node->kill();
  stream_frames(10);
  EXPECT_THAT(black_reasons, IsEmpty());
}

TEST_F(DispatchTest, SpreadsABurstWithoutSuspendingWorkers) {
  start_cluster(20);
  stream_frames(100);
  stream_frames(90, 0ms);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_EQ(count_suspensions(), 0);
}

TEST_F(DispatchTest, DoesNotHedgeIntoABacklogOfTheWholePool) {
  start_cluster(6);
  std::vector<std::unique_ptr<Route>> routes;
  for (std::uint64_t stream = 2; stream < 152; ++stream) {
    routes.push_back(dispatcher->open_route(StreamId{stream}, CreatorId{1}, 30, *this));
    routes.back()->set_face(std::make_shared<Face>(Face{CreatorId{1}, FaceVersion{1}, std::string(16, 'a')}));
  }
  stream_frames(1000, 2ms);
  const prometheus::Counter& hedges = metrics.add_counter("attempts_total", "", {{"kind", "hedge"}});
  const double hedge_count = hedges.Value();
  for (std::unique_ptr<Route>& other : routes) {
    std::swap(route, other);
    submit_frame();
    submit_frame();
  }
  stream_frames(0);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_LE(hedges.Value() - hedge_count, 10);
}

TEST_F(DispatchTest, ExcludedWorkerReceivesNothingFromThatMomentOn) {
  start_cluster(1);
  const std::uint64_t canary_count = workers[0].worker->get_statistics().canary_count;
  dispatcher->set_excluded_workers({"worker-0"});
  stream_frames(30);
  EXPECT_EQ(count_real_frames(0), 0);
  EXPECT_EQ(workers[0].worker->get_statistics().canary_count, canary_count);
  EXPECT_THAT(black_reasons, Each(BlackReason::kNoWorker));

  dispatcher->set_excluded_workers({});
  network.run_for(100ms);
  stream_frames(10);
  EXPECT_EQ(verified_count, 10);
}

TEST_F(DispatchTest, WorkerThatPassesNoCanaryReceivesNoFrame) {
  start_cluster(0);
  add_worker("domain");
  workers[0].worker->set_fault({.mode = worker::FaultMode::kSlow, .delay = 150ms});
  stream_frames(100);
  EXPECT_EQ(count_real_frames(0), 0);
  EXPECT_GT(relay->count_canaries("timeout"), 3);
}

TEST_F(DispatchTest, PacedConnectionsCauseNoCanaryTimeout) {
  start_cluster(600);
  network.run_for(2s);
  EXPECT_EQ(relay->get_gauge("healthy_workers"), 120);
  EXPECT_EQ(relay->count_canaries("timeout"), 0);
}

TEST_F(DispatchTest, DispatchesWithoutAnyController) {
  start_cluster(6);
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    kill_controller(index);
  }
  stream_frames(1800);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_FALSE(is_gray(dispatcher->measure_canary_delay(), 0ms));
}

TEST_F(DispatchTest, FrameWaitsForTheNewFace) {
  start_cluster(6);
  route->set_face(nullptr);
  stream_frames(1);
  EXPECT_EQ(black_reasons, std::vector{BlackReason::kNoFace});
  submit_frame();
  network.run_for(30ms);
  route->set_face(std::make_shared<Face>(Face{CreatorId{1}, FaceVersion{2}, std::string(16, 'c')}));
  network.run_for(kFrameDeadline);
  EXPECT_EQ(verified_count, 1);
  EXPECT_EQ(last_face_version, FaceVersion{2});
}

TEST_F(DispatchTest, FaceChangeReplacesALateAttemptOnlyIfAnotherCanFinish) {
  start_cluster(6);
  const auto set_worker_delays = [&](Duration delay) {
    for (const TestWorker& worker : workers) {
      worker.worker->set_fault({.mode = worker::FaultMode::kSlow, .delay = delay});
    }
  };
  // The first attempt takes 120 ms, and each later one `usual_delay`.
  const auto change_face_during_late_attempt = [&](Duration usual_delay, FaceVersion version) {
    set_worker_delays(usual_delay);
    stream_frames(1024);
    set_worker_delays(120ms);
    submit_frame();
    network.run_for(10ms);
    set_worker_delays(usual_delay);
    route->set_face(std::make_shared<Face>(Face{CreatorId{1}, version, std::string(16, 'c')}));
    stream_frames(0);
  };
  change_face_during_late_attempt(13ms, FaceVersion{2});
  EXPECT_EQ(last_face_version, FaceVersion{2});
  change_face_during_late_attempt(60ms, FaceVersion{3});
  EXPECT_EQ(last_face_version, FaceVersion{2});
  EXPECT_THAT(black_reasons, IsEmpty());
}

TEST_F(DispatchTest, DestroyedRouteReportsNoOutcome) {
  start_cluster(6);
  submit_frame();
  route.reset();
  network.run_for(2s);
  EXPECT_EQ(verified_count + black_reasons.size(), 0);
}

TEST_F(DispatchTest, WitnessUsesTwoWorkersAndOutvotesAWrongOne) {
  start_cluster(6, VerifierKind::kWitness, 3);
  workers[0].worker->set_fault({.mode = worker::FaultMode::kBitFlip});
  stream_frames(500, 2ms);
  EXPECT_THAT(black_reasons, IsEmpty());
  EXPECT_GE(count_all_real_frames(), 1000);
  EXPECT_GT(count_quarantines(*relay, 0), 0);
}

TEST_F(DispatchTest, WitnessRejectsAnotherCreatorsFaceForACreatorWithoutOne) {
  start_cluster(6, VerifierKind::kWitness, 3);
  route->set_face(std::make_shared<Face>(Face{CreatorId{1}, FaceVersion{2}, ""}));
  // Creator 2 is the stranger in the submitted frames.
  const auto other_route = dispatcher->open_route(StreamId{2}, CreatorId{2}, 30, *this);
  other_route->set_face(std::make_shared<Face>(Face{CreatorId{2}, FaceVersion{1}, std::string(16, 'b')}));
  network.run_for(1s);
  stream_frames(10);
  EXPECT_EQ(verified_count, 10);
  EXPECT_EQ(last_face_version, FaceVersion{2});

  for (TestWorker& worker : workers) {
    worker.worker->set_fault({.mode = worker::FaultMode::kWrongReference});
  }
  stream_frames(10);
  EXPECT_EQ(verified_count, 10);
}

TEST_F(DispatchTest, WitnessNeedsTwoFailureDomains) {
  start_cluster(6, VerifierKind::kWitness, 1);
  stream_frames(10);
  EXPECT_EQ(verified_count, 0);
}

TEST_F(DispatchTest, FramesThatAPartitionHoldsNeverReachTheirWorkers) {
  start_cluster(6);
  network.set_isolated(relay_node, true);
  stream_frames(3);
  network.run_for(1800ms);
  network.heal_all();
  network.run_for(3s);
  EXPECT_EQ(count_all_real_frames(), 0);
  stream_frames(10);
  EXPECT_EQ(verified_count, 10);
}

TEST_F(DispatchTest, HedgesInTimeWhileTheLoopRunsInLongBatches) {
  start_cluster(6);
  const auto run_batches = [&](int batch_count) {
    for (int index = 0; index < batch_count; ++index) {
      submit_frame();
      relay_node.pause();
      network.run_for(7500us);
      relay_node.resume();
      network.run_for(0ms);
    }
  };
  run_batches(100);
  const prometheus::Counter& hedges = metrics.add_counter("attempts_total", "", {{"kind", "hedge"}});
  const double hedge_count = hedges.Value();
  for (const TestWorker& worker : workers) {
    worker.worker->set_fault({.mode = worker::FaultMode::kStall});
  }
  run_batches(8);  // 60 ms, which leaves the hedge more than half of the deadline.
  EXPECT_GT(hedges.Value(), hedge_count);
}

}  // namespace
}  // namespace privacy_relay::dispatch
