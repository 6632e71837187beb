// Hedging across relays, with real clients and relays.
#include "protocol/hedging.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/stream/hedge_backoff.h"
#include "protocol/client.pb.h"
#include "protocol/codec.h"
#include "relay/audit/sink.h"
#include "support/recording_peer.h"
#include "unit/relay/relay_cluster.h"
// Last, because RelayHealth::kGray would shadow its kGray.
#include "content/picture/drawing.h"

namespace privacy_relay::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct RecordingSink : audit::Sink {
  void append_record(audit::Record& record) override { records.push_back(record); }
  void append_event(audit::Record& /*event*/) override {}

  std::vector<audit::Record> records;
};

// The parameter is the seed, which also shifts the fault against frames and acknowledgments.
class HedgingTest : public testing::TestWithParam<int> {
 protected:
  HedgingTest() { network.run_for(1s + GetParam() * 11ms); }

  void stall_relay(std::size_t index, Duration duration) {
    relays[index].runtime.pause();
    network.run_for(duration);
    relays[index].runtime.resume();
  }

  // Ends the stream, checks that each published frame had one output, and returns the blank count.
  std::size_t finish_stream() {
    network.run_for(1s);
    publisher.finish();
    EXPECT_TRUE(network.run_until([&] { return publisher.is_finished && subscriber.is_finished; }));
    EXPECT_EQ(subscriber.frames.size(), publisher.publish_times.size());
    return subscriber.count_blank_frames(publisher);
  }

  [[nodiscard]] double count_hedges(const std::string& outcome) const {
    return relays[1].metrics.add_counter("hedged_frames_total", "", {{"outcome", outcome}}).Value();
  }
  [[nodiscard]] double count_all_hedges() const {
    return count_hedges("verified") + count_hedges("black") + count_hedges("refused");
  }

  // A subscription without accepts_hedged_frames, as a client of 02fe6bb has.
  RecordingConnection& subscribe_plainly(std::size_t relay_index, bool is_watch) {
    RecordingConnection& link = peer.connect(relays[relay_index].address, Role::kRelay);
    wire::Subscribe request;
    request.set_subscription_id(1);
    request.set_token("token");
    request.set_creator_id(1);
    request.set_stream_id(publisher.publisher->get_placement().stream_id());
    request.set_is_watch(is_watch);
    request.set_first_sequence(0);
    send_proto(*link.connection, MessageType::kSubscribe, request);
    network.run_for(10ms);
    return link;
  }

  // A second standby connection, as its publisher would open it.
  RecordingConnection& connect_to_standby(RecordingPeer& source, const wire::Placement& placement) {
    RecordingConnection& link = source.connect(relays[1].address, Role::kRelay);
    wire::Ping ping;
    ping.set_stream_id(placement.stream_id());
    ping.set_token("token");
    ping.set_sends_hedges(true);
    send_proto(*link.connection, MessageType::kPing, ping);
    return link;
  }

  static std::size_t count_messages(const RecordingConnection& link, MessageType type) {
    return std::ranges::count(link.messages, type, &Message::type);
  }

  RecordingSink audit_sink;
  RelayCluster cluster{static_cast<std::uint64_t>(GetParam()), {}, &audit_sink};
  SimulatedNetwork& network = cluster.network;
  std::deque<RelayHost>& relays = cluster.relays;
  bool uses_substreams = cluster.uses_substreams = GetParam() >= 6;
  TestPublisher publisher{cluster};
  TestSubscriber subscriber{cluster, publisher};
  RecordingPeer peer{network.add_node("peer", Role::kClient)};
};

INSTANTIATE_TEST_SUITE_P(Seeds, HedgingTest, testing::Range(0, 9));

TEST_P(HedgingTest, OccasionalStallsCostNoFrameAndNoMove) {
  for (const Duration duration : {90ms, 160ms, 255ms, 400ms}) {
    stall_relay(0, duration);
    network.run_for(4s);
  }
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
  EXPECT_GE(count_hedges("verified"), 20);
  EXPECT_LE(count_all_hedges(), 27 + 4 * 2);  // The frames of the stalls, and two around each.
}

TEST_P(HedgingTest, ResumedRelayDispatchesNoFrameThatTheStandbyHasDelivered) {
  relays[0].runtime.pause();
  network.run_for(300ms);
  const std::size_t submitted_count = relays[0].backend.submitted_count;
  relays[0].runtime.resume();
  network.run_for(1ms);
  EXPECT_LE(relays[0].backend.submitted_count - submitted_count, 1);  // Four frames are still in time.
  EXPECT_EQ(finish_stream(), 0);
}

