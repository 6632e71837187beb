// What one token can take from a relay.
#include <gmock/gmock.h>

#include "protocol/client.pb.h"
#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

class ClientLimitTest : public testing::Test {
 protected:
  ClientLimitTest() { cluster.network.run_for(1s); }

  RecordingConnection& connect(std::size_t relay_index = 0) {
    return client.connect(cluster.relays[relay_index].address, Role::kRelay);
  }

  // Returns the number of accepted watches. A flood is refused slowly, so the others may have no answer.
  std::size_t open_watches(RecordingConnection& connection, const TestPublisher& source,
                           const std::string& token, std::uint32_t count) {
    wire::Subscribe request;
    request.set_token(token);
    request.set_creator_id(source.publisher->get_placement().creator_id());
    request.set_stream_id(source.publisher->get_placement().stream_id());
    request.set_is_watch(true);
    for (std::uint32_t id = 1; id <= count; ++id) {
      request.set_subscription_id(id);
      send_proto(*connection.connection, MessageType::kSubscribe, request);
    }
    cluster.network.run_for(100ms);
    return std::ranges::count(
        connection.get_protos<wire::SubscriptionUpdate>(MessageType::kSubscriptionUpdate), false,
        &wire::SubscriptionUpdate::has_error);
  }

  RecordingConnection& open_stream(std::size_t relay_index, const wire::Placement& placement,
                                   std::uint32_t epoch) {
    RecordingConnection& connection = connect(relay_index);
    wire::PublishOpen open;
    open.set_creator_id(placement.creator_id());
    open.set_stream_id(placement.stream_id());
    open.set_epoch(epoch);
    send_proto(*connection.connection, MessageType::kPublishOpen, open);
    return connection;
  }

  RelayCluster cluster;
  TestPublisher first_publisher{cluster, 1};
  TestPublisher second_publisher{cluster, 2};
  RecordingPeer client{cluster.network.add_node("client", Role::kClient)};
};

