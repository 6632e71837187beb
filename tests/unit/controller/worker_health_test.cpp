#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay {
namespace {

bool wait_for_quarantine(ControlPlane& plane, std::size_t worker_index, Duration timeout) {
  return plane.wait_until([&] { return plane.count_dispatching_relays(worker_index) == 0; }, timeout);
}

// Returns the time until every relay dispatches to the worker.
Duration measure_readmission(ControlPlane& plane, std::size_t worker_index) {
  const TimePoint start = plane.network.now();
  EXPECT_TRUE(plane.wait_until(
      [&] { return plane.count_dispatching_relays(worker_index) == plane.relays.size(); }, 30s));
  return plane.network.now() - start;
}

std::size_t count_probers(const ControlPlane& plane, const ScriptedWorker& worker) {
  return std::count_if(plane.relays.begin(), plane.relays.end(), [&](const auto& relay) {
    return relay->runtime.is_running() && relay->is_probing(worker.incarnation);
  });
}

TEST(WorkerHealth, FreshClusterAdmitsInAboutOneSecond) {
  const TimePoint start = SimulatedNetwork().now();
  ControlPlane plane;
  EXPECT_LT(plane.network.now() - start, 1200ms);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 10);
}

TEST(WorkerHealth, HeartbeatsDoNotEndProbation) {
  ControlPlane plane;
  plane.workers[0]->runtime.kill();
  plane.start_worker(0);
  plane.workers[0]->canary_outcome = wire::EVIDENCE_UNSPECIFIED;
  plane.network.run_for(3s);
  EXPECT_EQ(plane.count_dispatching_relays(0), 0);
  plane.workers[0]->canary_outcome = wire::CANARY_PASSED;
  EXPECT_LT(measure_readmission(plane, 0), 300ms);
}

TEST(WorkerHealth, ProbersAreReassignedWhenARelayIsSilent) {
  ControlPlane plane({.relay_count = 6, .worker_count = 30});
  for (const auto& worker : plane.workers) {
    EXPECT_EQ(count_probers(plane, *worker), 3);
  }
  plane.relays[0]->runtime.pause();
  plane.relays[1]->runtime.kill();
  plane.network.run_for(1s);
  for (const auto& worker : plane.workers) {
    EXPECT_EQ(count_probers(plane, *worker), 3);
  }
  // A restarted controller computes the assignment from nothing, and must agree with the others.
  plane.relays[0]->runtime.resume();
  plane.start_relay(1);
  plane.kill_controller(0);
  plane.network.run_for(1s);
  plane.start_controller(0);
  plane.network.run_for(2s);
  for (const auto& worker : plane.workers) {
    EXPECT_EQ(count_probers(plane, *worker), 3);
  }
}

TEST(WorkerHealth, OneWrongCanaryQuarantinesWithoutLeaderOrStore) {
  ControlPlane plane;
  plane.kill_controller(plane.wait_for_leader());
  plane.store.faults.is_unavailable = true;
  plane.network.run_for(2s);
  plane.relays[0]->report_evidence(*plane.workers[3], wire::CANARY_WRONG);
  EXPECT_TRUE(wait_for_quarantine(plane, 3, 120ms));
  EXPECT_EQ(plane.count_dispatching_relays(4), 4);
  const Duration duration = measure_readmission(plane, 3);
  EXPECT_GE(duration, 1s);
  EXPECT_LT(duration, 1400ms);
}

TEST(WorkerHealth, EveryWorkerCanBeQuarantinedAndReadmitted) {
  for (const wire::EvidenceKind outcome : {wire::CANARY_WRONG, wire::CANARY_TIMEOUT}) {
    for (const std::size_t relay_count : {1, 2, 10}) {
      SCOPED_TRACE(testing::Message() << "outcome " << outcome << ", relay_count " << relay_count);
      ControlPlane plane({.relay_count = relay_count, .worker_count = 40});
      for (const auto& worker : plane.workers) {
        worker->canary_outcome = outcome;
      }
      plane.network.run_for(1s);
      EXPECT_EQ(plane.get_leader_status().quarantined_worker_count, 40);
      plane.network.run_for(5s);
      for (std::size_t index = 0; index < plane.workers.size(); ++index) {
        EXPECT_EQ(plane.count_dispatching_relays(index), 0);
        plane.workers[index]->canary_outcome = wire::CANARY_PASSED;
      }
      EXPECT_FALSE(plane.relays[0]->is_draining);
      plane.network.run_for(1500ms);
      EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 40);
    }
  }
}

