#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

// Does what the publishers of `source` do after its failure or after a hand-over request.
void move_publishers(ControlPlane& plane, const ScriptedRelay& source, bool is_hand_over_required = false) {
  for (const auto& [stream_id, status] : std::map(source.streams)) {
    const wire::Placement& placement = status.assignment().placement();
    ScriptedRelay& standby = plane.get_relay(placement.standby());
    if (&standby != &source && (!is_hand_over_required || source.handed_over_streams.contains(stream_id))) {
      standby.set_stream_state(stream_id, wire::STREAM_ACTIVE, status.epoch() + 1);
    }
  }
}

// Every stream is on exactly its two relays, which are running and in different domains.
void expect_consistent_placements(ControlPlane& plane, std::size_t expected_stream_count) {
  const std::vector<StreamSummary> streams = plane.list_streams();
  EXPECT_EQ(streams.size(), expected_stream_count);
  for (const StreamSummary& stream : streams) {
    const wire::Placement& placement = stream.assignment.placement();
    EXPECT_NE(placement.primary().failure_domain(), placement.standby().failure_domain());
    for (const wire::RelayEndpoint& endpoint : {placement.primary(), placement.standby()}) {
      const ScriptedRelay& relay = plane.get_relay(endpoint);
      ASSERT_TRUE(relay.runtime.is_running());
      EXPECT_EQ(relay.streams.at(placement.stream_id()).assignment().SerializeAsString(),
                stream.assignment.SerializeAsString());
    }
  }
  std::size_t installed_count = 0;
  for (const auto& relay : plane.relays) {
    installed_count += relay->runtime.is_running() ? relay->streams.size() : 0;
  }
  EXPECT_EQ(installed_count, 2 * expected_stream_count);
}

TEST(Placement, PrimariesAreBalancedAndStandbysSpread) {
  ControlPlane plane({.relay_count = 10, .domain_count = 5});
  std::map<std::pair<std::string, std::string>, int> pair_counts;
  for (const wire::PlacementResponse& grant : plane.admit_streams(160)) {
    ++pair_counts[{grant.placement().primary().node_name(), grant.placement().standby().node_name()}];
  }
  EXPECT_EQ(pair_counts.size(), 10 * 8);
  for (const auto& [pair, count] : pair_counts) {
    EXPECT_EQ(count, 2);
  }
  expect_consistent_placements(plane, 160);
}

TEST(Placement, SamplesOfManyRelaysStayBalancedAndFindTheLastRoom) {
  ControlPlane plane(
      {.relay_count = 60, .worker_count = 200, .domain_count = 6, .relay_frames_per_second = 1500});
  plane.network.run_for(2s);
  std::map<std::string, int> primary_counts;
  for (int batch = 0; batch < 12; ++batch) {
    for (const wire::PlacementResponse& grant : plane.admit_streams(100)) {
      ++primary_counts[grant.placement().primary().address()];
      EXPECT_NE(grant.placement().primary().failure_domain(), grant.placement().standby().failure_domain());
    }
  }
  ASSERT_EQ(primary_counts.size(), 60);
  for (const auto& [address, count] : primary_counts) {
    EXPECT_NEAR(count, 20, 2) << address;
  }
  for (const auto& relay : plane.relays) {
    relay->is_saturated = relay != plane.relays[17];
  }
  plane.network.run_for(200ms);
  const std::vector<wire::PlacementResponse> grants = plane.admit_streams(5);
  ASSERT_EQ(grants.size(), 5);
  EXPECT_EQ(grants.back().placement().primary().node_name(), plane.relays[17]->runtime.get_name());
}

TEST(Placement, SingleRelayHasNoStandbyUntilAnotherStarts) {
  ControlPlane plane({.relay_count = 2});
  plane.relays[1]->runtime.kill();
  plane.network.run_for(10ms);
  EXPECT_FALSE(plane.admit_streams(1).at(0).placement().has_standby());
  plane.start_relay(1);
  plane.network.run_for(200ms);
  expect_consistent_placements(plane, 1);
}

