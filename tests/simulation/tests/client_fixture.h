// One publisher and one subscriber of the C++ library on a simulated cluster.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "client/stream/publisher.h"
#include "client/stream/subscriber.h"
#include "content/frame/frame.h"
#include "simulation/simulated_cluster.h"
#include "simulation/succession_checker.h"

namespace privacy_relay::simulation {

class ClientFixture : public testing::Test {
 protected:
  // `result` is the description of the final error, and empty after a normal end.
  struct PublisherEvents : PublisherHandler {
    void on_admitted(const wire::Placement& /*placement*/) override { is_admitted = true; }
    void on_opened() override { is_open = true; }
    void on_moved(const wire::RelayEndpoint& /*relay*/, Epoch /*epoch*/) override { ++move_count; }
    void on_finished(const std::optional<wire::Error>& error) override {
      result = error.value_or(wire::Error{}).description();
    }
    bool is_admitted = false;
    bool is_open = false;
    std::size_t move_count = 0;
    std::optional<std::string> result;
  };

  struct SubscriberEvents : SubscriptionHandler {
    void on_locate_retry(const wire::Error& /*cause*/) override { ++retry_count; }
    void on_frame(const OutputFrame& frame) override {
      ++frame_count;
      verified_count += frame.black_reason ? 0 : 1;
    }
    void on_protocol_violation(const OutputFrame& /*frame*/, SequenceNumber /*expected*/) override {
      ADD_FAILURE() << "protocol violation";
    }
    void on_finished(const std::optional<wire::Error>& error) override {
      result = error.value_or(wire::Error{}).description();
    }
    std::size_t retry_count = 0;
    std::size_t frame_count = 0;
    std::size_t verified_count = 0;
    std::optional<std::string> result;
  };

  explicit ClientFixture(std::uint32_t relay_count = 2, std::uint64_t seed = 1)
      : scenario(load_smoke_scenario(relay_count)), network(seed) {}

  static bench::Scenario load_smoke_scenario(std::uint32_t relay_count) {
    bench::Scenario smoke = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
    smoke.relay_count = relay_count;
    return smoke;
  }

  static std::string get_token(CreatorId /*creator*/) { return "token"; }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(cluster.start_data_plane());
  }

  void TearDown() override { EXPECT_EQ(violations.format_violations(), ""); }

  void start_publisher() {
    publisher = std::make_unique<Publisher>(publisher_host, publisher_session,
                                            PublisherOptions{.creator = CreatorId{1},
                                                             .bytes_per_second = 1e5,
                                                             .get_token = get_token,
                                                             .is_hedging = is_hedging},
                                            publisher_events);
  }

  void start_subscription() {
    subscription = subscriber.subscribe({.creator = CreatorId{1}, .first_sequence = SequenceNumber{}},
                                        subscriber_events);
  }

  void publish_frames(std::size_t frame_count) {
    for (std::size_t index = 0; index < frame_count; ++index) {
      publisher->publish_frame(encode_frame({1, 1}, to_bytes(std::string(kTileBytes, 'a'))));
      ++published_count;
      network.run_for(33ms);
    }
  }

  void partition_from(const SimulatedRuntime& host, NodeKind kind) {
    for (const SimulatedNode& node : cluster.get_nodes(kind)) {
      network.partition(host, *node.runtime);
    }
  }

  [[nodiscard]] SimulatedRuntime& get_relay_host(const wire::RelayEndpoint& relay) const {
    return *std::ranges::find(cluster.get_nodes(NodeKind::kRelay), relay.address(), &SimulatedNode::address)
                ->runtime;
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

  // Resumes the subscriber if it is paused.
  void expect_every_frame() {
    subscriber_host.resume();
    EXPECT_TRUE(network.run_until([&] { return subscriber_events.result.has_value(); }, 70s));
    EXPECT_EQ(subscriber_events.result, "");
    EXPECT_EQ(subscriber_events.frame_count, published_count);
  }

  bench::Scenario scenario;
  SimulatedNetwork network;
  SimulatedCluster cluster{network, scenario};
  ViolationLog violations;
  SuccessionChecker succession_checker{cluster, violations};
  SimulatedRuntime& publisher_host = cluster.add_host("publisher", Role::kClient);
  SimulatedRuntime& subscriber_host = cluster.add_host("subscriber", Role::kClient);
  ControllerSession publisher_session{publisher_host, cluster.get_config().get_controller_addresses(), 0};
  ControllerSession subscriber_session{subscriber_host, cluster.get_config().get_controller_addresses()};
  PublisherEvents publisher_events;
  SubscriberEvents subscriber_events;
  std::size_t published_count = 0;
  bool is_hedging = true;
  std::unique_ptr<Publisher> publisher;
  Subscriber subscriber{subscriber_host, subscriber_session, get_token};
  std::unique_ptr<Subscription> subscription;
};

}  // namespace privacy_relay::simulation
