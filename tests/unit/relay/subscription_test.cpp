#include <gtest/gtest.h>

#include "content/frame/frame.h"
#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

constexpr Dimensions kLargeDimensions{7, 7};

wire::ErrorCode get_code(const std::optional<wire::Error>& error) {
  return error.value_or(wire::Error{}).code();
}

TEST(SubscriptionTest, LiveSubscriptionStartsAtTheNextFrame) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster);
  cluster.network.run_for(2s);
  const std::size_t published_count = publisher.publish_times.size();
  const TestSubscriber subscriber(cluster, {.creator = CreatorId{1}});
  cluster.network.run_for(1s);
  ASSERT_GE(subscriber.frames.size(), 29);
  EXPECT_NEAR(to_integer(subscriber.frames[0].sequence), published_count, 1);
  EXPECT_EQ(subscriber.count_blank_frames(publisher), 0);
  EXPECT_EQ(subscriber.frames[0].face_version, FaceVersion{7});
}

TEST(SubscriptionTest, LateSubscriberGetsBlackForEvictedFramesAndRetainedOutputForTheRest) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster);
  cluster.network.run_for(3200ms);
  const TestSubscriber subscriber(cluster, publisher);
  cluster.network.run_for(5ms);
  EXPECT_NEAR(subscriber.frames.size(), publisher.publish_times.size(), 1);
  EXPECT_NEAR(subscriber.frames.size() - subscriber.count_black_frames(), 15, 1);
  EXPECT_EQ(subscriber.frames.at(0).black_reason, BlackReason::kNotRetained);
}

TEST(SubscriptionTest, StartOfAStreamIsRetainedUntilItsFirstSubscription) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster);
  cluster.network.run_for(2500ms);
  const TestSubscriber first_subscriber(cluster, publisher);
  cluster.network.run_for(100ms);
  EXPECT_NEAR(first_subscriber.frames.size(), publisher.publish_times.size(), 1);
  EXPECT_EQ(first_subscriber.count_black_frames(), 0);

  const TestSubscriber second_subscriber(cluster, publisher);
  cluster.network.run_for(5ms);
  EXPECT_NEAR(second_subscriber.frames.size() - second_subscriber.count_black_frames(), 15, 1);
}

// The parameter adds an invalid frame in the middle of the round. Its emission triggers an eviction.
using FanoutTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(WithEviction, FanoutTest, testing::Bool());

TEST_P(FanoutTest, YieldsToTheLoopAndSkipsNoViewerWithoutRetention) {
  RelayCluster cluster(1, {.retention = 0ms});
  TestPublisher publisher(cluster, 1, kLargeDimensions);
  publisher.is_paused = true;
  std::vector<std::unique_ptr<TestSubscriber>> viewers(200);
  for (auto& viewer : viewers) {
    viewer = std::make_unique<TestSubscriber>(cluster, publisher);
  }
  cluster.network.run_for(100ms);
  std::size_t sent_count = 0;
  cluster.network.set_send_interceptor(
      [&](const auto& /*sender*/, const auto& /*receiver*/, Message& message) {
        sent_count += message.type == MessageType::kOutputFrame ? 1 : 0;
        return true;
      });
  publisher.publish_frames(1);
  ASSERT_TRUE(cluster.network.run_until([&] { return sent_count > 0; }));
  EXPECT_LT(sent_count, viewers.size() / 2);
  cluster.network.set_send_interceptor({});

  // Viewers leave in the middle of the round.
  cluster.relays[0].runtime.pause();
  if (GetParam()) {
    publisher.publisher.value().publish_frame({});
  }
  for (std::size_t index = 0; index < viewers.size(); index += 10) {
    viewers[index].reset();
  }
  cluster.network.run_for(5ms);
  cluster.relays[0].runtime.resume();
  cluster.network.run_for(100ms);
  std::erase(viewers, nullptr);
  for (const auto& viewer : viewers) {
    ASSERT_EQ(viewer->frames.size(), GetParam() ? 2 : 1);
    EXPECT_EQ(viewer->frames[0].black_reason, std::nullopt);
  }
}