TEST(WorkerHealth, TimeoutsOfOneRelayNeitherQuarantineNorBlockProbation) {
  ControlPlane plane({.relay_count = 3});
  plane.workers[0]->runtime.kill();
  plane.start_worker(0);
  plane.relays[0]->run_canary = [&](std::uint64_t incarnation) {
    return incarnation == plane.workers[0]->incarnation ? wire::CANARY_TIMEOUT : wire::CANARY_PASSED;
  };
  plane.network.run_for(1s);
  for (int count = 0; count < 10; ++count) {
    plane.relays[0]->report_evidence(*plane.workers[0], wire::CANARY_TIMEOUT);
  }
  plane.network.run_for(3s);
  EXPECT_EQ(plane.count_dispatching_relays(0), 3);
  EXPECT_EQ(plane.count_quarantines(), 0);
}

TEST(WorkerHealth, TimeoutsOfTwoRelaysWaitForTheOtherProber) {
  for (const wire::EvidenceKind outcome : {wire::CANARY_PASSED, wire::EVIDENCE_UNSPECIFIED}) {
    ControlPlane plane({.relay_count = 3});
    const ScriptedWorker& worker = *plane.workers[0];
    for (std::size_t index = 0; index < 3; ++index) {
      plane.relays[index]->run_canary = [&, index](std::uint64_t incarnation) {
        return incarnation != worker.incarnation ? wire::CANARY_PASSED
               : index < 2                       ? wire::CANARY_TIMEOUT
                                                 : outcome;
      };
    }
    for (const std::size_t index : {0, 1, 0, 1}) {
      plane.relays[index]->report_evidence(worker, wire::CANARY_TIMEOUT);
    }
    EXPECT_EQ(wait_for_quarantine(plane, 0, 1s), outcome != wire::CANARY_PASSED);
  }
}

TEST(WorkerHealth, FrameTimeoutTriggersCanariesAtOnce) {
  ControlPlane plane;
  for (std::size_t index = 0; index < 6; ++index) {
    plane.workers[index]->canary_outcome = wire::CANARY_TIMEOUT;
    plane.relays[0]->report_evidence(*plane.workers[index], wire::FRAME_TIMEOUT);
    EXPECT_TRUE(wait_for_quarantine(plane, index, 220ms));
  }
}

TEST(WorkerHealth, WrongFramesQuarantineOnlyAcrossRelaysAndCreators) {
  ControlPlane plane;
  for (std::uint64_t count = 0; count < 6; ++count) {
    plane.relays[0]->report_evidence(*plane.workers[0], wire::FRAME_WRONG, count);
  }
  plane.network.run_for(10s);
  for (std::uint64_t count = 0; count < 6; ++count) {
    plane.relays[count % 2]->report_evidence(*plane.workers[1], wire::FRAME_WRONG, 7);
  }
  plane.network.run_for(10s);
  EXPECT_EQ(plane.count_quarantines(), 0);
  for (std::uint64_t count = 0; count < 6; ++count) {
    plane.relays[count % 2]->report_evidence(*plane.workers[2], wire::FRAME_WRONG, count);
  }
  EXPECT_TRUE(wait_for_quarantine(plane, 2, 120ms));
}

TEST(WorkerHealth, RareWrongFramesOnEveryWorkerQuarantineNone) {
  ControlPlane plane({.worker_count = 40});
  std::mt19937_64 random(plane.workers[0]->incarnation);
  // 2 wrong frames/s on each worker, which is 0.5% of a busy worker's frames.
  for (int count = 0; count < 4000; ++count) {
    plane.relays[random() % 4]->report_evidence(*plane.workers[random() % 40], wire::FRAME_WRONG, random());
    plane.network.run_for(12500us);
  }
  EXPECT_EQ(plane.count_quarantines(), 0);
}

TEST(WorkerHealth, RepeatOffendersWaitLongerUntilTheirRecordDecays) {
  ControlPlane plane;
  const auto measure_quarantine = [&plane](Duration fault_duration) {
    plane.workers[0]->canary_outcome = wire::CANARY_WRONG;
    EXPECT_TRUE(wait_for_quarantine(plane, 0, 1s));
    plane.network.run_for(fault_duration);
    plane.workers[0]->canary_outcome = wire::CANARY_PASSED;
    return measure_readmission(plane, 0);
  };
  EXPECT_LT(measure_quarantine(0s), 1400ms);
  EXPECT_GT(measure_quarantine(0s), 1800ms);
  EXPECT_GT(measure_quarantine(0s), 3500ms);
  EXPECT_LT(measure_quarantine(10s), 2400ms);
  plane.network.run_for(200s);
  EXPECT_LT(measure_quarantine(0s), 1400ms);
}

