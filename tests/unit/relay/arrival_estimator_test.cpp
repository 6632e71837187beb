#include "relay/stream/arrival_estimator.h"

#include <gtest/gtest.h>

namespace privacy_relay::relay {
namespace {

class ArrivalEstimatorTest : public testing::Test {
 protected:
  // Returns the estimated age of a frame that is read as soon as the kernel has stamped it.
  Duration read_frame(Duration time, Duration poll_age = 10ms) {
    const TimePoint now(time);
    return now - estimator.estimate_arrival(now, now - poll_age, now);
  }

  ArrivalEstimator estimator{25};
};

TEST_F(ArrivalEstimatorTest, IrregularFramesKeepTheirTimeWhileTheRelayRuns) {
  for (const Duration time : {0ms, 40ms, 400ms, 400ms, 401ms, 3000ms, 3010ms}) {
    EXPECT_EQ(read_frame(time), 0ms);
  }
}

TEST_F(ArrivalEstimatorTest, BacklogOfAStallIsSpacedAtTheFrameRateAcrossReads) {
  read_frame(0ms);
  EXPECT_EQ(read_frame(3000ms, 2990ms), 2960ms);
  // These waited at the publisher, and arrive once the window has opened.
  for (int index = 2; index < 75; ++index) {
    EXPECT_EQ(read_frame(3005ms), 3005ms - index * 40ms);
  }
  EXPECT_EQ(read_frame(3040ms), 0ms);
}

TEST_F(ArrivalEstimatorTest, FrameIsNoOlderThanTheStall) {
  read_frame(0ms);
  EXPECT_EQ(read_frame(5000ms, 60ms), 60ms);
}

TEST_F(ArrivalEstimatorTest, FramesThatExpiredAtThePublisherMakeNoLaterFrameLookYounger) {
  read_frame(0ms);
  const TimePoint now(1000ms);
  for (int index = 0; index < 15; ++index) {
    EXPECT_EQ(estimator.estimate_arrival(now, now - 400ms, now, true), now - 400ms);
  }
  EXPECT_EQ(read_frame(1000ms, 400ms), 360ms);
}

TEST(PollTrackerTest, LateTickProvesAReadOnlyIfTheLoopHasBeenIdle) {
  PollTracker polls{TimePoint()};
  polls.record_tick(TimePoint(20ms), 10ms);
  EXPECT_EQ(polls.get_poll_time(), TimePoint(20ms));
  polls.record_tick(TimePoint(420ms), 15ms);
  polls.record_tick(TimePoint(820ms), 15ms);
  EXPECT_EQ(polls.get_poll_time(), TimePoint(20ms));
  polls.record_tick(TimePoint(1220ms), 16ms);
  EXPECT_EQ(polls.get_poll_time(), TimePoint(820ms));
  polls.record_tick(TimePoint(1240ms), 16ms);
  EXPECT_EQ(polls.get_poll_time(), TimePoint(1240ms));
}

TEST(PollTrackerTest, StallsWithAShortRunBetweenThemExplainOneDelay) {
  PollTracker polls{TimePoint()};
  const auto limit_delay = [&](Duration time) {
    return polls.limit_delay(5s, TimePoint(time), TimePoint(time));
  };
  polls.record_tick(TimePoint(20ms), 10ms);
  EXPECT_EQ(limit_delay(30ms), 0ms);
  EXPECT_EQ(limit_delay(420ms), 400ms);
  polls.record_tick(TimePoint(420ms), 15ms);
  polls.record_tick(TimePoint(424ms), 16ms);
  EXPECT_EQ(limit_delay(820ms), 800ms);
  for (Duration time = 820ms; time <= 980ms; time += 20ms) {
    polls.record_tick(TimePoint(time), 16ms);
  }
  EXPECT_EQ(limit_delay(990ms), 0ms);
  EXPECT_EQ(limit_delay(1080ms), 100ms);
}

}  // namespace
}  // namespace privacy_relay::relay
