// No request of a client frees its stream from admission, or takes the controller from other clients.
#include <gmock/gmock.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

using testing::HasSubstr;

class ClientClaimTest : public testing::Test {
 protected:
  void abandon_stream() {
    primary.streams.at(stream_id).set_is_abandoned(true);
    primary.set_stream_state(stream_id, wire::STREAM_ENDED, 1);
    plane.network.run_for(10ms);
  }

  template <typename Request>
  wire::PlacementResponse send_request(MessageType type, const Request& request) {
    return plane.send_requests(plane.wait_for_leader(), type, std::vector{request}).at(0);
  }

  [[nodiscard]] wire::LocateRequest create_locate_request() const {
    wire::LocateRequest request;
    request.set_creator_id(grant.placement().creator_id());
    request.set_stream_id(stream_id);
    return request;
  }

  ControlPlane plane;
  const wire::PlacementResponse grant = plane.admit_streams(1).at(0);
  const std::uint64_t stream_id = grant.placement().stream_id();
  ScriptedRelay& primary = plane.get_relay(grant.placement().primary());
  ScriptedRelay& standby = plane.get_relay(grant.placement().standby());
};

TEST_F(ClientClaimTest, ReportedEndStopsTheStreamOnARelayThatStillHasItsPublisher) {
  const wire::StreamStatus status = primary.streams.at(stream_id);
  wire::ResumeRequest report;
  report.set_ticket(grant.ticket());
  report.set_end_sequence(1000);
  EXPECT_EQ(send_request(MessageType::kResumeRequest, report).placement().end_sequence(), 1000);
  EXPECT_EQ(primary.releases.at(stream_id), wire::RELEASE_ENDED);

  // A relay that missed the release gets the same answer from the next leader.
  primary.releases.clear();
  primary.streams[stream_id] = status;
  plane.kill_controller(plane.wait_for_leader());
  plane.network.run_for(4s);
  EXPECT_EQ(primary.releases.at(stream_id), wire::RELEASE_ENDED);
  EXPECT_EQ(plane.send_resume_request(grant).error().end_sequence(), 1000);
}

TEST_F(ClientClaimTest, ReportedEndIsNotConfirmedWithoutTheStore) {
  const std::size_t leader = plane.wait_for_leader();
  plane.store.faults.is_unavailable = true;
  wire::ResumeRequest report;
  report.set_ticket(grant.ticket());
  wire::ResumeRequest resume = report;
  report.set_end_sequence(1000);
  EXPECT_THAT(plane.send_requests(leader, MessageType::kResumeRequest, std::vector{report, resume}),
              testing::IsEmpty());
}

TEST_F(ClientClaimTest, SecondPublisherWithoutAHigherEpochLearnsThePrimarysEpoch) {
  primary.set_stream_state(stream_id, wire::STREAM_ACTIVE, 5);
  plane.network.run_for(10ms);
  standby.set_stream_state(stream_id, wire::STREAM_ACTIVE, 5);
  plane.network.run_for(100ms);
  const wire::Assignment& assignment = standby.streams.at(stream_id).assignment();
  EXPECT_EQ(assignment.epoch(), 5);
  EXPECT_EQ(&plane.get_relay(assignment.placement().primary()), &primary);
}

TEST_F(ClientClaimTest, AbandonedStreamResumesOnlyIfThatShedsNoOther) {
  abandon_stream();
  plane.network.run_for(2s);
  plane.admit_streams(209);
  for (std::size_t index = 0; index < 2; ++index) {
    plane.workers[index]->runtime.kill();
  }
  plane.network.run_for(1s);
  EXPECT_THAT(plane.send_resume_request(grant).error().description(), HasSubstr("no room to resume"));
  plane.start_worker(0);
  plane.network.run_for(1s);
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), stream_id);
}

TEST_F(ClientClaimTest, ViewersWaitForAsLongAsThePublisherCanResume) {
  abandon_stream();
  plane.network.run_for(59s);
  EXPECT_EQ(send_request(MessageType::kLocateRequest, create_locate_request()).error().code(),
            wire::UNAVAILABLE);
  plane.network.run_for(3s);
  EXPECT_EQ(send_request(MessageType::kLocateRequest, create_locate_request()).error().code(),
            wire::UNKNOWN_STREAM);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(ClientClaimTest, StreamOfARelayThatIsCutOffStaysCountedUntilItReports) {
  const std::size_t index = std::stoul(grant.placement().primary().node_name().substr(std::size("relay")));
  primary.runtime.kill();
  plane.network.run_for(30s);
  EXPECT_EQ(plane.get_leader_status().stream_count, 0);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 30);
  plane.start_relay(index);
  plane.network.run_for(1s);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 0);
}

