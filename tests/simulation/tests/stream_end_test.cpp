// A subscriber that is cut off from every relay before a stream's last frames must still get one output for
// each of them, whatever happens to the controllers.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/publisher.h"
#include "client/subscriber.h"
#include "frame/frame.h"
#include "simulation/simulated_cluster.h"

namespace privacy_relay::simulation {
namespace {

std::string get_token(CreatorId /*creator*/) {
  return "token";
}

class StreamEndTest : public testing::Test {
 protected:
  struct PublisherEvents : PublisherHandler {
    void on_finished(const std::optional<wire::Error>& error) override {
      result = error.value_or(wire::Error{}).description();
    }
    std::optional<std::string> result;
  };

  struct SubscriberEvents : SubscriptionHandler {
    void on_frame(const OutputFrame& /*frame*/) override { ++frame_count; }
    void on_protocol_violation(const OutputFrame& /*frame*/, SequenceNumber /*expected*/) override {
      ADD_FAILURE() << "protocol violation";
    }
    void on_finished(const std::optional<wire::Error>& error) override {
      result = error.value_or(wire::Error{}).description();
    }
    std::size_t frame_count = 0;
    std::optional<std::string> result;
  };

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start_data_plane());
    publisher.emplace(publisher_host, publisher_session,
                      PublisherOptions{.creator = CreatorId{1},
                                       .frames_per_second = 30,
                                       .bytes_per_second = 1e5,
                                       .get_token = get_token},
                      publisher_events);
    network.run_for(1s);
    subscription = subscriber.subscribe({.creator = CreatorId{1}, .first_sequence = SequenceNumber{}},
                                        subscriber_events);
    publish_frames(10);
    partition_from(subscriber_host, NodeKind::kRelay);
    // The subscriber asks for the end only after expect_every_frame() has resumed it.
    subscriber_host.pause();
    publish_frames(10);
  }

  void publish_frames(std::size_t frame_count) {
    for (std::size_t index = 0; index < frame_count; ++index) {
      publisher->publish_frame(encode_frame({1, 1}, to_bytes(std::string(kTileBytes, 'a'))));
      network.run_for(33ms);
    }
  }

  void partition_from(const SimulatedRuntime& host, NodeKind kind) {
    for (const SimulatedNode& node : cluster.get_nodes(kind)) {
      network.partition(host, *node.runtime);
    }
  }

  void kill_relays() {
    for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
      cluster.kill_node({NodeKind::kRelay, index});
    }
  }

  [[nodiscard]] NodeId find_leader() const {
    const auto& nodes = cluster.get_nodes(NodeKind::kController);
    const auto leader = std::find_if(nodes.begin(), nodes.end(), [&](const SimulatedNode& node) {
      return node.controller.get() == cluster.find_leader();
    });
    return {NodeKind::kController, static_cast<std::uint32_t>(leader - nodes.begin())};
  }

  void wait_for_publisher(Duration timeout = 20s) {
    EXPECT_TRUE(network.run_until([&] { return publisher_events.result.has_value(); }, timeout));
    EXPECT_EQ(publisher_events.result, "");
  }

  void finish_stream() {
    publisher->finish();
    wait_for_publisher();
  }

  void expect_every_frame() {
    subscriber_host.resume();
    EXPECT_TRUE(network.run_until([&] { return subscriber_events.result.has_value(); }, 70s));
    EXPECT_EQ(subscriber_events.result, "");
    EXPECT_EQ(subscriber_events.frame_count, 20);
  }

  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
  SimulatedNetwork network;
  SimulatedCluster cluster{network, scenario};
  SimulatedRuntime& publisher_host = cluster.add_host("publisher", Role::kClient);
  SimulatedRuntime& subscriber_host = cluster.add_host("subscriber", Role::kClient);
  ControllerSession publisher_session{publisher_host, cluster.get_config().get_controller_addresses()};
  ControllerSession subscriber_session{subscriber_host, cluster.get_config().get_controller_addresses()};
  PublisherEvents publisher_events;
  SubscriberEvents subscriber_events;
  std::optional<Publisher> publisher;
  Subscriber subscriber{subscriber_host, subscriber_session, get_token};
  std::unique_ptr<Subscription> subscription;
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
  wait_for_publisher();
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

TEST_F(StreamEndTest, IsKnownWithoutALeader) {
  finish_stream();
  cluster.get_store().faults.is_unavailable = true;
  cluster.kill_node(find_leader());
  expect_every_frame();
}

TEST_F(StreamEndTest, IsKnownMinutesLater) {
  finish_stream();
  network.run_for(2min);
  expect_every_frame();
}

}  // namespace
}  // namespace privacy_relay::simulation
