// The other relay of a stream's placement holds the stream, however the publisher has left it.
#include "app/bench/metric_samples.h"
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class StandbyTest : public ClientFixture {
 protected:
  StandbyTest() : ClientFixture(4) {}

  void SetUp() override {
    ClientFixture::SetUp();
    start_publisher();
    ASSERT_TRUE(network.run_until([&] { return publisher_events.is_open; }));
    start_subscription();
    publish_frames(150);
    first_relay.index = parse_node_index(publisher->get_placement().primary().node_name());
    second_relay.index = parse_node_index(publisher->get_placement().standby().node_name());
  }

  void pause_first_relay() {
    cluster.get_node(first_relay).runtime->pause();
    publish_frames(15);
    cluster.get_node(first_relay).runtime->resume();
    ASSERT_EQ(publisher_events.move_count, 1);
  }

  void kill_controllers() {
    for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
      cluster.kill_node({NodeKind::kController, index});
    }
  }

  void kill_followers() {
    const NodeId leader = find_leader();
    for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
      if (index != leader.index) {
        cluster.kill_node({NodeKind::kController, index});
      }
    }
    network.run_for(500ms);
  }

  [[nodiscard]] std::size_t count_black_frames() const {
    return subscriber_events.frame_count - subscriber_events.verified_count;
  }

  void expect_failover_from(NodeId relay) {
    const std::size_t verified_count = subscriber_events.verified_count;
    cluster.kill_node(relay);
    publish_frames(90);
    EXPECT_GE(subscriber_events.verified_count - verified_count, 85);
  }

  NodeId first_relay{NodeKind::kRelay};
  NodeId second_relay{NodeKind::kRelay};
};

TEST_F(StandbyTest, RelayThatLearnsOfTheMoveBeforeTheResetHoldsTheStream) {
  network.partition_one_way(publisher_host, *cluster.get_node(first_relay).runtime);
  publisher_host.reset_connections();
  publish_frames(15);
  ASSERT_EQ(publisher_events.move_count, 1);
  network.heal_all();
  publish_frames(900);
  for (const bench::MetricSample& sample : bench::parse_metric_samples(cluster.get_metrics().serialize())) {
    EXPECT_FALSE(sample.name == "abandoned_streams_total" && sample.value > 0);
  }
  expect_failover_from(second_relay);
}

// Hedges would cover the pause without a move.
class PlainStandbyTest : public StandbyTest {
 protected:
  PlainStandbyTest() { is_hedging = false; }
};

TEST_F(PlainStandbyTest, StreamReturnsToItsFirstRelayWithoutControllers) {
  kill_controllers();
  pause_first_relay();
  publish_frames(600);
  expect_failover_from(second_relay);
}

TEST_F(StandbyTest, StandbyIsNotReplacedByARelayThatCannotLoadTheFace) {
  kill_followers();
  cluster.get_node(second_relay).runtime->pause();
  publish_frames(60);
  cluster.get_node(second_relay).runtime->resume();
  publish_frames(240);
  expect_failover_from(first_relay);
}

TEST_F(StandbyTest, DrainingRelayKeepsAStreamThatNoOtherCanServe) {
  kill_followers();
  cluster.kill_node(second_relay);
  publish_frames(30);
  cluster.drain_node(first_relay);
  publish_frames(120);
  EXPECT_EQ(publisher_events.move_count, 0);
  EXPECT_EQ(count_black_frames(), 0);
}

TEST_F(StandbyTest, StreamLeavesARelayWithoutItsFaceOnceAnEarlierRelayRecovers) {
  kill_followers();
  // It still reaches the other relays, whose leases may depend on it.
  partition_from(*cluster.get_node(second_relay).runtime, NodeKind::kController);
  network.partition(*cluster.get_node(second_relay).runtime, publisher_host);
  cluster.kill_node(first_relay);
  publish_frames(120);
  EXPECT_GT(count_black_frames(), 60);
  network.heal_all();
  publish_frames(150);
  const std::size_t verified_count = subscriber_events.verified_count;
  publish_frames(30);
  EXPECT_GE(subscriber_events.verified_count - verified_count, 29);
}

TEST_F(StandbyTest, NewStreamWaitsUntilARelayCanLoadItsFace) {
  finish_stream();
  kill_followers();
  publisher_events = {};
  start_publisher();
  network.run_for(3s);
  EXPECT_FALSE(publisher_events.is_open);
  cluster.restart_node({NodeKind::kController, (find_leader().index + 1) % 3});
  EXPECT_TRUE(network.run_until([&] { return publisher_events.is_open; }, 5s));
}

}  // namespace
}  // namespace privacy_relay::simulation
