#include <gmock/gmock.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

using testing::HasSubstr;

// 86.9% of 10 workers at 800 frames/s is 6,955 frames/s.
constexpr double kStreamLimit = 231;

// Returns the grants. Afterwards the leader knows its capacity and refuses further streams.
std::vector<wire::PlacementResponse> fill_pool(ControlPlane& plane) {
  plane.network.run_for(2s);
  return plane.admit_streams(400);
}

void kill_workers(ControlPlane& plane, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    plane.workers[index]->runtime.kill();
  }
}

TEST(Admission, SimultaneousRequestsStopAtTheLimit) {
  ControlPlane plane;
  EXPECT_NEAR(fill_pool(plane).size(), kStreamLimit, 1);
  const wire::Error error = plane.send_admit_request(plane.create_admit_request(1)).error();
  EXPECT_EQ(error.code(), wire::NO_CAPACITY);
  EXPECT_THAT(error.description(), HasSubstr("worker pool is full"));
  EXPECT_GT(error.retry_after_ms(), 0);
  EXPECT_LE(plane.get_leader_status().admitted_load, plane.get_leader_status().admission_limit + 1e-6);
}

TEST(Admission, SurgeIsCountedAtOnceAndStartedGradually) {
  ControlPlane plane;
  plane.network.run_for(2s);
  RecordingPeer peer(plane.network.add_node("other-client", Role::kClient));
  RecordingConnection& client =
      peer.connect(plane.get_addresses()[plane.wait_for_leader()], Role::kController);
  for (std::uint64_t creator_id = 1; creator_id <= 200; ++creator_id) {
    send_proto(*client.connection, MessageType::kAdmitRequest, plane.create_admit_request(creator_id));
  }
  plane.network.run_for(100ms);
  EXPECT_EQ(plane.get_leader_status().stream_count, 200);
  EXPECT_LT(client.messages.size(), 30);
  plane.network.run_for(1400ms);
  const auto responses = client.get_protos<wire::PlacementResponse>(MessageType::kPlacementResponse);
  EXPECT_EQ(std::count_if(responses.begin(), responses.end(),
                          [](const auto& entry) { return entry.has_placement(); }),
            200);
}

TEST(Admission, LastStreamsWaitWhileTheCapacityRestsOnFewFrames) {
  ControlPlane plane({.worker_count = 3});
  for (const auto& worker : plane.workers) {
    worker->frames_per_heartbeat = 1;
  }
  plane.network.run_for(20s);
  const std::size_t early_count = plane.admit_streams(100).size();
  EXPECT_LT(early_count, 65);
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(1)).error().code(), wire::UNAVAILABLE);
  for (const auto& worker : plane.workers) {
    worker->frames_per_heartbeat = 100;
  }
  plane.network.run_for(1s);
  EXPECT_EQ(early_count + plane.admit_streams(100).size(), 69);
}

TEST(Admission, ProbeReservesNothingAndIsRefusedLikeARequest) {
  ControlPlane plane;
  plane.network.run_for(10s);
  wire::AdmitRequest probe = plane.create_admit_request(1'000'000);
  probe.set_is_probe(true);
  const wire::PlacementResponse response = plane.send_admit_request(probe);
  EXPECT_FALSE(response.has_error() || response.has_placement());
  EXPECT_TRUE(plane.list_streams().empty());
  probe.set_frames_per_second(240);
  std::ignore = plane.admit_streams(260);
  EXPECT_EQ(plane.send_admit_request(probe).error().code(), wire::NO_CAPACITY);
}

TEST(Admission, RelayTakesThreeThumbnailsForEachOtherFrame) {
  const auto count_admissions = [](bool has_thumbnails) {
    ControlPlane plane({.relay_count = 2, .relay_frames_per_second = 300});
    plane.network.run_for(10s);
    for (std::uint64_t count = 0;; ++count) {
      wire::AdmitRequest request = plane.create_admit_request(count + 1);
      request.set_has_thumbnails(has_thumbnails);
      if (plane.send_admit_request(request).has_error()) {
        return static_cast<double>(count);
      }
    }
  };
  const double frame_stream_count = count_admissions(false);
  EXPECT_GT(frame_stream_count, 5);
  EXPECT_NEAR(count_admissions(true), 3 * frame_stream_count + 1, 1.5);
}