TEST(Placement, AdmissionAvoidsARelayThatHasJustPaused) {
  ControlPlane plane;
  plane.relays[0]->runtime.pause();
  EXPECT_EQ(plane.admit_streams(20).size(), 20);
  expect_consistent_placements(plane, 20);
}

TEST(Placement, LossOfADomainMovesItsStreamsAndReplacesItsStandbys) {
  ControlPlane plane({.relay_count = 6, .domain_count = 3});
  plane.admit_streams(120);
  for (const std::size_t index : {0, 3}) {
    plane.relays[index]->runtime.kill();
    move_publishers(plane, *plane.relays[index]);
  }
  plane.network.run_for(100ms);
  expect_consistent_placements(plane, 120);
}

TEST(Placement, ResumedRelayDoesNotReclaimItsStreamsFromANewLeader) {
  ControlPlane plane;
  plane.admit_streams(80);
  plane.relays[0]->runtime.pause();
  plane.kill_controller(plane.wait_for_leader());
  move_publishers(plane, *plane.relays[0]);
  plane.network.run_for(3s);
  expect_consistent_placements(plane, 80);
  plane.relays[0]->runtime.resume();
  plane.network.run_for(1s);
  EXPECT_TRUE(plane.relays[0]->streams.empty());
  expect_consistent_placements(plane, 80);
}

TEST(Placement, ResumeAfterAnElectionDoesNotCancelTheReplacementOfALostStandby) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const std::uint64_t stream_id = grant.placement().stream_id();
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(5s);
  for (const auto& relay : plane.relays) {
    relay->lacks_faces = true;
  }
  plane.get_relay(grant.placement().standby()).runtime.kill();
  plane.network.run_for(100ms);
  // The candidate is still loading the face when the request renews the generation.
  const wire::Placement placement = plane.send_resume_request(grant).placement();
  ASSERT_GT(placement.generation(), grant.placement().generation());
  ASSERT_EQ(placement.standby().address(), grant.placement().standby().address());
  for (const auto& relay : plane.relays) {
    relay->lacks_faces = false;
    if (relay->runtime.is_running() && relay->streams.contains(stream_id)) {
      wire::StreamStatus& status = relay->streams.at(stream_id);
      status.set_lacks_face(false);
      relay->set_stream_state(stream_id, status.state(), status.epoch());
    }
  }
  plane.network.run_for(3s);
  expect_consistent_placements(plane, 1);
}

TEST(Placement, ResumeGetsANewPairWhenBothRelaysAreLostAndThePoolIsOverfull) {
  for (const bool is_leader_lost : {false, true}) {
    ControlPlane plane;
    const wire::PlacementResponse grant = plane.admit_streams(400).at(0);
    plane.workers[0]->runtime.kill();
    if (is_leader_lost) {
      plane.kill_controller(plane.wait_for_leader());
    }
    plane.get_relay(grant.placement().primary()).runtime.kill();
    plane.get_relay(grant.placement().standby()).runtime.kill();
    plane.network.run_for(2s);
    const wire::Placement placement = plane.send_resume_request(grant).placement();
    EXPECT_EQ(placement.stream_id(), grant.placement().stream_id());
    EXPECT_GT(placement.generation(), grant.placement().generation());
    const ScriptedRelay& standby = plane.get_relay(placement.standby());
    EXPECT_TRUE(standby.runtime.is_running() && standby.streams.contains(placement.stream_id()));
  }
}

