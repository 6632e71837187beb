// The relay against a scripted client and controller.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "content/frame/frame.h"
#include "protocol/client.pb.h"
#include "protocol/client_messages.h"
#include "protocol/health.pb.h"
#include "relay/stream/audit_record.h"
#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Reasons = std::vector<std::optional<BlackReason>>;
constexpr std::nullopt_t kVerified = std::nullopt;

struct RecordingAuditSink : audit::Sink {
  void append_record(audit::Record& record) override { records.push_back(record); }
  void append_event(audit::Record& event) override { events.push_back(event); }
  std::vector<audit::Record> records;
  std::vector<audit::Record> events;
};

class WireTest : public testing::Test {
 protected:
  wire::Placement admit_stream() {
    wire::AdmitRequest request;
    request.set_creator_id(1);
    request.set_frames_per_second(30);
    request.set_bytes_per_second(375'000);
    wire::Placement result = cluster.leader.admit_stream(request);
    cluster.network.run_for(5ms);
    return result;
  }

  RecordingConnection& open_stream(std::uint32_t epoch, const std::string& token = "token",
                                   std::uint64_t creator = 1) {
    RecordingConnection& recording = client.connect(relay.address, Role::kRelay);
    wire::PublishOpen open;
    open.set_token(token);
    open.set_creator_id(creator);
    open.set_stream_id(placement.stream_id());
    open.set_epoch(epoch);
    send_proto(*recording.connection, MessageType::kPublishOpen, open);
    cluster.network.run_for(5ms);
    return recording;
  }

  void send_frame(std::uint64_t sequence, const Buffer& frame, Duration age = {},
                  Dimensions dimensions = {}) {
    send_header(*publisher.connection, MessageType::kInputFrame,
                InputFrameHeader{SequenceNumber{sequence}, to_wire_microseconds(age), dimensions}, frame);
    cluster.network.run_for(1ms);
  }

  void send_frames(std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t sequence = first; sequence <= last; ++sequence) {
      send_frame(sequence, create_test_input(sequence));
    }
  }

  void send_from_leader(MessageType type, const google::protobuf::MessageLite& proto) {
    send_proto(*leader.connection, type, proto);
    cluster.network.run_for(30ms);
  }

  void announce_leader(std::uint64_t term, std::uint64_t oldest_stream_id) {
    wire::LeaderAnnouncement announcement;
    announcement.set_term(term);
    announcement.add_load_percentiles(oldest_stream_id);
    send_from_leader(MessageType::kLeaderAnnouncement, announcement);
  }

  Reasons collect_reasons() {
    cluster.network.run_for(400ms);
    Reasons reasons;
    for (const OutputFrame& frame : subscriber.frames) {
      reasons.push_back(frame.black_reason);
    }
    return reasons;
  }

  static wire::Error get_error(const RecordingConnection& connection) {
    return connection.get_protos<wire::Error>(MessageType::kError).at(0);
  }

  RecordingAuditSink audit;
  RelayCluster cluster{1, {}, &audit};
  RelayHost& relay = cluster.relays[0];
  RecordingConnection& leader = cluster.leader.get_relay_connection(relay.address);
  wire::Placement placement = admit_stream();
  TestSubscriber subscriber{cluster, {CreatorId{1}, SequenceNumber{}, placement}};
  RecordingPeer client{cluster.network.add_node("client", Role::kClient)};
  RecordingConnection& publisher = open_stream(1);
};

TEST_F(WireTest, DuplicatesAreDroppedAndCounted) {
  send_frames(0, 100);
  send_frames(95, 110);
  EXPECT_EQ(collect_reasons(), Reasons(111, kVerified));
  EXPECT_EQ(relay.get_counter("duplicate_frames_total"), 6);
}

