#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/client.pb.h"
#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The parameter is the seed, which also shifts the fault against frames and acknowledgments. With seeds 10 to
// 19, the publisher does not hedge. From seed 20 on, it uses substreams.
class FailoverTest : public testing::TestWithParam<int> {
 protected:
  FailoverTest() { network.run_for(1s + GetParam() * 11ms); }

  // Ends the stream, checks that each published frame had one output, and returns the blank count.
  std::size_t finish_stream(Duration remaining_time = 2s) {
    network.run_for(remaining_time);
    publisher.finish();
    return wait_for_end();
  }

  std::size_t wait_for_end() {
    EXPECT_TRUE(network.run_until([&] { return publisher.is_finished && subscriber.is_finished; }));
    EXPECT_EQ(publisher.error.value_or(wire::Error{}).description(), "");
    EXPECT_EQ(subscriber.error.value_or(wire::Error{}).description(), "");
    EXPECT_EQ(subscriber.frames.size(), publisher.publish_times.size());
    return subscriber.count_blank_frames(publisher);
  }

  void drain_and_stop(RelayHost& node) {
    bool is_drained = false;
    node.relay->start_drain([&] { is_drained = true; });
    EXPECT_FALSE(node.relay->is_ready());
    EXPECT_TRUE(network.run_until([&] { return is_drained; }, 1s));
    node.runtime.kill();
  }

  RelayCluster cluster{static_cast<std::uint64_t>(GetParam())};
  SimulatedNetwork& network = cluster.network;
  std::deque<RelayHost>& relays = cluster.relays;
  bool is_hedging = cluster.is_hedging = GetParam() / 10 != 1;
  bool uses_substreams = cluster.uses_substreams = GetParam() >= 20;
  TestPublisher publisher{cluster};
  TestSubscriber subscriber{cluster, publisher};
};

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Range(0, 25));

TEST_P(FailoverTest, WithoutFaultsNothingMovesAndTheStreamIsReleased) {
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
  EXPECT_EQ(relays[1].backend.submitted_count, 0);
  network.run_for(200ms);
  EXPECT_EQ(cluster.leader.get_stream_count(), 0);
  EXPECT_EQ(relays[0].backend.open_route_count + relays[1].backend.open_route_count, 0);
}

TEST_P(FailoverTest, CrashBlanksNothingAndNeedsNoController) {
  cluster.leader.is_answering_clients = false;
  relays[0].runtime.kill();
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
}

TEST_P(FailoverTest, SuccessiveCrashesUseTheReplacedStandbys) {
  for (int index = 0; index < 3; ++index) {
    relays[index].runtime.kill();
    network.run_for(300ms);
  }
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1", "relay-2:1", "relay-3:1"));
}

TEST_P(FailoverTest, PausedRelayCostsFewFramesAndCannotDuplicateAfterResuming) {
  relays[0].runtime.pause();
  network.run_for(3s);
  relays[0].runtime.resume();
  EXPECT_LE(finish_stream(), is_hedging ? 0 : 5);
  for (const OutputFrame& frame : subscriber.frames) {
    EXPECT_EQ(frame.dimensions, publisher.dimensions);
  }
}

TEST_P(FailoverTest, LostHostCostsFewFrames) {
  relays[0].runtime.lose_host();
  EXPECT_LE(finish_stream(), is_hedging ? 0 : 5);
}

TEST_P(FailoverTest, DrainBlanksNothingAndDispatchesNoFrameTwice) {
  relays[0].backend.get_service_time = [](SequenceNumber) { return 100ms; };
  drain_and_stop(relays[0]);
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_EQ(relays[0].backend.submitted_count + relays[1].backend.submitted_count,
            publisher.publish_times.size());
}