TEST_P(HedgingTest, ResumedRelayDispatchesItsBacklogForASubscriberThatDoesNotMerge) {
  subscribe_plainly(1, true);
  relays[0].runtime.pause();
  network.run_for(150ms);
  ASSERT_GT(count_hedges("verified"), 0);
  const std::size_t submitted_count = relays[0].backend.submitted_count;
  relays[0].runtime.resume();
  network.run_for(1ms);
  EXPECT_GE(relays[0].backend.submitted_count - submitted_count, 4);
}

TEST_P(HedgingTest, FramesThatExpireInTheBacklogOfAStallAreBlackHoweverUnevenTheyWere) {
  relays[1].runtime.pause();
  relays[0].runtime.pause();
  const std::size_t first_index = publisher.publish_times.size();
  publisher.publish_frames(8);
  network.run_for(190ms);
  relays[0].runtime.resume();
  relays[1].runtime.resume();
  finish_stream();
  for (std::size_t index = first_index; index < first_index + 8; ++index) {
    EXPECT_TRUE(subscriber.frames.at(index).black_reason) << "frame " << index;
  }
}

TEST_P(HedgingTest, HedgeDelayGrowsGraduallyWithNeedlessHedges) {
  const auto measure_hedge_delay = [&](double charged_count) {
    network.run_for(60s);
    double credit = 0;
    const std::shared_ptr<HedgeBackoff> backoff = HedgeBackoff::acquire(
        uses_substreams ? publisher.shared_connections.get_publisher_runtime() : publisher.runtime);
    backoff->add_tokens(100, credit);
    backoff->add_tokens(-charged_count, credit = 0);
    const std::size_t frame_count = publisher.publish_times.size();
    EXPECT_TRUE(network.run_until([&] { return publisher.publish_times.size() > frame_count; }));
    const TimePoint start_time = network.now();
    const std::size_t submitted_count = relays[1].backend.submitted_count;
    relays[0].runtime.pause();
    EXPECT_TRUE(network.run_until([&] { return relays[1].backend.submitted_count > submitted_count; }));
    relays[0].runtime.resume();
    return network.now() - start_time;
  };
  publisher.frame_period = 100ms;  // Each frame then has its own acknowledgment.
  const Duration full_delay = measure_hedge_delay(0);
  const Duration depleted_delay = measure_hedge_delay(4);
  EXPECT_GT(depleted_delay, full_delay + 10ms);
  EXPECT_GT(measure_hedge_delay(8), depleted_delay + 10ms);
}

