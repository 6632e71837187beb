#include "relay/dispatch/hedge_policy.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace privacy_relay::dispatch {
namespace {

TEST(HedgeTiming, HedgesAtMostTheBudgetForAnyServiceDistribution) {
  for (const auto& [median_ms, p99_ms] : {std::pair{5.0, 10.0}, {5.0, 60.0}, {13.0, 26.0}, {40.0, 90.0}}) {
    std::mt19937_64 random(1);
    std::lognormal_distribution<double> seconds(std::log(median_ms / 1000),
                                                std::log(p99_ms / median_ms) / 2.326);
    HedgeTiming timing;
    int hedge_count = 0;
    for (int count = 0; count < 20'000; ++count) {
      const Duration latency = from_seconds(seconds(random));
      if (latency >
          std::min(timing.get_overdue_delay(), timing.get_latest_hedge_delay(kFrameDeadline, true, 4))) {
        ++hedge_count;
      }
      timing.record_latency(latency);
    }
    EXPECT_LT(hedge_count, 1000) << median_ms;
    EXPECT_LT(timing.get_overdue_delay() + timing.get_median_latency(), kFrameDeadline) << median_ms;
  }
}

TEST(RetryBudget, LimitsExtraAttemptsToFivePercent) {
  RetryBudget budget;
  int extra_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    budget.record_first_attempt();
    for (; budget.has_token(false); ++extra_count) {
      budget.consume_token();
    }
  }
  EXPECT_NEAR(extra_count, 5000, 100);
}

TEST(RetryBudget, LowPriorityAttemptsLeaveTokensForOthers) {
  RetryBudget budget;
  while (budget.has_token(true)) {
    budget.consume_token();
  }
  EXPECT_TRUE(budget.has_token(false));
}

}  // namespace
}  // namespace privacy_relay::dispatch
