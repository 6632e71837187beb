#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

TEST(Election, FollowerTakesOverWithinTwoSeconds) {
  ControlPlane plane;
  const std::uint64_t first_term = plane.get_leader_status().term;
  plane.kill_controller(plane.wait_for_leader());
  const TimePoint start = plane.network.now();
  EXPECT_TRUE(plane.wait_until([&] { return plane.get_leader_status().is_admitting; }, 2s));
  EXPECT_LT(plane.network.now() - start, 2s);
  EXPECT_EQ(plane.get_leader_status().term, first_term + 1);
}

TEST(Election, NewLeaderCollectsEveryInventoryOfALargeCluster) {
  ControlPlane plane({.relay_count = 45});
  ASSERT_EQ(plane.admit_streams(90).size(), 90);
  plane.kill_controller(plane.wait_for_leader());
  ASSERT_TRUE(plane.wait_until([&] { return plane.get_leader_status().is_admitting; }, 2s));
  EXPECT_EQ(plane.get_leader_status().stream_count, 90);
}

TEST(Election, LeaderWithoutRelaysIsReplacedOnlyByAControllerThatHasOne) {
  ControlPlane plane;
  const std::size_t leader = plane.wait_for_leader();
  plane.kill_controller(leader);
  plane.start_controller(leader);
  for (const auto& relay : plane.relays) {
    plane.network.partition(relay->runtime, *plane.controller_hosts[leader]);
  }
  ASSERT_EQ(plane.wait_for_leader(), leader);
  ASSERT_TRUE(plane.wait_until([&] { return plane.get_leader_status().is_admitting; }, 6s));
  const std::uint64_t term = plane.get_leader_status().term;
  for (const auto& relay : plane.relays) {
    relay->runtime.kill();
  }
  plane.network.run_for(20s);
  EXPECT_EQ(plane.get_leader_status().term, term);
}

TEST(Election, ResignationNeedsNoTimeout) {
  ControlPlane plane;
  const std::size_t first_leader = plane.wait_for_leader();
  const TimePoint start = plane.network.now();
  bool has_resigned = false;
  plane.controllers[first_leader]->resign_leadership([&] { has_resigned = true; });
  EXPECT_NE(plane.wait_for_leader(), first_leader);
  EXPECT_LT(plane.network.now() - start, 250ms);
  EXPECT_TRUE(has_resigned);
}

TEST(Election, LeaderOutlastsAStoreOutageAndReplacesStandbys) {
  ControlPlane plane;
  ASSERT_EQ(plane.admit_streams(40).size(), 40);
  const std::uint64_t term = plane.get_leader_status().term;
  plane.store.faults.is_unavailable = true;
  plane.network.run_for(5s);
  plane.relays[0]->runtime.kill();
  plane.network.run_for(100ms);
  for (const StreamSummary& stream : plane.list_streams()) {
    EXPECT_NE(stream.assignment.placement().standby().node_name(), "relay-0");
  }
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(1)).error().code(), wire::UNAVAILABLE);
  plane.store.faults.is_unavailable = false;
  plane.network.run_for(5s);
  EXPECT_EQ(plane.get_leader_status().term, term);
}

TEST(Election, LeaderThatAnswersIsReplacedOnlyAfterItsRenewalsStopForLong) {
  ControlPlane plane;
  plane.network.run_for(1s);
  const std::size_t leader = plane.wait_for_leader();
  plane.controller_without_store = leader;
  plane.network.run_for(2500ms);
  plane.controller_without_store.reset();
  plane.network.run_for(5s);
  EXPECT_EQ(plane.get_leader_status().term, 1);
  plane.controller_without_store = leader;
  plane.network.run_for(5s);
  EXPECT_NE(plane.wait_for_leader(), leader);
}

TEST(Election, LeaderWithoutARecentRenewalAdmitsAndDeniesNothingButStillLocates) {
  ControlPlane plane;
  const std::uint64_t creator_id = plane.admit_streams(1).at(0).placement().creator_id();
  const std::size_t leader = plane.wait_for_leader();
  plane.controller_without_store = leader;
  plane.network.run_for(1500ms);
  const auto send_request = [&](MessageType type, const auto& request) {
    return plane.send_requests(leader, type, std::vector{request}).at(0);
  };
  EXPECT_EQ(send_request(MessageType::kAdmitRequest, plane.create_admit_request(creator_id)).error().code(),
            wire::UNAVAILABLE);
  wire::LocateRequest request;
  request.set_creator_id(creator_id);
  EXPECT_TRUE(send_request(MessageType::kLocateRequest, request).has_placement());
  request.set_creator_id(creator_id + 1);
  EXPECT_EQ(send_request(MessageType::kLocateRequest, request).error().code(), wire::UNAVAILABLE);
  EXPECT_EQ(plane.controllers[leader]->get_status().room_stream_count, 0);
}

