#include <gmock/gmock.h>

#include "unit/relay/relay_cluster.h"

namespace privacy_relay::relay {
namespace {

class OverloadTest : public testing::Test {
 protected:
  static constexpr std::size_t kStreamCount = 4;

  OverloadTest() {
    for (std::uint64_t creator = 1; creator <= kStreamCount; ++creator) {
      subscribers.emplace_back(cluster, publishers.emplace_back(cluster, creator));
      cluster.network.run_for(300ms);
    }
  }

  // Relay 0 has no idle time, and reads its connections once in each iteration. A frame waits for one or two
  // iterations, so it is late. It misses its deadline only if `iteration_duration` is over half of that.
  void run_long_iterations(int iteration_count, Duration iteration_duration = 75ms) {
    for (int count = 0; count < iteration_count; ++count) {
      cluster.relays[0].runtime.pause();
      cluster.network.run_for(iteration_duration);
      cluster.relays[0].runtime.resume();
      cluster.network.run_for(0ns);
    }
  }

  // Returns the shed frame count of each stream. Every frame must have one output.
  std::vector<std::size_t> finish_streams() {
    std::vector<std::size_t> shed_counts;
    for (TestPublisher& publisher : publishers) {
      publisher.finish();
    }
    for (std::size_t index = 0; index < kStreamCount; ++index) {
      const TestSubscriber& subscriber = subscribers[index];
      EXPECT_TRUE(cluster.network.run_until([&] { return subscriber.is_finished; }));
      EXPECT_EQ(subscriber.frames.size(), publishers[index].publish_times.size());
      for (const OutputFrame& frame : subscriber.frames) {
        EXPECT_EQ(frame.black_reason.value_or(BlackReason::kShed), BlackReason::kShed);
      }
      shed_counts.push_back(subscriber.count_black_frames());
    }
    return shed_counts;
  }

  RelayCluster cluster;
  std::deque<TestPublisher> publishers;
  std::deque<TestSubscriber> subscribers;
};

TEST_F(OverloadTest, BacklogOfMostOfASecondShedsNothing) {
  run_long_iterations(11);
  cluster.network.run_for(1s);
  EXPECT_THAT(finish_streams(), testing::Each(0));
}

TEST_F(OverloadTest, BacklogThatMissesNoDeadlineShedsNothing) {
  run_long_iterations(100, 68ms);
  cluster.network.run_for(1s);
  EXPECT_THAT(finish_streams(), testing::Each(0));
  for (const TestSubscriber& subscriber : subscribers) {
    EXPECT_EQ(subscriber.count_black_frames(), 0);
  }
}

TEST_F(OverloadTest, NewestStreamsAreShedAndRestored) {
  run_long_iterations(22);
  cluster.network.run_for(1s);
  EXPECT_FALSE(subscribers.back().frames.back().black_reason);
  EXPECT_THAT(finish_streams(), testing::ElementsAre(0, 0, 0, testing::Gt(0)));
  for (const TestPublisher& publisher : publishers) {
    EXPECT_THAT(publisher.moves, testing::IsEmpty());
  }
}

TEST_F(OverloadTest, OldestStreamsLoseNoFrameWhenHalfOfTheWorkersAreLost) {
  FakeBackendState& backend = cluster.relays[0].backend;
  backend.pool_load = {.result_count = 1, .slot_seconds = 1, .busy_slot_seconds = 0.8};
  cluster.network.run_for(2s);
  backend.pool_capacity /= 2;
  cluster.network.run_for(1s);
  EXPECT_THAT(finish_streams(), testing::ElementsAre(0, 0, testing::Gt(0), testing::Gt(0)));
  EXPECT_EQ(subscribers[0].count_black_frames() + subscribers[1].count_black_frames(), 0);
}

TEST_F(OverloadTest, ShedStreamEndsWithAllItsFrames) {
  run_long_iterations(22);
  cluster.network.run_for(40ms);
  EXPECT_GT(finish_streams().back(), 0);
}

TEST_F(OverloadTest, ShedStreamIsProcessedAfterAMove) {
  run_long_iterations(22);
  cluster.relays[0].runtime.kill();
  cluster.network.run_for(1s);
  EXPECT_THAT(publishers.back().moves, testing::ElementsAre("relay-1:1"));
  EXPECT_FALSE(subscribers.back().frames.back().black_reason);
}

}  // namespace
}  // namespace privacy_relay::relay
