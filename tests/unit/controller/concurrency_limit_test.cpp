#include "controller/admission/concurrency_limit.h"

#include <gtest/gtest.h>

namespace privacy_relay::controller {
namespace {

class ConcurrencyLimitTest : public testing::Test {
 protected:
  void run_loop(Duration duration, int idle_percent) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      idle_time_ += 10us * idle_percent;
      limit.record_idle_time(now_, idle_time_);
    }
  }

  ConcurrencyLimit limit;

 private:
  TimePoint now_;
  Duration idle_time_{};
};

TEST_F(ConcurrencyLimitTest, FallsWhileTheLoopIsSaturatedAndRecovers) {
  run_loop(1s, 50);
  EXPECT_EQ(limit.get_count(), ConcurrencyLimit::kMaxCount);
  run_loop(250ms, 2);
  EXPECT_EQ(limit.get_count(), ConcurrencyLimit::kMinCount);
  run_loop(1s, 20);
  EXPECT_EQ(limit.get_count(), ConcurrencyLimit::kMaxCount);
}

TEST_F(ConcurrencyLimitTest, FollowsTheThroughputOfAnIdleLoop) {
  run_loop(1s, 50);
  limit.record_throughput(8000, 1s);
  EXPECT_EQ(limit.get_count(), 1600);
  limit.record_throughput(100, 1s);
  EXPECT_EQ(limit.get_count(), 512);
}

}  // namespace
}  // namespace privacy_relay::controller