TEST(Election, RelaysFenceAResumedLeaderThatCannotReachTheStore) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const std::size_t first_leader = plane.wait_for_leader();
  plane.controller_hosts[first_leader]->pause();
  plane.network.run_for(3s);
  plane.store.faults.is_unavailable = true;
  plane.controller_hosts[first_leader]->resume();
  // The creator's face is cached, so the request does not fail for lack of the store.
  const auto responses =
      plane.send_requests(first_leader, MessageType::kAdmitRequest,
                          std::vector{plane.create_admit_request(grant.placement().creator_id())});
  EXPECT_TRUE(responses.at(0).has_error());
  plane.network.run_for(10ms);
  EXPECT_FALSE(plane.controllers[first_leader]->get_status().is_leader);
  EXPECT_TRUE(plane.get_relay(grant.placement().primary()).streams.contains(grant.placement().stream_id()));
}

TEST(Election, LeaderThatReachesNoRelayIsReplaced) {
  ControlPlane plane;
  const std::size_t first_leader = plane.wait_for_leader();
  plane.network.set_isolated(*plane.controller_hosts[first_leader], true);
  EXPECT_TRUE(plane.wait_until([&] { return plane.wait_for_leader() != first_leader; }, 3s));
}

wire::PlacementResponse locate_creator(ControlPlane& plane, std::size_t controller_index,
                                       std::uint64_t creator_id) {
  wire::LocateRequest request;
  request.set_request_id(1);
  request.set_creator_id(creator_id);
  return plane.send_requests(controller_index, MessageType::kLocateRequest, std::vector{request}).at(0);
}

TEST(Election, ReplacedLeaderOnAMinoritySideGivesNewViewersNoOutdatedAnswer) {
  ControlPlane plane;
  const std::uint64_t earlier_creator = plane.admit_streams(1).at(0).placement().creator_id();
  const std::size_t first_leader = plane.wait_for_leader();
  plane.controller_without_store = first_leader;
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    SimulatedRuntime& host = *plane.controller_hosts[index];
    if (index != first_leader) {
      plane.network.partition(host, *plane.controller_hosts[first_leader]);
    }
    for (std::size_t relay_index = 0; relay_index < plane.relays.size(); ++relay_index) {
      if ((index == first_leader) != (relay_index == 0)) {
        plane.network.partition(host, plane.relays[relay_index]->runtime);
      }
    }
  }
  plane.network.run_for(8s);
  ASSERT_NE(plane.wait_for_leader(), first_leader);
  ASSERT_TRUE(plane.controllers[first_leader]->get_status().is_leader);
  for (const std::uint64_t creator_id : {earlier_creator, std::uint64_t{1}}) {
    ASSERT_TRUE(plane.send_admit_request(plane.create_admit_request(creator_id)).has_placement());
    EXPECT_EQ(locate_creator(plane, first_leader, creator_id).error().code(), wire::UNAVAILABLE);
  }
  const auto responses = plane.send_requests(first_leader, MessageType::kAdmitRequest,
                                             std::vector{plane.create_admit_request(earlier_creator)});
  EXPECT_THAT(responses.at(0).error().description(), testing::HasSubstr("neither the store nor a follower"));
}

TEST(Election, LeaderWithFollowersLocatesStreamsWithoutTheStore) {
  ControlPlane plane;
  const std::uint64_t creator_id = plane.admit_streams(1).at(0).placement().creator_id();
  plane.store.faults.is_unavailable = true;
  plane.network.run_for(8s);
  EXPECT_TRUE(locate_creator(plane, plane.wait_for_leader(), creator_id).has_placement());
}

TEST(Election, EachTermHasOneLeaderDespiteStoreFaultsAndPauses) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ControlPlane plane({.relay_count = 2, .worker_count = 2, .seed = seed});
    plane.store.faults = {
        .lost_reply_probability = 0.1, .late_commit_probability = 0.1, .stale_read_probability = 0.3};
    std::map<std::uint64_t, std::size_t> leaders_by_term;
    const auto has_conflict = [&] {
      for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
        const ControllerStatus status = plane.controllers[index]->get_status();
        if (status.is_leader && leaders_by_term.try_emplace(status.term, index).first->second != index) {
          return true;
        }
      }
      return false;
    };
    // The store's faults prevent a takeover in over half of the rounds.
    for (int round = 0; round < 20 || (leaders_by_term.size() <= 6 && round < 40); ++round) {
      SimulatedRuntime& host = *plane.controller_hosts[plane.wait_for_leader()];
      host.pause();
      ASSERT_FALSE(plane.wait_until(has_conflict, 4s));
      host.resume();
      ASSERT_FALSE(plane.wait_until(has_conflict, 2s));
    }
    EXPECT_GT(leaders_by_term.size(), 6);
    plane.store.faults = {};
    plane.network.run_for(6s);
    EXPECT_EQ(plane.admit_streams(1).size(), 1);
  }
}

}  // namespace
}  // namespace privacy_relay::controller
