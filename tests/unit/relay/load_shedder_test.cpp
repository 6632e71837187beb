#include "relay/stream/load_shedder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "protocol/load_percentiles.h"

namespace privacy_relay::relay {
namespace {

// A fluid queue whose work is dropped once it has waited for kMaxWaitSeconds.
class LoadShedderTest : public testing::Test {
 protected:
  static constexpr double kMaxWaitSeconds = 0.12;

  [[nodiscard]] double get_kept_share() const {
    return std::max(std::floor(shedder.get_share() * stream_count), 1.0) / stream_count;
  }

  // `capacity` is a multiple of the offered load. Returns the time for which frames missed their deadline.
  Duration run_queue(double capacity, Duration duration) {
    Duration missing_duration{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      const double load = get_kept_share() / capacity;
      const double work_seconds = wait_seconds + 0.1 * load;
      wait_seconds = std::clamp(work_seconds - 0.1, 0.0, kMaxWaitSeconds);
      const double missed_share = std::max(work_seconds - 0.1 - kMaxWaitSeconds, 0.0) / (0.1 * load);
      missing_duration += missed_share > 0 ? 100ms : 0ms;
      shedder.record_sample(
          {100ms,
           std::min(work_seconds / 0.1, 1.0),
           from_seconds(wait_seconds),
           get_kept_share(),
           {1000, wait_seconds > 0.08 ? 1000U : 0U, static_cast<std::uint64_t>(1000 * missed_share)}});
    }
    return missing_duration;
  }