TEST(Admission, BriefSlowdownRefusesNoStreamAndALastingOneDoes) {
  ControlPlane plane;
  plane.network.run_for(10s);
  ASSERT_EQ(plane.admit_streams(224).size(), 224);
  const auto request_after = [&](Duration duration, Duration service_time) {
    for (const auto& worker : plane.workers) {
      worker->service_time = service_time;
    }
    plane.network.run_for(duration);
    return plane.send_admit_request(plane.create_admit_request(1'000'000 + duration / 1s));
  };
  EXPECT_TRUE(request_after(1s, 10'500us).has_placement());
  EXPECT_EQ(request_after(4s, 10'500us).error().code(), wire::NO_CAPACITY);
  EXPECT_TRUE(request_after(3s, 10ms).has_placement());
}

TEST(Admission, ReserveSetsTheLimit) {
  ControlPlane plane({.admission = {.reserve = 0.5}});
  EXPECT_NEAR(fill_pool(plane).size(), 0.5 * 0.966 * 8000 / 30, 1);
}

TEST(Admission, WitnessDoublesTheCost) {
  ControlPlane plane({.verifier = VerifierKind::kWitness});
  EXPECT_NEAR(fill_pool(plane).size(), kStreamLimit / 2, 1);
}

TEST(Admission, RelaysKeepRoomForTheLossOfADomain) {
  ControlPlane plane({.relay_frames_per_second = 600});
  // Either domain's two relays must be able to carry everything.
  EXPECT_EQ(fill_pool(plane).size(), 40);
  EXPECT_THAT(plane.send_admit_request(plane.create_admit_request(1)).error().description(),
              HasSubstr("relay"));
}

TEST(Admission, EndedStreamFreesCapacityAtOnce) {
  ControlPlane plane;
  const wire::PlacementResponse grant = fill_pool(plane).at(0);
  const wire::Placement& placement = grant.placement();
  plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 1);
  plane.network.run_for(1ms);
  EXPECT_EQ(plane.admit_streams(5).size(), 1);
  EXPECT_FALSE(plane.get_relay(placement.standby()).streams.contains(placement.stream_id()));
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST(Admission, CreatorReplacesOwnStreamAtFullCapacity) {
  ControlPlane plane;
  const wire::PlacementResponse grant = fill_pool(plane).at(0);
  const wire::Placement& earlier = grant.placement();
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(earlier.creator_id(), 120)).error().code(),
            wire::NO_CAPACITY);
  EXPECT_TRUE(plane.get_relay(earlier.primary()).streams.contains(earlier.stream_id()));

  const double admitted_load = plane.get_leader_status().admitted_load;
  const wire::PlacementResponse replacement =
      plane.send_admit_request(plane.create_admit_request(earlier.creator_id()));
  EXPECT_GT(replacement.placement().stream_id(), earlier.stream_id());
  EXPECT_EQ(plane.get_leader_status().admitted_load, admitted_load);
  plane.open_stream(replacement.placement());
  EXPECT_EQ(plane.get_leader_status().admitted_load, admitted_load);
  EXPECT_EQ(plane.get_relay(earlier.primary()).releases.at(earlier.stream_id()), wire::RELEASE_REPLACED);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
}

TEST(Admission, ReplacedStreamOfAnEarlierTermCannotResumeAfterItsReplacementEnds) {
  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(2s);
  const wire::Placement replacement =
      plane.send_admit_request(plane.create_admit_request(grant.placement().creator_id())).placement();
  plane.get_relay(replacement.primary()).set_stream_state(replacement.stream_id(), wire::STREAM_ENDED, 1);
  plane.network.run_for(10ms);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  EXPECT_EQ(plane.get_leader_status().stream_count, 0);
}

TEST(Admission, RetryGetsTheSameStreamAlsoFromTheNextLeader) {
  ControlPlane plane;
  const wire::AdmitRequest request = plane.create_admit_request(5);
  const std::uint64_t stream_id = plane.send_admit_request(request).placement().stream_id();
  EXPECT_EQ(plane.send_admit_request(request).placement().stream_id(), stream_id);
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(2s);
  EXPECT_EQ(plane.send_admit_request(request).placement().stream_id(), stream_id);
  EXPECT_GT(plane.send_admit_request(plane.create_admit_request(6)).placement().stream_id(), stream_id);
  EXPECT_EQ(plane.get_leader_status().stream_count, 2);
}

TEST(Admission, NewLeaderCountsEveryStreamBeforeItAdmits) {
  for (const std::size_t silent_relay_count : {0, 1, 2}) {
    SCOPED_TRACE(testing::Message() << "silent_relay_count " << silent_relay_count);
    ControlPlane plane;
    std::size_t grant_count = plane.admit_streams(150).size();
    plane.network.run_for(2s);
    plane.kill_controller(plane.wait_for_leader());
    for (std::size_t index = 0; index < silent_relay_count; ++index) {
      plane.relays[index]->runtime.pause();
    }
    for (int round = 0; round < 50; ++round) {
      grant_count += plane.admit_streams(20).size();
    }
    EXPECT_NEAR(grant_count, kStreamLimit, 1);
  }
}

TEST(Admission, InvalidRequestsNameTheirCause) {
  ControlPlane plane;
  for (const double frames_per_second : {0.0, -1.0, 1e9, std::nan("")}) {
    EXPECT_THAT(
        plane.send_admit_request(plane.create_admit_request(1, frames_per_second)).error().description(),
        HasSubstr("frames_per_second"));
  }
  EXPECT_EQ(plane.send_admit_request(plane.create_admit_request(kCanaryIdBit)).error().code(),
            wire::MALFORMED);
  wire::AdmitRequest request = plane.create_admit_request(1);
  request.set_token(PermissiveAuthorizer::kDeniedToken);
  EXPECT_EQ(plane.send_admit_request(request).error().code(), wire::UNAUTHORIZED);
  EXPECT_EQ(plane.get_leader_status().stream_count, 0);

  wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  grant.mutable_ticket()->at(3) ^= 1;
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNAUTHORIZED);
}

TEST(Admission, ClientCannotSendNodeMessages) {
  ControlPlane plane;
  RecordingPeer peer(plane.network.add_node("other-client", Role::kClient));
  RecordingConnection& client = peer.connect(plane.get_addresses()[0], Role::kController);
  wire::WorkerHello hello;
  hello.set_name("worker-99");
  hello.set_address("worker-99:1");
  hello.set_slot_count(8);
  send_proto(*client.connection, MessageType::kWorkerHello, hello);
  plane.network.run_for(10ms);
  EXPECT_EQ(client.get_protos<wire::Error>(MessageType::kError).at(0).code(), wire::MALFORMED);
  EXPECT_TRUE(client.close_reason);
  EXPECT_EQ(plane.controllers[0]->get_status().worker_count, 10);
}

TEST(Admission, PoolThatWasScaledDownKeepsItsWholeReserve) {
  ControlPlane plane;
  plane.network.run_for(3s);
  plane.workers[0]->announce_drain();
  plane.workers[1]->announce_drain();
  plane.network.run_for(100ms);
  kill_workers(plane, 2);
  plane.network.run_for(1s);
  const ControllerStatus status = plane.controllers[0]->get_status();
  EXPECT_NEAR(status.admission_limit / status.capacity, 0.87, 0.005);
}

TEST(Admission, PoolThatHasLostWorkersKeepsItsReserveForTheNextLoss) {
  for (const std::size_t lost_count : {1, 2, 5}) {
    ControlPlane plane;
    plane.network.run_for(3s);
    kill_workers(plane, lost_count);
    plane.network.run_for(1s);
    EXPECT_NEAR(fill_pool(plane).size(), kStreamLimit * (10 - lost_count) / 10.0, 2);
  }
}

TEST(Admission, FewSlowWorkersReduceOnlyTheirOwnCapacity) {
  ControlPlane plane({.worker_count = 40});
  plane.network.run_for(2s);
  for (std::size_t index = 0; index < 3; ++index) {
    plane.workers[index]->service_time = 400ms;
  }
  plane.network.run_for(30s);
  EXPECT_NEAR(plane.get_leader_status().capacity, 37 * 800, 100);
}

TEST(Admission, WorkersThatOnlyTheLeaderHasLostStillCount) {
  ControlPlane plane;
  plane.network.run_for(2s);
  SimulatedRuntime& leader_host = *plane.controller_hosts[plane.wait_for_leader()];
  leader_host.reset_connections();
  plane.network.run_for(1ms);
  for (std::size_t index = 0; index < 5; ++index) {
    plane.network.partition(leader_host, plane.workers[index]->runtime);
  }
  plane.network.run_for(10s);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 5);
  EXPECT_NEAR(plane.get_leader_status().capacity, 8000, 1);
}

