// P3: what one relay's failed canary does to the other relays.
#include "protocol/gray_relay.h"
#include "protocol/verdict_table.h"
#include "unit/dispatch/relay_group_fixture.h"

namespace privacy_relay::dispatch {
namespace {

class VerdictTest : public RelayGroupTest {
 protected:
  bool is_worse_than(std::size_t relay_index, std::size_t peer_index) {
    return is_gray(relays[relay_index].dispatcher->measure_canary_delay(),
                   get_higher_delay(relays[peer_index].dispatcher->measure_canary_delay()));
  }

  void start_streaming_cluster(std::size_t relay_count, std::size_t worker_count) {
    start_cluster(relay_count, worker_count);
    for (std::size_t index = 0; index < relay_count; ++index) {
      start_streams(index, 4, 10ms);
    }
    network.run_for(1500ms);
  }

  [[nodiscard]] std::uint64_t count_frames_during(std::size_t worker_index, Duration duration) {
    const std::uint64_t frame_count = count_real_frames(worker_index);
    network.run_for(duration);
    return count_real_frames(worker_index) - frame_count;
  }

  // Worker 0 has just failed one canary.
  void expect_quarantine_after(Duration delay) {
    network.run_for(delay);
    EXPECT_EQ(count_frames_during(0, 1590ms - delay), 0);
    EXPECT_GT(count_frames_during(0, 2s), 0);
    for (const TestRelay& relay : relays) {
      EXPECT_EQ(count_quarantines(relay, 0), 1);
      EXPECT_EQ(count_all_quarantines(relay), 1);
    }
    EXPECT_EQ(black_count, 0);
  }

