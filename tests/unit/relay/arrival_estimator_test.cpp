#include "relay/arrival_estimator.h"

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

}  // namespace
}  // namespace privacy_relay::relay