TEST_F(WireTest, ThumbnailFromAClientEndsItsConnection) {
  send_frames(0, 0);
  send_frame(1, Buffer::copy_from(to_bytes("THM1 with embeddings")));
  EXPECT_EQ(collect_reasons(), Reasons{kVerified});
  EXPECT_EQ(get_error(publisher).code(), wire::UNAUTHORIZED);
  EXPECT_THAT(get_error(publisher).description(), HasSubstr("gateway's certificate"));
}

TEST_F(WireTest, OnlyPingsAfterAPublishTokenKeepAConnectionOpen) {
  for (const std::string token : {"token", PermissiveAuthorizer::kDeniedToken, ""}) {
    RecordingConnection& recording = client.connect(relay.address, Role::kRelay);
    wire::Ping ping;
    ping.set_stream_id(placement.stream_id());
    ping.set_token(token);
    for (int index = 0; index < 3; ++index) {
      send_proto(*recording.connection, MessageType::kPing, ping);
      ping.clear_token();
      send_proto(*publisher.connection, MessageType::kPing, wire::Ping{});
      cluster.network.run_for(4s);
    }
    EXPECT_EQ(recording.close_reason.has_value(), token != "token") << token;
  }
}

TEST_F(WireTest, GapBecomesBlackAfterEarlierFrames) {
  send_frames(0, 0);
  send_frames(3, 3);
  EXPECT_EQ(collect_reasons(),
            (Reasons{kVerified, BlackReason::kNotRetained, BlackReason::kNotRetained, kVerified}));
}

TEST_F(WireTest, ImplausibleGapIsRefused) {
  send_frames(1'000'000, 1'000'000);
  EXPECT_EQ(collect_reasons(), Reasons{});
  EXPECT_THAT(get_error(publisher).description(), HasSubstr("cannot skip from sequence number 0 to 1000000"));
}

TEST_F(WireTest, TimedOutFrameIsBlackWithItsOwnDimensionsAndHoldsBackLaterOnes) {
  relay.backend.get_service_time = [](SequenceNumber sequence) {
    return sequence == SequenceNumber{0} ? 1s : 5ms;
  };
  send_frame(0, create_test_input(0, {3, 2}));
  send_frame(1, create_test_input(1, {2, 3}));
  cluster.network.run_for(130ms);
  EXPECT_TRUE(subscriber.frames.empty());
  EXPECT_EQ(collect_reasons(), (Reasons{BlackReason::kDeadline, kVerified}));
  EXPECT_EQ(subscriber.frames.at(0).dimensions, (Dimensions{3, 2}));
  EXPECT_EQ(subscriber.frames.at(1).dimensions, (Dimensions{2, 3}));
}

TEST_F(WireTest, VerifiedFrameThatWaitsBehindAnotherThroughAStallIsBlack) {
  relay.backend.get_service_time = [](SequenceNumber sequence) {
    return sequence == SequenceNumber{0} ? 50ms : 5ms;
  };
  send_frames(0, 1);
  cluster.network.run_for(20ms);
  relay.runtime.pause();
  cluster.network.run_for(200ms);
  relay.runtime.resume();
  EXPECT_EQ(collect_reasons(), Reasons(2, BlackReason::kDeadline));
}

TEST_F(WireTest, LateOrMissingOutcomeIsBlack) {
  relay.backend.reports_deadline = false;
  relay.backend.get_service_time = [](SequenceNumber sequence) {
    return sequence == SequenceNumber{0} ? 141ms : 1h;
  };
  send_frames(0, 1);
  EXPECT_EQ(collect_reasons(), Reasons(2, BlackReason::kDeadline));
}

TEST_F(WireTest, AgeShortensTheDeadline) {
  send_frame(0, {}, 140ms, {5, 4});
  send_frame(1, create_test_input(1), 130ms);
  send_frame(2, create_test_input(2), 100ms);
  EXPECT_EQ(collect_reasons(), (Reasons{BlackReason::kExpired, BlackReason::kDeadline, kVerified}));
  EXPECT_EQ(subscriber.frames.at(0).dimensions, (Dimensions{5, 4}));
  EXPECT_EQ(relay.backend.submitted_count, 2);
}