TEST_F(ClientClaimTest, ResumeRequestsDoNotExtendTheReservationForALostRelay) {
  primary.runtime.kill();
  for (int count = 0; count < 12; ++count) {
    plane.network.run_for(5s);
    ASSERT_TRUE(plane.send_resume_request(grant).has_placement());
  }
  plane.network.run_for(115s);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 30);
  plane.network.run_for(10s);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 0);
}

TEST_F(ClientClaimTest, StandbyThatReportsTheStreamAbandonedGetsANewGeneration) {
  standby.streams.at(stream_id).set_is_abandoned(true);
  standby.set_stream_state(stream_id, wire::STREAM_ENDED, 0);
  plane.network.run_for(10ms);
  EXPECT_GT(standby.streams.at(stream_id).assignment().placement().generation(),
            grant.placement().generation());
}

TEST_F(ClientClaimTest, ResumeRequestCreatesTheStreamOnAStandbyThatLacksIt) {
  standby.streams.erase(stream_id);
  ASSERT_TRUE(plane.send_resume_request(grant).has_placement());
  plane.network.run_for(10ms);
  EXPECT_TRUE(standby.streams.contains(stream_id));
}

TEST_F(ClientClaimTest, StreamTokenPermitsOnlyItsOwnActionOnItsOwnStream) {
  const std::string subscribe_token = primary.streams.at(stream_id).assignment().subscribe_token();
  wire::ResumeRequest resume;
  resume.set_token(PermissiveAuthorizer::kDeniedToken);
  resume.set_ticket(grant.ticket());
  wire::LocateRequest locate = create_locate_request();
  locate.set_token(PermissiveAuthorizer::kDeniedToken);
  for (const std::string& token : {grant.stream_token(), subscribe_token, std::string()}) {
    resume.set_stream_token(token);
    locate.set_stream_token(token);
    EXPECT_EQ(send_request(MessageType::kResumeRequest, resume).has_placement(),
              token == grant.stream_token());
    const wire::PlacementResponse located = send_request(MessageType::kLocateRequest, locate);
    EXPECT_EQ(located.has_placement(), token == subscribe_token);
    EXPECT_EQ(located.stream_token(), "");
  }
  locate.set_stream_token(subscribe_token);
  locate.set_stream_id(stream_id + 1);
  EXPECT_EQ(send_request(MessageType::kLocateRequest, locate).error().code(), wire::UNAUTHORIZED);
}

TEST_F(ClientClaimTest, LateCopyOfAnEarlierRequestDoesNotReplaceTheNewerStream) {
  const wire::AdmitRequest earlier_request = plane.create_admit_request(1);
  ASSERT_TRUE(plane.send_admit_request(earlier_request).has_placement());
  const wire::Placement newer = plane.send_admit_request(plane.create_admit_request(1)).placement();
  plane.open_stream(newer);
  plane.send_admit_request(earlier_request);
  EXPECT_TRUE(plane.get_relay(newer.primary()).streams.contains(newer.stream_id()));
}

TEST_F(ClientClaimTest, LateCopyOfAnEarlierRequestDoesNotReplaceAnUnopenedNewerStream) {
  const wire::AdmitRequest earlier_request = plane.create_admit_request(1);
  ASSERT_TRUE(plane.send_admit_request(earlier_request).has_placement());
  const wire::Placement newer = plane.send_admit_request(plane.create_admit_request(1)).placement();
  plane.send_admit_request(earlier_request);
  EXPECT_TRUE(plane.get_relay(newer.primary()).streams.contains(newer.stream_id()));
}

TEST_F(ClientClaimTest, LateCopyOfARefusedRequestDoesNotReplaceTheNewerStream) {
  const std::vector<wire::PlacementResponse> grants = plane.admit_streams(1000);
  const wire::AdmitRequest refused_request = plane.create_admit_request(1);
  ASSERT_EQ(plane.send_admit_request(refused_request).error().code(), wire::NO_CAPACITY);
  for (std::size_t index = 0; index < 5; ++index) {
    const wire::Placement& placement = grants.at(index).placement();
    plane.get_relay(placement.primary()).set_stream_state(placement.stream_id(), wire::STREAM_ENDED, 1);
  }
  plane.network.run_for(1s);
  const wire::PlacementResponse newer = plane.send_admit_request(plane.create_admit_request(1));
  ASSERT_TRUE(newer.has_placement()) << newer.error().description();
  plane.send_admit_request(refused_request);
  EXPECT_TRUE(plane.get_relay(newer.placement().primary()).streams.contains(newer.placement().stream_id()));
}