TEST_P(HedgingTest, ProvisionalBlackFrameIsReplacedByItsCopy) {
  const SequenceNumber slow_sequence{publisher.publish_times.size() + 5};
  relays[0].backend.get_service_time = [=](SequenceNumber sequence) {
    return sequence == slow_sequence ? 1s : 15ms;
  };
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(HedgingTest, StallOfBothRelaysCostsOnlyItsOwnFrames) {
  relays[1].runtime.pause();
  stall_relay(0, 250ms);
  relays[1].runtime.resume();
  const std::size_t blank_count = finish_stream();
  EXPECT_GE(blank_count, 2);
  EXPECT_LE(blank_count, 5);  // Of 110 ms, and of a service time before and after.
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(HedgingTest, HedgedFrameThatExpiresInAStalledStandbyIsNotDispatched) {
  relays[1].runtime.pause();
  relays[0].runtime.pause();
  network.run_for(250ms);
  relays[1].runtime.resume();
  network.run_for(60ms);
  relays[0].runtime.resume();
  EXPECT_GT(finish_stream(), 0);
  EXPECT_GT(count_hedges("verified"), 0);
  EXPECT_EQ(subscriber.count_blank_frames(publisher), subscriber.count_black_frames()) << "a frame is late";
}

TEST_P(HedgingTest, MoveDispatchesNoHedgedFrameAgain) {
  relays[0].runtime.lose_host();
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
  EXPECT_LE(relays[0].backend.submitted_count + relays[1].backend.submitted_count,
            publisher.publish_times.size() + 2);
}

TEST_P(HedgingTest, ForceBlackOnTheStandbyCoversHedgedFrames) {
  relays[0].runtime.pause();
  network.run_for(150ms);
  ASSERT_GT(count_hedges("verified"), 0);
  relays[1].backend.overrides->set_entries({.black_creators = {CreatorId{1}}});
  const std::size_t first_forced_index = publisher.publish_times.size();
  network.run_for(1s);
  ASSERT_GT(subscriber.frames.size(), first_forced_index);
  for (std::size_t index = first_forced_index; index < subscriber.frames.size(); ++index) {
    EXPECT_TRUE(subscriber.frames[index].black_reason) << "frame " << index;
  }
}

TEST_P(HedgingTest, StandbyWithoutALeaseEmitsNoHedgedFrame) {
  // Otherwise the leader assigns a standby that has one.
  for (std::size_t index = 1; index < relays.size(); ++index) {
    relays[index].backend.has_lease = false;
  }
  stall_relay(0, 190ms);
  EXPECT_GT(finish_stream(), 0);
  EXPECT_EQ(count_hedges("verified"), 0);
  EXPECT_GT(count_hedges("refused"), 0);
}

TEST_P(HedgingTest, StandbyThatIsReplacedDuringAStallNamesItsSuccessor) {
  relays[1].backend.has_lease = false;
  stall_relay(0, 190ms);
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_GT(relays[2].backend.submitted_count, 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(HedgingTest, StallAfterAStallOfBothRelaysCostsNoFrame) {
  relays[1].runtime.pause();
  stall_relay(0, 250ms);
  relays[1].runtime.resume();
  network.run_for(2s);
  const std::size_t blank_count = subscriber.count_blank_frames(publisher);
  ASSERT_GT(blank_count, 0);
  stall_relay(0, 250ms);
  EXPECT_EQ(finish_stream(), blank_count);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(HedgingTest, StandbyAcceptsHedgesDuringTheBacklogOfItsOwnStall) {
  stall_relay(1, 100ms);
  relays[1].backend.has_idle_capacity = false;
  stall_relay(0, 130ms);
  EXPECT_GT(count_hedges("verified"), 0);
  EXPECT_EQ(count_hedges("refused"), 0);
}

TEST_P(HedgingTest, StandbyWithoutIdleCapacityRefusesAndTheStreamLeavesASilentRelayAtOnce) {
  relays[1].backend.has_idle_capacity = false;
  relays[0].runtime.pause();
  network.run_for(300ms);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
  EXPECT_EQ(count_hedges("verified"), 0);
  EXPECT_LE(finish_stream(), 5);
}

TEST_P(HedgingTest, SubscriberThatDoesNotMergeGetsNoHedgedFrameAndAnEarlyMove) {
  const RecordingConnection& watch = subscribe_plainly(1, true);
  const RecordingConnection& receiver = subscribe_plainly(1, false);
  relays[0].runtime.pause();
  network.run_for(150ms);
  EXPECT_GT(count_hedges("verified"), 0);
  EXPECT_EQ(count_messages(receiver, MessageType::kOutputFrame), 0);
  network.run_for(150ms);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
  EXPECT_GT(count_messages(receiver, MessageType::kOutputFrame), 0);
  EXPECT_EQ(count_messages(watch, MessageType::kOutputFrame), 0);
}

TEST_P(HedgingTest, HedgesBackOffWhileThePoolIsSlow) {
  for (const Duration service_time : {100ms, 300ms}) {
    const double previous_count = count_all_hedges();
    for (RelayHost& relay : relays) {
      relay.backend.get_service_time = [=](SequenceNumber) { return service_time; };
    }
    network.run_for(20s);
    EXPECT_LE(count_all_hedges() - previous_count, 20) << service_time / 1ms << " ms";
  }
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(HedgingTest, StandbyEnforcesTheBudget) {
  RecordingConnection& link = connect_to_standby(peer, publisher.publisher->get_placement());
  for (std::uint64_t sequence = 100; sequence < 400; ++sequence) {
    network.run_for(kFramePeriod);
    send_header(*link.connection, MessageType::kHedgedFrame,
                HedgedFrameHeader{SequenceNumber{sequence}, 0, Epoch{1}}, create_test_input(sequence));
  }
  // The burst of 90 frames, and an eighth of 10 s.
  EXPECT_NEAR(relays[1].backend.submitted_count, 90 + 37, 3);
}

TEST_P(HedgingTest, HedgedFrameWithoutATokenIsMalformed) {
  RecordingConnection& link = peer.connect(relays[1].address, Role::kRelay);
  send_header(*link.connection, MessageType::kHedgedFrame,
              HedgedFrameHeader{SequenceNumber{100}, 0, Epoch{1}}, create_test_input(100));
  network.run_for(100ms);
  ASSERT_EQ(count_messages(link, MessageType::kError), 1);
  EXPECT_EQ(parse_error(link.messages.back()).code(), wire::MALFORMED);
  EXPECT_EQ(relays[1].backend.submitted_count, 0);
}

TEST_P(HedgingTest, OnlyAGatewayMayHedgeAThumbnail) {
  RecordingPeer gateway{network.add_node("gateway", Role::kGateway)};
  for (RecordingPeer* source : {&peer, &gateway}) {
    RecordingConnection& link = connect_to_standby(*source, publisher.publisher->get_placement());
    send_header(*link.connection, MessageType::kHedgedFrame,
                HedgedFrameHeader{SequenceNumber{100}, 0, Epoch{1}},
                Buffer::copy_from(to_bytes("THM1 with embeddings")));
    network.run_for(100ms);
    EXPECT_EQ(count_all_hedges(), source == &gateway ? 1 : 0);
    ASSERT_EQ(link.messages.back().type,
              source == &gateway ? MessageType::kHedgeResult : MessageType::kError);
    if (source == &peer) {
      EXPECT_EQ(parse_error(link.messages.back()).code(), wire::UNAUTHORIZED);
    }
  }
}

TEST_P(HedgingTest, StreamOfThumbnailsNeedsNoIdleCapacityAndMayHaveNoOtherFrame) {
  relays[1].backend.has_idle_capacity = false;
  wire::AdmitRequest request;
  request.set_creator_id(2);
  request.set_frames_per_second(30);
  request.set_bytes_per_second(1e7);
  request.set_has_thumbnails(true);
  const wire::Placement placement = cluster.leader.admit_stream(request);
  ASSERT_EQ(placement.standby().address(), relays[1].address);
  network.run_for(100ms);
  RecordingConnection& link = connect_to_standby(peer, placement);
  send_header(*link.connection, MessageType::kHedgedFrame, HedgedFrameHeader{{}, 0, Epoch{1}},
              create_test_input(0));
  network.run_for(1s);
  EXPECT_EQ(count_hedges("refused"), 0);
  EXPECT_EQ(count_hedges("black"), 1);
  EXPECT_EQ(relays[1].backend.submitted_count, 0);
}

TEST_P(HedgingTest, HedgedPictureReachesNoWatchUnlessItIsVerified) {
  cluster.options.verifier = VerifierKind::kRegions;
  cluster.start_relay(relays[1]);
  wire::AdmitRequest request;
  request.set_creator_id(2);
  request.set_frames_per_second(30);
  request.set_bytes_per_second(1e7);
  network.run_for(1s);
  const wire::Placement placement = cluster.leader.admit_stream(request);
  ASSERT_EQ(placement.standby().address(), relays[1].address);
  network.run_for(100ms);
  const TestSubscriber viewer{cluster, {CreatorId{2}, SequenceNumber{}, placement}};
  RecordingConnection& link = connect_to_standby(peer, placement);
  network.run_for(100ms);
  // The fake workers cannot process a picture.
  const Buffer picture =
      create_picture({.size = {320, 180}}, [](const MutablePictureView& view) { fill_picture(view, kGray); });
  send_header(*link.connection, MessageType::kHedgedFrame, HedgedFrameHeader{{}, 0, Epoch{1}}, picture);
  network.run_for(1s);
  EXPECT_EQ(relays[1].backend.submitted_count, 1);
  EXPECT_EQ(count_hedges("black"), 1);
  EXPECT_THAT(viewer.frames, IsEmpty());
}

TEST_P(HedgingTest, AuditLogHasARecordOfEachHedgedFrame) {
  stall_relay(0, 255ms);
  EXPECT_EQ(finish_stream(), 0);
  const auto hedged_count = std::ranges::count_if(audit_sink.records, &audit::Record::is_hedged);
  EXPECT_GT(hedged_count, 0);
  EXPECT_EQ(hedged_count, count_hedges("verified"));
  EXPECT_EQ(audit_sink.records.size() - hedged_count, publisher.publish_times.size());
}

}  // namespace
}  // namespace privacy_relay::relay