TEST(Placement, ResumeWaitsForARelayWithRoom) {
  for (const bool is_leader_lost : {false, true}) {
    ControlPlane plane({.relay_frames_per_second = 600});
    plane.network.run_for(2s);
    const std::vector<wire::PlacementResponse> grants = plane.admit_streams(30);
    ASSERT_EQ(grants.size(), 30);
    if (is_leader_lost) {
      plane.kill_controller(plane.wait_for_leader());
    }
    for (const auto& relay : plane.relays) {
      relay->runtime.kill();
    }
    plane.network.run_for(100ms);
    plane.start_relay(0);
    plane.network.run_for(4s);
    std::vector<wire::ResumeRequest> requests(grants.size());
    for (std::size_t index = 0; index < grants.size(); ++index) {
      requests[index].set_ticket(grants[index].ticket());
    }
    const auto count_resumed_streams = [&] {
      return std::ranges::count_if(
          plane.send_requests(plane.wait_for_leader(), MessageType::kResumeRequest, requests),
          [](const auto& response) { return response.has_placement(); });
    };
    EXPECT_EQ(count_resumed_streams(), 20);
    plane.start_relay(1);
    plane.network.run_for(1s);
    EXPECT_EQ(count_resumed_streams(), 30);
  }
}

TEST(Placement, RelayWithUnstableReadinessReplacesOnlyALostRelay) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const auto set_unstable = [&](bool is_unstable) {
    for (const auto& relay : plane.relays) {
      relay->is_readiness_unstable = is_unstable;
    }
    plane.network.run_for(300ms);
  };
  const auto get_placement = [&] { return plane.list_streams().at(0).assignment.placement(); };
  set_unstable(true);
  plane.get_relay(grant.placement().primary()).is_ready = false;
  plane.get_relay(grant.placement().standby()).is_ready = false;
  plane.network.run_for(300ms);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNAVAILABLE);
  EXPECT_EQ(get_placement().generation(), grant.placement().generation());

  set_unstable(false);
  const wire::RelayEndpoint standby = get_placement().standby();
  EXPECT_NE(standby.address(), grant.placement().standby().address());

  set_unstable(true);
  plane.get_relay(standby).runtime.kill();
  plane.network.run_for(300ms);
  EXPECT_NE(get_placement().standby().address(), standby.address());
}

TEST(Placement, SubscriberWaitsForTheResumeOfAStreamThatANewLeaderDoesNotKnow) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  plane.kill_controller(plane.wait_for_leader());
  plane.get_relay(placement.primary()).runtime.kill();
  plane.get_relay(placement.standby()).runtime.kill();
  wire::LocateRequest request;
  request.set_creator_id(placement.creator_id());
  request.set_stream_id(placement.stream_id());
  for (const wire::ErrorCode expected : {wire::UNAVAILABLE, wire::UNAVAILABLE, wire::UNKNOWN_STREAM}) {
    plane.network.run_for(29s);
    const auto responses =
        plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request});
    EXPECT_EQ(responses.at(0).error().code(), expected);
  }
}

TEST(Placement, StreamEndsWhenItsPrimaryAndPublisherAreGone) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  plane.get_relay(grant.placement().primary()).runtime.kill();
  plane.network.run_for(9s);
  EXPECT_EQ(plane.list_streams().size(), 1);
  plane.network.run_for(3s);
  expect_consistent_placements(plane, 0);
}

TEST(Placement, StreamThatThePrimaryAbandonedContinuesOnItsStandby) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  ScriptedRelay& standby = plane.get_relay(placement.standby());
  ScriptedRelay& primary = plane.get_relay(placement.primary());
  primary.streams.at(placement.stream_id()).set_is_abandoned(true);
  primary.set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 1);
  plane.network.partition_one_way(standby.runtime, *plane.controller_hosts[plane.wait_for_leader()]);
  standby.set_stream_state(placement.stream_id(), wire::STREAM_ACTIVE, 2);
  plane.network.run_for(200ms);
  ASSERT_TRUE(plane.list_streams().empty());
  plane.network.heal_all();
  plane.network.run_for(500ms);
  expect_consistent_placements(plane, 1);
  EXPECT_EQ(&plane.get_relay(plane.list_streams().at(0).assignment.placement().primary()), &standby);
}

