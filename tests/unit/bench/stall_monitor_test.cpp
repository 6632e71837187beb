#include "app/bench/run/stall_monitor.h"

#include <gtest/gtest.h>

namespace privacy_relay::bench {
namespace {

TEST(StallMonitor, FrameCountsOnceIfAStallOverlapsItsPermittedDelay) {
  // The second stall lies within the third, on another core.
  const std::vector<PauseInterval> stalls = {{5000ms, 5100ms}, {1100ms, 1200ms}, {1000ms, 2000ms}};
  EXPECT_EQ(count_frames_in_stalls({851ms, 1150ms, 1999ms, 5099ms}, stalls), 4);
  EXPECT_EQ(count_frames_in_stalls({850ms, 2000ms, 4850ms, 5100ms}, stalls), 0);
  EXPECT_EQ(count_frames_in_stalls({1000ms}, {}), 0);
}

}  // namespace
}  // namespace privacy_relay::bench
