// Timeouts of workers while the relay is paused, alone or together with them.
#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay::dispatch {
namespace {

class RelayStallTest : public DispatchTest {
 protected:
  static constexpr std::size_t kWorkerCount = 6;

  // Repeats a pause of the relay and of the first `paused_worker_count` workers, followed by 2 ms in which
  // all run and `frame_count` frames are submitted.
  void run_with_pauses(Duration total_duration, Duration pause_duration, std::size_t paused_worker_count = 0,
                       int frame_count = 6) {
    std::vector nodes = {&relay_node};
    for (std::size_t index = 0; index < paused_worker_count; ++index) {
      nodes.push_back(workers[index].node);
    }
    for (const TimePoint end_time = network.now() + total_duration; network.now() < end_time;) {
      std::ranges::for_each(nodes, &SimulatedRuntime::pause);
      network.run_for(pause_duration);
      std::ranges::for_each(nodes, &SimulatedRuntime::resume);
      network.run_for(1ms);
      for (int count = 0; count < frame_count; ++count) {
        submit_frame();
      }
      network.run_for(1ms);
    }
  }
};

struct StallPattern {
  Duration pause_duration;
  std::size_t paused_worker_count;
};

class RepeatedStallTest : public RelayStallTest, public testing::WithParamInterface<StallPattern> {};

TEST_P(RepeatedStallTest, OnlyTheSlowWorkerIsQuarantinedAndStopsReceivingFrames) {
  const auto [pause_duration, paused_worker_count] = GetParam();
  start_cluster(kWorkerCount);
  stream_frames(100);
  workers[0].worker->set_fault({.mode = worker::FaultMode::kSlow, .delay = 400ms});
  run_with_pauses(2s, pause_duration, paused_worker_count);
  EXPECT_GE(relay->count_canaries("timeout"), 3);

  const std::uint64_t frame_count = count_real_frames(0);
  run_with_pauses(5s, pause_duration, paused_worker_count);
  EXPECT_EQ(count_real_frames(0), frame_count);
  EXPECT_EQ(count_quarantines(*relay, 0), 1);
  EXPECT_EQ(count_all_quarantines(*relay), 1);
  EXPECT_EQ(relay->get_gauge("healthy_workers"), kWorkerCount - 1);
}

INSTANTIATE_TEST_SUITE_P(Patterns, RepeatedStallTest,
                         testing::Values(StallPattern{25ms, 0}, StallPattern{60ms, 0}, StallPattern{100ms, 0},
                                         StallPattern{25ms, 6}, StallPattern{60ms, 6}));

TEST_F(RelayStallTest, LongPausesCauseNoQuarantine) {
  start_cluster(kWorkerCount);
  for (int iteration = 0; iteration < 100; ++iteration) {
    stream_frames(10, 3ms);
    for (int count = 0; count < 6; ++count) {
      submit_frame();
    }
    run_with_pauses(600ms, 300ms, iteration % (kWorkerCount + 1));
  }
  EXPECT_GT(relay->count_canaries("passed"), 100);
  EXPECT_EQ(count_all_quarantines(*relay), 0);
}

TEST_F(RelayStallTest, AnswerThatArrivedInTimeIsAPassWhenItIsReadLate) {
  start_cluster(kWorkerCount);
  run_with_pauses(10s, 450ms, 0, 0);
  EXPECT_GT(relay->count_canaries("passed"), 60);
  EXPECT_EQ(relay->count_canaries("timeout"), 0);
}

TEST_F(RelayStallTest, AnswerThatAPauseHidesIsNotAPass) {
  start_cluster(1);
  workers[0].worker->set_fault({.mode = worker::FaultMode::kSlow, .delay = 400ms});
  network.run_for(200ms);
  const double pass_count = relay->count_canaries("passed");
  run_with_pauses(3s, 450ms, 0, 0);
  EXPECT_GT(relay->count_canaries("timeout"), 0);
  EXPECT_EQ(relay->count_canaries("passed"), pass_count);

  workers[0].worker->set_fault({});
  network.run_for(1s);
  EXPECT_GT(relay->count_canaries("passed"), pass_count);
}

TEST_F(RelayStallTest, ResumedRelaySendsNoFrameOnAnOldPass) {
  start_cluster(1);
  relay_node.pause();
  workers[0].worker->set_fault({.mode = worker::FaultMode::kEcho});
  network.run_for(1501ms);
  relay_node.resume();
  stream_frames(10);
  EXPECT_EQ(count_real_frames(0), 0);
}

}  // namespace
}  // namespace privacy_relay::dispatch
