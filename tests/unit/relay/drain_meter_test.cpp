#include "relay/stream/drain_meter.h"

#include <gtest/gtest.h>

namespace privacy_relay::relay {
namespace {

class DrainMeterTest : public testing::Test {
 protected:
  // The stream has 1,000 bytes/s. Returns is_catching_up().
  bool run_second(std::size_t drained_bytes) {
    sent_bytes += 1000;
    queued_bytes = queued_bytes + 1000 - drained_bytes;
    for (Duration time{}; time < 1s; time += kSweepPeriod) {
      meter.record_sweep(sent_bytes, queued_bytes);
    }
    return meter.is_catching_up();
  }

  DrainMeter meter;
  std::uint64_t sent_bytes = 0;
  std::size_t queued_bytes = 0;
};

TEST_F(DrainMeterTest, SlowStartAndTheDeliveryOfItsBacklogAreCatchingUp) {
  for (const std::size_t drained_bytes : {10, 50, 250, 1250, 1500, 1500}) {
    EXPECT_TRUE(run_second(drained_bytes)) << drained_bytes;
  }
}

TEST_F(DrainMeterTest, ConstantOrZeroRateBelowTheStreamsIsNot) {
  run_second(900);
  for (const std::size_t drained_bytes : {900, 1000, 0, 0}) {
    EXPECT_FALSE(run_second(drained_bytes)) << drained_bytes;
  }
}

}  // namespace
}  // namespace privacy_relay::relay