  // The fewest healthy workers that a relay other than the first has during `duration`.
  [[nodiscard]] double measure_min_healthy_count(Duration duration) {
    auto min_count = static_cast<double>(workers.size());
    for (const TimePoint end_time = network.now() + duration; network.now() < end_time;
         network.run_for(10ms)) {
      for (std::size_t index = 1; index < relays.size(); ++index) {
        min_count = std::min(min_count, relays[index].get_gauge("healthy_workers"));
      }
    }
    return min_count;
  }
};

TEST_F(VerdictTest, TravelsDirectlyWithoutControllers) {
  should_drop_verdicts_to_workers = true;
  start_streaming_cluster(4, 6);
  kill_controllers();
  fail_one_canary({0, 0});
  expect_quarantine_after(5ms);
}

TEST_F(VerdictTest, TravelsThroughOneControllerWithoutRelayLinks) {
  should_drop_verdicts_to_workers = true;
  start_streaming_cluster(4, 6);
  kill_controller(0);
  kill_controller(1);
  partition_relays_from_each_other();
  fail_one_canary({0, 0});
  expect_quarantine_after(810ms);
  EXPECT_EQ(controllers[2].controller->list_workers().at(0).quarantine_count, 1);
  EXPECT_EQ(controllers[2].controller->list_workers().at(0).quarantine_cause, "wrong_canary");
  EXPECT_EQ(controllers[2].controller->get_status().healthy_worker_count, 6);
}

TEST_F(VerdictTest, TravelsThroughTheWorkerWithoutControllersAndRelayLinks) {
  start_streaming_cluster(4, 6);
  kill_controllers();
  partition_relays_from_each_other();
  fail_one_canary({0, 0});
  expect_quarantine_after(5ms);
}

TEST_F(VerdictTest, IsRepeatedAfterALostMessage) {
  should_drop_verdicts_to_workers = true;
  start_streaming_cluster(4, 6);
  kill_controllers();
  should_drop_peer_reports = true;
  fail_one_canary({0, 0});
  should_drop_peer_reports = false;
  expect_quarantine_after(205ms);
}

TEST_F(VerdictTest, ReachesARelayThatTheControllersNoLongerList) {
  should_drop_verdicts_to_workers = true;
  start_streaming_cluster(4, 6);
  for (const TestController& controller : controllers) {
    network.partition(*controller.node, relays[3].node);
  }
  network.run_for(50s);
  ASSERT_EQ(controllers[0].controller->get_status().relay_count, 3);
  fail_one_canary({0, 0});
  expect_quarantine_after(5ms);
}

TEST_F(VerdictTest, ReachesRelaysThatUseAWorkerAsAReplacement) {
  should_drop_verdicts_to_workers = true;
  start_cluster(12, 300);
  kill_controllers();
  // Every relay goes far beyond the workers for which it is a verdict recipient.
  for (std::size_t index = 40; index < workers.size(); ++index) {
    workers[index].node->kill();
  }
  network.run_for(4s);
  const auto subsets = observe_subsets();
  for (std::size_t worker_index = 0; worker_index < 4; ++worker_index) {
    std::vector<std::size_t> users;
    for (std::size_t index = 0; index < relays.size(); ++index) {
      if (subsets[index].contains(worker_index)) {
        users.push_back(index);
      }
    }
    ASSERT_GT(users.size(), 5);
    fail_one_canary({users[0], worker_index});
    network.run_for(220ms);
    for (const std::size_t index : users) {
      EXPECT_EQ(count_quarantines(relays[index], worker_index), 1) << "relay " << index;
    }
  }
}

TEST_F(VerdictTest, RelayWithoutAnyPathExcludesAFaultyWorkerByItsOwnCanaries) {
  should_drop_verdicts_to_workers = true;
  start_cluster(2, 6);
  kill_controllers();
  partition_relays_from_each_other();
  workers[0].worker->set_fault({.mode = worker::FaultMode::kEcho});
  network.run_for(700ms);
  start_streams(1, 4, 10ms);
  EXPECT_EQ(count_frames_during(0, 5s), 0);
  EXPECT_EQ(black_count, 0);
}

TEST_F(VerdictTest, ReportThatWaitedInAPausedControllerQuarantinesNoRecoveredWorker) {
  start_streaming_cluster(2, 6);
  network.set_message_observer([&](const auto& sender, const auto&, const Message& message) {
    if (&sender == &relays[0].node && message.type == MessageType::kPeerReport) {
      controllers[0].node->pause();
    }
  });
  fail_one_canary({0, 0});
  network.run_for(5s);
  network.set_message_observer({});
  controllers[0].node->resume();
  EXPECT_EQ(measure_min_healthy_count(2s), 6);
}

TEST_F(VerdictTest, TimeoutsOnOnePathStopNoOtherRelay) {
  start_streaming_cluster(3, 6);
  should_drop_result = [](Path path) { return path == Path{0, 0}; };
  EXPECT_EQ(measure_min_healthy_count(5s), 6);
  EXPECT_EQ(relays[0].get_gauge("healthy_workers"), 5);
  EXPECT_EQ(controllers[0].controller->get_status().healthy_worker_count, 6);
  EXPECT_EQ(black_count, 0);
}

TEST_F(VerdictTest, ShortStallOfAWorkerIsNoQuarantine) {
  start_streaming_cluster(3, 6);
  for (int count = 0; count < 10; ++count) {
    workers[0].node->pause();
    network.run_for(700ms);
    workers[0].node->resume();
    EXPECT_GT(count_frames_during(0, 2s + count * 60ms), 0);
  }
  for (const TestRelay& relay : relays) {
    EXPECT_EQ(count_all_quarantines(relay), 0);
  }
  EXPECT_EQ(black_count, 0);
}

TEST_F(VerdictTest, WorkersThatAllFailOneRelaysCanariesGetNoFrameFromAnyRelay) {
  start_streaming_cluster(3, 30);
  should_corrupt_canary = [](Path path) { return path.first == 0; };
  network.run_for(800ms);
  for (std::size_t index = 0; index < workers.size(); ++index) {
    EXPECT_EQ(count_frames_during(index, 300ms), 0);
    EXPECT_EQ(relays[1].get_gauge("healthy_workers"), 0);
  }
}

TEST_F(VerdictTest, WrongCanaryBeforeTheRelaysFirstCorrectOneBinds) {
  should_corrupt_canary = [](Path path) { return path.first == 0; };
  start_cluster(2, 8);
  EXPECT_EQ(relays[1].get_gauge("healthy_workers"), 0);
  network.run_for(1s);
  should_corrupt_canary = nullptr;
  // The first correct canary does not start the quarantine again.
  network.run_for(kQuarantineDuration + 100ms);
  EXPECT_EQ(measure_min_healthy_count(2s), 8);
}

TEST_F(VerdictTest, RelayThatMiscalculatesEveryCanaryFromItsStartRemovesNoWorker) {
  start_cluster(2, 8);
  TestRelay faulty_relay(network.add_node("relay-2", Role::kRelay), config, Metrics());
  faulty_relay.should_corrupt_expected_output = [] { return true; };
  EXPECT_EQ(measure_min_healthy_count(5s), 8);
  EXPECT_GE(faulty_relay.count_canaries("wrong"), 8);
}

TEST_F(VerdictTest, WrongCanaryLongBeforeTheRelaysFirstCorrectOneDoesNotBind) {
  should_corrupt_canary = [](Path path) { return path.first == 0; };
  start_cluster(2, 8);
  relays[0].node.pause();
  should_corrupt_canary = nullptr;
  network.run_for(9s);
  relays[0].node.resume();
  EXPECT_EQ(measure_min_healthy_count(2s), 8);
}

TEST_F(VerdictTest, RelayThatMiscalculatesEveryCanaryRemovesNoWorkerAndIsGray) {
  start_cluster(3, 30);
  relays[0].should_corrupt_expected_output = [] { return true; };
  EXPECT_EQ(measure_min_healthy_count(8s), 30);
  EXPECT_TRUE(is_worse_than(0, 1));
  EXPECT_FALSE(is_worse_than(1, 2));

  relays[0].should_corrupt_expected_output = nullptr;
  network.run_for(1700ms);
  EXPECT_FALSE(is_worse_than(0, 1));
}

TEST_F(VerdictTest, RelayThatMiscalculatesMostCanariesLeavesHalfOfTheWorkers) {
  start_cluster(3, 30);
  int canary_count = 0;
  relays[0].should_corrupt_expected_output = [&] { return ++canary_count % 3 != 0; };
  EXPECT_GE(measure_min_healthy_count(10s), 14);
}

TEST_F(VerdictTest, EveryWorkerCanBeQuarantinedAndReadmittedWithoutAGrayRelay) {
  start_streaming_cluster(3, 20);
  for (const worker::FaultMode mode : {worker::FaultMode::kEcho, worker::FaultMode::kStall}) {
    for (const TestWorker& worker : workers) {
      worker.worker->set_fault({.mode = mode});
    }
    EXPECT_FALSE(network.run_until([&] { return is_worse_than(0, 1); }, 4s));
    EXPECT_EQ(controllers[0].controller->get_status().quarantined_worker_count, 20);
    for (const TestWorker& worker : workers) {
      worker.worker->set_fault({});
    }
    network.run_for(2200ms);
    EXPECT_EQ(controllers[0].controller->get_status().healthy_worker_count, 20);
  }
}

TEST_F(VerdictTest, SilenceOfEveryWorkerMakesNoRelayGray) {
  start_streaming_cluster(2, 6);
  // The pauses start at different phases of the report period.
  for (int count = 0; count < 8; ++count) {
    std::ranges::for_each(workers, &SimulatedRuntime::pause, &TestWorker::node);
    EXPECT_FALSE(network.run_until([&] { return is_worse_than(0, 1); }, 650ms));
    std::ranges::for_each(workers, &SimulatedRuntime::resume, &TestWorker::node);
    network.run_for(2s);
  }
}

TEST_F(VerdictTest, RelayWithLateCanariesQuarantinesNoWorkerForItsOwnTimeouts) {
  start_streaming_cluster(2, 6);
  relays[0].dispatcher->set_relay_health(RelayHealth::kSuspect);
  network.partition(relays[0].node, *workers[0].node);
  network.run_for(1400ms);
  EXPECT_GE(relays[0].count_canaries("timeout"), 4);
  EXPECT_EQ(count_all_quarantines(relays[0]), 0);
}

TEST_F(VerdictTest, PartitionedRelayIsGrayAtOnce) {
  start_streaming_cluster(2, 20);
  network.set_isolated(relays[0].node, true);
  EXPECT_TRUE(network.run_until([&] { return is_worse_than(0, 1); }, 260ms));
  EXPECT_EQ(measure_min_healthy_count(3s), 20);
}

TEST_F(VerdictTest, WorkerThatPassesCanariesButFailsFramesIsQuarantined) {
  start_streaming_cluster(1, 6);
  network.set_send_interceptor([&](const auto& sender, const auto&, Message& message) {
    if (&sender == workers[0].node && message.type == MessageType::kResult &&
        !is_canary_id(parse_header<ResultHeader>(message).value().binding.stream)) {
      message.body = Buffer::copy_from(message.body.view().first(sizeof(ResultHeader)));
    }
    return true;
  });
  network.run_for(2s);
  EXPECT_LT(count_frames_during(0, 5s), 20);
  EXPECT_EQ(controllers[0].controller->list_workers().at(0).quarantine_cause, "wrong_frames");
  EXPECT_EQ(black_count, 0);
}

TEST_F(VerdictTest, RareErrorsOnEveryWorkerLeaveThePoolUsable) {
  start_streaming_cluster(3, 20);
  for (const TestWorker& worker : workers) {
    worker.worker->set_fault({.mode = worker::FaultMode::kBitFlip, .probability = 0.01});
  }
  // Each wrong canary must quarantine its worker for 1.6 s, and how many coincide is random. Nothing else may
  // remove a worker, and none may stay out for over 2 s. Only seven within 1.7 s excuse fewer than 14
  // workers.
  constexpr int kSampleCount = 1000;
  std::deque<double> wrong_counts(2s / 10ms);
  double healthy_count_sum = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const double healthy_count = measure_min_healthy_count(10ms);
    wrong_counts.pop_front();
    wrong_counts.push_back(0);
    for (const TestRelay& relay : relays) {
      wrong_counts.back() += relay.count_canaries("wrong");
    }
    ASSERT_GE(healthy_count, 20 - (wrong_counts.back() - wrong_counts.front()));
    const double recent_wrong_count = wrong_counts.back() - wrong_counts.at(300ms / 10ms);
    ASSERT_TRUE(healthy_count >= 14 || recent_wrong_count > 6) << healthy_count;
    healthy_count_sum += healthy_count;
  }
  EXPECT_GE(healthy_count_sum / kSampleCount, 16);
  EXPECT_EQ(black_count, 0);
}

TEST_F(VerdictTest, FaultsDoNotRaiseTheRateOfReports) {
  start_streaming_cluster(4, 20);
  for (std::size_t index = 0; index < 5; ++index) {
    workers[index].worker->set_fault({.mode = worker::FaultMode::kEcho});
  }
  message_counts.clear();
  network.run_for(2s);
  EXPECT_EQ(message_counts[MessageType::kHealthReport], 5 * relays.size() * kControllerCount);
  EXPECT_LE(message_counts[MessageType::kHealthUpdate], 6 * relays.size() * kControllerCount);
}

}  // namespace
}  // namespace privacy_relay::dispatch