TEST_F(WireTest, InvalidInputIsBlackAndNeverDispatched) {
  Buffer corrupt = create_test_input(0);
  corrupt.mutable_view().back() ^= 1U;
  send_frame(0, corrupt);
  send_frame(1, Buffer::copy_from(to_bytes("not a frame")));
  send_frame(2, {}, {}, {65'535, 65'535});
  EXPECT_EQ(collect_reasons(), Reasons(3, BlackReason::kInvalidInput));
  EXPECT_EQ(subscriber.frames.at(2).dimensions, Dimensions{});
  EXPECT_EQ(relay.backend.submitted_count, 0);
  EXPECT_THAT(relay.metrics.serialize(), HasSubstr("black_frames_total{reason=\"invalid_input\"} 3\n"));
}

TEST_F(WireTest, FrameWithoutALeaseIsBlackBeforeReadinessChanges) {
  send_frames(0, 0);
  relay.backend.has_lease = false;
  send_frames(1, 1);
  relay.backend.has_lease = true;
  send_frames(2, 2);
  EXPECT_EQ(collect_reasons(), (Reasons{kVerified, BlackReason::kNoLease, kVerified}));
}

// A publisher that lags by more than the time between two periods of shedding sends this sequence.
TEST_F(WireTest, OmittedPayloadAfterAWholeFrameIsStillShed) {
  relay.backend.get_service_time = [](SequenceNumber) { return 100ms; };
  const TestPublisher older_publisher(cluster, 2);
  cluster.network.run_for(300ms);
  placement = admit_stream();
  const TestSubscriber new_subscriber(cluster, {CreatorId{1}, SequenceNumber{}, placement});
  RecordingConnection& new_publisher = open_stream(1);
  std::uint64_t sequence = 0;
  const auto send_next_frame = [&](bool has_payload) {
    send_header(*new_publisher.connection, MessageType::kInputFrame,
                InputFrameHeader{SequenceNumber{sequence}, 0, {}},
                has_payload ? create_test_input(sequence) : Buffer{});
    ++sequence;
  };
  const auto omits_payloads = [&] {
    return new_publisher.get_protos<wire::PublishUpdate>(MessageType::kPublishUpdate).back().omit_payloads();
  };
  for (int count = 0; count < 40 && !omits_payloads(); ++count) {
    send_next_frame(true);
    relay.runtime.pause();
    cluster.network.run_for(55ms);
    relay.runtime.resume();
    cluster.network.run_for(0ns);
  }
  ASSERT_TRUE(omits_payloads());
  ASSERT_TRUE(cluster.network.run_until([&] { return !omits_payloads(); }));

  send_next_frame(true);
  send_next_frame(false);
  cluster.network.run_for(400ms);
  EXPECT_EQ(new_subscriber.frames.at(sequence - 2).black_reason, kVerified);
  EXPECT_EQ(new_subscriber.frames.at(sequence - 1).black_reason, BlackReason::kShed);
}

TEST_F(WireTest, OnlyTheHighestTermOrdersTheStreamsForShedding) {
  relay.backend.pool_load = {.result_count = 1, .slot_seconds = 1, .busy_slot_seconds = 1};
  cluster.network.run_for(1s);
  relay.backend.pool_capacity /= 2;
  announce_leader(6, placement.stream_id() - 1);
  send_frames(0, 0);
  announce_leader(5, placement.stream_id());
  send_frames(1, 1);
  announce_leader(6, placement.stream_id());
  send_frames(2, 2);
  EXPECT_EQ(collect_reasons(), (Reasons{BlackReason::kShed, BlackReason::kShed, kVerified}));
  const auto inventories = leader.get_protos<wire::RelayInventory>(MessageType::kRelayInventory);
  ASSERT_EQ(inventories.size(), 3);
  EXPECT_EQ(inventories[1].streams(0).state(), wire::STREAM_ACTIVE);
  EXPECT_EQ(inventories[2].term(), 6);
}