  LoadShedder shedder;
  double stream_count = 200;
  double wait_seconds = 0;
};

TEST_F(LoadShedderTest, ResourceWithoutIdleTimeShedsNothingWhileItMissesNoDeadline) {
  wait_seconds = 0.1;
  run_queue(1, 60s);
  EXPECT_TRUE(shedder.has_backlog());
  EXPECT_FALSE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, MissedDeadlinesOnAResourceWithIdleTimeAreNoShortage) {
  for (int index = 0; index < 100; ++index) {
    shedder.record_sample({100ms, 0.8, 0ms, 1, {600, 600, 600}});
  }
  EXPECT_FALSE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, RepeatedStallsOfAnyLengthShedNothing) {
  for (const Duration stall : {70ms, 160ms, 700ms, 30'000ms, 255ms, 255ms}) {
    shedder.record_sample({stall, 1, stall, 1, {600, 600, 600}});
    wait_seconds = kMaxWaitSeconds;
    run_queue(1 / 0.85, 400ms);
    shedder.record_capacity(1);
    EXPECT_FALSE(shedder.is_shedding());
  }
}

TEST_F(LoadShedderTest, MomentsOfIdleTimeDoNotHideAShortage) {
  for (int index = 0; index < 15; ++index) {
    shedder.record_sample({100ms, index % 4 == 3 ? 0.6 : 0.95, 0ms, 1, {600, 600, 60}});
  }
  EXPECT_TRUE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, ShortageIsShedInProportion) {
  for (const double capacity : {0.98, 0.9, 0.5, 0.33, 0.2}) {
    SCOPED_TRACE(testing::Message() << "capacity " << capacity);
    shedder = LoadShedder();
    wait_seconds = 0;
    EXPECT_LE(run_queue(capacity, 10s), 1s);
    EXPECT_EQ(run_queue(capacity, 120s), 0s);
    EXPECT_NEAR(get_kept_share(), capacity, 0.05 * capacity);
  }
}

TEST_F(LoadShedderTest, CountedLossIsShedBeforeAFrameIsLateAndItsEndRestoresAtOnce) {
  run_queue(1.4, 2s);
  shedder.record_capacity(0.5);
  EXPECT_LT(shedder.get_share(), 0.7);
  EXPECT_EQ(run_queue(0.7, 10s), 0s);
  shedder.record_capacity(1);
  EXPECT_EQ(shedder.get_share(), 1);
}

TEST_F(LoadShedderTest, CountedLossWithinTheErrorOfTheDemandIsShedOnlyOnceFramesWait) {
  run_queue(1 / 0.85, 2s);
  shedder.record_capacity(0.8);
  EXPECT_FALSE(shedder.is_shedding());
  wait_seconds = 0.03;
  run_queue(0.8 / 0.85, 100ms);
  shedder.record_capacity(0.8);
  EXPECT_TRUE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, SmallLossIsShedAtOnceIfItIsExact) {
  run_queue(1 / 0.85, 2s);
  shedder.record_capacity(0.8, /*is_exact=*/true);
  EXPECT_TRUE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, FollowsAPeerOnlyIfTheShedLoadWouldNotFit) {
  run_queue(1 / 0.85, 2s);
  shedder.record_peer_share(0.5, /*mean_share=*/0.9);
  EXPECT_EQ(shedder.get_share(), 1);
  shedder.record_peer_share(0.5, /*mean_share=*/0.8);
  EXPECT_LT(shedder.get_share(), 0.6);
}

TEST_F(LoadShedderTest, PeerThatKeepsEverythingStartsNoShedding) {
  run_queue(1 / 0.95, 2s);
  shedder.record_peer_share(1, /*mean_share=*/0.9);
  EXPECT_FALSE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, FollowsAPeerAtOnceAfterACountedLoss) {
  run_queue(1 / 0.85, 2s);
  shedder.record_peer_share(0.9, /*mean_share=*/1);
  EXPECT_EQ(shedder.get_share(), 1);
  shedder.record_capacity(0.8);
  shedder.record_peer_share(0.9, /*mean_share=*/1);
  EXPECT_NEAR(shedder.get_share(), 0.9, 0.05);
}

TEST_F(LoadShedderTest, StallsThatFollowEachOtherWithShortQueuesBetweenShedNothing) {
  for (const Duration wait : {90ms, 90ms, 30ms, 90ms, 90ms, 30ms, 90ms}) {
    shedder.record_sample({100ms, 1, wait, 1, {600, 600, 500}});
  }
  EXPECT_FALSE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, LoadThatSilentWorkersLeftToTheOthersIsNotCountedTwice) {
  run_queue(1 / 0.54, 2s);
  for (int index = 0; index < 5; ++index) {
    shedder.record_sample({100ms, 0.9, 20ms, 1, {600, 0, 0}, /*usable_fraction=*/2.0 / 3});
  }
  shedder.record_capacity(2.0 / 3);
  EXPECT_FALSE(shedder.is_shedding());
}

TEST_F(LoadShedderTest, StreamThatWouldNotFitIsNotRestored) {
  stream_count = 2;
  run_queue(0.8, 5s);
  for (int index = 0; index < 100; ++index) {
    run_queue(0.8, 100ms);
    ASSERT_EQ(get_kept_share(), 0.5);
  }
}

TEST_F(LoadShedderTest, AllStreamsReturnSoonAfterTheShortage) {
  for (const double capacity : {3.0, 1 / 0.93}) {
    run_queue(0.2, 5s);
    ASSERT_LT(shedder.get_share(), 0.25);
    EXPECT_EQ(run_queue(capacity, 1500ms), 0s);
    EXPECT_EQ(shedder.get_share(), 1);
    run_queue(capacity, 1s);
    EXPECT_FALSE(shedder.is_shedding());
  }
}

TEST(LoadPercentiles, CutoffKeepsTheOldestStreamsThatFitAndAtLeastOne) {
  const std::map<StreamId, double> rates{
      {StreamId{3}, 30}, {StreamId{4}, 0}, {StreamId{7}, 60}, {StreamId{9}, 10}};
  const auto percentiles = LoadPercentiles::compute(rates, std::identity());
  EXPECT_GT(percentiles.find_cutoff(1).first_shed_id, StreamId{9});
  EXPECT_EQ(percentiles.find_cutoff(0.95).first_shed_id, StreamId{9});
  EXPECT_EQ(percentiles.find_cutoff(0.89).first_shed_id, StreamId{7});
  EXPECT_EQ(percentiles.find_cutoff(0.89).kept_share, 0.3);
  EXPECT_EQ(percentiles.find_cutoff(0).first_shed_id, StreamId{4});
  EXPECT_EQ(percentiles.find_cutoff(0.95, percentiles.find_cutoff(0.5)).kept_share, 0.3);
  EXPECT_EQ(percentiles.find_cutoff(0.95, percentiles.find_cutoff(1)).kept_share, 0.9);
  EXPECT_EQ(LoadPercentiles().find_cutoff(0).kept_share, 1);
}

}  // namespace
}  // namespace privacy_relay::relay
