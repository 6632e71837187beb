// A creator has an older stream and a newer grant.
#include <gmock/gmock.h>

#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class ReplacedStreamTest : public ClientFixture {
 protected:
  ReplacedStreamTest() : ClientFixture(5) {}
};

TEST_F(ReplacedStreamTest, EndsOnRelaysThatAreCutOffFromTheLeader) {
  start_publisher();
  network.run_for(1s);
  start_subscription();
  publish_frames(10);
  const wire::Placement placement = subscription->get_placement();
  for (const SimulatedNode& relay : cluster.get_nodes(NodeKind::kRelay)) {
    if (relay.address == placement.primary().address() || relay.address == placement.standby().address()) {
      network.partition(*relay.runtime, *cluster.get_node(find_leader()).runtime);
    }
  }
  publish_frames(150);
  ASSERT_GE(subscriber_events.verified_count, 155);

  PublisherEvents newer_events;
  const Publisher newer_publisher(publisher_host, publisher_session,
                                  {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token},
                                  newer_events);
  ASSERT_TRUE(network.run_until([&] { return newer_events.is_open; }, 5s));
  network.run_for(3s);
  EXPECT_THAT(publisher_events.result, testing::Optional(testing::HasSubstr("replaced")));
  EXPECT_THAT(subscriber_events.result, testing::Optional(testing::HasSubstr("replaced")));
  EXPECT_FALSE(newer_events.result);
}

TEST_F(ReplacedStreamTest, SuccessorWaitsForRelaysThatAreCutOffWithTheirLeaseGroup) {
  start_publisher();
  network.run_for(1s);
  start_subscription();
  publish_frames(100);
  const wire::Placement placement = subscription->get_placement();
  std::size_t other_count = 0;
  for (const SimulatedNode& relay : cluster.get_nodes(NodeKind::kRelay)) {
    if (relay.address == placement.primary().address() || relay.address == placement.standby().address() ||
        ++other_count <= 2) {
      partition_from(*relay.runtime, NodeKind::kController);
    }
  }
  publish_frames(150);
  PublisherEvents newer_events;
  Publisher newer_publisher(publisher_host, publisher_session,
                            {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token},
                            newer_events);
  ASSERT_TRUE(network.run_until([&] { return newer_events.is_open; }, 5s));
  SubscriberEvents newer_output;
  const auto newer_subscription = subscriber.subscribe(
      {.creator = CreatorId{1}, .placement = newer_publisher.get_placement()}, newer_output);
  const auto publish_both = [&](std::size_t frame_count) {
    for (std::size_t index = 0; index < frame_count; ++index) {
      newer_publisher.publish_frame(encode_frame({1, 1}, to_bytes(std::string(kTileBytes, 'b'))));
      publish_frames(1);
    }
  };
  publish_both(600);
  EXPECT_GT(subscriber_events.verified_count, 840);
  EXPECT_GT(newer_output.frame_count, 590);
  EXPECT_EQ(newer_output.verified_count, 0);
  network.heal_all();
  publish_both(300);
  EXPECT_THAT(publisher_events.result, testing::Optional(testing::HasSubstr("newer stream")));
  EXPECT_GT(newer_output.verified_count, 60);
}

TEST_F(ReplacedStreamTest, SuccessorLosesNoFrameToItsWrite) {
  start_publisher();
  network.run_for(1s);
  publish_frames(10);
  PublisherEvents newer_events;
  Publisher newer_publisher(publisher_host, publisher_session,
                            {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token},
                            newer_events);
  ASSERT_TRUE(network.run_until([&] { return newer_events.is_open; }, 5s));
  // The write is in flight, and the first frame is verified long before its confirmation.
  for (const SimulatedNode& controller : cluster.get_nodes(NodeKind::kController)) {
    controller.runtime->pause();
  }
  newer_publisher.publish_frame(encode_frame({1, 1}, to_bytes(std::string(kTileBytes, 'b'))));
  subscription = subscriber.subscribe({.creator = CreatorId{1},
                                       .first_sequence = SequenceNumber{},
                                       .placement = newer_publisher.get_placement()},
                                      subscriber_events);
  network.run_for(100ms);
  EXPECT_EQ(subscriber_events.frame_count, 0);
  for (const SimulatedNode& controller : cluster.get_nodes(NodeKind::kController)) {
    controller.runtime->resume();
  }
  network.run_for(100ms);
  EXPECT_EQ(subscriber_events.verified_count, 1);
}

TEST_F(ReplacedStreamTest, WatchingSubscriberGetsTheNextStreamFromItsFirstFrame) {
  std::size_t request_count = 0;
  network.set_message_observer([&](const auto& /*sender*/, const auto& /*receiver*/, const Message& message) {
    request_count += message.type == MessageType::kLocateRequest ? 1 : 0;
  });
  network.run_for(1s);
  subscription = subscriber.subscribe(
      {.creator = CreatorId{1}, .wait_start_time = subscriber_host.now(), .watch_duration = 5s},
      subscriber_events);
  network.run_for(4s);
  EXPECT_EQ(request_count, 1);
  network.set_message_observer([](const auto&, const auto&, const Message&) {});
  start_publisher();
  publish_frames(30);
  finish_stream();
  expect_every_frame();
  EXPECT_EQ(subscriber_events.verified_count, 30);
}

TEST_F(ReplacedStreamTest, IsNotReportedForAStreamThatItsPublisherHasEnded) {
  start_publisher();
  network.run_for(1s);
  start_subscription();
  publish_frames(10);
  // The leader misses the end, so it tells the standby that the stream was replaced.
  const SimulatedRuntime& primary = get_relay_host(subscription->get_placement().primary());
  network.partition(primary, *cluster.get_node(find_leader()).runtime);
  publish_frames(90);
  subscriber_host.pause();
  publish_frames(3);
  publisher->finish();
  PublisherEvents newer_events;
  const Publisher newer_publisher(publisher_host, publisher_session,
                                  {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token},
                                  newer_events);
  wait_for_publisher();
  ASSERT_TRUE(newer_events.is_open);
  expect_every_frame();
}

TEST_F(ReplacedStreamTest, SubscriberOfAGrantThatIsNeverOpenedGetsTheOlderStream) {
  start_publisher();
  network.run_for(1s);
  partition_from(publisher_host, NodeKind::kRelay);
  partition_from(publisher_host, NodeKind::kController);
  publish_frames(900);
  wire::AdmitRequest request;
  request.set_creator_id(1);
  request.set_frames_per_second(30);
  request.set_bytes_per_second(1e5);
  const auto pending_request =
      subscriber_session.send_request(MessageType::kAdmitRequest, request, 1s, [](const auto&) {});
  publish_frames(10);
  start_subscription();
  publish_frames(10);
  ASSERT_GT(subscription->get_placement().stream_id(), publisher->get_placement().stream_id());
  network.heal_all();
  publish_frames(600);
  finish_stream();
  expect_every_frame();
  EXPECT_GT(subscriber_events.verified_count, 150);
}

}  // namespace
}  // namespace privacy_relay::simulation
