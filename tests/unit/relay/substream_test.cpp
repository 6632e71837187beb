#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "protocol/client_messages.h"
#include "protocol/substreams.h"
#include "relay/stream/substream_server.h"
#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Dimensions kLargeDimensions{16, 16};

class SubstreamTest : public testing::Test {
 protected:
  TestPublisher& add_stream(Dimensions dimensions = {2, 2}) {
    TestPublisher& publisher = publishers.emplace_back(cluster, publishers.size() + 2, dimensions, &first);
    subscribers.emplace_back(cluster, publisher);
    return publisher;
  }

  // Ends each stream from `first_index` on, and expects every frame to be verified in time.
  void expect_no_blank_frame(std::size_t first_index = 0) {
    for (std::size_t index = first_index; index < publishers.size(); ++index) {
      publishers[index].finish();
    }
    network.run_for(1s);
    for (std::size_t index = first_index; index < publishers.size(); ++index) {
      EXPECT_TRUE(publishers[index].is_finished && !publishers[index].error) << index;
      EXPECT_GT(subscribers[index].frames.size(), 20) << index;
      EXPECT_EQ(subscribers[index].frames.size(), publishers[index].publish_times.size()) << index;
      EXPECT_EQ(subscribers[index].count_blank_frames(publishers[index]), 0) << index;
    }
  }

  RecordingConnection& open_substreams(std::uint32_t substream_count) {
    RecordingConnection& link = peer.connect(relays[0].address, Role::kRelay);
    for (std::uint32_t id = 1; id <= substream_count; ++id) {
      send_header(*link.connection, MessageType::kSubstreamOpen, SubstreamControlHeader{id});
    }
    network.run_for(5ms);
    return link;
  }

  static void send_request(RecordingConnection& link, std::uint32_t id, MessageType type,
                           const Buffer& body = {}) {
    send_on_substream(*link.connection, id, type, {}, body);
  }

  static std::vector<Message> get_replies(const RecordingConnection& link, std::uint32_t id) {
    std::vector<Message> replies;
    for (const Message& message : link.get_messages(MessageType::kSubstreamMessage)) {
      if (const auto header = parse_header<SubstreamMessageHeader>(message).value();
          header.substream_id == id) {
        replies.push_back({header.type, message.body.slice(sizeof(header))});
      }
    }
    return replies;
  }

  RelayCluster cluster;
  SimulatedNetwork& network = cluster.network;
  std::deque<RelayHost>& relays = cluster.relays;
  bool uses_substreams = cluster.uses_substreams = true;
  TestPublisher first{cluster};
  std::deque<TestPublisher> publishers;
  std::deque<TestSubscriber> subscribers;
  RecordingPeer peer{network.add_node("peer", Role::kClient)};
};

TEST_F(SubstreamTest, HundredStreamsUseTwoConnectionsToEachRelayAndCloseThemAtTheEnd) {
  for (int index = 0; index < 99; ++index) {
    add_stream();
  }
  network.run_for(12s);
  EXPECT_EQ(first.runtime.count_connections(Role::kRelay), 4);
  first.finish();
  expect_no_blank_frame();
  EXPECT_EQ(first.runtime.count_connections(Role::kRelay), 0);
}

TEST_F(SubstreamTest, HedgesCoverAStallAndStreamsMoveAfterACrash) {
  for (int index = 0; index < 10; ++index) {
    add_stream(kLargeDimensions);
  }
  network.run_for(1s);
  relays[0].runtime.pause();
  network.run_for(300ms);
  relays[0].runtime.resume();
  network.run_for(2s);
  EXPECT_THAT(publishers.back().moves, IsEmpty());
  relays[0].runtime.kill();
  network.run_for(1s);
  EXPECT_THAT(publishers.back().moves, ElementsAre(relays[1].address));
  expect_no_blank_frame();
}

TEST_F(SubstreamTest, ThrottledStreamDelaysNoOtherAndLosesNoOutput) {
  TestPublisher& flooding = add_stream(kLargeDimensions);
  add_stream();
  network.run_for(1s);
  flooding.frame_period = 3ms;
  network.run_for(3s);
  EXPECT_GT(relays[0].get_counter("throttled_connections_total"), 0);
  flooding.finish();
  EXPECT_TRUE(network.run_until([&] { return subscribers[0].is_finished; }, 30s));
  EXPECT_EQ(subscribers[0].frames.size(), flooding.publish_times.size());
  EXPECT_THAT(publishers[1].moves, IsEmpty());
  expect_no_blank_frame(1);
}

TEST_F(SubstreamTest, RefusedStreamEndsNoOther) {
  TestPublisher& refused = add_stream(kLargeDimensions);
  add_stream();
  network.run_for(1s);
  const TestPublisher successor(cluster, refused.publisher.value().get_placement().creator_id());
  network.run_for(3s);
  EXPECT_EQ(refused.error.value().code(), wire::STREAM_REPLACED);
  EXPECT_THAT(publishers[1].moves, IsEmpty());
  expect_no_blank_frame(1);
}