TEST(Admission, RestartedOrPausedLeaderKeepsEveryStream) {
  ControlPlane plane;
  const std::size_t stream_count = fill_pool(plane).size();
  const std::size_t leader = plane.wait_for_leader();
  plane.kill_controller(leader);
  plane.network.run_for(800ms);
  plane.start_controller(leader);
  plane.network.run_for(5s);
  ASSERT_EQ(plane.wait_for_leader(), leader);

  plane.store.faults.is_unavailable = true;
  plane.controller_hosts[leader]->pause();
  plane.network.run_for(5s);
  plane.controller_hosts[leader]->resume();
  plane.network.run_for(5s);
  EXPECT_EQ(plane.get_leader_status().stream_count, stream_count);
  EXPECT_TRUE(plane.relays[0]->releases.empty());
}

TEST(Shedding, RelaysLearnTheOrderOfTheClustersLoad) {
  ControlPlane plane;
  plane.network.run_for(2s);
  std::vector<std::uint64_t> expected_ids;
  for (const wire::PlacementResponse& grant : plane.admit_streams(4)) {
    expected_ids.insert(expected_ids.end(), 25, grant.placement().stream_id());
  }
  std::ranges::sort(expected_ids);
  plane.network.run_for(1100ms);
  EXPECT_THAT(plane.relays[0]->announcement.load_percentiles(), testing::ElementsAreArray(expected_ids));
}

TEST(Shedding, RelaysLearnTheMedianShareOfThoseThatShed) {
  ControlPlane plane;
  const auto announce_shares = [&](const std::vector<double>& shares) {
    for (std::size_t index = 0; index < shares.size(); ++index) {
      plane.relays[index]->initial_load.set_pool_share(shares[index]);
    }
    plane.network.run_for(200ms);
    return plane.relays[0]->announcement.median_pool_share();
  };
  EXPECT_EQ(announce_shares({0, 0.1, 0.6, 0.9}), 0.6);
  EXPECT_EQ(announce_shares({0, 0.1, 0.61, 0.9}), 0.61);
  EXPECT_EQ(announce_shares({0, 0, 0, 0}), 0);
}

}  // namespace
}  // namespace privacy_relay::controller
