// A publisher has been admitted, but has not reached a relay yet, as on a host without idle CPU time.
#include <gmock/gmock.h>

#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class UnopenedGrantTest : public ClientFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClientFixture::SetUp());
    partition_from(publisher_host, NodeKind::kRelay);
    start_publisher();
    ASSERT_TRUE(network.run_until([&] { return publisher_events.is_admitted; }));
  }

  void subscribe_to_placement() {
    subscription = subscriber.subscribe({.creator = CreatorId{1},
                                         .first_sequence = SequenceNumber{},
                                         .placement = publisher->get_placement()},
                                        subscriber_events);
  }
};

TEST_F(UnopenedGrantTest, CancellationEndsTheSubscriptionsOfItsPlacement) {
  subscribe_to_placement();
  network.run_for(1s);
  finish_stream();
  expect_every_frame();
}

TEST_F(UnopenedGrantTest, CancellationIsNoStreamForASubscriberOfTheCreator) {
  start_subscription();
  network.run_for(1s);
  finish_stream();
  network.run_for(1s);
  EXPECT_THAT(subscriber_events.result, testing::Optional(testing::HasSubstr("has no live stream")));
}

TEST_F(UnopenedGrantTest, IsReplacedAfterItsExpiry) {
  partition_from(publisher_host, NodeKind::kController);
  publish_frames(600);
  network.heal_all();
  ASSERT_TRUE(network.run_until([&] { return publisher_events.is_open; }, 15s));
  start_subscription();
  publish_frames(30);
  finish_stream();
  expect_every_frame();
  EXPECT_GE(subscriber_events.verified_count, 30);  // Queued frames may still meet their deadline.
}

TEST_F(UnopenedGrantTest, IsNotReplacedIfTheCreatorHasANewerStream) {
  partition_from(publisher_host, NodeKind::kController);
  network.run_for(12s);
  PublisherEvents newer_events;
  const Publisher newer_publisher(subscriber_host, subscriber_session,
                                  {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token},
                                  newer_events);
  ASSERT_TRUE(network.run_until([&] { return newer_events.is_open; }));
  network.heal_all();
  ASSERT_TRUE(network.run_until([&] { return publisher_events.result.has_value(); }, 20s));
  EXPECT_FALSE(publisher_events.is_open);
  EXPECT_FALSE(newer_events.result);
}

TEST_F(UnopenedGrantTest, IsNotReplacedWhileANewerStreamCanResume) {
  partition_from(publisher_host, NodeKind::kController);
  network.run_for(12s);
  {
    PublisherEvents newer_events;
    const Publisher newer_publisher(
        subscriber_host, subscriber_session,
        {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token}, newer_events);
    ASSERT_TRUE(network.run_until([&] { return newer_events.is_open; }));
  }
  network.run_for(15s);
  network.heal_all();
  ASSERT_TRUE(network.run_until([&] { return publisher_events.result.has_value(); }, 20s));
  EXPECT_FALSE(publisher_events.is_open);
}

TEST_F(UnopenedGrantTest, SubscriberGetsTheFirstFramesOfTheStreamAfterItsExpiry) {
  publisher.reset();
  network.heal_all();
  start_subscription();
  network.run_for(13s);
  start_publisher();
  ASSERT_TRUE(network.run_until([&] { return publisher_events.is_open; }));
  publish_frames(120);
  finish_stream();
  expect_every_frame();
  EXPECT_EQ(subscriber_events.verified_count, 120);
}

}  // namespace
}  // namespace privacy_relay::simulation
