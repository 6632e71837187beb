#include "controller/health/usable_fraction.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

class UsableFractionTest : public testing::Test {
 protected:
  // Records one second of canaries whose latency is uniform within 20% of the slot time, plus `round_trip`.
  double run_second(Duration slot_time, double slot_count, Duration round_trip = {}) {
    for (int index = 0; index < 256; ++index) {
      fraction_.record_canary(round_trip + slot_time * (80 + index % 41) / 100);
    }
    now_ += 1s;
    fraction_.update(now_, {to_seconds(slot_time), slot_count});
    return fraction_.get_value();
  }

 private:
  UsableFraction fraction_;
  TimePoint now_;
};

TEST_F(UsableFractionTest, FastCloseWorkersAreFullyUsable) {
  EXPECT_EQ(run_second(14ms, 8, 4ms), 1);
}

TEST_F(UsableFractionTest, FewSlowSlotsLowerIt) {
  EXPECT_NEAR(run_second(40ms, 2), 0.76, 0.02);
}

TEST_F(UsableFractionTest, RoundTripLowersIt) {
  EXPECT_NEAR(run_second(14ms, 8, 30ms), 0.74, 0.02);
}

TEST_F(UsableFractionTest, PoolWithoutSlackStillAdmits) {
  EXPECT_EQ(run_second(100ms, 8), 0.3);
}

TEST_F(UsableFractionTest, OnlyALastingDelayCounts) {
  run_second(14ms, 8);
  for (int count = 0; count < 19; ++count) {
    EXPECT_EQ(run_second(14ms, 8, 30ms), 1);
  }
  EXPECT_LT(run_second(14ms, 8, 30ms), 0.8);
  EXPECT_EQ(run_second(14ms, 8), 1);
}

}  // namespace
}  // namespace privacy_relay