TEST(Placement, StreamThatTimedOutOnANewPairCanResumeAndAnUnusedTicketCannot) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const wire::PlacementResponse unused_grant = plane.send_admit_request(plane.create_admit_request(1));
  plane.get_relay(unused_grant.placement().primary())
      .set_stream_state(unused_grant.placement().stream_id(), wire::STREAM_ENDED, 0);
  plane.network.run_for(1ms);
  plane.get_relay(grant.placement().standby()).runtime.kill();
  plane.get_relay(grant.placement().primary()).runtime.kill();
  plane.network.run_for(1ms);
  const wire::Placement placement = plane.send_resume_request(grant).placement();
  plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 0);
  plane.network.run_for(10s);
  ASSERT_TRUE(plane.list_streams().empty());
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), placement.stream_id());
  EXPECT_EQ(plane.send_resume_request(unused_grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST(Placement, RelaysOfAnEndedStreamCanBeLocatedBrieflyAndOnlyByItsId) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 1);
  const auto can_locate = [&](std::uint64_t creator_id, std::uint64_t stream_id) {
    wire::LocateRequest request;
    request.set_creator_id(creator_id);
    request.set_stream_id(stream_id);
    return plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
        .at(0)
        .placement()
        .has_primary();
  };
  plane.network.run_for(4s);
  EXPECT_TRUE(can_locate(placement.creator_id(), placement.stream_id()));
  EXPECT_FALSE(can_locate(placement.creator_id(), 0));
  EXPECT_FALSE(can_locate(placement.creator_id() + 1, placement.stream_id()));
  plane.network.run_for(3s);
  EXPECT_FALSE(can_locate(placement.creator_id(), placement.stream_id()));
}

TEST(Placement, ResumedRelayDoesNotReviveAFinishedStream) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  ScriptedRelay& primary = plane.get_relay(grant.placement().primary());
  primary.runtime.pause();
  wire::ResumeRequest notice;
  notice.set_ticket(grant.ticket());
  notice.set_end_sequence(42);
  ASSERT_FALSE(plane.send_requests(plane.wait_for_leader(), MessageType::kResumeRequest, std::vector{notice})
                   .at(0)
                   .has_error());
  plane.network.run_for(3s);
  // The relay reports its outdated state before it reads the release.
  primary.set_stream_state(grant.placement().stream_id(), wire::STREAM_ACTIVE, 1);
  primary.runtime.resume();
  plane.network.run_for(1s);
  EXPECT_TRUE(plane.list_streams().empty());
  EXPECT_TRUE(primary.streams.empty());
}

TEST(Placement, EndThatThePublisherReportsOutlivesTheRelaysAndANewerStream) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  wire::ResumeRequest notice;
  notice.set_ticket(grant.ticket());
  notice.set_end_sequence(42);
  EXPECT_EQ(plane.send_requests(plane.wait_for_leader(), MessageType::kResumeRequest, std::vector{notice})
                .at(0)
                .ticket(),
            "");
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
  plane.network.run_for(20s);
  EXPECT_TRUE(
      plane.send_admit_request(plane.create_admit_request(grant.placement().creator_id())).has_placement());
  wire::LocateRequest request;
  request.set_creator_id(grant.placement().creator_id());
  request.set_stream_id(grant.placement().stream_id());
  EXPECT_EQ(plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
                .at(0)
                .placement()
                .end_sequence(),
            42);
}

TEST(Placement, NextLeaderKnowsTheEndThatThePublisherReported) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  wire::ResumeRequest notice;
  notice.set_ticket(grant.ticket());
  notice.set_end_sequence(42);
  wire::ResumeRequest unsigned_notice;
  unsigned_notice.set_ticket(grant.ticket().substr(0, grant.ticket().size() - 1));
  unsigned_notice.set_end_sequence(7);
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.send_requests(index, MessageType::kResumeRequest, std::vector{notice, unsigned_notice});
  }
  plane.get_relay(grant.placement().primary()).runtime.kill();
  plane.get_relay(grant.placement().standby()).runtime.kill();
  plane.kill_controller(plane.wait_for_leader());
  plane.wait_for_leader();
  plane.network.run_for(2s);
  const auto locate_stream = [&](std::uint64_t creator_id) {
    wire::LocateRequest request;
    request.set_creator_id(creator_id);
    request.set_stream_id(grant.placement().stream_id());
    return plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
        .at(0);
  };
  EXPECT_EQ(locate_stream(grant.placement().creator_id()).placement().end_sequence(), 42);
  EXPECT_FALSE(locate_stream(grant.placement().creator_id() + 1).has_placement());
}

