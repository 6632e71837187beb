#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

TEST(HealthMonitor, FreshClusterAdmitsInAboutOneSecond) {
  const TimePoint start = SimulatedNetwork().now();
  ControlPlane plane;
  EXPECT_LT(plane.network.now() - start, 1200ms);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 10);
}

TEST(HealthMonitor, RestartedLeaderWaitsWhileRelaysAreStillReconnecting) {
  ControlPlane plane;
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.kill_controller(index);
  }
  for (const auto& relay : plane.relays) {
    relay->runtime.pause();
  }
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.start_controller(index);
  }
  const auto is_admitting = [&] {
    return std::ranges::any_of(plane.controllers,
                               [](const auto& node) { return node->get_status().is_admitting; });
  };
  for (const auto& relay : plane.relays) {
    relay->runtime.resume();
    EXPECT_FALSE(plane.wait_until(is_admitting, 700ms));
  }
  EXPECT_TRUE(plane.wait_until(is_admitting, 1s));
}

TEST(HealthMonitor, HeartbeatsDoNotEndProbation) {
  ControlPlane plane;
  plane.workers[0]->runtime.kill();
  plane.start_worker(0);
  plane.workers[0]->observed_state = wire::WORKER_PROBATION;
  plane.network.run_for(6s);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 9);
}

TEST(HealthMonitor, RestartedControllerLearnsEveryStateFromTheNextReports) {
  ControlPlane plane;
  plane.workers[0]->observed_state = wire::WORKER_QUARANTINED;
  plane.kill_controller(2);
  plane.network.run_for(3s);
  plane.start_controller(2);
  plane.network.run_for(1s);
  EXPECT_EQ(plane.controllers[2]->get_status().healthy_worker_count, 9);
  EXPECT_EQ(plane.controllers[2]->get_status().quarantined_worker_count, 1);
}

TEST(HealthMonitor, RelayIsSilentAfterOneSecondAndNotAfterAShorterStall) {
  ControlPlane plane;
  const auto is_relay_missing = [&] { return plane.controllers[0]->get_status().ready_relay_count < 4; };
  plane.relays[0]->runtime.pause();
  EXPECT_FALSE(plane.wait_until(is_relay_missing, 800ms));
  EXPECT_TRUE(plane.wait_until(is_relay_missing, 600ms));
}

TEST(HealthMonitor, OwnOutageMakesNoNodeSilent) {
  ControlPlane plane;
  SimulatedRuntime& host = *plane.controller_hosts[0];
  const auto is_node_missing = [&] {
    const ControllerStatus status = plane.controllers[0]->get_status();
    return status.ready_relay_count < 4 || status.healthy_worker_count < 10;
  };
  for (const Duration duration : {500ms, 900ms, 1100ms, 50'000ms}) {
    host.pause();
    plane.network.run_for(duration);
    host.resume();
    EXPECT_FALSE(plane.network.run_until(is_node_missing, 2s));
    plane.network.set_isolated(host, true);
    EXPECT_FALSE(plane.network.run_until(is_node_missing, duration));
    plane.network.heal_all();
    EXPECT_FALSE(plane.network.run_until(is_node_missing, 2s));
  }
}

TEST(HealthMonitor, LostWorkerHostIsDisconnected) {
  ControlPlane plane;
  plane.workers[0]->runtime.pause();
  plane.network.run_for(51s);
  EXPECT_EQ(plane.get_leader_status().worker_count, 9);
}

}  // namespace
}  // namespace privacy_relay::controller