TEST_F(ClientClaimTest, SuccessorThatALateRequestHasReleasedResumesAndReplacesTheStream) {
  const std::uint64_t creator_id = grant.placement().creator_id();
  const wire::PlacementResponse successor =
      plane.send_admit_request(plane.create_admit_request(creator_id, 60));
  plane.send_admit_request(plane.create_admit_request(creator_id, 45));
  EXPECT_EQ(plane.list_streams().size(), 2);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 45);
  const wire::Placement resumed = plane.send_resume_request(successor).placement();
  ASSERT_EQ(resumed.stream_id(), successor.placement().stream_id());
  EXPECT_FALSE(primary.releases.contains(stream_id));
  plane.open_stream(resumed);
  EXPECT_EQ(primary.releases.at(stream_id), wire::RELEASE_REPLACED);
  EXPECT_EQ(plane.list_streams().size(), 1);
  EXPECT_EQ(plane.get_leader_status().admitted_load, 60);
}

TEST_F(ClientClaimTest, UnopenedSuccessorDelaysOnlyNewSubscribers) {
  plane.send_admit_request(plane.create_admit_request(grant.placement().creator_id()));
  wire::LocateRequest request = create_locate_request();
  EXPECT_EQ(send_request(MessageType::kLocateRequest, request).placement().stream_id(), stream_id);
  request.clear_stream_id();
  EXPECT_EQ(send_request(MessageType::kLocateRequest, request).error().code(), wire::UNAVAILABLE);
}

TEST_F(ClientClaimTest, UnopenedGrantDoesNotReplaceAStreamThatCanResume) {
  abandon_stream();
  plane.network.run_for(6s);
  ASSERT_TRUE(
      plane.send_admit_request(plane.create_admit_request(grant.placement().creator_id())).has_placement());
  EXPECT_EQ(send_request(MessageType::kLocateRequest, create_locate_request()).error().code(),
            wire::UNAVAILABLE);
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), stream_id);
}

TEST_F(ClientClaimTest, CreatorCannotReplaceItsStreamWithoutLimit) {
  std::size_t grant_count = 0;
  for (int index = 0; index < 100; ++index) {
    grant_count += plane.send_admit_request(plane.create_admit_request(1)).has_placement() ? 1 : 0;
  }
  EXPECT_NEAR(grant_count, 21, 1);
  EXPECT_TRUE(plane.send_admit_request(plane.create_admit_request(2)).has_placement());
}

TEST_F(ClientClaimTest, FloodOfRequestsIsReadSlowlyWithOrWithoutAValidToken) {
  RecordingPeer peer(plane.network.add_node("other-client", Role::kClient));
  for (const auto& [token, expected_count] :
       {std::pair(PermissiveAuthorizer::kDeniedToken, 300), std::pair("valid", 5400)}) {
    const RecordingConnection& client =
        peer.connect(plane.get_addresses()[plane.wait_for_leader()], Role::kController);
    wire::LocateRequest request = create_locate_request();
    request.set_token(token);
    for (int index = 0; index < 20'000; ++index) {
      send_proto(*client.connection, MessageType::kLocateRequest, request);
    }
    plane.network.run_for(1s);
    EXPECT_GT(client.messages.size(), expected_count * 0.9);
    EXPECT_LT(client.messages.size(), expected_count * 1.2);
    EXPECT_TRUE(send_request(MessageType::kLocateRequest, create_locate_request()).has_placement());
  }
}

TEST_F(ClientClaimTest, FormatThatTheClusterCannotProcessIsRefused) {
  wire::AdmitRequest request = plane.create_admit_request(1);
  request.set_format(wire::FRAME_FORMAT_PICTURE);
  EXPECT_THAT(plane.send_admit_request(request).error().description(), HasSubstr("only synthetic frames"));
}

TEST(Room, EqualsTheStreamsThatAreThenGrantedAndNamesItsLimit) {
  for (const auto& [relay_frames_per_second, limit] :
       {std::pair(1e6, "workers"), std::pair(600.0, "relay_frames")}) {
    ControlPlane plane({.relay_frames_per_second = relay_frames_per_second});
    plane.network.run_for(2s);
    plane.admit_streams(8);
    const ControllerStatus status = plane.get_leader_status();
    EXPECT_EQ(status.binding_limit, limit);
    EXPECT_EQ(status.room_stream_count, plane.admit_streams(400).size());
    EXPECT_FALSE(plane.get_leader_status().is_admitting);
  }
}

}  // namespace
}  // namespace privacy_relay::controller