TEST(Placement, NextLeaderStoresAnEndThatItReceivedAsAFollower) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  plane.kill_controller(plane.wait_for_leader());
  ScriptedRelay& primary = plane.get_relay(placement.primary());
  primary.streams.at(placement.stream_id()).set_state(wire::STREAM_ENDED);
  primary.send_end(placement, 42);
  plane.network.run_for(1s);
  EXPECT_TRUE(primary.stored_ends.empty());
  plane.wait_for_leader();
  plane.network.run_for(1s);
  wire::LocateRequest request;
  request.set_creator_id(placement.creator_id());
  request.set_stream_id(placement.stream_id());
  const wire::Placement located =
      plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
          .at(0)
          .placement();
  EXPECT_TRUE(primary.stored_ends.contains(placement.stream_id()));
  EXPECT_EQ(located.end_sequence(), 42);
  EXPECT_EQ(located.primary().address(), placement.primary().address());
}

TEST(Placement, IsolatedLeaderDoesNotDenyItsSuccessorsStreams) {
  ControlPlane plane;
  const std::size_t old_leader = plane.wait_for_leader();
  plane.network.run_for(31s);
  plane.network.set_isolated(*plane.controller_hosts[old_leader], true);
  plane.controller_without_store = old_leader;
  plane.network.run_for(4s);
  ASSERT_TRUE(plane.controllers[old_leader]->get_status().is_leader);
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  wire::LocateRequest locate;
  locate.set_creator_id(grant.placement().creator_id());
  wire::ResumeRequest resume;
  resume.set_ticket(grant.ticket());
  EXPECT_EQ(
      plane.send_requests(old_leader, MessageType::kLocateRequest, std::vector{locate}).at(0).error().code(),
      wire::UNAVAILABLE);
  EXPECT_EQ(
      plane.send_requests(old_leader, MessageType::kResumeRequest, std::vector{resume}).at(0).error().code(),
      wire::UNAVAILABLE);
}

TEST(Placement, UnusedSecondGrantOfARequestDoesNotReplaceTheStream) {
  ControlPlane plane;
  // Only the grant of a successor is not recorded, and can be issued twice.
  const wire::AdmitRequest request =
      plane.create_admit_request(plane.admit_streams(1).at(0).placement().creator_id());
  const wire::Placement placement = plane.send_admit_request(request).placement();
  ScriptedRelay& primary = plane.get_relay(placement.primary());
  plane.network.set_isolated(primary.runtime, true);
  plane.network.set_isolated(plane.get_relay(placement.standby()).runtime, true);
  primary.set_stream_state(placement.stream_id(), wire::STREAM_ACTIVE, 1);
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(5s);
  ASSERT_GT(plane.send_admit_request(request).placement().stream_id(), placement.stream_id());
  plane.network.heal_all();
  plane.network.run_for(1s);
  ASSERT_EQ(plane.list_streams().size(), 1);
  EXPECT_EQ(plane.list_streams()[0].assignment.placement().stream_id(), placement.stream_id());
  EXPECT_FALSE(primary.releases.contains(placement.stream_id()));
}

