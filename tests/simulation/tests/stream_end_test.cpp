// A subscriber that is cut off from every relay before a stream's last frames must still get one output for
// each of them, whatever happens to the controllers.
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class StreamEndTest : public ClientFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClientFixture::SetUp());
    start_publisher();
    network.run_for(1s);
    start_subscription();
    publish_frames(10);
    partition_from(subscriber_host, NodeKind::kRelay);
    // The subscriber asks for the end only after expect_every_frame() has resumed it.
    subscriber_host.pause();
    publish_frames(10);
  }

  void kill_relays() {
    for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
      cluster.kill_node({NodeKind::kRelay, index});
    }
  }
};

TEST_F(StreamEndTest, SurvivesAPublisherThatReachesNoController) {
  partition_from(publisher_host, NodeKind::kController);
  publisher->finish();
  wait_for_publisher(100ms);
  network.run_for(10s);
  expect_every_frame();
}

TEST_F(StreamEndTest, SurvivesWhenNeitherRelaysNorThePublisherReachAControllerAtFirst) {
  partition_from(publisher_host, NodeKind::kController);
  for (const SimulatedNode& relay : cluster.get_nodes(NodeKind::kRelay)) {
    partition_from(*relay.runtime, NodeKind::kController);
  }
  publisher->finish();
  network.run_for(100ms);
  for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
    cluster.lose_host({NodeKind::kRelay, index});
  }
  network.run_for(5s);
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    cluster.restart_node({NodeKind::kController, index});
    network.heal(publisher_host, *cluster.get_node({NodeKind::kController, index}).runtime);
  }
  // No relay has confirmed the end, so the publisher gives up and reports it to the leader.
  EXPECT_TRUE(network.run_until([&] { return publisher_events.result.has_value(); }, 70s));
  EXPECT_NE(publisher_events.result, "");
  network.run_for(6s);
  expect_every_frame();
}

TEST_F(StreamEndTest, SurvivesARollingRestartOfTheControllers) {
  finish_stream();
  network.run_for(6s);
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    cluster.lose_host({NodeKind::kController, index});
    cluster.restart_node({NodeKind::kController, index});
    network.run_for(2s);
  }
  expect_every_frame();
}

TEST_F(StreamEndTest, SurvivesARestartOfAllControllersAtOnce) {
  finish_stream();
  network.run_for(10s);
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    cluster.restart_node({NodeKind::kController, index});
  }
  expect_every_frame();
}

TEST_F(StreamEndTest, SurvivesARestartOfAllControllersAndRelaysAtOnce) {
  finish_stream();
  network.run_for(100ms);
  for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
    cluster.restart_node({NodeKind::kRelay, index});
  }
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    cluster.restart_node({NodeKind::kController, index});
  }
  expect_every_frame();
}

TEST_F(StreamEndTest, IsKnownToALeaderThatMissedIt) {
  const NodeId leader = find_leader();
  cluster.kill_node(leader);
  finish_stream();
  kill_relays();
  cluster.restart_node(leader);
  network.run_for(1s);
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    if (index != leader.index) {
      cluster.kill_node({NodeKind::kController, index});
    }
  }
  expect_every_frame();
}

TEST_F(StreamEndTest, IsConfirmedToAPublisherThatMissedTheRelaysConfirmation) {
  for (const SimulatedNode& relay : cluster.get_nodes(NodeKind::kRelay)) {
    network.partition_one_way(*relay.runtime, publisher_host);
  }
  finish_stream();
  expect_every_frame();
}

TEST_F(StreamEndTest, IsStoredByAFollowerIfTheRelaysAreCutOffFromTheLeader) {
  partition_from(*cluster.get_node(find_leader()).runtime, NodeKind::kRelay);
  partition_from(publisher_host, NodeKind::kController);
  publisher->finish();
  wait_for_publisher(3500ms);
  expect_every_frame();
}

TEST_F(StreamEndTest, IsKnownWithoutALeader) {
  finish_stream();
  cluster.get_store().faults.is_unavailable = true;
  cluster.kill_node(find_leader());
  expect_every_frame();
}

TEST_F(StreamEndTest, IsConfirmedOnlyOnceItIsStoredAlsoAcrossARestartOfEverything) {
  cluster.get_store().faults.is_unavailable = true;
  publisher->finish();
  network.run_for(15s);
  for (const NodeKind kind : {NodeKind::kRelay, NodeKind::kController}) {
    for (std::uint32_t index = 0; index < cluster.get_nodes(kind).size(); ++index) {
      cluster.restart_node({kind, index});
    }
  }
  network.run_for(5s);
  EXPECT_FALSE(publisher_events.result);
  cluster.get_store().faults.is_unavailable = false;
  wait_for_publisher();
  expect_every_frame();
}

TEST_F(StreamEndTest, IsKnownMinutesLater) {
  finish_stream();
  network.run_for(2min);
  expect_every_frame();
}

}  // namespace
}  // namespace privacy_relay::simulation
