#include <thread>

#include "connection_fixture.h"

namespace privacy_relay {
namespace {

class ClientLimitsTest : public ConnectionTest {
 protected:
  void send_pings(RecordingConnection& outgoing, int count) {
    for (int index = 0; index < count; ++index) {
      outgoing.connection->send(MessageType::kPing, {}, {});
    }
    client_loop_.run_until([] { return false; }, 1ms);
  }

  double count_evictions(const char* client_class) {
    return server_metrics_.add_counter("client_evictions_total", "", {{"class", client_class}}).Value();
  }
};

TEST_F(ClientLimitsTest, AFloodDelaysNeitherANodeNorAPublisherNorAQuietClient) {
  const auto node = open_connection(relay_);
  const auto publisher = open_connection(client_);
  publisher.second->connection->set_max_message_bytes(kMaxMessageBytes);
  const auto quiet_client = open_connection(client_);
  std::vector<RecordingConnection*> flooders;
  std::size_t flood_message_count = 0;
  for (int index = 0; index < 30; ++index) {
    const auto [outgoing, accepted] = open_connection(client_);
    accepted->respond = [&](RecordingConnection&, const Message&) {
      ++flood_message_count;
      std::this_thread::sleep_for(1ms);
    };
    flooders.push_back(outgoing);
  }
  for (RecordingConnection* outgoing : flooders) {
    send_pings(*outgoing, 1000);
  }
  ASSERT_TRUE(server_loop_.run_until([&] { return flood_message_count > flooders.size(); }, 20s));

  send_pings(*publisher.first, 1);
  send_pings(*quiet_client.first, 1);
  node.first->connection->send(MessageType::kPing, {}, {});
  relay_loop_.run_until([] { return false; }, 1ms);
  flood_message_count = 0;
  ASSERT_TRUE(server_loop_.run_until(
      [&] {
        return !node.second->messages.empty() && !publisher.second->messages.empty() &&
               !quiet_client.second->messages.empty();
      },
      20s));
  EXPECT_LT(flood_message_count, flooders.size() / 2);
}

TEST_F(ClientLimitsTest, AnAnonymousClientThatDoesNotReadIsNotReadEither) {
  const auto [outgoing, accepted] = open_connection(client_);
  const Buffer reply = make_random_payload(100'000, 1);
  accepted->respond = [&](RecordingConnection& self, const Message&) {
    self.connection->send(MessageType::kPong, {}, reply);
  };
  RecordingConnection& client = *outgoing;
  client.connection->set_reading_enabled(false);
  send_pings(client, 200);
  run_for(100ms);
  EXPECT_LT(accepted->connection->get_queued_bytes(), 3 * reply.size());
  client.connection->set_reading_enabled(true);
  EXPECT_TRUE(wait_until([&] { return client.messages.size() == 200; }));
}

TEST_F(ClientLimitsTest, TheLargestAnonymousClientIsEvictedAtTheMemoryLimit) {
  const auto small_client = open_connection(client_);
  const auto large_client = open_connection(client_);
  const auto subscriber = open_connection(client_);
  subscriber.second->connection->mark_authenticated();
  const Buffer payload = make_random_payload(1 << 20, 1);
  for (const auto& [outgoing, accepted] : {subscriber, large_client}) {
    outgoing->connection->set_reading_enabled(false);
    for (int index = 0; index < 100; ++index) {
      accepted->connection->send(MessageType::kPong, {}, payload);
    }
  }
  ASSERT_TRUE(wait_until([&] { return large_client.second->close_reason.has_value(); }));
  EXPECT_EQ(count_evictions("anonymous"), 1);
  EXPECT_FALSE(small_client.second->close_reason || subscriber.second->close_reason);
}

TEST_F(ClientLimitsTest, IncompleteMessagesOfPublishersHaveATotalLimit) {
  const auto normal_publisher = open_connection(client_);
  normal_publisher.second->connection->set_max_message_bytes(kMaxMessageBytes);
  const Buffer payload = Buffer::copy_from(std::vector<std::uint8_t>(kMaxMessageBytes));
  std::vector<std::pair<RecordingConnection*, RecordingConnection*>> publishers;
  for (int index = 0; index < 30; ++index) {
    publishers.push_back(open_connection(client_));
    publishers.back().second->connection->set_max_message_bytes(kMaxMessageBytes);
  }
  for (const auto& [outgoing, accepted] : publishers) {
    outgoing->connection->send(MessageType::kInputFrame, {}, payload);
  }
  // The clients' loop does not run, so no message is completed.
  server_loop_.run_until([&] { return count_evictions("authenticated") >= 6; }, 20s);
  EXPECT_GE(count_evictions("authenticated"), 6);
  EXPECT_FALSE(normal_publisher.second->close_reason);
}

}  // namespace
}  // namespace privacy_relay
