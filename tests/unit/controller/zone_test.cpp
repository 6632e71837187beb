#include <gmock/gmock.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

// Three zones of two relays, each of which has room for 20 streams.
class ZoneTest : public testing::Test {
 protected:
  wire::PlacementResponse admit_stream(const std::string& zone) {
    wire::AdmitRequest request = plane.create_admit_request(++last_creator_id);
    request.set_zone(zone);
    wire::PlacementResponse grant = plane.send_admit_request(request);
    if (grant.has_placement()) {
      plane.get_relay(grant.placement().primary())
          .set_stream_state(grant.placement().stream_id(), wire::STREAM_ACTIVE, 1);
    }
    return grant;
  }

  // Follows every hand-over request as a publisher would, and returns their number.
  std::size_t follow_hand_overs(Duration duration) {
    std::size_t move_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      plane.network.run_for(100ms);
      for (const auto& relay : plane.relays) {
        for (const std::uint64_t id : std::exchange(relay->handed_over_streams, {})) {
          move_stream(relay->streams.at(id));
          ++move_count;
        }
      }
    }
    return move_count;
  }

  void move_stream(const wire::StreamStatus& status) {
    const wire::Placement& placement = status.assignment().placement();
    plane.get_relay(placement.standby())
        .set_stream_state(placement.stream_id(), wire::STREAM_ACTIVE, status.epoch() + 1);
  }

  std::vector<std::string> list_primary_zones() {
    std::vector<std::string> zones;
    for (const StreamSummary& stream : plane.list_streams()) {
      zones.push_back(stream.assignment.placement().primary().zone());
    }
    return zones;
  }

  ControlPlane plane{
      {.relay_count = 6, .domain_count = 6, .relay_frames_per_second = 600, .relays_per_zone = 2}};
  std::uint64_t last_creator_id = 0;
};

TEST_F(ZoneTest, GrayRelayIsEjectedOnlyWhileItsZoneHasAHealthyOne) {
  const auto set_delay = [&](std::size_t index, Duration duration, bool is_spent_in_relay = false) {
    wire::CanaryDelay& delay = plane.relays[index]->canary_delay;
    delay.set_widespread_microseconds(to_wire_microseconds(duration));
    delay.set_p95_microseconds(to_wire_microseconds(duration));
    delay.set_is_spent_in_relay(is_spent_in_relay);
    delay.set_has_usable_worker(true);
  };
  // Relays 0 and 1 are one zone.
  const auto count_ejections = [&](Duration first_delay, Duration second_delay, bool is_spent_in_relay) {
    for (std::size_t index = 0; index < plane.relays.size(); ++index) {
      set_delay(index, 20ms);
    }
    plane.network.run_for(10s);
    set_delay(0, first_delay, is_spent_in_relay);
    set_delay(1, second_delay, is_spent_in_relay);
    plane.network.run_for(2500ms);
    return std::ranges::count_if(plane.controllers[plane.wait_for_leader()]->list_relays(),
                                 [](const RelaySummary& relay) { return !relay.ejection_reason.empty(); });
  };
  EXPECT_EQ(count_ejections(100ms, 100ms, false), 0);
  EXPECT_EQ(count_ejections(100ms, 20ms, false), 1);
  EXPECT_EQ(count_ejections(200ms, 200ms, false), 0);
  EXPECT_EQ(count_ejections(100ms, 100ms, true), 0);
  EXPECT_EQ(count_ejections(100ms, 20ms, true), 1);
  set_delay(1, 100ms);
  plane.network.run_for(10s);
  EXPECT_EQ(plane.controllers[plane.wait_for_leader()]->list_relays().at(0).ejection_reason, "");
}

TEST_F(ZoneTest, PrimariesAreInThePublishersZoneAndStayThere) {
  for (int index = 0; index < 24; ++index) {
    admit_stream("1");
  }
  EXPECT_EQ(follow_hand_overs(5s), 0);
  EXPECT_THAT(list_primary_zones(), testing::AllOf(testing::SizeIs(24), testing::Each("1")));
}

TEST_F(ZoneTest, FullOrUnknownZoneOverflowsToOtherZones) {
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(admit_stream("1").has_placement());
  }
  EXPECT_THAT(std::ranges::count(list_primary_zones(), "1"),
              testing::AllOf(testing::Ge(30), testing::Le(40)));
  EXPECT_TRUE(admit_stream("no relay has this zone").has_placement());
  EXPECT_EQ(admit_stream(std::string(256, 'z')).error().code(), wire::MALFORMED);
}

TEST_F(ZoneTest, StreamsReturnToTheirZoneAfterAFailoverAndAChangeOfLeader) {
  for (int index = 0; index < 12; ++index) {
    admit_stream("0");
  }
  plane.relays[1]->runtime.kill();
  plane.relays[0]->runtime.kill();
  plane.network.run_for(500ms);
  for (const StreamSummary& stream : plane.list_streams()) {
    wire::StreamStatus status;
    *status.mutable_assignment() = stream.assignment;
    status.set_epoch(1);
    move_stream(status);
  }
  EXPECT_EQ(follow_hand_overs(1s), 0);
  EXPECT_THAT(list_primary_zones(), testing::Not(testing::Contains("0")));
  plane.kill_controller(plane.wait_for_leader());
  plane.start_relay(0);
  plane.start_relay(1);
  EXPECT_EQ(follow_hand_overs(10s), 12);
  EXPECT_THAT(list_primary_zones(), testing::AllOf(testing::SizeIs(12), testing::Each("0")));
}

TEST_F(ZoneTest, ResumedStreamKeepsItsZone) {
  const wire::PlacementResponse grant = admit_stream("2");
  ScriptedRelay& primary = plane.get_relay(grant.placement().primary());
  primary.streams.at(grant.placement().stream_id()).set_is_abandoned(true);
  primary.set_stream_state(grant.placement().stream_id(), wire::STREAM_ENDED, 1);
  plane.network.run_for(1s);
  ASSERT_TRUE(plane.list_streams().empty());
  EXPECT_EQ(plane.send_resume_request(grant).placement().primary().zone(), "2");
}

}  // namespace
}  // namespace privacy_relay::controller
