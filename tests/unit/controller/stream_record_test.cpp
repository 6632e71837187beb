// What one leader has decided about a stream holds for the next, and no leader denies a stream that
// continues.
#include "protocol/stream_record.h"

#include <gmock/gmock.h>

#include "controller/records.pb.h"
#include "controller/registry/registry.h"
#include "controller/streams/stream_records.h"
#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

class StreamRecordTest : public testing::Test {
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

TEST_F(StreamRecordTest, StreamThatWasReplacedAfterItsTimeoutNeverResumes) {
  abandon_stream(placement);
  const wire::Placement newer = open_newer_stream();
  abandon_stream(newer);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  restart_leader();
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  EXPECT_EQ(locate_stream(creator_id, placement.stream_id()).placement().stream_id(), newer.stream_id());
}

TEST_F(StreamRecordTest, NextLeaderDoesNotAdoptAReplacedStream) {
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

TEST_F(StreamRecordTest, GrantThatIsEndedWithoutBeingOpenedEndsNoOlderStream) {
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

TEST_F(StreamRecordTest, ExpiredStreamStaysExpiredForTheNextLeader) {
  abandon_stream(placement);
  plane.network.run_for(62s);
  restart_leader();
  EXPECT_EQ(resume_with_expired_token(grant).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamRecordTest, ExpiryIsNotFinalUntilTheStoreHoldsIt) {
  abandon_stream(placement);
  plane.network.run_for(59s);
  plane.store.faults.is_unavailable = true;
  plane.network.run_for(3s);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNAVAILABLE);
  plane.store.faults.is_unavailable = false;
  plane.network.run_for(5s);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamRecordTest, OpenStreamOutlivesItsTokenItsRelaysAndItsLeader) {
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

TEST_F(StreamRecordTest, GrantOfASuccessorResumesOnlyWithAValidToken) {
  const wire::PlacementResponse unrecorded = plane.send_admit_request(plane.create_admit_request(creator_id));
  ASSERT_TRUE(unrecorded.has_placement());
  plane.kill_controller(plane.wait_for_leader());
  kill_relays(unrecorded.placement());
  plane.network.run_for(5s);
  EXPECT_EQ(resume_with_expired_token(unrecorded).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_TRUE(plane.send_resume_request(unrecorded).has_placement());
}

TEST_F(StreamRecordTest, StreamOnAnUnreachableRelayIsNeitherDeniedNorResumedUntilThatRelayReturns) {
  primary.runtime.kill();
  plane.network.run_for(150s);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNAVAILABLE);
  EXPECT_EQ(resume_with_expired_token(grant).error().code(), wire::UNAVAILABLE);
  plane.start_relay(std::stoul(placement.primary().node_name().substr(std::size("relay"))));
  plane.network.run_for(2s);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNKNOWN_STREAM);
}

// The publisher may have moved to the standby that was cut off together with the primary.
TEST_F(StreamRecordTest, StreamDoesNotExpireUntilItsReplacedStandbyReturnsToo) {
  const auto start_relay = [this](const wire::RelayEndpoint& endpoint) {
    plane.start_relay(std::stoul(endpoint.node_name().substr(std::size("relay"))));
    plane.network.run_for(5s);
  };
  kill_relays(placement);
  plane.network.run_for(100s);
  start_relay(placement.primary());
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNAVAILABLE);
  start_relay(placement.standby());
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamRecordTest, StreamOnALostRelayExpires) {
  primary.runtime.kill();
  plane.network.run_for(200s);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(resume_with_expired_token(grant).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(StreamRecordTest, StreamTokenOfAReplacedStreamDoesNotLocateTheNewerOne) {
  open_newer_stream();
  const wire::PlacementResponse response =
      locate_stream(creator_id, placement.stream_id(), PermissiveAuthorizer::kDeniedToken);
  EXPECT_EQ(response.error().code(), wire::STREAM_REPLACED);
  EXPECT_FALSE(response.has_placement());
}

TEST_F(StreamRecordTest, FaultyStoreEndsUpWithExactlyTheLiveStreams) {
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
  for (std::size_t index = 0; index < grants.size(); ++index) {
    const wire::Placement& granted = grants[index].placement();
    std::ignore =
        locate_stream(granted.creator_id());  // A leader finds an earlier leader's absent stream on demand.
    plane.network.run_for(500ms);
    const wire::PlacementResponse response = locate_stream(granted.creator_id());
    EXPECT_EQ(response.error().code(), index < 40 ? wire::UNKNOWN_STREAM : wire::ERROR_UNSPECIFIED);
    EXPECT_EQ(response.placement().stream_id(), index < 40 ? 0 : granted.stream_id());
  }
}

TEST_F(StreamRecordTest, StartAndReplacementTakeOneWriteEach) {
  const auto get_revision = [&] { return plane.controllers[0]->get_registry().get_status().revision; };
  const std::uint64_t first_revision = get_revision();
  plane.admit_streams(1);
  plane.network.run_for(2s);
  EXPECT_EQ(get_revision(), first_revision + 1);
  const wire::Placement newer = plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
  const wire::StreamStatus& status = plane.get_relay(newer.primary()).streams.at(newer.stream_id());
  EXPECT_TRUE(status.assignment().awaits_record());
  EXPECT_EQ(get_revision(), first_revision + 1);
  plane.open_stream(newer);
  plane.network.run_for(2s);
  EXPECT_FALSE(status.assignment().awaits_record());
  EXPECT_EQ(get_revision(), first_revision + 2);
}

TEST_F(StreamRecordTest, SuccessorIsNotShownWithoutTheStore) {
  const wire::Placement newer = plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
  const wire::StreamStatus& status = plane.get_relay(newer.primary()).streams.at(newer.stream_id());
  plane.store.faults.is_unavailable = true;
  plane.open_stream(newer);
  plane.network.run_for(20s);
  EXPECT_TRUE(status.assignment().awaits_record());
  EXPECT_FALSE(primary.releases.contains(placement.stream_id()));
  plane.store.faults.is_unavailable = false;
  plane.network.run_for(5s);
  EXPECT_FALSE(status.assignment().awaits_record());
  EXPECT_EQ(primary.releases.at(placement.stream_id()), wire::RELEASE_REPLACED);
}

TEST_F(StreamRecordTest, StreamThatTheNextLeaderFindsAbandonedIsNoUnopenedGrant) {
  plane.kill_controller(plane.wait_for_leader());
  primary.runtime.pause();
  abandon_stream(placement);
  ASSERT_TRUE(plane.wait_until([&] { return !plane.list_streams().empty(); }, 5s));  // From the standby.
  primary.runtime.resume();
  plane.network.run_for(5s);
  ASSERT_TRUE(plane.list_streams().empty());
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), placement.stream_id());
}

TEST_F(StreamRecordTest, FortyThousandEndsTakeFewWrites) {
  constexpr std::uint64_t kEndCount = 40'000;
  const std::int64_t first_revision = plane.store.apply_transaction({}).revision;
  for (std::uint64_t index = 1; index <= kEndCount; ++index) {
    wire::Placement ended;
    ended.set_creator_id(10'000 + index);
    ended.set_stream_id(index);
    primary.send_end(ended, index);
  }
  ASSERT_TRUE(plane.wait_until([&] { return primary.stored_ends.size() == kEndCount; }, 2s));
  EXPECT_LT(plane.store.apply_transaction({}).revision - first_revision, 200);
}

TEST_F(StreamRecordTest, FaultyStoreLosesNoConfirmedEnd) {
  const std::vector<wire::PlacementResponse> grants = plane.admit_streams(60);
  plane.store.faults = {
      .lost_reply_probability = 0.1, .late_commit_probability = 0.1, .stale_read_probability = 0.3};
  for (std::size_t index = 0; index < grants.size(); ++index) {
    primary.send_end(grants[index].placement(), index + 1);
    plane.network.run_for(50ms);
    if (index % 20 == 0) {
      restart_leader();
    }
  }
  ASSERT_TRUE(plane.wait_until([&] { return primary.stored_ends.size() == grants.size(); }, 30s));
  plane.store.faults = {};
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.kill_controller(index);
    plane.start_controller(index);
  }
  for (std::size_t index = 0; index < grants.size(); ++index) {
    const wire::Placement& ended = grants[index].placement();
    EXPECT_EQ(locate_stream(ended.creator_id(), ended.stream_id()).placement().end_sequence(), index + 1);
  }
}

TEST_F(StreamRecordTest, ConfirmationOutlastsARestartOfEveryController) {
  const wire::PlacementResponse successor = plane.send_admit_request(plane.create_admit_request(creator_id));
  plane.open_stream(successor.placement());
  plane.network.run_for(1s);
  kill_relays(successor.placement());
  for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
    plane.kill_controller(index);
    plane.start_controller(index);
  }
  plane.network.run_for(3s);
  ASSERT_FALSE(plane.controllers[0]->get_registry().get_status().earlier_leases_end_time);
  ASSERT_TRUE(plane.send_resume_request(successor).has_placement());
  EXPECT_FALSE(plane.list_streams().at(0).assignment.awaits_record());
  EXPECT_FALSE(plane.controllers[0]->get_registry().get_status().earlier_leases_end_time);
}

TEST_F(StreamRecordTest, StreamDoesNotExpireWhileItsPublisherWaitsForARelay) {
  abandon_stream(placement);
  const auto set_ready = [&](bool is_ready) {
    for (const auto& relay : plane.relays) {
      relay->is_ready = is_ready;
    }
    plane.network.run_for(1s);
  };
  set_ready(false);
  for (int count = 0; count < 8; ++count) {
    ASSERT_EQ(plane.send_resume_request(grant).error().code(), wire::UNAVAILABLE);
    plane.network.run_for(10s);
  }
  set_ready(true);
  EXPECT_EQ(plane.send_resume_request(grant).placement().stream_id(), placement.stream_id());
}

TEST_F(StreamRecordTest, LastTwoCreatorsHaveTheirOwnStreams) {
  std::vector<wire::AdmitRequest> requests;
  for (const std::uint64_t id : {std::uint64_t{0}, kCanaryIdBit - 2, kCanaryIdBit - 1}) {
    requests.push_back(plane.create_admit_request(id));
  }
  const auto grants = plane.send_requests(plane.wait_for_leader(), MessageType::kAdmitRequest, requests);
  ASSERT_EQ(grants.size(), 3);
  for (const wire::PlacementResponse& other : grants) {
    plane.open_stream(other.placement());
  }
  restart_leader();
  for (const wire::PlacementResponse& other : grants) {
    EXPECT_EQ(locate_stream(other.placement().creator_id()).placement().stream_id(),
              other.placement().stream_id());
  }
}

class NextStreamTest : public StreamRecordTest {
 protected:
  void end_stream(const wire::Placement& ended) {
    plane.get_relay(ended.primary()).set_stream_state(ended.stream_id(), wire::STREAM_ENDED, 1);
    plane.network.run_for(100ms);
  }