TEST(SubscriptionTest, RefusalsNameTheirCause) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster);
  const wire::Placement placement = publisher.publisher.value().get_placement();
  const TestSubscriber offline(cluster, {.creator = CreatorId{2}});
  const TestSubscriber denied(cluster, {.creator = CreatorId{1}}, PermissiveAuthorizer::kDeniedToken);
  const TestSubscriber other_creator(cluster, {.creator = CreatorId{2}, .placement = placement});
  cluster.network.run_for(8s);
  EXPECT_EQ(get_code(offline.error), wire::UNKNOWN_STREAM);
  EXPECT_EQ(get_code(denied.error), wire::UNAUTHORIZED);
  EXPECT_EQ(get_code(other_creator.error), wire::UNKNOWN_STREAM);
  EXPECT_TRUE(denied.frames.empty() && other_creator.frames.empty());
}

TEST(SubscriptionTest, SlowSubscriberIsDisconnectedWithAReasonAndDelaysNoOther) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster, 1, kLargeDimensions);
  const TestSubscriber healthy(cluster, publisher);
  TestSubscriber slow(cluster, publisher);
  cluster.network.run_for(1s);
  slow.subscriber.set_reading_enabled(false);
  cluster.network.run_for(20s);
  slow.subscriber.set_reading_enabled(true);
  cluster.network.run_for(1s);
  EXPECT_EQ(get_code(slow.error), wire::SLOW_SUBSCRIBER);
  EXPECT_LT(slow.frames.size(), 6 * 30);
  EXPECT_EQ(slow.count_black_frames(), 0);
  EXPECT_NEAR(healthy.frames.size(), publisher.publish_times.size(), 1);
  EXPECT_EQ(healthy.count_blank_frames(publisher), 0);
}

TEST(SubscriptionTest, ShortPauseInReadingLosesNothing) {
  RelayCluster cluster;
  const TestPublisher publisher(cluster, 1, kLargeDimensions);
  TestSubscriber subscriber(cluster, publisher);
  subscriber.subscriber.set_reading_enabled(false);
  cluster.network.run_for(2s);
  EXPECT_TRUE(subscriber.frames.empty());
  subscriber.subscriber.set_reading_enabled(true);
  cluster.network.run_for(5s);
  EXPECT_NEAR(subscriber.frames.size(), publisher.publish_times.size(), 1);
  EXPECT_EQ(subscriber.count_black_frames(), 0);
}

TEST(SubscriptionTest, HundredsOfViewersAreLimitedByEgressCapacityAndDisplaceNoOtherStream) {
  constexpr std::size_t kAdmittedCount = 200;
  RelayCluster cluster(1, {.max_egress_bytes_per_second = kAdmittedCount * 30.0 * get_frame_bytes({2, 2})});
  const TestPublisher popular(cluster, 1);
  std::deque<TestSubscriber> viewers;
  for (int index = 0; index < 300; ++index) {
    viewers.emplace_back(cluster, popular);
  }
  cluster.network.run_for(100ms);
  // Each stream gets nine tenths of the remaining capacity, so it takes three more to use all of it.
  std::deque<TestPublisher> small_publishers;
  std::deque<TestSubscriber> small_viewers;
  for (std::uint64_t creator_id = 3; creator_id < 6; ++creator_id) {
    small_publishers.emplace_back(cluster, creator_id);
    for (int index = 0; index < 30; ++index) {
      small_viewers.emplace_back(cluster, small_publishers.back());
    }
    cluster.network.run_for(100ms);
  }
  const TestPublisher other(cluster, 2);
  const TestSubscriber egress(cluster, other);
  cluster.network.run_for(500ms);
  cluster.relays[0].runtime.kill();
  cluster.network.run_for(500ms);

  std::size_t refused_count = 0;
  for (const TestSubscriber& viewer : viewers) {
    refused_count += get_code(viewer.error) == wire::NO_CAPACITY ? 1 : 0;
    EXPECT_NEAR(viewer.frames.size(), viewer.error ? 0 : popular.publish_times.size(), 1);
    EXPECT_EQ(viewer.count_blank_frames(popular), 0);
  }
  EXPECT_EQ(refused_count, viewers.size() - kAdmittedCount * 9 / 10);
  EXPECT_EQ(std::ranges::count_if(small_viewers, [](const TestSubscriber& viewer) { return !viewer.error; }),
            kAdmittedCount / 10);
  EXPECT_NEAR(egress.frames.size(), other.publish_times.size(), 1);
  EXPECT_EQ(egress.count_blank_frames(other), 0);
}