TEST_F(WireTest, ForcedBlackCoversFramesInFlightAndRetainedOutput) {
  send_frames(0, 0);
  cluster.network.run_for(50ms);
  send_frames(1, 1);
  cluster.network.run_for(1ms);
  relay.backend.overrides->set_entries({.black_creators = {CreatorId{1}}});
  const TestSubscriber late_subscriber(cluster, {CreatorId{1}, SequenceNumber{}, placement});
  cluster.network.run_for(5ms);
  send_frames(2, 2);
  cluster.network.run_for(1ms);
  relay.backend.overrides->set_entries({});
  cluster.network.run_for(5ms);
  send_frames(3, 3);
  EXPECT_EQ(collect_reasons(), (Reasons{kVerified, BlackReason::kForced, BlackReason::kForced, kVerified}));
  EXPECT_EQ(late_subscriber.count_black_frames(), 3);
  EXPECT_EQ(relay.get_counter("discarded_outcomes_total"), 1);
}

TEST_F(WireTest, FrameInFlightIsBlackIfTheLeaseEndsBeforeItsResult) {
  send_frames(0, 0);
  cluster.network.run_for(1ms);
  relay.backend.has_lease = false;
  EXPECT_EQ(collect_reasons(), (Reasons{BlackReason::kNoLease}));
  EXPECT_EQ(relay.backend.submitted_count, 1);
}

TEST_F(WireTest, VerifiedFrameIsBlackIfTheLeaseEndsWhileItWaitsBehindAnother) {
  relay.backend.get_service_time = [](SequenceNumber sequence) {
    return sequence == SequenceNumber{0} ? 100ms : 5ms;
  };
  send_frames(0, 1);
  cluster.network.run_for(20ms);
  relay.backend.has_lease = false;
  EXPECT_EQ(collect_reasons(), Reasons(2, BlackReason::kNoLease));
}

TEST_F(WireTest, RetainedOutputIsBlackOnceTheLeaseHasEnded) {
  send_frames(0, 0);
  cluster.network.run_for(50ms);
  relay.backend.has_lease = false;
  const TestSubscriber late_subscriber(cluster, {CreatorId{1}, SequenceNumber{}, placement});
  EXPECT_EQ(collect_reasons(), (Reasons{kVerified}));
  EXPECT_EQ(late_subscriber.count_black_frames(), 1);
}

TEST_F(WireTest, HigherEpochReplacesAHalfOpenConnection) {
  const RecordingConnection& repeated = open_stream(1);
  const RecordingConnection& successor = open_stream(2);
  send_frames(0, 0);
  EXPECT_EQ(get_error(repeated).code(), wire::STALE_EPOCH);
  EXPECT_EQ(get_error(publisher).code(), wire::STALE_EPOCH);
  EXPECT_FALSE(successor.get_messages(MessageType::kPublishUpdate).empty());
  EXPECT_EQ(collect_reasons(), Reasons{});
}

