// What one leader has decided about a stream holds for the next, and no leader denies a stream that
// continues.
#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

class StreamLedgerTest : public testing::Test {
 protected:
  void abandon_stream(const wire::Placement& abandoned) {
    ScriptedRelay& relay = plane.get_relay(abandoned.primary());
    relay.streams.at(abandoned.stream_id()).set_is_abandoned(true);
    relay.set_stream_state(abandoned.stream_id(), wire::STREAM_ENDED, 1);
    plane.network.run_for(200ms);
  }

  wire::Placement open_newer_stream() {
    wire::Placement newer = plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
    plane.open_stream(newer);
    return newer;
  }

  void restart_leader() {
    plane.network.run_for(200ms);
    const std::size_t leader = plane.wait_for_leader();
    plane.kill_controller(leader);
    plane.start_controller(leader);
    plane.network.run_for(10s);
  }

  void kill_relays(const wire::Placement& lost) {
    plane.get_relay(lost.primary()).runtime.kill();
    plane.get_relay(lost.standby()).runtime.kill();
  }

  wire::PlacementResponse resume_with_expired_token(const wire::PlacementResponse& resumed_grant) {
    wire::ResumeRequest request;
    request.set_token(PermissiveAuthorizer::kDeniedToken);
    request.set_ticket(resumed_grant.ticket());
    request.set_stream_token(resumed_grant.stream_token());
    return plane.send_requests(plane.wait_for_leader(), MessageType::kResumeRequest, std::vector{request})
        .at(0);
  }

  wire::PlacementResponse locate_stream(std::uint64_t located_creator_id, std::uint64_t stream_id = 0,
                                        const std::string& token = "") {
    wire::LocateRequest request;
    request.set_creator_id(located_creator_id);
    request.set_stream_id(stream_id);
    request.set_token(token);
    request.set_stream_token(subscribe_token);
    return plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request})
        .at(0);
  }

  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const wire::Placement& placement = grant.placement();
  const std::uint64_t creator_id = placement.creator_id();
  ScriptedRelay& primary = plane.get_relay(placement.primary());
  const std::string subscribe_token =
      primary.streams.at(placement.stream_id()).assignment().subscribe_token();
};

TEST_F(StreamLedgerTest, StreamThatWasReplacedAfterItsTimeoutNeverResumes) {
  abandon_stream(placement);
  const wire::Placement newer = open_newer_stream();
  abandon_stream(newer);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  restart_leader();
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  EXPECT_EQ(locate_stream(creator_id, placement.stream_id()).placement().stream_id(), newer.stream_id());
}

TEST_F(StreamLedgerTest, NextLeaderDoesNotAdoptAReplacedStream) {
  const wire::StreamStatus status = primary.streams.at(placement.stream_id());
  abandon_stream(open_newer_stream());
  plane.network.run_for(70s);
  // The relay has missed the release.
  primary.releases.clear();
  primary.streams[placement.stream_id()] = status;
  restart_leader();
  EXPECT_TRUE(plane.list_streams().empty());
  EXPECT_EQ(primary.releases[placement.stream_id()], wire::RELEASE_REPLACED);
}

TEST_F(StreamLedgerTest, GrantThatIsEndedWithoutBeingOpenedEndsNoOlderStream) {
  abandon_stream(placement);
  wire::ResumeRequest report;
  report.set_ticket(plane.send_admit_request(plane.create_admit_request(creator_id)).ticket());
  report.set_end_sequence(0);
  ASSERT_TRUE(plane.send_requests(plane.wait_for_leader(), MessageType::kResumeRequest, std::vector{report})
                  .at(0)
                  .has_placement());
  restart_leader();
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), placement.stream_id());
}

TEST_F(StreamLedgerTest, ExpiredStreamStaysExpiredForTheNextLeader) {
  abandon_stream(placement);
  plane.network.run_for(62s);
  restart_leader();
  EXPECT_EQ(resume_with_expired_token(grant).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamLedgerTest, ExpiryIsNotFinalUntilTheStoreHoldsIt) {
  abandon_stream(placement);
  plane.network.run_for(59s);
  plane.store.faults.is_unavailable = true;
  plane.network.run_for(3s);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNAVAILABLE);
  plane.store.faults.is_unavailable = false;
  plane.network.run_for(5s);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamLedgerTest, OpenStreamOutlivesItsTokenItsRelaysAndItsLeader) {
  plane.network.run_for(70s);
  restart_leader();
  plane.network.run_for(70s);
  plane.kill_controller(plane.wait_for_leader());
  kill_relays(placement);
  plane.network.run_for(30s);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNAVAILABLE);
  EXPECT_EQ(locate_stream(creator_id + 1).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(resume_with_expired_token(grant).placement().stream_id(), placement.stream_id());
}

TEST_F(StreamLedgerTest, GrantThatTheLeaderDidNotStoreResumesOnlyWithAValidToken) {
  plane.network.run_for(1s);
  const std::size_t leader = plane.wait_for_leader();
  plane.controller_without_store = leader;
  const wire::PlacementResponse unrecorded = plane.send_admit_request(plane.create_admit_request(creator_id));
  ASSERT_TRUE(unrecorded.has_placement());
  plane.kill_controller(leader);
  kill_relays(unrecorded.placement());
  plane.network.run_for(5s);
  restart_leader();
  EXPECT_EQ(resume_with_expired_token(unrecorded).error().code(), wire::UNAVAILABLE);
  EXPECT_TRUE(plane.send_resume_request(unrecorded).has_placement());
}

TEST_F(StreamLedgerTest, StreamOnAnUnreachableRelayIsNeitherDeniedNorResumedAfterItsExpiry) {
  primary.runtime.kill();
  plane.network.run_for(200s);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNAVAILABLE);
    EXPECT_EQ(resume_with_expired_token(grant).error().code(), wire::UNAVAILABLE);
    restart_leader();
  }
  plane.start_relay(std::stoul(placement.primary().node_name().substr(std::size("relay"))));
  plane.network.run_for(2s);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamLedgerTest, StreamTokenOfAReplacedStreamDoesNotLocateTheNewerOne) {
  open_newer_stream();
  const wire::PlacementResponse response =
      locate_stream(creator_id, placement.stream_id(), PermissiveAuthorizer::kDeniedToken);
  EXPECT_EQ(response.error().code(), wire::STREAM_REPLACED);
  EXPECT_FALSE(response.has_placement());
}

TEST_F(StreamLedgerTest, FaultyStoreEndsUpWithExactlyTheLiveStreams) {
  const std::vector<wire::PlacementResponse> grants = plane.admit_streams(60);
  plane.store.faults = {
      .lost_reply_probability = 0.1, .late_commit_probability = 0.1, .stale_read_probability = 0.3};
  for (std::size_t index = 0; index < 40; ++index) {
    abandon_stream(grants.at(index).placement());
    if (index % 10 == 0) {
      restart_leader();
    }
  }
  plane.store.faults = {};
  plane.network.run_for(70s);
  EXPECT_EQ(plane.store.apply_transaction({.reads = {{"streams/records/", "streams/records0"}}})
                .ranges.at(0)
                .size(),
            21);
}

}  // namespace
}  // namespace privacy_relay::controller