TEST_F(SubstreamTest, NewStreamAvoidsAHalfOpenConnection) {
  network.run_for(1s);
  first.is_paused = true;
  network.run_for(300ms);
  // The publisher's messages are lost until it opens a new connection.
  const std::uint64_t connect_count = first.runtime.get_connect_count();
  network.set_send_interceptor([&](const auto& sender, const auto& /*receiver*/, Message& /*message*/) {
    return &sender != &first.runtime || first.runtime.get_connect_count() > connect_count;
  });
  RecordingPeer shared_peer(first.shared_connections.get_publisher_runtime());
  RecordingConnection& link = shared_peer.connect(relays[0].address, Role::kRelay);
  send_proto(*link.connection, MessageType::kPing, wire::Ping{});
  network.run_for(100ms);
  EXPECT_EQ(first.runtime.get_connect_count(), connect_count + 1);
  EXPECT_EQ(link.get_messages(MessageType::kPong).size(), 1);
}

TEST_F(SubstreamTest, RelayWithoutSubstreamsIsReported) {
  RecordingPeer earlier_relay(network.add_node("earlier", Role::kRelay));
  earlier_relay.listen("earlier:1", [](RecordingConnection& accepted) {
    accepted.respond = [](auto& link, const Message& message) {
      send_malformed_error(*link.connection, message);
    };
  });
  RecordingPeer shared_peer(first.shared_connections.get_publisher_runtime());
  const RecordingConnection& link = shared_peer.connect("earlier:1", Role::kRelay);
  network.run_for(10ms);
  EXPECT_THAT(link.close_reason.value(), HasSubstr("the shared connection failed"));
}

TEST_F(SubstreamTest, SubstreamCannotSubscribeOrNest) {
  RecordingConnection& link = open_substreams(3);
  send_request(link, 1, MessageType::kSubscribe);
  send_request(link, 2, MessageType::kSubstreamOpen, Buffer::copy_from(to_bytes("12345678")));
  send_request(link, 3, MessageType::kPing);
  network.run_for(5ms);
  for (const std::uint32_t id : {1, 2}) {
    EXPECT_EQ(parse_error(get_replies(link, id).at(0)).code(), wire::MALFORMED);
    EXPECT_EQ(get_replies(link, id).at(0).type, MessageType::kError);
  }
  EXPECT_EQ(get_replies(link, 3).at(0).type, MessageType::kPong);
}

TEST_F(SubstreamTest, TokenOfOneSubstreamRaisesNoLimitOfAnother) {
  RecordingPeer shared_peer(first.shared_connections.get_publisher_runtime());
  RecordingConnection& link = shared_peer.connect(relays[0].address, Role::kRelay);
  link.connection->send(MessageType::kInputFrame, {}, create_test_input(0, kLargeDimensions));
  network.run_for(5ms);
  EXPECT_EQ(parse_error(link.messages.at(0)).code(), wire::OVERSIZED);
  EXPECT_TRUE(link.close_reason);
  network.run_for(1s);
  EXPECT_THAT(first.moves, IsEmpty());
}

TEST_F(SubstreamTest, ConnectionWithTooManySubstreamsOrWithoutATokenIsClosed) {
  const RecordingConnection& excessive = open_substreams(kMaxSubstreamsPerConnection + 1);
  EXPECT_THAT(parse_error(excessive.messages.back()).description(), HasSubstr("64 substreams"));
  EXPECT_TRUE(excessive.close_reason);
  const RecordingConnection& anonymous = open_substreams(kMaxSubstreamsPerConnection);
  network.run_for(9s);
  EXPECT_FALSE(anonymous.close_reason);
  network.run_for(2s);
  EXPECT_TRUE(anonymous.close_reason);
}

TEST_F(SubstreamTest, AnonymousSubstreamsAreEvictedOldestFirst) {
  add_stream();
  const RecordingConnection& oldest = open_substreams(1);
  for (std::size_t count = 0; count < SubstreamServer::kMaxSubstreamCount; count += 64) {
    open_substreams(64);
  }
  EXPECT_EQ(oldest.messages.back().type, MessageType::kSubstreamClose);
  EXPECT_THAT(peer.get_connections().back().get_messages(MessageType::kSubstreamClose), IsEmpty());
  expect_no_blank_frame();
}

TEST_F(SubstreamTest, OpensWithoutATokenAreThrottled) {
  RecordingConnection& link = open_substreams(1);
  for (int index = 0; index < 10'000; ++index) {
    send_header(*link.connection, MessageType::kSubstreamOpen, SubstreamControlHeader{2});
    send_header(*link.connection, MessageType::kSubstreamClose, SubstreamControlHeader{2});
  }
  network.run_for(1s);
  EXPECT_THAT(link.get_messages(MessageType::kSubstreamCredit).size(),
              testing::AllOf(testing::Gt(1000), testing::Lt(2000)));
}

TEST_F(SubstreamTest, SubstreamThatIgnoresItsCreditIsClosed) {
  RecordingConnection& link = open_substreams(2);
  wire::Ping ping;
  ping.set_token(std::string(10'000, 'x'));
  for (int index = 0; index < 100; ++index) {
    send_request(link, 1, MessageType::kPing, serialize_proto(ping));
  }
  send_request(link, 2, MessageType::kPing);
  network.run_for(5ms);
  EXPECT_THAT(parse_error(get_replies(link, 1).back()).description(), HasSubstr("exceeded its credit"));
  EXPECT_EQ(get_replies(link, 2).at(0).type, MessageType::kPong);
}

}  // namespace
}  // namespace privacy_relay::relay