TEST(Placement, ExpiredTicketTakesOverNoLaterGrant) {
  ControlPlane plane;
  const wire::AdmitRequest request = plane.create_admit_request(1);
  const wire::PlacementResponse first_grant = plane.send_admit_request(request);
  const auto set_state = [&](const wire::Placement& placement, wire::StreamState state, std::uint32_t epoch) {
    plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), state, epoch);
    plane.network.run_for(1s);
  };
  set_state(first_grant.placement(), wire::STREAM_ENDED, 0);

  wire::AdmitRequest slower_request = request;
  slower_request.set_frames_per_second(1);
  for (const auto& [other_request, expected_code] :
       {std::pair(plane.create_admit_request(1), wire::STREAM_REPLACED),
        std::pair(slower_request, wire::UNKNOWN_STREAM), std::pair(request, wire::UNKNOWN_STREAM)}) {
    const wire::Placement placement = plane.send_admit_request(other_request).placement();
    ASSERT_GT(placement.stream_id(), first_grant.placement().stream_id());
    EXPECT_EQ(plane.send_resume_request(first_grant).error().code(), expected_code);
    EXPECT_EQ(plane.list_streams().at(0).assignment.placement().stream_id(), placement.stream_id());
    set_state(placement, wire::STREAM_ENDED, 0);
  }

  const wire::Placement opened = plane.send_admit_request(plane.create_admit_request(1)).placement();
  set_state(opened, wire::STREAM_ACTIVE, 1);
  EXPECT_EQ(plane.send_resume_request(first_grant).error().code(), wire::STREAM_REPLACED);
  // The replacement outlasts the opened stream.
  set_state(opened, wire::STREAM_ENDED, 1);
  EXPECT_EQ(plane.send_resume_request(first_grant).error().code(), wire::STREAM_REPLACED);
}

TEST(Placement, LateInventoryDoesNotRestoreAStreamThatHasEnded) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  ScriptedRelay& standby = plane.get_relay(placement.standby());
  plane.network.set_isolated(standby.runtime, true);
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(5s);
  plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 1);
  plane.network.run_for(100ms);
  ASSERT_TRUE(plane.list_streams().empty());
  plane.network.heal_all();
  plane.network.run_for(1s);
  EXPECT_TRUE(plane.list_streams().empty());
}

TEST(Placement, NewLeaderThatKnowsOnlyAnOldPlacementOverridesTheClients) {
  for (const bool is_publisher : {true, false}) {
    ControlPlane plane;
    const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
    // The first standby misses its replacement, and is the only relay that still knows the stream.
    ScriptedRelay& first_standby = plane.get_relay(grant.placement().standby());
    plane.network.set_isolated(first_standby.runtime, true);
    plane.network.run_for(2s);
    const wire::Placement newest = plane.list_streams().at(0).assignment.placement();
    ASSERT_GT(newest.generation(), grant.placement().generation());
    const auto old_streams = first_standby.streams;
    const std::size_t leader = plane.wait_for_leader();
    plane.kill_controller(leader);
    for (std::size_t index = 0; index < plane.relays.size(); ++index) {
      const bool is_first_standby = plane.relays[index].get() == &first_standby;
      plane.relays[index]->runtime.kill();
      plane.start_relay(index);
      if (is_first_standby) {
        plane.relays[index]->streams = old_streams;
      }
    }
    plane.network.heal_all();
    plane.network.run_for(4s);

    wire::LocateRequest request;
    request.set_creator_id(newest.creator_id());
    request.set_stream_id(newest.stream_id());
    const wire::PlacementResponse response =
        is_publisher
            ? plane.send_resume_request(grant)
            : plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
                  .at(0);
    EXPECT_GT(response.placement().generation(), newest.generation());
  }
}

TEST(Placement, ReturnedRelayGetsItsShareBackWithinThreeSecondsAndNoMore) {
  ControlPlane plane({.domain_count = 4, .relay_frames_per_second = 6000});
  plane.admit_streams(200);
  plane.relays[0]->runtime.kill();
  move_publishers(plane, *plane.relays[0]);
  plane.network.run_for(1s);
  plane.start_relay(0);
  std::size_t move_count = 0;
  const auto count_primaries = [&] {
    return plane.controllers[plane.wait_for_leader()]->list_relays().at(0).primary_stream_count;
  };
  for (Duration elapsed{}; elapsed < 20s; elapsed += 100ms) {
    EXPECT_TRUE(elapsed >= 1s || move_count == 0);
    EXPECT_TRUE(elapsed < 3s || count_primaries() >= 35);
    plane.network.run_for(100ms);
    for (const auto& relay : plane.relays) {
      move_publishers(plane, *relay, true);
      move_count += std::exchange(relay->handed_over_streams, {}).size();
    }
  }
  EXPECT_LE(count_primaries(), 50);
  EXPECT_EQ(move_count, count_primaries());
  expect_consistent_placements(plane, 200);
}

