#include "relay/dispatch/canary_delays.h"

#include <gtest/gtest.h>

#include <functional>
#include <optional>

#include "protocol/gray_relay.h"

namespace privacy_relay::dispatch {
namespace {

constexpr std::uint64_t kWorkerCount = 40;
constexpr Duration kCanaryInterval = 15ms;
constexpr Duration kPeerDelay = 20ms;

struct GrayInterval {
  Duration start;
  Duration end;
};

// Probes the workers in turn for 15 s. `is_late` gets the index of each canary after the first 5 s, from
// which the result counts.
std::optional<GrayInterval> find_gray_interval(const std::function<bool(int)>& is_late) {
  TimePoint now;
  CanaryDelays delays(now);
  std::optional<GrayInterval> interval;
  std::uint64_t canary_count = 0;
  for (int index = -5s / kCanaryInterval; index < 10s / kCanaryInterval; ++index) {
    now += kCanaryInterval;
    const Duration delay = index >= 0 && is_late(index) ? 200ms : kPeerDelay;
    delays.add_sample(now, {delay, delay, ++canary_count % kWorkerCount});
    if (is_gray(delays.compute_percentiles(now, {}, true), kPeerDelay)) {
      interval = {interval ? interval->start : index * kCanaryInterval, index * kCanaryInterval};
    }
  }
  return interval;
}

TEST(CanaryDelaysTest, OneLongStallIsGrayAtOnceAndOnlyForTheShortWindow) {
  const auto interval = find_gray_interval([](int index) { return index < 20; });
  ASSERT_TRUE(interval);
  EXPECT_LE(interval->start, 240ms);
  EXPECT_LT(interval->end, 1800ms);
}

TEST(CanaryDelaysTest, OneShortStallIsNotGrayButTwoAre) {
  EXPECT_FALSE(find_gray_interval([](int index) { return index < 10; }));
  EXPECT_TRUE(find_gray_interval([](int index) { return index % 133 < 10; }));
}

TEST(CanaryDelaysTest, LossOfOneCanaryInElevenIsGrayWithinThreeSeconds) {
  const auto interval = find_gray_interval([](int index) { return index % 11 == 0; });
  ASSERT_TRUE(interval);
  EXPECT_LT(interval->start, 3s);
}

TEST(CanaryDelaysTest, OnlyRepeatedStallsAreRecurring) {
  for (const int period_count : {27, 67, 180}) {
    TimePoint now;
    CanaryDelays delays(now);
    bool was_recurring = false;
    for (int index = 0; index < 600; ++index) {
      const Duration delay = index % period_count < 17 ? 200ms : kPeerDelay;
      delays.add_sample(now += kCanaryInterval, {delay, delay, index % kWorkerCount});
      was_recurring = was_recurring || is_recurring(delays.compute_percentiles(now, {}, true), kPeerDelay);
    }
    EXPECT_EQ(was_recurring, period_count * kCanaryInterval < 1500ms) << period_count;
  }
}

TEST(CanaryDelaysTest, AQuarterOfSlowWorkersIsNotGray) {
  EXPECT_FALSE(find_gray_interval([](int index) { return index % 4 == 0; }));
}

}  // namespace
}  // namespace privacy_relay::dispatch
