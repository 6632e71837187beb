#include <gmock/gmock.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

class OverloadedRelayTest : public testing::Test {
 protected:
  OverloadedRelayTest() {
    plane.network.run_for(2s);
    for (const wire::PlacementResponse& grant : plane.admit_streams(80)) {
      if (&plane.get_relay(grant.placement().primary()) == &overloaded_relay) {
        stream_ids.insert(grant.placement().stream_id());
      }
    }
  }

  ControlPlane plane;
  ScriptedRelay& overloaded_relay = *plane.relays[0];
  std::set<std::uint64_t> stream_ids;  // The 20 of which it is the primary.
};

TEST_F(OverloadedRelayTest, NewestStreamsAboveTheLimitAreHandedOver) {
  overloaded_relay.frames_per_second_limit = 14 * 30;
  plane.network.run_for(900ms);
  ASSERT_EQ(stream_ids.size(), 20);
  EXPECT_EQ(overloaded_relay.handed_over_streams,
            std::set(std::next(stream_ids.begin(), 14), stream_ids.end()));
}

TEST(ConnectionLimit, AdmissionReservesTwoConnectionsOnBothRelaysAndCountsViewers) {
  ControlPlane plane({.relay_count = 2});
  const auto set_connection_counts = [&](std::uint32_t count, std::uint32_t limit) {
    plane.relays[0]->initial_load.set_client_connection_count(count);
    plane.relays[0]->initial_load.set_max_client_connection_count(limit);
    plane.network.run_for(1s);
  };
  set_connection_counts(0, 32);
  EXPECT_EQ(plane.admit_streams(20).size(), 15);
  const wire::Error error = plane.send_admit_request(plane.create_admit_request(1)).error();
  EXPECT_EQ(error.code(), wire::NO_CAPACITY);
  EXPECT_THAT(error.description(), testing::HasSubstr("32 client connections"));
  set_connection_counts(60, 64);
  EXPECT_EQ(plane.admit_streams(1).size(), 0);
  set_connection_counts(30, 64);
  EXPECT_EQ(plane.admit_streams(20).size(), 15);
}

TEST_F(OverloadedRelayTest, BusyStandbysGetNoStreams) {
  for (const auto& relay : plane.relays) {
    relay->loop_utilization = 0.9;
  }
  overloaded_relay.frames_per_second_limit = 30;
  plane.network.run_for(5s);
  EXPECT_THAT(overloaded_relay.handed_over_streams, testing::IsEmpty());
}

TEST_F(OverloadedRelayTest, OverloadedRelayGetsNoNewStreams) {
  overloaded_relay.frames_per_second_limit = 20 * 30;
  plane.network.run_for(200ms);
  const std::vector<wire::PlacementResponse> grants = plane.admit_streams(30);
  EXPECT_EQ(grants.size(), 30);
  for (const wire::PlacementResponse& grant : grants) {
    EXPECT_NE(&plane.get_relay(grant.placement().primary()), &overloaded_relay);
    EXPECT_NE(&plane.get_relay(grant.placement().standby()), &overloaded_relay);
  }
}

TEST_F(OverloadedRelayTest, NewStreamsWaitWhileEveryRelayIsSaturated) {
  for (const auto& relay : plane.relays) {
    relay->is_saturated = true;
  }
  plane.network.run_for(200ms);
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(1)).error().code(), wire::UNAVAILABLE);
  overloaded_relay.is_saturated = false;
  plane.network.run_for(200ms);
  EXPECT_EQ(&plane.get_relay(plane.admit_streams(1).at(0).placement().primary()), &overloaded_relay);
}

TEST_F(OverloadedRelayTest, StreamsAreRefusedWhileEveryRelayIsOverloaded) {
  for (const auto& relay : plane.relays) {
    relay->frames_per_second_limit = 15 * 30;
    relay->loop_utilization = 0.9;
  }
  plane.network.run_for(1s);
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(1)).error().code(), wire::NO_CAPACITY);
  EXPECT_THAT(overloaded_relay.handed_over_streams, testing::IsEmpty());
  for (const auto& relay : plane.relays) {
    relay->loop_utilization = 0.5;  // The limit is now rising.
  }
  plane.network.run_for(200ms);
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(1)).error().code(), wire::UNAVAILABLE);
  for (const auto& relay : plane.relays) {
    relay->frames_per_second_limit = 0;
  }
  plane.network.run_for(200ms);
  EXPECT_EQ(plane.admit_streams(1).size(), 1);
}

}  // namespace
}  // namespace privacy_relay::controller