TEST(SubscriptionTest, NewStreamOfTheCreatorReplacesTheOldOne) {
  RelayCluster cluster;
  const TestPublisher old_publisher(cluster);
  const TestSubscriber old_subscriber(cluster, old_publisher);
  cluster.network.run_for(1s);
  const TestPublisher publisher(cluster);
  const TestSubscriber subscriber(cluster, publisher);
  cluster.network.run_for(1s);
  EXPECT_EQ(get_code(old_publisher.error), wire::STREAM_REPLACED);
  EXPECT_EQ(get_code(old_subscriber.error), wire::STREAM_REPLACED);
  EXPECT_EQ(old_subscriber.frames.size(), old_publisher.publish_times.size());
  EXPECT_NEAR(subscriber.frames.size(), publisher.publish_times.size(), 1);
}

TEST(SubscriptionTest, AbandonedStreamEndsWithAnErrorAndFreesItsResources) {
  RelayCluster cluster;
  TestPublisher publisher(cluster);
  const TestSubscriber subscriber(cluster, publisher);
  cluster.network.run_for(1s + 5ms);
  publisher.publisher.reset();
  cluster.network.run_for(24s);
  EXPECT_EQ(get_code(subscriber.error), wire::UNKNOWN_STREAM);
  EXPECT_EQ(subscriber.frames.size(), publisher.publish_times.size());
  EXPECT_EQ(cluster.leader.get_stream_count(), 0);
  EXPECT_EQ(cluster.relays[0].backend.open_route_count + cluster.relays[1].backend.open_route_count, 0);
  EXPECT_EQ(cluster.relays[0].runtime.get_connection_count(), 1);
}

TEST(SubscriptionTest, PublisherOverItsRateHarmsOnlyItself) {
  RelayCluster cluster;
  TestPublisher greedy(cluster, 1);
  const TestSubscriber greedy_subscriber(cluster, greedy);
  const TestPublisher other(cluster, 2);
  const TestSubscriber other_subscriber(cluster, other);
  greedy.frame_period = kFramePeriod / 10;
  // Without the latency of acknowledgments, the publisher sends every payload to a relay that throttles it.
  cluster.network.set_send_interceptor(
      [&greedy](const SimulatedRuntime&, const SimulatedRuntime& receiver, Message& message) {
        if (&receiver == &greedy.runtime && message.type == MessageType::kVerifiedAcknowledgment) {
          message = {MessageType::kPong, {}};
        }
        return true;
      });
  cluster.network.run_for(10s);
  // 10 s of the declared rate and 5 s of burst allowance, with the tolerance, beside the other stream.
  EXPECT_LE(cluster.relays[0].backend.submitted_count - other.publish_times.size(), 15 * 31);
  EXPECT_LE(greedy_subscriber.frames.size(), 15 * 66);
  EXPECT_EQ(other_subscriber.count_blank_frames(other), 0);
  EXPECT_TRUE(greedy.moves.empty());

  greedy.finish();
  ASSERT_TRUE(cluster.network.run_until([&] { return greedy_subscriber.is_finished; }, 60s));
  EXPECT_EQ(greedy_subscriber.frames.size(), greedy.publish_times.size());
  EXPECT_GT(greedy_subscriber.count_black_frames(), 0);
  cluster.network.set_send_interceptor({});
}

}  // namespace
}  // namespace privacy_relay::relay