TEST_P(FailoverTest, TwoDrainsWithinOneServiceTimeBlankNothing) {
  for (const std::size_t index : {0, 1}) {
    relays[index].backend.get_service_time = [](SequenceNumber) { return 120ms; };
  }
  network.run_for(500ms);
  std::array<bool, 2> is_drained{};
  for (const std::size_t index : {0, 1}) {
    relays[index].relay->start_drain([&, index] { is_drained.at(index) = true; });
    network.run_for(40ms);
  }
  for (Duration time{}; time < 1s; time += 1ms) {
    network.run_for(1ms);
    for (const std::size_t index : {0, 1}) {
      if (std::exchange(is_drained.at(index), false)) {
        relays[index].runtime.kill();
      }
    }
  }
  EXPECT_FALSE(relays[0].runtime.is_running() || relays[1].runtime.is_running());
  EXPECT_EQ(finish_stream(), 0);
}

TEST_P(FailoverTest, MoveAndReturnWithinOneServiceTimeBlankNothing) {
  for (const std::size_t index : {0, 1}) {
    relays[index].backend.get_service_time = [](SequenceNumber) { return 120ms; };
  }
  network.run_for(500ms);
  for (const std::size_t index : {0, 1}) {
    cluster.leader.request_hand_over(relays[index].address);
    network.run_for(40ms);
  }
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_EQ(publisher.moves.size(), 2);
}

TEST_P(FailoverTest, SubscriberFollowsAMoveToAStandbyThatTheLeaderHasJustReplaced) {
  // The subscriber learns the new placement from the primary, and the publisher does not.
  network.set_send_interceptor([&](const auto& sender, const auto& receiver, Message& message) {
    if (&sender == &relays[1].runtime && message.type == MessageType::kRelayLoad) {
      message.body = serialize_proto(wire::RelayLoad());
    }
    return !(&sender == &relays[1].runtime && message.type == MessageType::kStreamStatus) &&
           !(&receiver == &relays[1].runtime && message.type == MessageType::kReleaseStream) &&
           !(&sender == &relays[0].runtime && message.type == MessageType::kPublishUpdate);
  });
  network.run_for(250ms);
  network.partition(relays[0].runtime, publisher.runtime);
  network.run_for(2s);
  network.set_send_interceptor({});
  ASSERT_EQ(publisher.moves.size(), 1);
  EXPECT_GE(subscriber.frames.size() + 2, publisher.publish_times.size());
}

TEST_P(FailoverTest, RollingRestartBlanksNothing) {
  for (int index = 0; index < 8; ++index) {
    drain_and_stop(relays[index % 4]);
    cluster.start_relay(relays[index % 4]);
    network.run_for(200ms);
  }
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_GE(publisher.moves.size(), 4);
}

TEST_P(FailoverTest, IsolatedRelayHandsOverUnfinishedFrames) {
  relays[0].backend.has_late_canaries = true;
  network.run_for(60ms);
  relays[0].backend.get_service_time = [](SequenceNumber) { return 1h; };
  network.run_for(60ms);
  relays[0].backend.is_isolated = true;
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
}

TEST_P(FailoverTest, RedirectIsNotFollowedToRelaysThatAreNotReady) {
  for (RelayHost& node : relays) {
    node.backend.is_isolated = true;
  }
  network.run_for(3s);
  EXPECT_THAT(publisher.moves, IsEmpty());
  EXPECT_EQ(finish_stream(), 0);
}

TEST_P(FailoverTest, BothRelaysKilled) {
  relays[0].runtime.kill();
  relays[1].runtime.kill();
  EXPECT_LE(finish_stream(), 5);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-2:1"));
}

TEST_P(FailoverTest, BothRelaysKilledJustBeforeTheEnd) {
  relays[0].runtime.kill();
  relays[1].runtime.kill();
  EXPECT_LE(finish_stream(0ms), 5);
}

TEST_P(FailoverTest, SubscriberFollowsAPublisherThatAloneLostThePrimary) {
  network.partition(publisher.runtime, relays[0].runtime);
  EXPECT_LE(finish_stream(), 5);
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
}

