#include "connection_fixture.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;

// The parameter enables coalescing, with which a loop's sockets are edge-triggered.
class ConnectionPollingTest : public ConnectionTest, public testing::WithParamInterface<bool> {
 protected:
  ConnectionPollingTest() {
    for (EventLoop* loop : {&server_loop_, &relay_loop_, &client_loop_}) {
      loop->set_coalescing_interval(GetParam() ? 1us : 0us);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Coalescing, ConnectionPollingTest, testing::Bool());

TEST_P(ConnectionPollingTest, ReportsAResetThatArrivesWithTheLastMessage) {
  const auto ends = open_connection(relay_);
  ends.first->connection->limit_retransmission(1s);
  ends.first->connection->send(MessageType::kPing, {}, {});
  relay_loop_.run_until([] { return false; }, 1ms);
  // The second message misses its deadline, which resets the connection without a TLS close notification.
  ends.first->connection->send(MessageType::kPing, {}, {});
  ends.first->connection->set_delivery_deadline(relay_loop_.now());
  ASSERT_TRUE(relay_loop_.run_until([&] { return ends.first->close_reason.has_value(); }, 5s));

  EXPECT_TRUE(server_loop_.run_until([&] { return ends.second->close_reason.has_value(); }, 5s));
  EXPECT_EQ(ends.second->messages.size(), 1);
}

TEST_P(ConnectionPollingTest, ServesALongBatchOfNodesAndClients) {
  std::vector<std::pair<RecordingConnection*, RecordingConnection*>> connections;
  connections.reserve(60);
  for (int index = 0; index < 60; ++index) {
    connections.push_back(open_connection(index % 2 == 0 ? relay_ : client_));
  }
  for (const auto& [outgoing, accepted] : connections) {
    // Destroys channels in the middle of the batch.
    accepted->respond = [](RecordingConnection& self, const Message&) { self.connection.reset(); };
    outgoing->connection->send(MessageType::kPing, {}, {});
    outgoing->connection.reset();
  }
  relay_loop_.run_until([] { return false; }, 5ms);
  client_loop_.run_until([] { return false; }, 5ms);
  ASSERT_TRUE(wait_until([&] { return server_metrics_.add_gauge("connections", "").Value() == 0; }));
  for (const auto& [outgoing, accepted] : connections) {
    EXPECT_EQ(accepted->messages.size(), 1);
  }
}

TEST_P(ConnectionPollingTest, DeliversMessagesOfEverySizeInOrder) {
  // Before connecting, because with a sanitizer it can take longer than the connection's timeout.
  std::vector<Buffer> payloads;
  for (const std::size_t size :
       {0, 1, 63, 12'500, 16'371, 16'372, 16'373, 16'384, 300'000, 5, 8'388'604, 0}) {
    payloads.push_back(make_random_payload(size, payloads.size()));
  }
  RecordingConnection& outgoing = relay_.connect(address_, Role::kWorker);
  for (const Buffer& payload : payloads) {
    outgoing.connection->send(MessageType::kDispatch, to_bytes("head"), payload);
  }
  ASSERT_TRUE(wait_until([&] {
    return !server_.get_connections().empty() &&
           server_.get_connections()[0].messages.size() == payloads.size();
  }));
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    const Message& message = server_.get_connections()[0].messages[index];
    EXPECT_EQ(message.type, MessageType::kDispatch);
    EXPECT_TRUE(to_string_view(message.body.view()) ==
                "head" + std::string(to_string_view(payloads[index].view())))
        << "message " << index;
  }
}

TEST_P(ConnectionPollingTest, WritesFullPacketsWithoutWaitingForTheIterationToEnd) {
  const auto ends = open_connection(relay_);
  ends.first->connection->send(MessageType::kPing, {}, make_random_payload(230'000, 1));
  EXPECT_TRUE(server_loop_.run_until([&] { return !ends.second->messages.empty(); }, 5s));
}

TEST_P(ConnectionPollingTest, ClientReadsMoreThanTheBudgetOfANodeInOneIteration) {
  constexpr std::size_t kExpectedCount = 20;  // 320 KiB; a node reads 256 KiB.
  const auto ends = open_connection(client_);
  const Buffer payload = make_random_payload(16'384, 1);
  std::size_t max_count = 0;
  // The kernel needs several rounds to enlarge the receive buffer.
  const TimePoint deadline = read_boot_clock() + 10s;
  while (max_count < kExpectedCount && read_boot_clock() < deadline) {
    while (ends.second->connection->get_queued_bytes() < 1'000'000) {
      ends.second->connection->send(MessageType::kPing, {}, payload);
    }
    server_loop_.run_until([] { return false; }, 5ms);
    const auto record_iteration = [&] {
      max_count = std::max(max_count, ends.first->messages.size());
      ends.first->messages.clear();
      return false;
    };
    client_loop_.run_until(record_iteration, 5ms);
  }
  EXPECT_GE(max_count, kExpectedCount);
}

TEST_P(ConnectionPollingTest, ReportsPeerRoles) {
  const auto from_relay = open_connection(relay_);
  EXPECT_EQ(from_relay.first->connection->get_peer_role(), Role::kWorker);
  EXPECT_EQ(from_relay.second->connection->get_peer_role(), Role::kRelay);
  EXPECT_EQ(open_connection(client_).second->connection->get_peer_role(), Role::kClient);
}

TEST_P(ConnectionPollingTest, ResolvesHostNames) {
  RecordingConnection& outgoing =
      relay_.connect("localhost" + address_.substr(address_.find(':')), Role::kWorker);
  EXPECT_TRUE(wait_until([&] { return outgoing.is_connected; }));
}

TEST_P(ConnectionPollingTest, ReportsConnectFailuresThroughTheHandler) {
  RecordingConnection& refused = relay_.connect(reserve_loopback_address(), Role::kWorker);
  RecordingConnection& malformed = relay_.connect("no port", Role::kWorker);
  EXPECT_FALSE(malformed.close_reason);
  ASSERT_TRUE(wait_until([&] { return refused.close_reason && malformed.close_reason; }));
  EXPECT_THAT(*refused.close_reason, HasSubstr("refused"));
  EXPECT_THAT(*malformed.close_reason, HasSubstr("invalid address"));
}

TEST_P(ConnectionPollingTest, AnswersOversizedMessageWithAnError) {
  const auto ends = open_connection(client_);
  ends.first->connection->send(MessageType::kPing, {}, make_random_payload(4 << 20, 1));
  ASSERT_TRUE(wait_until([&] { return ends.first->close_reason && ends.second->close_reason; }));
  EXPECT_TRUE(ends.second->messages.empty());
  EXPECT_EQ(ends.first->get_protos<wire::Error>(MessageType::kError).at(0).code(), wire::OVERSIZED);
}

TEST_P(ConnectionPollingTest, RaisedLimitAppliesToTheNextMessage) {
  const auto ends = open_connection(client_);
  ends.second->respond = [](RecordingConnection& self, const Message&) {
    self.connection->set_max_message_bytes(kMaxMessageBytes);
  };
  ends.first->connection->send(MessageType::kPing, {}, {});
  ends.first->connection->send(MessageType::kPing, {}, make_random_payload(100'000, 1));
  EXPECT_TRUE(wait_until([&] { return ends.second->messages.size() == 2; }));
}

TEST_P(ConnectionPollingTest, DeliversQueuedMessagesAfterDestruction) {
  const auto ends = open_connection(relay_);
  for (int count = 0; count < 8; ++count) {
    ends.first->connection->send(MessageType::kPing, {}, make_random_payload(1 << 20, 1));
    ends.second->connection->send(MessageType::kPing, {}, make_random_payload(1 << 20, 1));
  }
  ends.first->connection.reset();
  ASSERT_TRUE(wait_until([&] { return ends.second->close_reason.has_value(); }));
  EXPECT_EQ(ends.second->messages.size(), 8);
  EXPECT_TRUE(ends.first->messages.empty());
  EXPECT_TRUE(wait_until([&] {
    ends.second->connection.reset();
    return server_metrics_.add_gauge("connections", "").Value() == 0;
  }));
}

TEST_P(ConnectionPollingTest, StopsCallbacksWhenAHandlerDestroysItsConnection) {
  const auto ends = open_connection(relay_);
  ends.second->respond = [](RecordingConnection& self, const Message&) { self.connection.reset(); };
  ends.first->connection->send(MessageType::kPing, {}, {});
  ends.first->connection->send(MessageType::kPing, {}, {});
  ASSERT_TRUE(wait_until([&] { return ends.first->close_reason.has_value(); }));
  EXPECT_EQ(ends.second->messages.size(), 1);
  EXPECT_FALSE(ends.second->close_reason);
}

TEST_P(ConnectionPollingTest, AppliesBackpressureWhileReadingIsDisabled) {
  const auto ends = open_connection(relay_);
  ends.second->respond = [](RecordingConnection& self, const Message&) {
    self.connection->set_reading_enabled(false);
  };
  const Buffer payload = make_random_payload(10'000, 1);
  for (int count = 0; count < 4000; ++count) {
    ends.first->connection->send(MessageType::kPing, {}, payload);
  }
  ends.first->connection->request_drain_notification();
  ASSERT_TRUE(wait_until([&] { return !ends.second->messages.empty(); }));
  run_for(100ms);
  EXPECT_EQ(ends.second->messages.size(), 1);
  EXPECT_GT(ends.first->connection->get_queued_bytes(), 0);
  EXPECT_EQ(ends.first->drain_count, 0);

  ends.second->respond = nullptr;
  ends.second->connection->set_reading_enabled(true);
  ASSERT_TRUE(wait_until([&] { return ends.second->messages.size() == 4000; }));
  EXPECT_EQ(ends.first->connection->get_queued_bytes(), 0);
  EXPECT_EQ(ends.first->drain_count, 1);
}

TEST_P(ConnectionPollingTest, ResumesWithMessagesThatWereAlreadyReceived) {
  const auto ends = open_connection(relay_);
  ends.second->respond = [](RecordingConnection& self, const Message&) {
    self.connection->set_reading_enabled(false);
  };
  for (const char* text : {"first", "second", "third"}) {
    ends.first->connection->send(MessageType::kPing, to_bytes(text), {});
  }
  for (std::size_t expected_count = 1; expected_count <= 3; ++expected_count) {
    ASSERT_TRUE(wait_until([&] { return ends.second->messages.size() == expected_count; }));
    ends.second->connection->set_reading_enabled(true);
  }
  EXPECT_EQ(to_string_view(ends.second->messages[2].body.view()), "third");
}

TEST_P(ConnectionPollingTest, PartitionSuspendsNodesButNotClients) {
  const auto node = open_connection(relay_);
  const auto client = open_connection(client_);
  server_loop_.set_partitioned(true);
  for (RecordingConnection* end : {node.first, node.second, client.first, client.second}) {
    end->connection->send(MessageType::kPing, {}, {});
  }
  relay_.connect(address_, Role::kWorker);
  ASSERT_TRUE(
      wait_until([&] { return !client.first->messages.empty() && !client.second->messages.empty(); }));
  run_for(100ms);
  EXPECT_TRUE(node.first->messages.empty());
  EXPECT_TRUE(node.second->messages.empty());
  EXPECT_EQ(server_.get_connections().size(), 2);

  server_loop_.set_partitioned(false);
  EXPECT_TRUE(wait_until([&] {
    return !node.first->messages.empty() && !node.second->messages.empty() &&
           server_.get_connections().size() == 3;
  }));
}

TEST_P(ConnectionPollingTest, ReadsReadyMessagesBeforeRunningDueTimers) {
  const auto ends = open_connection(relay_);
  ends.first->connection->send(MessageType::kPing, {}, {});
  relay_loop_.run_until([] { return false; }, 20ms);
  std::optional<std::size_t> message_count;
  const auto timer = server_loop_.create_timer([&] { message_count = ends.second->messages.size(); });
  timer->arm_at(server_loop_.now() - 1s);
  ASSERT_TRUE(wait_until([&] { return message_count.has_value(); }));
  EXPECT_EQ(message_count, 1);
}

}  // namespace
}  // namespace privacy_relay
