#include "support/simulated_network.h"

#include <gmock/gmock.h>

#include "support/recording_peer.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;

constexpr const char* kAddress = "relay:1";

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    server_peer.listen(kAddress);
    network.run_for(1ms);
  }

  RecordingConnection& get_server() { return server_peer.get_connections().at(0); }
  void send_indices(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      send_header(*client.connection, MessageType::kPing, index);
    }
  }
  void expect_ordered_prefix() {
    std::uint64_t expected_index = 0;
    for (const std::uint64_t index : get_server().get_headers<std::uint64_t>(MessageType::kPing)) {
      EXPECT_EQ(index, expected_index++);
    }
  }

  SimulatedNetwork network;
  SimulatedRuntime& client_node = network.add_node("client", Role::kClient);
  SimulatedRuntime& server_node = network.add_node("relay", Role::kRelay, 5s);
  RecordingPeer client_peer{client_node};
  RecordingPeer server_peer{server_node};
  RecordingConnection& client = client_peer.connect(kAddress, Role::kRelay);
};

TEST_F(SimulatedNetworkTest, DeliversQueuedMessagesInOrderBeforeClosing) {
  EXPECT_TRUE(client.is_connected);
  send_indices(100);
  client.connection.reset();
  network.run_for(1ms);
  EXPECT_EQ(get_server().messages.size(), 100);
  expect_ordered_prefix();
  EXPECT_TRUE(get_server().close_reason);
}

TEST_F(SimulatedNetworkTest, MessagesReadTogetherShareTheNewestArrivalTime) {
  server_node.pause();
  send_indices(1);
  network.run_for(1s);
  const TimePoint send_time = server_node.now();
  send_indices(1);
  network.run_for(1s);
  server_node.resume();
  network.run_for(1ms);
  ASSERT_EQ(get_server().messages.size(), 2);
  for (const Message& message : get_server().messages) {
    EXPECT_GE(message.arrival_time, send_time);
    EXPECT_LE(message.arrival_time, send_time + 1ms);
  }
}

TEST_F(SimulatedNetworkTest, RefusesWrongRoleAndUnboundAddress) {
  const RecordingConnection& wrong_role = client_peer.connect(kAddress, Role::kWorker);
  const RecordingConnection& unbound = client_peer.connect("other:1", Role::kRelay);
  network.run_for(1ms);
  EXPECT_THAT(wrong_role.close_reason, Optional(HasSubstr("refused")));
  EXPECT_THAT(unbound.close_reason, Optional(HasSubstr("refused")));
}

TEST_F(SimulatedNetworkTest, AppliesBackpressureWhileReadingIsDisabled) {
  client.connection->set_reading_enabled(false);
  get_server().connection->send(MessageType::kPing, {},
                                Buffer::copy_from(to_bytes(std::string(500'000, 'x'))));
  get_server().connection->request_drain_notification();
  network.run_for(1s);
  EXPECT_GT(get_server().connection->get_queued_bytes(), 200'000);
  EXPECT_EQ(get_server().drain_count, 0);
  client.connection->set_reading_enabled(true);
  network.run_for(1ms);
  EXPECT_EQ(client.messages.size(), 1);
  EXPECT_EQ(get_server().drain_count, 1);
}

TEST_F(SimulatedNetworkTest, RejectsOversizedMessage) {
  client.connection->send(MessageType::kPing, to_bytes(std::string(kMaxUnauthenticatedMessageBytes + 1, 'x')),
                          {});
  network.run_for(1ms);
  EXPECT_TRUE(get_server().messages.empty());
  EXPECT_EQ(client.get_protos<wire::Error>(MessageType::kError).at(0).code(), wire::OVERSIZED);
  EXPECT_TRUE(client.close_reason);
}

TEST_F(SimulatedNetworkTest, KillLosesSuffixAndResets) {
  send_indices(1000);
  client_node.kill();
  network.run_for(1ms);
  EXPECT_LT(get_server().messages.size(), 1000);
  expect_ordered_prefix();
  EXPECT_THAT(get_server().close_reason, Optional(HasSubstr("reset")));
  EXPECT_FALSE(client.close_reason);
}

TEST_F(SimulatedNetworkTest, LostHostIsSilentUntilRestart) {
  server_node.lose_host();
  send_indices(1);
  const RecordingConnection& attempt = client_peer.connect(kAddress, Role::kRelay);
  network.run_for(10s);
  EXPECT_FALSE(client.close_reason);
  EXPECT_THAT(attempt.close_reason, Optional(HasSubstr("timed out")));
  server_node.restart();
  network.run_for(1ms);
  EXPECT_THAT(client.close_reason, Optional(HasSubstr("reset")));
}

TEST_F(SimulatedNetworkTest, ResumedNodeReadsMessagesBeforeDueTimers) {
  std::vector<std::size_t> message_counts;
  const auto timer =
      server_node.create_timer([&] { message_counts.push_back(get_server().messages.size()); });
  timer->arm_at(server_node.now() + 1ms);
  server_node.pause();
  network.run_for(1s);
  send_indices(3);
  network.run_for(1s);
  EXPECT_TRUE(get_server().messages.empty());
  server_node.resume();
  network.run_for(1ms);
  EXPECT_THAT(message_counts, ElementsAre(3));
}

TEST_F(SimulatedNetworkTest, OneWayPartitionHoldsOneDirection) {
  network.partition_one_way(client_node, server_node);
  send_indices(2);
  get_server().connection->send(MessageType::kPing, {}, {});
  network.run_for(1s);
  EXPECT_TRUE(get_server().messages.empty());
  EXPECT_EQ(client.messages.size(), 1);
  network.heal(client_node, server_node);
  EXPECT_TRUE(network.run_until([&] { return get_server().messages.size() == 2; }));
}

TEST_F(SimulatedNetworkTest, TimerUsesNodeClockAndMayDestroyItself) {
  std::vector<TimePoint> expiries;
  std::unique_ptr<Timer> timer;
  timer = server_node.create_timer([&] {
    timer.reset();
    expiries.push_back(network.now());
  });
  const TimePoint start_time = network.now();
  timer->arm_at(server_node.now() + 10ms);
  timer->arm_at(server_node.now() + 30ms);
  network.run_for(1s);
  EXPECT_THAT(expiries, ElementsAre(start_time + 30ms));
  EXPECT_EQ(server_node.now() - network.now(), 5s);
}

}  // namespace
}  // namespace privacy_relay
