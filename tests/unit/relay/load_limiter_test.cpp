#include "relay/stream/load_limiter.h"

#include <gtest/gtest.h>

namespace privacy_relay::relay {
namespace {

constexpr double kOfferedRate = 6000;

// A loop that can process `capacity` frames per second, and whose frames are late above that.
class LoadLimiterTest : public testing::Test {
 protected:
  [[nodiscard]] double get_kept_rate() const {
    return std::min(limiter.get_limit().value_or(kOfferedRate), kOfferedRate);
  }

  // Returns the time for which frames were late.
  Duration run_loop(double capacity, Duration duration) {
    Duration late_duration{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      const double utilization = get_kept_rate() / capacity;
      late_duration += utilization > 1 ? 100ms : 0ms;
      limiter.record_sample({100ms, std::min(utilization, 1.0), 0ms, 600, utilization > 1 ? 600U : 0U},
                            {kOfferedRate, get_kept_rate()});
    }
    return late_duration;
  }

  LoadLimiter limiter;
};

TEST_F(LoadLimiterTest, LoopWithoutIdleTimeIsNotLimitedWhileItsFramesAreOnTime) {
  run_loop(kOfferedRate, 60s);
  EXPECT_FALSE(limiter.get_limit());
  EXPECT_FALSE(limiter.has_backlog());
}

TEST_F(LoadLimiterTest, LateFramesOnALoopWithIdleTimeAreNoOverload) {
  for (int index = 0; index < 100; ++index) {
    limiter.record_sample({100ms, 0.8, 0ms, 600, 600}, {kOfferedRate, kOfferedRate});
  }
  EXPECT_FALSE(limiter.get_limit());
}

TEST_F(LoadLimiterTest, StallsOfAnyLengthAndBurstsOfStealShedNothing) {
  for (const Duration stall : {Duration(70ms), Duration(700ms), Duration(30s)}) {
    limiter.record_sample({stall, 1, 0ms, 600, 600}, {kOfferedRate, kOfferedRate});
    run_loop(0.1 * kOfferedRate, 700ms);
    EXPECT_TRUE(limiter.has_backlog());
    EXPECT_FALSE(limiter.get_limit());
    run_loop(2 * kOfferedRate, 1s);
  }
}

TEST_F(LoadLimiterTest, RepeatedStallsWhoseBacklogsClearShedNothing) {
  for (int index = 0; index < 100; ++index) {
    limiter.record_sample({200ms, 0.9, 0ms, 600, 300}, {kOfferedRate, kOfferedRate});
    limiter.record_sample({100ms, 0.7, 0ms, 1200, 400}, {kOfferedRate, kOfferedRate});
    limiter.record_sample({100ms, 0.4, 0ms, 600, 0}, {kOfferedRate, kOfferedRate});
    ASSERT_FALSE(limiter.get_limit());
  }
}

TEST_F(LoadLimiterTest, MomentsOfIdleTimeDoNotHideAnOverload) {
  for (int index = 0; index < 15; ++index) {
    limiter.record_sample({100ms, index % 4 == 3 ? 0.6 : 0.95, 0ms, 600, 600}, {kOfferedRate, kOfferedRate});
  }
  EXPECT_EQ(limiter.get_limit(), kOfferedRate / 2);
}

TEST_F(LoadLimiterTest, ShortageIsFoundAndTheLimitStaysJustBelowTheCapacity) {
  for (const double share : {0.9, 0.5, 0.33, 0.2}) {
    SCOPED_TRACE(testing::Message() << "share " << share);
    limiter = {};
    EXPECT_LE(run_loop(share * kOfferedRate, 5s), 2s);
    EXPECT_EQ(run_loop(share * kOfferedRate, 120s), 0s);
    EXPECT_GT(get_kept_rate(), 0.85 * share * kOfferedRate);
  }
}

TEST_F(LoadLimiterTest, QueueAtTheWorkersLowersOnlyAnExistingLimit) {
  const LoadLimiter::Sample queued_sample{100ms, 1, 30ms, 600, 0};
  limiter.record_sample(queued_sample, {kOfferedRate, kOfferedRate});
  EXPECT_FALSE(limiter.get_limit());
  run_loop(0.5 * kOfferedRate, 5s);
  const double kept_rate = get_kept_rate();
  limiter.record_sample(queued_sample, {kOfferedRate, kept_rate});
  EXPECT_LT(get_kept_rate(), 0.9 * kept_rate);
}

TEST_F(LoadLimiterTest, StreamThatWouldNotFitIsNotRestoredAtOnce) {
  for (int index = 0; index < 10; ++index) {
    limiter.record_sample({100ms, 1, 0ms, 6, 6}, {60, 60});
  }
  for (int index = 0; index < 100; ++index) {
    limiter.record_sample({100ms, 0.6, 0ms, 3, 0}, {60, 30, 1});
    ASSERT_LT(limiter.get_limit().value_or(60), 60);
  }
}

TEST_F(LoadLimiterTest, LoadOfOtherRelaysDoesNotDelayAStreamThatFits) {
  limiter.apply_limit(10);
  for (int index = 0; index < 20; ++index) {
    limiter.record_sample({100ms, 0.5, 0ms, 1, 0, 0.47}, {50, 10, 1});
  }
  EXPECT_GE(limiter.get_limit().value_or(50), 50);
}

TEST_F(LoadLimiterTest, LimitIsRemovedSoonAfterTheShortage) {
  run_loop(0.2 * kOfferedRate, 5s);
  run_loop(3 * kOfferedRate, 1500ms);
  EXPECT_FALSE(limiter.get_limit());
}

TEST_F(LoadLimiterTest, LoopThatWasNearItsCapacityGetsAllStreamsBack) {
  run_loop(0.5 * kOfferedRate, 5s);
  EXPECT_EQ(run_loop(kOfferedRate / 0.93, 10s), 0s);
  EXPECT_EQ(get_kept_rate(), kOfferedRate);
}

}  // namespace
}  // namespace privacy_relay::relay
