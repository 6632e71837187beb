#include "net/coalescing_policy.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

TEST(CoalescingPolicy, ExtendsTheIntervalOnlyNearSaturation) {
  CoalescingPolicy policy(1ms);
  TimePoint now;
  Duration cpu_time{};
  const auto run_with_utilization = [&](int percent) {
    for (int count = 0; count < 30; ++count) {
      now += CoalescingPolicy::kSamplePeriod;
      cpu_time += CoalescingPolicy::kSamplePeriod * percent / 100;
      policy.record_sample(now, cpu_time);
    }
    return policy.get_interval();
  };
  EXPECT_EQ(run_with_utilization(50), 1ms);
  EXPECT_GT(run_with_utilization(65), 1ms);
  EXPECT_LT(policy.get_interval(), 2ms);
  EXPECT_EQ(run_with_utilization(100), 4ms);
  EXPECT_EQ(run_with_utilization(10), 1ms);
}

}  // namespace
}  // namespace privacy_relay
