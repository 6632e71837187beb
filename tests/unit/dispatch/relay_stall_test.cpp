// Timeouts of workers while the relay is paused, alone or together with them.
#include "unit/dispatch/dispatch_fixture.h"

namespace privacy_relay {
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

  [[nodiscard]] std::size_t count_worker_evidence(std::size_t worker_index, wire::EvidenceKind kind) const {
    return std::ranges::count_if(controllers[0].evidence, [&](const wire::Evidence& evidence) {
      return evidence.kind() == kind &&
             evidence.worker_incarnation() == workers[worker_index].hello.incarnation();
    });
  }
};

struct StallPattern {
  Duration pause_duration;
  std::size_t paused_worker_count;
};

class RepeatedStallTest : public RelayStallTest, public testing::WithParamInterface<StallPattern> {};

TEST_P(RepeatedStallTest, OnlyTheSlowWorkerTimesOutAndStopsReceivingFrames) {
  const auto [pause_duration, paused_worker_count] = GetParam();
  is_probe_assigned = true;
  start_cluster(kWorkerCount);
  stream_frames(100);
  workers[0].worker->set_fault({.mode = FaultMode::kSlow, .delay = 400ms});
  run_with_pauses(2s, pause_duration, paused_worker_count);
  EXPECT_GE(count_worker_evidence(0, wire::CANARY_TIMEOUT), 3);

  const std::uint64_t frame_count = count_real_frames(0);
  const std::size_t pass_count = count_worker_evidence(0, wire::CANARY_PASSED);
  run_with_pauses(5s, pause_duration, paused_worker_count);
  EXPECT_EQ(count_real_frames(0), frame_count);
  EXPECT_EQ(count_worker_evidence(0, wire::CANARY_PASSED), pass_count);
  EXPECT_EQ(count_evidence(wire::CANARY_TIMEOUT), count_worker_evidence(0, wire::CANARY_TIMEOUT));
}

INSTANTIATE_TEST_SUITE_P(Patterns, RepeatedStallTest,
                         testing::Values(StallPattern{25ms, 0}, StallPattern{60ms, 0}, StallPattern{100ms, 0},
                                         StallPattern{25ms, 6}, StallPattern{60ms, 6}));

TEST_F(RelayStallTest, LongPausesCauseNoCanaryTimeout) {
  is_probe_assigned = true;
  start_cluster(kWorkerCount);
  for (int iteration = 0; iteration < 100; ++iteration) {
    stream_frames(10, 3ms);
    for (int count = 0; count < 6; ++count) {
      submit_frame();
    }
    run_with_pauses(600ms, 300ms, iteration % (kWorkerCount + 1));
  }
  EXPECT_GT(count_evidence(wire::CANARY_PASSED), 100);
  EXPECT_EQ(count_evidence(wire::CANARY_TIMEOUT), 0);
}

TEST_F(RelayStallTest, StallDoesNotCountWhileNoWorkerAnswers) {
  is_probe_assigned = true;
  start_cluster(kWorkerCount);
  for (const TestWorker& worker : workers) {
    worker.node->pause();
  }
  run_with_pauses(1200ms, 100ms);
  EXPECT_EQ(count_evidence(wire::CANARY_TIMEOUT), 0);
  // The time in which the relay did run still counts.
  run_with_pauses(1500ms, 100ms);
  EXPECT_GT(count_evidence(wire::CANARY_TIMEOUT), 0);
}

TEST_F(RelayStallTest, StallDoesNotCountWhileAResultIsPartlyRead) {
  is_probe_assigned = true;
  start_cluster(kWorkerCount);
  stream_frames(100);
  relay_node.set_partial_input(true);
  // Each answer of this worker takes the relay five iterations to read.
  workers[0].worker->set_fault({.mode = FaultMode::kSlow, .delay = 280ms});
  run_with_pauses(3s, 60ms);
  EXPECT_EQ(count_evidence(wire::FRAME_TIMEOUT), 0);
  EXPECT_EQ(count_evidence(wire::CANARY_TIMEOUT), 0);

  relay_node.set_partial_input(false);
  run_with_pauses(2s, 60ms);
  EXPECT_GT(count_worker_evidence(0, wire::CANARY_TIMEOUT), 0);
}

TEST_F(RelayStallTest, AnswerThatAPauseHidesIsNotAPass) {
  is_probe_assigned = true;
  start_cluster(1);
  workers[0].worker->set_fault({.mode = FaultMode::kSlow, .delay = 400ms});
  network.run_for(200ms);
  controllers[0].evidence.clear();
  run_with_pauses(3s, 450ms, 0, 0);
  EXPECT_GT(metrics.add_counter("canaries_total", "", {{"outcome", "late"}}).Value(), 0);
  EXPECT_EQ(count_evidence(wire::CANARY_PASSED), 0);

  workers[0].worker->set_fault({});
  network.run_for(1s);
  EXPECT_GT(count_evidence(wire::CANARY_PASSED), 0);
}

TEST_F(RelayStallTest, DelayedRelayReportsNoCanaryLatency) {
  is_probe_assigned = true;
  start_cluster(6);
  const auto has_latency = [](const wire::Evidence& evidence) { return evidence.service_microseconds() > 0; };
  EXPECT_TRUE(std::ranges::any_of(controllers[0].evidence, has_latency));
  for (int iteration = 0; iteration < 40; ++iteration) {
    relay_node.pause();
    network.run_for(50ms);
    relay_node.resume();
    network.run_for(0ms);
    if (iteration == 10) {
      controllers[0].evidence.clear();
    }
  }
  EXPECT_GT(count_evidence(wire::CANARY_PASSED), 0);
  EXPECT_TRUE(std::ranges::none_of(controllers[0].evidence, has_latency));
}

}  // namespace
}  // namespace privacy_relay