TEST_F(WireTest, RefusedClientsDoNotDisturbTheStream) {
  const RecordingConnection& denied = open_stream(2, PermissiveAuthorizer::kDeniedToken);
  const RecordingConnection& other_creator = open_stream(2, "token", 2);
  const RecordingConnection& unopened = client.connect(relay.address, Role::kRelay);
  send_header(*unopened.connection, MessageType::kInputFrame, InputFrameHeader{}, create_test_input(9));
  send_frames(0, 0);
  EXPECT_EQ(collect_reasons(), Reasons{kVerified});
  EXPECT_EQ(get_error(denied).code(), wire::UNAUTHORIZED);
  EXPECT_EQ(get_error(other_creator).code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(get_error(unopened).code(), wire::MALFORMED);
  cluster.network.run_for(2s);
  EXPECT_TRUE(denied.close_reason && unopened.close_reason && !publisher.close_reason);
}

TEST_F(WireTest, AcknowledgesEveryThirdFrame) {
  for (std::uint64_t sequence = 0; sequence < 9; ++sequence) {
    cluster.network.run_for(kFramePeriod - 1ms);
    send_frames(sequence, sequence);
  }
  std::vector<std::uint64_t> acknowledged;
  for (const auto& header : publisher.get_headers<AcknowledgmentHeader>(MessageType::kAcknowledgment)) {
    acknowledged.push_back(to_integer(header.next_sequence));
  }
  EXPECT_THAT(acknowledged, ElementsAre(2, 5, 8));
}

TEST_F(WireTest, DrainOverrideRedirectsUntilItIsRemoved) {
  const auto get_redirect = [&] {
    return publisher.get_protos<wire::PublishUpdate>(MessageType::kPublishUpdate).back().redirect();
  };
  relay.backend.overrides->set_entries({.drained_relays = {placement.primary().node_name()}});
  cluster.network.run_for(30ms);
  EXPECT_FALSE(relay.relay->is_ready());
  EXPECT_EQ(get_redirect(), wire::REDIRECT_GRACEFUL);
  relay.backend.overrides->set_entries({});
  cluster.network.run_for(30ms);
  EXPECT_TRUE(relay.relay->is_ready());
  EXPECT_EQ(get_redirect(), wire::REDIRECT_NONE);
}

TEST_F(WireTest, PublisherThatIgnoresAReleaseIsServedOnlyForALimitedTime) {
  wire::ReleaseStream release;
  release.set_term(5);
  release.set_stream_id(placement.stream_id());
  send_from_leader(MessageType::kReleaseStream, release);
  for (std::uint64_t sequence = 0; sequence < 5; ++sequence) {
    send_frames(sequence, sequence);
    cluster.network.run_for(3s);
  }
  EXPECT_EQ(collect_reasons(), Reasons(4, kVerified));
  EXPECT_EQ(get_error(publisher).code(), wire::UNKNOWN_STREAM);
}

// A leader that has ended a stream adopts it again from a relay that missed the later generations.
TEST_F(WireTest, AssignmentWithAnOlderGenerationRevokesARelease) {
  wire::ReleaseStream release;
  release.set_term(5);
  release.set_stream_id(placement.stream_id());
  *release.mutable_placement() = placement;
  release.mutable_placement()->set_generation(placement.generation() + 1);
  send_from_leader(MessageType::kReleaseStream, release);
  wire::AssignStream assign;
  assign.set_term(5);
  *assign.mutable_assignment()->mutable_placement() = placement;
  assign.mutable_assignment()->set_frames_per_second(30);
  assign.mutable_assignment()->set_bytes_per_second(1e6);
  send_from_leader(MessageType::kAssignStream, assign);
  for (std::uint64_t sequence = 0; sequence < 5; ++sequence) {
    send_frames(sequence, sequence);
    cluster.network.run_for(3s);
  }
  EXPECT_EQ(collect_reasons(), Reasons(5, kVerified));
}

TEST_F(WireTest, RequestsOfAClientWithoutAStreamAreRateLimited) {
  const RecordingConnection& flooder = client.connect(relay.address, Role::kRelay);
  for (int index = 0; index < 20'000; ++index) {
    send_proto(*flooder.connection, MessageType::kPing, wire::Ping{});
  }
  cluster.network.run_for(1s);
  EXPECT_NEAR(flooder.messages.size(), 300, 20);
}

TEST_F(WireTest, LeaderCannotTimeOutAStreamThatHasAPublisher) {
  leader.messages.clear();
  wire::ReleaseStream release;
  release.set_term(5);
  release.set_stream_id(placement.stream_id());
  release.set_reason(wire::RELEASE_UNUSED);
  send_from_leader(MessageType::kReleaseStream, release);
  send_frames(0, 0);
  EXPECT_EQ(collect_reasons(), Reasons{kVerified});
  EXPECT_EQ(leader.get_protos<wire::StreamStatus>(MessageType::kStreamStatus).at(0).state(),
            wire::STREAM_ACTIVE);
}

TEST_F(WireTest, PublisherThatReportedItsEndElsewhereIsDisconnected) {
  send_frames(0, 0);
  wire::ReleaseStream release;
  release.set_term(5);
  release.set_stream_id(placement.stream_id());
  release.set_reason(wire::RELEASE_ENDED);
  send_from_leader(MessageType::kReleaseStream, release);
  send_frames(1, 1);
  EXPECT_EQ(get_error(publisher).code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(get_error(open_stream(2)).code(), wire::UNKNOWN_STREAM);
  EXPECT_EQ(collect_reasons(), Reasons{kVerified});
}

TEST_F(WireTest, EndIsRepeatedAndConfirmedOnlyOnceItIsStored) {
  const auto is_confirmed = [&] {
    return publisher.get_protos<wire::PublishUpdate>(MessageType::kPublishUpdate).back().is_ended();
  };
  cluster.leader.is_storing_ends = false;
  wire::PublishEnd end;
  end.set_end_sequence(3);
  send_proto(*publisher.connection, MessageType::kPublishEnd, end);
  cluster.network.run_for(8s);  // Longer than the relay keeps an ended stream.
  EXPECT_FALSE(is_confirmed());
  cluster.leader.is_storing_ends = true;
  cluster.network.run_for(600ms);
  EXPECT_TRUE(is_confirmed());
  EXPECT_EQ(leader.get_protos<wire::StreamEnds>(MessageType::kStreamEnds).back().ends(0).end_sequence(), 3);
  leader.messages.clear();
  cluster.network.run_for(2s);
  EXPECT_TRUE(leader.get_messages(MessageType::kStreamEnds).empty());
}

TEST_F(WireTest, FramesThatWaitedPastTheirDeadlineInAStallAreBlack) {
  send_frames(0, 0);
  cluster.network.run_for(kFramePeriod);
  relay.runtime.pause();
  for (std::uint64_t sequence = 1; sequence <= 30; ++sequence) {
    send_frames(sequence, sequence);
    cluster.network.run_for(kFramePeriod - 1ms);
  }
  relay.runtime.resume();
  Reasons expected(31, BlackReason::kDeadline);
  expected[0] = expected[28] = expected[29] = expected[30] = kVerified;
  EXPECT_EQ(collect_reasons(), expected);
  EXPECT_LE(relay.backend.submitted_count, 5);
}

TEST_F(WireTest, UnusedAssignmentExpires) {
  admit_stream();
  cluster.network.run_for(9s);
  EXPECT_EQ(cluster.leader.get_stream_count(), 1);
  cluster.network.run_for(2s);
  EXPECT_EQ(cluster.leader.get_stream_count(), 0);
}

TEST_F(WireTest, AuditRecordsDescribeEachOutput) {
  send_frames(0, 0);
  send_frame(1, {});
  collect_reasons();
  ASSERT_EQ(audit.records.size(), 2);
  const std::array hashes = {compute_hash(create_test_input(0).view()),
                             compute_hash(create_test_output(0).view())};
  EXPECT_EQ(audit.records[0].hashes(),
            std::string(reinterpret_cast<const char*>(hashes.data()), sizeof(hashes)));
  EXPECT_EQ(audit.records[0].worker_names(), "fake-worker");
  EXPECT_FALSE(audit.records[0].has_black_reason());
  EXPECT_EQ(audit.records[1].black_reason(), to_integer(BlackReason::kInvalidInput));
}

}  // namespace
}  // namespace privacy_relay::relay
