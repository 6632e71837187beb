#include <gmock/gmock.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

using testing::HasSubstr;

// Three zones of two relays. Zone 0 has one worker, and zones 1 and 2 share three.
class WorkerPoolsTest : public testing::Test {
 protected:
  WorkerPoolsTest() {
    // Enough results for the leader to trust the capacity of the small pool.
    for (const auto& worker : plane.workers) {
      worker->frames_per_heartbeat = 500;
    }
    plane.network.run_for(5s);
  }

  wire::PlacementResponse admit_stream(const std::string& zone) {
    wire::AdmitRequest request = plane.create_admit_request(++last_creator_id);
    request.set_zone(zone);
    wire::PlacementResponse grant = plane.send_admit_request(request);
    if (grant.has_placement()) {
      plane.open_stream(grant.placement());
    }
    return grant;
  }

  std::size_t admit_until_full(const std::string& zone) {
    std::size_t count = 0;
    wire::PlacementResponse response;
    while ((response = admit_stream(zone)).has_placement()) {
      ++count;
    }
    EXPECT_EQ(response.error().code(), wire::NO_CAPACITY) << response.error().description();
    return count;
  }

  void expect_relays_in_own_pool() {
    for (const StreamSummary& stream : plane.list_streams()) {
      const wire::Placement& placement = stream.assignment.placement();
      const std::string& pool = stream.assignment.worker_pool();
      if (!stream.assignment.zone().empty()) {
        EXPECT_EQ(pool, stream.assignment.zone() == "0" ? "small" : "large");
      }
      EXPECT_EQ(placement.primary().worker_pool(), pool);
      EXPECT_EQ(placement.standby().worker_pool(), pool);
    }
  }

  ControlPlane plane{{.relay_count = 6,
                      .worker_count = 4,
                      .domain_count = 6,
                      .relays_per_zone = 2,
                      .worker_pools = {{"small", {"0"}}, {"large", {"1", "2"}}},
                      .pools_by_worker = {"small", "large", "large", "large"}}};
  std::uint64_t last_creator_id = 0;
};

TEST_F(WorkerPoolsTest, EachPoolAdmitsWhatItsOwnWorkersCanServe) {
  // A worker serves 800 frames/s, of which about 87% are admitted.
  EXPECT_EQ(admit_until_full("0"), 23);
  EXPECT_THAT(admit_stream("0").error().description(), HasSubstr("the worker pool small is full"));
  EXPECT_EQ(admit_until_full("1"), 69);
  EXPECT_EQ(admit_until_full("2"), 0);
  EXPECT_NEAR(plane.get_leader_status().capacity, 3200, 1);
  expect_relays_in_own_pool();
}

TEST_F(WorkerPoolsTest, NewLeaderCountsEachStreamInItsPool) {
  admit_until_full("0");
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(10s);
  EXPECT_EQ(admit_until_full("0"), 0);
  EXPECT_EQ(admit_until_full("2"), 69);
}

TEST_F(WorkerPoolsTest, StreamsWithoutAZoneFillEveryPool) {
  EXPECT_EQ(admit_until_full(""), 23 + 69);
  expect_relays_in_own_pool();
}

TEST_F(WorkerPoolsTest, StreamOfAPoolWithoutRelaysIsPlacedNowhereElse) {
  const wire::PlacementResponse grant = admit_stream("0");
  ASSERT_TRUE(grant.has_placement());
  for (const std::size_t index : {0, 1}) {
    plane.relays[index]->runtime.kill();
    plane.network.run_for(2s);
    plane.send_resume_request(grant);
    expect_relays_in_own_pool();
  }
  plane.network.run_for(30s);
  plane.send_resume_request(grant);
  EXPECT_FALSE(admit_stream("0").has_placement());
  for (std::size_t index = 2; index < plane.relays.size(); ++index) {
    EXPECT_THAT(plane.relays[index]->streams, testing::IsEmpty());
  }
  EXPECT_EQ(admit_until_full("1"), 69);
}

TEST_F(WorkerPoolsTest, UnlistedZoneIsRefused) {
  const wire::Error error = admit_stream("3").error();
  EXPECT_EQ(error.code(), wire::MALFORMED);
  EXPECT_THAT(error.description(), HasSubstr("zone is \"3\""));
}

TEST_F(WorkerPoolsTest, RelaysAreComparedOnlyWithinTheirPool) {
  for (std::size_t index = 0; index < plane.relays.size(); ++index) {
    plane.relays[index]->canary_delay.set_p95_microseconds(20'000);
    plane.relays[index]->canary_delay.set_has_usable_worker(index >= 2);
  }
  plane.network.run_for(5s);
  for (const RelaySummary& relay : plane.controllers[plane.wait_for_leader()]->list_relays()) {
    EXPECT_EQ(relay.ejection_reason, "");
  }
}

}  // namespace
}  // namespace privacy_relay::controller
