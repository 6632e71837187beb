#include "controller/health/slowdown_detector.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

// 100 slots that claim 10 ms for each frame, at a round trip of 20 ms.
class SlowdownDetectorTest : public testing::Test {
 protected:
  SlowdownDetectorTest() { observe(2s, 7000, 30ms, 1ms); }

  std::optional<double> observe(Duration duration, double results_per_second, Duration latency,
                                Duration wait) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      detector_.record_observation(now_,
                                   {0.01, 100, results_per_second, to_seconds(latency), to_seconds(wait)});
    }
    return detector_.get_slot_seconds(now_);
  }

  [[nodiscard]] bool is_slow_after(Duration duration) const {
    return detector_.get_slot_seconds(now_ + duration).has_value();
  }

 private:
  SlowdownDetector detector_;
  TimePoint now_;
};

TEST_F(SlowdownDetectorTest, SlowdownIsDetectedAndOutlastsTheShedding) {
  EXPECT_NEAR(observe(250ms, 5000, 40ms, 80ms).value_or(0), 0.02, 1e-6);
  EXPECT_NEAR(observe(10s, 4200, 40ms, 2ms).value_or(0), 0.02, 1e-6);
  EXPECT_FALSE(observe(1s, 4200, 30ms, 0ms));
}

TEST_F(SlowdownDetectorTest, SlowdownIsForgottenWithoutFrames) {
  observe(1s, 5000, 40ms, 80ms);
  EXPECT_TRUE(is_slow_after(500ms));
  EXPECT_FALSE(is_slow_after(1500ms));
}

TEST_F(SlowdownDetectorTest, StallIsNotASlowdown) {
  EXPECT_FALSE(observe(200ms, 5000, 50ms, 80ms));
  EXPECT_FALSE(observe(1s, 10'000, 30ms, 80ms));
}

TEST_F(SlowdownDetectorTest, FaceLoadsAreNotASlowdown) {
  EXPECT_FALSE(observe(1s, 6000, 30ms, 80ms));
}

TEST_F(SlowdownDetectorTest, LongerRoundTripIsNotASlowdown) {
  EXPECT_FALSE(observe(1s, 7000, 50ms, 1ms));
  EXPECT_FALSE(observe(1s, 10'000, 50ms, 80ms));
}

}  // namespace
}  // namespace privacy_relay