TEST_P(FailoverTest, UplinkStallAbandonsTheMove) {
  for (RelayHost& node : relays) {
    network.partition(publisher.runtime, node.runtime);
  }
  network.run_for(3s);
  network.heal_all();
  finish_stream();
  EXPECT_EQ(subscriber.count_black_frames(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(FailoverTest, PauseInPublishingIsNotMistakenForSilence) {
  publisher.is_paused = true;
  network.run_for(15s);
  publisher.publish_frames(90);
  publisher.is_paused = false;
  EXPECT_EQ(finish_stream(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(FailoverTest, StreamSurvivesWhileItsPublisherReachesOnlyTheController) {
  for (RelayHost& node : relays) {
    network.partition(publisher.runtime, node.runtime);
  }
  network.run_for(30s);
  network.heal_all();
  EXPECT_GE(finish_stream(5s), 30 * 29);
  EXPECT_FALSE(subscriber.frames.back().black_reason);
}

TEST_P(FailoverTest, RepeatedStallsOfAllRelaysCauseFewHandshakes) {
  const std::uint64_t connect_count = publisher.runtime.get_connect_count();
  for (int round = 0; round < 40; ++round) {
    std::for_each(relays.begin(), relays.end(), [](RelayHost& node) { node.runtime.pause(); });
    network.run_for(400ms);
    std::for_each(relays.begin(), relays.end(), [](RelayHost& node) { node.runtime.resume(); });
    network.run_for(20ms);
  }
  finish_stream();
  EXPECT_LE(publisher.runtime.get_connect_count() - connect_count, 15);
}

TEST_P(FailoverTest, MovesAndTheEndUseTheStandbyConnection) {
  for (int index = 0; index < 2; ++index) {
    network.run_for(3s);
    const std::uint64_t connect_count = publisher.runtime.get_connect_count();
    network.run_for(25s);  // Longer than a relay keeps an idle connection.
    relays[index].runtime.kill();
    network.run_for(200ms);
    EXPECT_EQ(publisher.runtime.get_connect_count(), connect_count);
    EXPECT_EQ(publisher.moves.size(), index + 1);
  }
  network.run_for(3s);
  const std::uint64_t connect_count = publisher.runtime.get_connect_count();
  EXPECT_EQ(finish_stream(0s), 0);
  EXPECT_EQ(publisher.runtime.get_connect_count(), connect_count);
}

TEST_P(FailoverTest, CrashBlanksNothingForAPublisherWithAn80MillisecondRoundTrip) {
  publisher.runtime.set_extra_latency(40ms);
  network.run_for(3s);
  relays[0].runtime.kill();
  EXPECT_EQ(finish_stream(), 0);
}

TEST_P(FailoverTest, PublisherKeepsItsStandbyConnectionWithALongRoundTripAndStalls) {
  publisher.runtime.set_extra_latency(125ms);
  network.run_for(4s);
  const std::uint64_t connect_count = publisher.runtime.get_connect_count();
  network.partition(publisher.runtime, relays[0].runtime);
  network.partition(publisher.runtime, relays[1].runtime);
  network.run_for(400ms);
  network.heal_all();
  network.run_for(1500ms);
  const std::uint64_t stall_connect_count = publisher.runtime.get_connect_count();
  EXPECT_LE(stall_connect_count, connect_count + 1);
  relays[0].runtime.kill();
  network.run_for(200ms);
  EXPECT_EQ(publisher.runtime.get_connect_count(), stall_connect_count);
  finish_stream();
  EXPECT_LE(subscriber.count_black_frames(), 9);
}

TEST_P(FailoverTest, CrashWithAPausedStandbyContinuesOnAThirdRelay) {
  network.run_for(3s);
  relays[1].runtime.pause();
  relays[0].runtime.kill();
  network.run_for(3s);
  relays[1].runtime.resume();
  finish_stream();
  EXPECT_FALSE(subscriber.frames.back().black_reason);
}

TEST_P(FailoverTest, HalfOpenStandbyConnectionIsReplacedDuringTheMove) {
  network.run_for(3s);
  relays[0].backend.is_isolated = true;
  // The first message to the standby is the probe's Ping on the standby connection.
  bool is_dropped = false;
  network.set_send_interceptor(
      [&](const SimulatedRuntime& sender, const SimulatedRuntime& receiver, Message&) {
        return &sender != &publisher.runtime || &receiver != &relays[1].runtime ||
               std::exchange(is_dropped, true);
      });
  EXPECT_EQ(finish_stream(), 0);
  network.set_send_interceptor({});
  EXPECT_THAT(publisher.moves, ElementsAre("relay-1:1"));
}

TEST_P(FailoverTest, ShortUplinkStallAbandonsAMoveOnTheStandbyConnection) {
  network.run_for(3s);
  network.partition(publisher.runtime, relays[0].runtime);
  network.partition(publisher.runtime, relays[1].runtime);
  network.run_for(420ms);
  network.heal(publisher.runtime, relays[1].runtime);
  network.run_for(5ms);  // The Ping to the primary is behind the queued frames.
  network.heal_all();
  finish_stream();
  EXPECT_EQ(subscriber.count_black_frames(), 0);
  EXPECT_THAT(publisher.moves, IsEmpty());
}

TEST_P(FailoverTest, ConnectionResetsBlankNothing) {
  publisher.runtime.reset_connections();
  network.run_for(500ms);
  subscriber.runtime.reset_connections();
  EXPECT_EQ(finish_stream(), 0);
}

TEST_P(FailoverTest, CrashJustAfterTheLastFrame) {
  publisher.publish_frames(1);
  publisher.finish();
  network.run_for(GetParam() * 2ms);
  relays[0].runtime.kill();
  EXPECT_LE(wait_for_end(), 1);
}

TEST_P(FailoverTest, StandbyReportsTheEndToASubscriberThatLostThePrimary) {
  network.partition(subscriber.runtime, relays[0].runtime);
  publisher.publish_frames(3);
  publisher.finish();
  EXPECT_GE(wait_for_end(), 3);
}

TEST_P(FailoverTest, LeaderReportsTheEndToASubscriberThatLostEveryRelay) {
  for (RelayHost& node : relays) {
    network.partition(subscriber.runtime, node.runtime);
  }
  publisher.publish_frames(3);
  publisher.finish();
  EXPECT_GE(wait_for_end(), 3);
}

TEST_P(FailoverTest, RandomFaultsNeverLoseOrRepeatAnOutput) {
  std::mt19937_64 random(GetParam());
  for (int round = 0; round < 40; ++round) {
    RelayHost& node = relays[random() % relays.size()];
    const auto draw_duration = [&] { return std::chrono::milliseconds(random() % 700); };
    switch (random() % 5) {
      case 0:
        node.runtime.kill();
        network.run_for(draw_duration());
        cluster.start_relay(node);
        break;
      case 1:
        node.runtime.pause();
        network.run_for(draw_duration());
        node.runtime.resume();
        break;
      case 2:
        network.partition(node.runtime, random() % 2 == 0 ? publisher.runtime : subscriber.runtime);
        network.run_for(draw_duration());
        network.heal_all();
        break;
      case 3:
        node.backend.is_isolated = true;
        network.run_for(draw_duration());
        node.backend.is_isolated = false;
        break;
      default:
        node.runtime.reset_connections();
    }
    network.run_for(draw_duration() / 4);
  }
  network.run_for(3s);
  const std::size_t earlier_blank_count = subscriber.count_blank_frames(publisher);
  EXPECT_EQ(finish_stream(), earlier_blank_count);
}

}  // namespace
}  // namespace privacy_relay::relay