TEST(Placement, StandbyWithoutEgressForTheViewersIsReplacedOnlyByOneWithIt) {
  ControlPlane plane;
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  const auto get_standby = [&] { return plane.list_streams().at(0).assignment.placement().standby(); };
  for (const auto& relay : plane.relays) {
    relay->initial_load.mutable_egress_capacity()->set_bytes_per_second(10);
    relay->initial_load.mutable_reserved_egress()->set_bytes_per_second(9);
  }
  wire::StreamEgress& egress = *plane.get_relay(placement.primary()).initial_load.add_stream_egress();
  egress.set_stream_id(placement.stream_id());
  egress.mutable_rates()->set_bytes_per_second(9);
  plane.network.run_for(3s);
  EXPECT_EQ(get_standby().address(), placement.standby().address());

  for (const auto& relay : plane.relays) {
    if (relay.get() != &plane.get_relay(placement.standby())) {
      relay->initial_load.clear_reserved_egress();
    }
  }
  plane.network.run_for(2s);
  EXPECT_NE(get_standby().address(), placement.standby().address());
  EXPECT_NE(get_standby().failure_domain(), placement.primary().failure_domain());
}

TEST(Placement, StandbyThatDoesNotGetTheFaceIsReplaced) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  plane.get_relay(grant.placement().standby()).lacks_faces = true;
  std::ignore = plane.send_resume_request(grant);
  plane.network.run_for(2500ms);
  EXPECT_NE(plane.list_streams().at(0).assignment.placement().standby().address(),
            grant.placement().standby().address());
}

TEST(Placement, RelayThatReturnsWithTheOnlyCopyOfTheFaceBecomesTheStandby) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const wire::Placement& placement = grant.placement();
  for (const auto& relay : plane.relays) {
    relay->lacks_faces = true;
    relay->initial_load.set_lacks_controller_majority(true);
  }
  const auto standby = std::ranges::find_if(
      plane.relays, [&](const auto& relay) { return relay.get() == &plane.get_relay(placement.standby()); });
  const auto streams = (*standby)->streams;
  (*standby)->runtime.kill();
  plane.get_relay(placement.primary()).runtime.kill();
  plane.network.run_for(300ms);
  ASSERT_GT(plane.send_resume_request(grant).placement().generation(), placement.generation());

  plane.start_relay(standby - plane.relays.begin());
  (*standby)->streams = streams;
  plane.network.run_for(1s);
  EXPECT_EQ(plane.list_streams().at(0).assignment.placement().standby().address(),
            placement.standby().address());
}