TEST_F(ClientLimitTest, OneTokenHoldsALimitedNumberOfWatches) {
  RecordingConnection& flooder = connect();
  EXPECT_EQ(open_watches(flooder, first_publisher, "a", 100'000), 10'000);
  EXPECT_LT(flooder.messages.size(), 22'000);
  EXPECT_EQ(open_watches(connect(), first_publisher, "a", 1), 0);
  EXPECT_EQ(open_watches(connect(), first_publisher, "b", 1), 1);
  EXPECT_EQ(open_watches(connect(), second_publisher, "a", 1), 1);
}

TEST_F(ClientLimitTest, TokensOfOneStreamLeaveRoomForOthersAndAreTornDownInSlices) {
  std::size_t accepted_count = 0;
  for (int index = 0; index < 10; ++index) {
    accepted_count += open_watches(connect(), first_publisher, std::to_string(index), 10'000);
  }
  EXPECT_EQ(accepted_count, 50'000);
  client.get_connections().clear();
  cluster.network.run_for(250ms);
  const auto get_connection_count = [&] {
    return cluster.relays[0].metrics.add_gauge("relay_client_connections", "").Value();
  };
  EXPECT_GT(get_connection_count(), 2);
  cluster.network.run_for(1s);
  EXPECT_EQ(get_connection_count(), 2);
  EXPECT_EQ(open_watches(connect(), second_publisher, "other", 10'000), 10'000);
}

TEST_F(ClientLimitTest, ViewersOfOneStreamLeaveConnectionsForOtherStreams) {
  cluster.options.max_connection_count = 64;
  cluster.relays[0].relay.reset();
  cluster.start_relay(cluster.relays[0]);
  cluster.network.run_for(2s);
  const TestPublisher popular_publisher(cluster, 3);
  const TestPublisher other_publisher(cluster, 4);
  cluster.network.run_for(1s);
  std::size_t accepted_count = 0;
  for (int index = 0; index < 64; ++index) {
    accepted_count += open_watches(connect(), popular_publisher, "a", 1);
  }
  EXPECT_NEAR(accepted_count, 27, 1);
  EXPECT_THAT(client.get_connections()
                  .back()
                  .get_protos<wire::SubscriptionUpdate>(MessageType::kSubscriptionUpdate)
                  .at(0)
                  .error()
                  .description(),
              testing::HasSubstr("64 client connections"));
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(open_watches(connect(), other_publisher, "a", 1), 1);
  }
}

TEST_F(ClientLimitTest, FloodOfEmptyFramesReachesManyViewersAsRuns) {
  first_publisher.is_paused = true;
  std::deque<TestSubscriber> viewers;
  for (int index = 0; index < 250; ++index) {
    viewers.emplace_back(cluster, first_publisher);
  }
  cluster.network.run_for(100ms);
  std::size_t message_count = 0;
  cluster.network.set_send_interceptor(
      [&](const auto& /*sender*/, const auto& /*receiver*/, Message& message) {
        message_count += message.type == MessageType::kOutputFrame ? 1 : 0;
        return true;
      });
  for (int index = 0; index < 1000; ++index) {
    first_publisher.publisher.value().publish_frame({});
    cluster.network.run_for(2ms);
  }
  cluster.network.run_for(100ms);
  cluster.network.set_send_interceptor({});
  EXPECT_LT(message_count / viewers.size(), 200);
  for (const TestSubscriber& viewer : viewers) {
    EXPECT_EQ(viewer.frames.size(), first_publisher.publish_times.size() + 1000);
  }
}

TEST_F(ClientLimitTest, ViewersThatHaveLeftReserveNoMessages) {
  const TestSubscriber first_viewer(cluster, first_publisher);
  for (int round = 0; round < 12; ++round) {
    std::deque<TestSubscriber> viewers;
    for (int index = 0; index < 250; ++index) {
      viewers.emplace_back(cluster, first_publisher);
    }
    cluster.network.run_for(200ms);
    ASSERT_FALSE(viewers.back().frames.empty()) << "round " << round;
  }
}

TEST_F(ClientLimitTest, PublisherGivesUpOnRelaysThatAnswerOnlyItsProbes) {
  cluster.network.set_send_interceptor(
      [&](const auto& /*sender*/, const auto& /*receiver*/, Message& message) {
        if (message.type == MessageType::kPublishUpdate) {
          message.type = MessageType::kError;
          message.body = serialize_proto(make_error(wire::UNAVAILABLE, "refused"));
        }
        return true;
      });
  const TestPublisher publisher(cluster, 3);
  cluster.network.run_for(65s);
  EXPECT_EQ(publisher.error.value_or(wire::Error{}).code(), wire::UNAVAILABLE);
}

TEST_F(ClientLimitTest, OnlyTheNewestStandbyConnectionsStayOpen) {
  wire::Ping ping;
  ping.set_stream_id(first_publisher.publisher->get_placement().stream_id());
  ping.set_token("token");
  for (int index = 0; index < 20; ++index) {
    connect();
  }
  for (int round = 0; round < 4; ++round) {
    for (RecordingConnection& connection : client.get_connections()) {
      send_proto(*connection.connection, MessageType::kPing, ping);
    }
    cluster.network.run_for(4s);
  }
  EXPECT_EQ(
      std::ranges::count_if(client.get_connections(), [](const auto& entry) { return !entry.close_reason; }),
      4);
}

TEST_F(ClientLimitTest, ReopeningAStreamUpdatesItsWatchesALimitedNumberOfTimes) {
  RecordingConnection& watcher = connect();
  ASSERT_EQ(open_watches(watcher, first_publisher, "a", 1), 1);
  // The second epoch ends the publisher.
  const wire::Placement placement = first_publisher.publisher->get_placement();
  for (std::uint32_t epoch = 2; epoch < 200; ++epoch) {
    open_stream(0, placement, epoch);
    cluster.network.run_for(2ms);
  }
  EXPECT_NEAR(watcher.messages.size(), 32, 3);
}

TEST_F(ClientLimitTest, PublisherCannotKeepBothRelaysByAlternatingBetweenThem) {
  wire::AdmitRequest request;
  request.set_creator_id(3);
  request.set_frames_per_second(30);
  request.set_bytes_per_second(375'000);
  const wire::Placement placement = cluster.leader.admit_stream(request);
  cluster.network.run_for(10ms);
  const RecordingConnection* previous = &open_stream(0, placement, 1);
  std::size_t overlap_count = 0;
  for (std::uint32_t epoch = 2; epoch < 22; ++epoch) {
    const RecordingConnection& next = open_stream((epoch + 1) % 2, placement, epoch);
    cluster.network.run_for(900ms);
    overlap_count += std::exchange(previous, &next)->get_messages(MessageType::kError).empty() ? 1 : 0;
  }
  EXPECT_LE(overlap_count, 4);
}

}  // namespace
}  // namespace privacy_relay::relay
