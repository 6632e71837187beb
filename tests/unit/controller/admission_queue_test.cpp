// How controllers serve more requests than they can complete at once.
#include <gmock/gmock.h>

#include "client/stream/controller_session.h"
#include "controller/admission/request_forwarder.h"
#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

using testing::HasSubstr;

class AdmissionQueueTest : public testing::Test {
 protected:
  static constexpr double kFramesPerSecond = 0.1;

  AdmissionQueueTest() {
    plane.network.run_for(2s);
    plane.network.set_send_interceptor(
        [this](const SimulatedRuntime&, const SimulatedRuntime&, Message& message) {
          client_request_count += message.type == MessageType::kAdmitRequest ? 1 : 0;
          forwarded_request_count +=
              message.type == MessageType::kForwardedRequest &&
                      parse_header<ForwardHeader>(message)->type == MessageType::kAdmitRequest
                  ? 1
                  : 0;
          return true;
        });
  }

  // Each publisher has its own connections, and starts at controller `index`.
  void start_publishers(std::size_t count, std::size_t index) {
    for (; count > 0; --count) {
      sessions.push_back(std::make_unique<ControllerSession>(client, plane.get_addresses(), index));
      requests.push_back(sessions.back()->send_request(
          MessageType::kAdmitRequest, plane.create_admit_request(sessions.size(), kFramesPerSecond), 10s,
          [this](const wire::PlacementResponse& response) {
            ++(response.has_error() ? error_count : grant_count);
          },
          [](wire::AdmitRequest&) {},
          [this](const wire::PlacementResponse& response) { refusals.push_back(response.error()); }));
    }
  }

  void set_store_latency(Duration one_way_latency) {
    plane.store.faults.min_latency = one_way_latency;
    plane.store.faults.max_latency = one_way_latency + 1ms;
  }

  ControlPlane plane;
  const std::size_t leader = plane.wait_for_leader();
  const std::size_t follower = (leader + 1) % ControlPlane::kControllerCount;
  SimulatedRuntime& client = plane.network.add_node("publishers", Role::kClient);
  std::vector<std::unique_ptr<ControllerSession>> sessions;
  std::vector<std::unique_ptr<PlacementRequest>> requests;
  std::vector<wire::Error> refusals;
  std::size_t client_request_count = 0;
  std::size_t forwarded_request_count = 0;
  std::size_t grant_count = 0;
  std::size_t error_count = 0;
};

TEST_F(AdmissionQueueTest, RequestsWaitThroughAnElectionWithoutARetry) {
  plane.kill_controller(leader);
  start_publishers(100, follower);
  start_publishers(100, (follower + 1) % ControlPlane::kControllerCount);
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 200; }, 2s));
  EXPECT_EQ(client_request_count, 200);
  EXPECT_EQ(forwarded_request_count, 100);
}

TEST_F(AdmissionQueueTest, QueuedRequestIsSentOnce) {
  set_store_latency(35ms);
  const TimePoint start_time = plane.network.now();
  start_publishers(2000, follower);
  start_publishers(2000, leader);
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 4000; }, 3s));
  EXPECT_GT(plane.network.now() - start_time, 1s);
  EXPECT_EQ(client_request_count, 4000);
  EXPECT_EQ(forwarded_request_count, 2000);
}

// With a fixed limit of 512 running requests it takes 1.5 s.
TEST_F(AdmissionQueueTest, RoundTripsDoNotLimitTheRate) {
  set_store_latency(15ms);
  start_publishers(8000, leader);
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 8000; }, 1300ms));
}

TEST_F(AdmissionQueueTest, AdmissionProgressesWhileEveryControllerRunsATenthOfTheTime) {
  set_store_latency(3ms);
  for (int period = 0; period < 50; ++period) {
    std::ranges::for_each(plane.controller_hosts, &SimulatedRuntime::pause);
    if (period < 30) {
      start_publishers(20, period % ControlPlane::kControllerCount);
    }
    plane.network.run_for(180ms);
    std::ranges::for_each(plane.controller_hosts, &SimulatedRuntime::resume);
    plane.network.run_for(20ms);
  }
  EXPECT_EQ(grant_count, 600);
  EXPECT_LE(client_request_count, 2 * 600);
}

TEST_F(AdmissionQueueTest, RequestsWaitForSlowFaceLoadsInsteadOfPolling) {
  for (const auto& relay : plane.relays) {
    relay->fill_pool_report = [fill_report = relay->fill_pool_report](wire::PoolReport& report) {
      fill_report(report);
      report.set_face_load_seconds(0.02);
    };
  }
  plane.network.run_for(2s);
  for (int count = 0; count < 15; ++count) {
    start_publishers(100, leader);
    plane.network.run_for(100ms);
  }
  EXPECT_FALSE(plane.wait_until([this] { return grant_count == 1500; }, 1500ms));
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 1500; }, 6s));
  EXPECT_LE(client_request_count, 1800);  // The last ones wait for over 3 s, and are refused once.
}

TEST_F(AdmissionQueueTest, FollowerThatIsCutOffFromTheLeaderKeepsNoClientWaiting) {
  plane.network.partition(*plane.controller_hosts[follower], *plane.controller_hosts[leader]);
  plane.network.run_for(1500ms);
  start_publishers(1, follower);
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 1; }, 600ms));
}

TEST_F(AdmissionQueueTest, RequestOfADisconnectedClientIsDropped) {
  plane.kill_controller(leader);
  start_publishers(100, follower);
  plane.network.run_for(500ms);
  requests.resize(10);
  sessions.resize(10);
  plane.network.run_for(3s);
  EXPECT_EQ(grant_count, 10);
  EXPECT_EQ(plane.get_leader_status().stream_count, 10);
}

TEST_F(AdmissionQueueTest, ResumeGoesAheadOfQueuedAdmissions) {
  const wire::PlacementResponse grant = plane.send_admit_request(plane.create_admit_request(1'000'000));
  plane.open_stream(grant.placement());
  set_store_latency(20ms);
  start_publishers(4000, leader);
  plane.network.run_for(50ms);
  EXPECT_TRUE(plane.send_resume_request(grant).has_placement());
  EXPECT_LT(grant_count, 1000);
}

TEST_F(AdmissionQueueTest, RetryTimeFollowsTheQueue) {
  set_store_latency(45ms);
  start_publishers(9000, leader);
  ASSERT_TRUE(plane.wait_until([this] { return !refusals.empty(); }, 4s));
  const std::size_t early_grant_count = grant_count;
  EXPECT_THAT(refusals.front().description(), HasSubstr("overloaded"));
  // The rest needs this long at the rate of the first 3 s.
  const double remaining_ms =
      3000.0 * static_cast<double>(9000 - early_grant_count) / static_cast<double>(early_grant_count);
  EXPECT_NEAR(refusals.front().retry_after_ms(), std::min(remaining_ms, 3000.0), 1000);
  EXPECT_TRUE(plane.wait_until([this] { return grant_count == 9000; }, 7s));
  EXPECT_LE(client_request_count, 2 * 9000);
}

}  // namespace
}  // namespace privacy_relay::controller