// Relays report outdated assignments with arbitrary states and epochs while relays and leaders restart.
TEST(Placement, AccountsStayExactUnderArbitraryStatuses) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ControlPlane plane({.seed = seed});
    std::mt19937_64 random(seed);
    std::vector<wire::StreamStatus> history;
    plane.admit_streams(20);
    for (int step = 0; step < 300; ++step) {
      const std::size_t relay_index = random() % plane.relays.size();
      ScriptedRelay& relay = *plane.relays[relay_index];
      for (const auto& [stream_id, status] : relay.streams) {
        history.push_back(status);
      }
      const wire::StreamStatus status = history.at(random() % history.size());
      relay.streams[status.assignment().placement().stream_id()] = status;
      relay.set_stream_state(status.assignment().placement().stream_id(),
                             static_cast<wire::StreamState>(random() % 3), random() % 8);
      const std::uint64_t action = random() % 40;
      if (action == 0) {
        const std::size_t leader = plane.wait_for_leader();
        plane.kill_controller(leader);
        plane.start_controller(leader);
      } else if (action < 3) {
        relay.runtime.kill();
        plane.start_relay(relay_index);
      } else if (action < 8) {
        std::ignore = plane.send_admit_request(plane.create_admit_request(1000 + random() % 30));
      }
      plane.network.run_for(random() % 100 * 1ms);
    }
    plane.network.run_for(7s);
    const std::size_t stream_count = plane.list_streams().size();
    EXPECT_GT(stream_count, 0);
    std::set<std::uint64_t> creator_ids;
    for (const StreamSummary& stream : plane.list_streams()) {
      const bool is_successor = !creator_ids.insert(stream.assignment.placement().creator_id()).second;
      EXPECT_FALSE(is_successor && stream.is_active) << "an opened stream is not counted";
    }
    EXPECT_EQ(plane.get_leader_status().admitted_load, 30 * creator_ids.size());
    std::size_t primary_count = 0;
    std::size_t standby_count = 0;
    for (const RelaySummary& relay : plane.controllers[plane.wait_for_leader()]->list_relays()) {
      primary_count += relay.primary_stream_count;
      standby_count += relay.standby_stream_count;
    }
    EXPECT_EQ(primary_count, stream_count);
    EXPECT_EQ(standby_count, stream_count);
  }
}

TEST(Placement, RelayThatRestartsInAnotherDomainIsAccountedThere) {
  ControlPlane plane({.relay_count = 2});
  plane.admit_streams(4);
  SimulatedRuntime& host = plane.relays[0]->runtime;
  host.kill();
  host.restart();
  plane.relays[0] =
      std::make_unique<ScriptedRelay>(host, plane.get_addresses(), "moved", 1e6, [](wire::HealthReport&) {});
  plane.network.run_for(1s);
  const wire::Placement placement = plane.admit_streams(1).at(0).placement();
  EXPECT_EQ(placement.primary().failure_domain(), "moved");
  expect_consistent_placements(plane, 5);
}

TEST(Overrides, SurviveARestartOfEveryController) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const std::uint64_t creator_id = grant.placement().creator_id();
  const std::vector<Overrides::Entry> entries = {{wire::OVERRIDE_CREATOR_BLACK, std::to_string(creator_id)},
                                                 {wire::OVERRIDE_WORKER_QUARANTINE, "worker-0"},
                                                 {wire::OVERRIDE_WORKER_DRAIN, "worker-1"},
                                                 {wire::OVERRIDE_RELAY_DRAIN, "relay-3"}};
  const auto set_all = [&](bool is_present) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      EXPECT_EQ(plane.set_override(index % 3, entries[index], is_present), Overrides::Outcome::kStored);
    }
    plane.network.run_for(100ms);
  };
  const auto count_effects = [&] {
    const std::array effects = {plane.controllers[0]->get_overrides().get_entries().contains(entries[0]),
                                plane.controllers[0]->list_workers().at(0).state == wire::WORKER_QUARANTINED,
                                plane.controllers[0]->list_workers().at(1).state == wire::WORKER_DRAINING,
                                plane.controllers[0]->list_relays().at(3).is_draining};
    return std::count(effects.begin(), effects.end(), true);
  };
  set_all(true);
  EXPECT_EQ(count_effects(), 4);
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.kill_controller(index);
    plane.start_controller(index);
  }
  plane.network.run_for(3s);
  EXPECT_EQ(count_effects(), 4);
  ASSERT_FALSE(plane.send_admit_request(plane.create_admit_request(creator_id)).has_error());
  EXPECT_EQ(count_effects(), 4);
  set_all(false);
  EXPECT_EQ(count_effects(), 0);

  plane.store.faults.is_unavailable = true;
  EXPECT_EQ(plane.set_override(0, entries[0], true), Overrides::Outcome::kUnavailable);
}

}  // namespace
}  // namespace privacy_relay::controller