TEST(WorkerHealth, RelayThatAloneSeesWrongCanariesIsDrained) {
  for (const std::size_t relay_count : {2, 5}) {
    ControlPlane plane({.relay_count = relay_count, .worker_count = 40});
    const ScriptedRelay::CanaryFunction run_correct_canary =
        std::exchange(plane.relays[0]->run_canary, [](std::uint64_t) { return wire::CANARY_WRONG; });
    EXPECT_FALSE(plane.wait_until([&] { return plane.get_leader_status().healthy_worker_count < 37; }, 10s));
    EXPECT_TRUE(plane.relays[0]->is_draining);
    EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 40);
    EXPECT_EQ(plane.get_leader_status().ready_relay_count, relay_count - 1);

    plane.relays[0]->run_canary = run_correct_canary;
    EXPECT_TRUE(plane.wait_until([&] { return !plane.relays[0]->is_draining; }, 3s));
  }
}

TEST(WorkerHealth, WrongCanaryOfADrainedRelayTriggersCanariesFromTheOthers) {
  ControlPlane plane({.worker_count = 40});
  plane.relays[0]->run_canary = [](std::uint64_t) { return wire::CANARY_WRONG; };
  ASSERT_TRUE(plane.wait_until([&] { return plane.relays[0]->is_draining; }, 5s));
  plane.relays[0]->run_canary = [](std::uint64_t) { return wire::EVIDENCE_UNSPECIFIED; };
  plane.network.run_for(3s);
  for (std::size_t index = 0; index < 8; ++index) {
    plane.workers[index]->canary_outcome = wire::CANARY_WRONG;
    plane.relays[0]->report_evidence(*plane.workers[index], wire::CANARY_WRONG);
    EXPECT_TRUE(wait_for_quarantine(plane, index, 220ms)) << "worker " << index;
  }
  EXPECT_TRUE(plane.relays[0]->is_draining);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 32);
}

TEST(WorkerHealth, WorkerThatFailsOnlyOnADrainedRelayIsQuarantined) {
  ControlPlane plane;
  plane.relays[0]->reachable_worker_count = 2;
  plane.relays[0]->suspect_worker_count = 8;
  ASSERT_TRUE(plane.wait_until([&] { return plane.relays[0]->is_draining; }, 2s));
  for (std::size_t index = 0; index < 6; ++index) {
    plane.relays[0]->report_evidence(*plane.workers[index], wire::CANARY_WRONG);
    EXPECT_TRUE(wait_for_quarantine(plane, index, 120ms)) << "worker " << index;
    plane.network.run_for(1s);
  }
  EXPECT_TRUE(plane.relays[0]->is_draining);
}

TEST(WorkerHealth, RelayThatBlocksMostWorkersIsDrainedUnlessAllDo) {
  ControlPlane plane;
  for (const auto& relay : plane.relays) {
    relay->reachable_worker_count = 2;
    relay->suspect_worker_count = 8;
  }
  plane.network.run_for(3s);
  EXPECT_EQ(plane.get_leader_status().ready_relay_count, 4);
  for (std::size_t index = 1; index < 4; ++index) {
    plane.relays[index]->suspect_worker_count = 0;
  }
  EXPECT_TRUE(plane.wait_until([&] { return plane.relays[0]->is_draining; }, 1s));
}

TEST(WorkerHealth, SilentWorkerIsNotCapacity) {
  ControlPlane plane;
  EXPECT_NEAR(plane.get_leader_status().capacity, 8000, 1);
  plane.workers[0]->runtime.pause();
  plane.workers[0]->canary_outcome = wire::EVIDENCE_UNSPECIFIED;
  plane.network.run_for(1200ms);
  EXPECT_NEAR(plane.get_leader_status().capacity, 7200, 1);
}

TEST(WorkerHealth, PausedControllerRemovesNoHealthyWorker) {
  ControlPlane plane;
  plane.workers[0]->canary_outcome = wire::CANARY_WRONG;
  ASSERT_TRUE(wait_for_quarantine(plane, 0, 1s));
  SimulatedRuntime& paused_host = *plane.controller_hosts[plane.wait_for_leader()];
  paused_host.pause();
  plane.workers[1]->canary_outcome = wire::CANARY_WRONG;
  plane.workers[2]->canary_outcome = wire::CANARY_TIMEOUT;
  plane.network.run_for(2s);
  for (const auto& worker : plane.workers) {
    worker->canary_outcome = wire::CANARY_PASSED;
  }
  plane.network.run_for(4s);
  paused_host.resume();
  const auto is_any_worker_removed = [&plane] {
    return std::any_of(plane.workers.begin(), plane.workers.end(),
                       [&plane](const auto& worker) { return !plane.relays[0]->can_dispatch_to(*worker); });
  };
  EXPECT_FALSE(plane.network.run_until(is_any_worker_removed, 3s));
}

