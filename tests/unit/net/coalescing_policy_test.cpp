#include "foundation/net/coalescing_policy.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

TEST(CoalescingPolicy, ExtendsTheIntervalOnlyUnderLoad) {
  CoalescingPolicy policy(1ms, 0.2);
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
  EXPECT_EQ(run_with_utilization(5), 1ms);
  EXPECT_GT(run_with_utilization(12), 1ms);
  EXPECT_LT(policy.get_interval(), 2ms);
  EXPECT_EQ(run_with_utilization(25), 4ms);
  EXPECT_EQ(run_with_utilization(5), 1ms);
}

}  // namespace
}  // namespace privacy_relay