  wire::PlacementResponse send_to_follower(wire::LocateRequest request) {
    request.set_creator_id(creator_id);
    return plane.send_requests(follower, MessageType::kLocateRequest, std::vector{request}).at(0);
  }

  wire::PlacementResponse locate_next_stream(std::uint64_t previous_id, std::uint32_t watch_ms = 0) {
    wire::LocateRequest request;
    request.set_previous_stream_id(previous_id);
    request.set_watch_ms(watch_ms);
    return send_to_follower(request);
  }

  const std::size_t follower = (plane.wait_for_leader() + 1) % ControlPlane::kControllerCount;
};

TEST_F(NextStreamTest, FollowerAnswersWithoutTheLeader) {
  end_stream(placement);
  plane.network.run_for(6s);
  plane.kill_controller(plane.wait_for_leader());
  EXPECT_EQ(locate_next_stream(1).placement().end_sequence(), 1);
  EXPECT_EQ(locate_next_stream(placement.stream_id()).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(NextStreamTest, FollowerWithoutTheStoreDeniesNoStream) {
  end_stream(placement);
  plane.network.run_for(1s);
  const std::size_t leader = plane.wait_for_leader();
  plane.controller_without_store = follower;
  plane.network.partition(*plane.controller_hosts[follower], *plane.controller_hosts[leader]);
  plane.network.run_for(5s);
  open_newer_stream();
  EXPECT_EQ(locate_next_stream(placement.stream_id()).error().code(), wire::NOT_LEADER);
}

TEST_F(NextStreamTest, WatchEndsWithTheNextStreamOrItsDuration) {
  end_stream(placement);
  plane.network.run_for(1s);
  TimePoint start_time = plane.network.now();
  EXPECT_EQ(locate_next_stream(placement.stream_id(), 2000).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_NEAR(to_seconds(plane.network.now() - start_time), 2, 0.1);

  RecordingPeer publisher(plane.network.add_node("publisher", Role::kClient));
  const RecordingConnection& client =
      publisher.connect(plane.get_addresses()[plane.wait_for_leader()], Role::kController);
  plane.controller_hosts[follower]->post_task(1s, [&] {
    send_proto(*client.connection, MessageType::kAdmitRequest, plane.create_admit_request(creator_id));
  });
  start_time = plane.network.now();
  const wire::PlacementResponse response = locate_next_stream(placement.stream_id(), 4000);
  EXPECT_GT(response.placement().stream_id(), placement.stream_id());
  EXPECT_TRUE(response.placement().has_standby());
  EXPECT_NEAR(to_seconds(plane.network.now() - start_time), 1, 0.05);
}

TEST_F(NextStreamTest, NamesEveryStreamInOrderOrSaysThatOneIsSkipped) {
  end_stream(placement);
  std::vector ids{placement.stream_id()};
  for (int count = 0; count < 10; ++count) {
    const wire::Placement newer = open_newer_stream();
    end_stream(newer);
    ids.push_back(newer.stream_id());
  }
  restart_leader();
  for (std::size_t index = 0; index + 1 < ids.size(); ++index) {
    const wire::PlacementResponse response = locate_next_stream(ids[index]);
    EXPECT_EQ(response.placement().stream_id(), ids[std::max<std::size_t>(index + 1, 3)]);
    EXPECT_EQ(response.skipped_stream_id() != 0, index < 2);
  }
}

TEST_F(NextStreamTest, ReplacedStreamIsSkippedAndAnUnopenedGrantIsNot) {
  end_stream(placement);
  ASSERT_TRUE(plane.send_admit_request(plane.create_admit_request(creator_id)).has_placement());
  const wire::Placement second = open_newer_stream();
  EXPECT_EQ(locate_next_stream(placement.stream_id()).skipped_stream_id(), 0);
  const wire::Placement third = open_newer_stream();
  const wire::PlacementResponse response = locate_next_stream(placement.stream_id());
  EXPECT_EQ(response.placement().stream_id(), third.stream_id());
  EXPECT_EQ(response.skipped_stream_id(), second.stream_id());
}

TEST_F(NextStreamTest, GrantWhoseOpeningCrossesItsReplacementIsSkipped) {
  end_stream(placement);
  const wire::Placement first = plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
  const wire::Placement successor =
      plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
  // The leader has not read the relay's status when it closes the grant.
  plane.get_relay(first.primary()).streams.at(first.stream_id()).set_epoch(1);
  plane.open_stream(successor);
  const wire::PlacementResponse response = locate_next_stream(placement.stream_id());
  EXPECT_EQ(response.placement().stream_id(), successor.stream_id());
  EXPECT_EQ(response.skipped_stream_id(), first.stream_id());
}

TEST_F(NextStreamTest, GrantIsNotPassedOverUntilBothRelaysConfirmThatItIsUnopened) {
  end_stream(placement);
  const wire::Placement first = plane.send_admit_request(plane.create_admit_request(creator_id)).placement();
  plane.get_relay(first.standby()).confirms_releases = false;
  open_newer_stream();
  EXPECT_EQ(locate_next_stream(placement.stream_id()).error().code(), wire::UNAVAILABLE);
  plane.network.run_for(3s);
  EXPECT_EQ(locate_next_stream(placement.stream_id()).skipped_stream_id(), first.stream_id());
}

TEST_F(NextStreamTest, FollowerLocatesALiveStreamAtOnceWhileTheLeaderIsPaused) {
  plane.controller_hosts[plane.wait_for_leader()]->pause();
  const TimePoint start_time = plane.network.now();
  EXPECT_EQ(locate_next_stream(0).placement().SerializeAsString(), placement.SerializeAsString());
  wire::LocateRequest request;
  request.set_stream_id(placement.stream_id());
  EXPECT_EQ(send_to_follower(request).placement().SerializeAsString(), placement.SerializeAsString());
  EXPECT_LT(plane.network.now() - start_time, 100ms);
}

TEST_F(NextStreamTest, FollowerLocatesNoStreamForANewSubscriberWhileASuccessorIsUnopened) {
  ASSERT_TRUE(plane.send_admit_request(plane.create_admit_request(creator_id)).has_placement());
  EXPECT_EQ(locate_next_stream(0).error().code(), wire::UNAVAILABLE);
}

TEST_F(NextStreamTest, DeletionOfTheFaceErasesThePastStreamsOnceTheLastHasEnded) {
  const auto read_record = [this] {
    return plane.controllers[follower]->get_stream_records().find_record(CreatorId{creator_id}).value();
  };
  const wire::Placement newer = open_newer_stream();
  plane.controllers[follower]->get_registry().write_face(
      {.creator = CreatorId{creator_id}, .request_id = "1"}, [](const FaceResult&) {});
  plane.network.run_for(100s);
  end_stream(newer);
  plane.network.run_for(50s);
  EXPECT_EQ(read_record().streams_size(), 2);
  plane.network.run_for(75s);
  ASSERT_EQ(read_record().streams_size(), 1);
  EXPECT_EQ(read_record().streams(0).start_time_ms(), 0);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  EXPECT_EQ(locate_next_stream(1).skipped_stream_id(), placement.stream_id());
  EXPECT_EQ(locate_next_stream(newer.stream_id()).skipped_stream_id(), 0);
  EXPECT_EQ(locate_next_stream(0).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(NextStreamTest, FirstRequestFindsAStreamThatEndedWithinItsWaitUnderAnEarlierLeader) {
  end_stream(placement);
  restart_leader();
  wire::LocateRequest request;
  request.set_wait_ms(11'000);
  EXPECT_EQ(send_to_follower(request).placement().stream_id(), placement.stream_id());
  request.set_wait_ms(9000);
  EXPECT_EQ(send_to_follower(request).error().code(), wire::UNKNOWN_STREAM);
}

TEST_F(NextStreamTest, EndsAndOpeningsOfEarlierReleasesAreImported) {
  const std::uint64_t id = placement.stream_id();
  std::vector<store::StoreTransaction::Put> puts{{"streams/records/1/1", ""}};
  for (std::uint64_t index = 0; index < 300; ++index) {
    wire::StreamEnds batch;
    wire::StreamEnd& end = *batch.add_ends();
    end.set_creator_id(index);
    end.set_stream_id(100 + index);
    end.set_end_sequence(1000 + index);
    wire::StreamEnds::Replacement& opening = *batch.add_replacements();
    opening.set_creator_id(creator_id);
    opening.set_stream_id(id + 1);
    // Release 0.2.0 had only the first key.
    puts.push_back(
        {index == 0 ? "controller/stream-ends" : fmt::format("controller/stream-ends/{:016x}", index),
         batch.SerializeAsString()});
  }
  wire::LeaderRecord leader;
  leader.set_term(5);
  leader.set_has_resigned(true);
  puts.push_back({"controller/leader", leader.SerializeAsString()});
  plane.store.apply_transaction({.puts = puts});
  plane.network.run_for(5s);
  for (std::uint64_t index = 0; index < 300; index += 23) {
    EXPECT_EQ(locate_stream(index, 100 + index).placement().end_sequence(), 1000 + index);
  }
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::STREAM_REPLACED);
  EXPECT_THAT(plane.store
                  .apply_transaction(
                      {.reads = {{"controller/stream-ends", "controller/t"}, {"streams/", "streams0"}}})
                  .ranges,
              testing::Each(testing::IsEmpty()));
}

TEST_F(StreamRecordTest, RestoreEndsEveryStream) {
  wire::RestoreList restores;
  restores.add_restores()->set_first_stream_id(std::uint64_t{1000} << kTermShift);
  restores.mutable_restores(0)->set_time_ms(primary.runtime.get_wall_time() / 1ms);
  wire::LeaderRecord leader;
  leader.set_term(1000);
  leader.set_has_resigned(true);
  plane.store.apply_transaction({.puts = {{"controller/history/restores", restores.SerializeAsString()}}});
  plane.network.run_for(2s);
  plane.store.apply_transaction({.puts = {{"controller/leader", leader.SerializeAsString()}}});
  plane.network.run_for(5s);
  EXPECT_EQ(primary.releases.at(placement.stream_id()), wire::RELEASE_ENDED);
  EXPECT_EQ(plane.send_resume_request(grant).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(locate_stream(creator_id).error().code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(locate_stream(creator_id).skipped_stream_id(), 0);
  const std::uint64_t newer_id = open_newer_stream().stream_id();
  EXPECT_GT(newer_id, std::uint64_t{1000} << kTermShift);

  // A subscriber that has waited since before the restore may have missed a stream.
  std::vector<wire::LocateRequest> requests(2);
  requests[0].set_previous_stream_id(placement.stream_id());
  requests[1].set_wait_ms(60'000);
  for (wire::LocateRequest& request : requests) {
    request.set_creator_id(creator_id);
    const auto response =
        plane.send_requests(plane.wait_for_leader(), MessageType::kLocateRequest, std::vector{request}).at(0);
    EXPECT_EQ(response.placement().stream_id(), newer_id);
    EXPECT_NE(response.skipped_stream_id(), 0);
  }
}

}  // namespace
}  // namespace privacy_relay::controller