TEST(WorkerHealth, BacklogOnANewConnectionQuarantinesNoRecoveredWorker) {
  ControlPlane plane;
  const std::size_t follower_index = (plane.wait_for_leader() + 1) % ControlPlane::kControllerCount;
  SimulatedRuntime& follower_host = *plane.controller_hosts[follower_index];
  // The restarted relay completes its handshake, but its hello and reports wait for the follower.
  plane.network.set_send_interceptor(
      [&](const auto& /*sender*/, const auto& receiver, const Message& message) {
        if (&receiver == &follower_host && message.type == MessageType::kRelayHello) {
          follower_host.pause();
        }
        return true;
      });
  plane.relays[0]->runtime.kill();
  plane.start_relay(0);
  plane.network.run_for(1s);
  plane.relays[0]->report_evidence(*plane.workers[0], wire::CANARY_WRONG);
  plane.network.run_for(5s);
  ASSERT_EQ(plane.count_dispatching_relays(0), 4);
  follower_host.resume();
  EXPECT_FALSE(plane.network.run_until([&] { return plane.count_dispatching_relays(0) < 4; }, 3s));
  EXPECT_EQ(plane.controllers[follower_index]->list_workers().at(0).quarantine_count, 0);
}

TEST(WorkerHealth, SecondPartOfABacklogQuarantinesNoWorker) {
  ControlPlane plane;
  const std::size_t follower_index = (plane.wait_for_leader() + 1) % ControlPlane::kControllerCount;
  SimulatedRuntime& follower_host = *plane.controller_hosts[follower_index];
  ScriptedRelay& relay = *plane.relays[0];
  plane.network.partition_one_way(relay.runtime, follower_host);
  plane.network.run_for(2s);
  plane.network.heal_all();
  plane.network.run_for(10ms);
  // This gap is longer than the time for reading a backlog, and shorter than a relay's silence timeout.
  plane.network.partition_one_way(relay.runtime, follower_host);
  relay.report_evidence(*plane.workers[0], wire::CANARY_WRONG);
  plane.network.run_for(500ms);
  plane.network.heal_all();
  plane.network.run_for(3s);
  EXPECT_EQ(plane.controllers[follower_index]->list_workers().at(0).quarantine_count, 0);
}

TEST(WorkerHealth, WrongCanaryDuringAPauseOfEveryControllerStopsTraffic) {
  ControlPlane plane;
  std::for_each(plane.controller_hosts.begin(), plane.controller_hosts.end(),
                [](auto* host) { host->pause(); });
  plane.relays[0]->report_evidence(*plane.workers[0], wire::CANARY_WRONG);
  plane.network.run_for(1200ms);
  std::for_each(plane.controller_hosts.begin(), plane.controller_hosts.end(),
                [](auto* host) { host->resume(); });
  EXPECT_TRUE(wait_for_quarantine(plane, 0, 50ms));
  EXPECT_EQ(plane.count_dispatching_relays(1), 4);
}

TEST(WorkerHealth, WorkersPassAgainAfterALongOutageOfEveryController) {
  ControlPlane plane;
  for (SimulatedRuntime* host : plane.controller_hosts) {
    plane.network.set_isolated(*host, true);
  }
  plane.network.run_for(3s);
  // No report of this failure is waiting, as if the relay that saw it were still cut off.
  plane.workers[0]->canary_outcome = wire::CANARY_WRONG;
  plane.network.heal_all();
  plane.network.run_for(1ms);
  EXPECT_EQ(plane.count_dispatching_relays(0), 0);
  EXPECT_TRUE(plane.wait_until([&] { return plane.count_dispatching_relays(1) == 4; }, 1s));
}

TEST(WorkerHealth, RestartedControllerRelearnsFromReportedPasses) {
  ControlPlane plane;
  plane.workers[0]->canary_outcome = wire::CANARY_WRONG;
  plane.kill_controller(2);
  plane.network.run_for(3s);
  plane.start_controller(2);
  EXPECT_FALSE(plane.wait_until(
      [&] { return plane.count_dispatching_relays(0) != 0 || plane.count_dispatching_relays(1) != 4; },
      1200ms));
  EXPECT_EQ(plane.controllers[2]->get_status().healthy_worker_count, 9);
}

TEST(WorkerHealth, SimultaneousVerdictsShareUpdates) {
  ControlPlane plane({.relay_count = 10, .worker_count = 600});
  const std::size_t previous_update_count = plane.relays[0]->update_count;
  for (std::size_t index = 0; index < 300; ++index) {
    plane.workers[index]->canary_outcome = wire::CANARY_WRONG;
  }
  plane.network.run_for(1s);
  EXPECT_EQ(plane.get_leader_status().quarantined_worker_count, 300);
  EXPECT_LT(plane.relays[0]->update_count - previous_update_count, 40 * ControlPlane::kControllerCount);
}

}  // namespace
}  // namespace privacy_relay
