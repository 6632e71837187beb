#include "relay/cpu_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace privacy_relay {
namespace {

// An event loop whose iterations process the frames that arrived during the previous one.
class LoopModel {
 public:
  static constexpr double kOfferedRate = 15'000;

  // `load` is the CPU time that all streams need, relative to the available CPU time.
  void run_for(Duration duration, double load) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const TimePoint start_time = now_ - std::exchange(stall_, {});
      const double kept_fraction = get_kept_fraction();
      const Duration work = from_seconds(to_seconds(arrival_duration_) * load *
                                         (kept_fraction + kShedCost * (1 - kept_fraction)));
      for (Duration done{}; done < work; done += kTimeStep) {
        now_ += std::min(kTimeStep, work - done);
        limiter.record_frame(now_, get_rates());
      }
      const Duration idle = std::max(kCoalescingInterval - work, Duration::zero());
      now_ += idle;
      idle_ += idle;
      arrival_duration_ = now_ - start_time;
      if (now_ - sample_time_ >= CpuLimiter::kSamplePeriod) {
        const bool is_slow = has_result_backlog || 2 * work > kFrameDeadline * 3 / 4;
        limiter.record_sample(
            now_, {now_ - std::exchange(sample_time_, now_), std::exchange(idle_, {}), 1, is_slow ? 1U : 0U},
            get_rates());
      }
      longest_iteration = std::max(longest_iteration, arrival_duration_);
      decrease_count += get_kept_fraction() < kept_fraction ? 1 : 0;
    }
  }

  void stall_for(Duration duration) {
    now_ += duration;
    stall_ = duration;
  }

  [[nodiscard]] double get_kept_fraction() const { return get_rates().kept_frames_per_second / kOfferedRate; }

  CpuLimiter limiter;
  Duration longest_iteration{};
  int decrease_count = 0;
  bool has_result_backlog = false;

 private:
  static constexpr double kShedCost = 0.15;
  static constexpr Duration kCoalescingInterval = 3ms;
  static constexpr Duration kTimeStep = 1ms;

  [[nodiscard]] CpuLimiter::StreamRates get_rates() const {
    return {kOfferedRate, std::min(kOfferedRate, limiter.get_limit().value_or(kOfferedRate))};
  }

  TimePoint now_;
  TimePoint sample_time_;
  Duration arrival_duration_ = kCoalescingInterval;
  Duration idle_{};
  Duration stall_{};
};

TEST(CpuLimiter, LoadJustBelowTheCapacityIsNotLimited) {
  LoopModel loop;
  loop.run_for(30s, 0.98);
  EXPECT_FALSE(loop.limiter.get_limit());
  EXPECT_NEAR(loop.limiter.get_utilization(), 0.98, 0.01);
}

TEST(CpuLimiter, SaturationIsReportedBeforeAnythingIsShed) {
  LoopModel loop;
  loop.run_for(1s, 0.98);
  EXPECT_FALSE(loop.limiter.is_saturated());
  while (!loop.limiter.is_saturated() && loop.decrease_count == 0) {
    loop.run_for(1ms, 1.1);
  }
  EXPECT_EQ(loop.decrease_count, 0);
  loop.run_for(1s, 0.8);
  EXPECT_FALSE(loop.limiter.is_saturated());
}

TEST(CpuLimiter, StallsShedNothing) {
  for (const auto& [stall, load] : {std::pair(50ms, 0.93), {80ms, 0.8}, {200ms, 0.6}, {1000ms, 0.05}}) {
    LoopModel loop;
    for (int count = 0; count < 5; ++count) {
      loop.run_for(2s, load);
      loop.stall_for(stall);
    }
    loop.run_for(2s, load);
    EXPECT_EQ(loop.decrease_count, 0) << "stall of " << stall.count() << " ms at load " << load;
  }
}

TEST(CpuLimiter, BacklogThatDrainsSlowlyIsShedUntilItHasCleared) {
  LoopModel loop;
  loop.run_for(1s, 0.93);
  loop.stall_for(300ms);
  loop.run_for(1s, 0.93);
  EXPECT_GT(loop.decrease_count, 0);
  loop.longest_iteration = {};
  loop.run_for(1s, 0.93);
  EXPECT_LT(loop.longest_iteration, kFrameDeadline / 3);
  loop.run_for(3s, 0.93);
  EXPECT_EQ(loop.get_kept_fraction(), 1);
}

TEST(CpuLimiter, SlowFramesCountOnlyWithoutIdleTime) {
  LoopModel loop;
  loop.has_result_backlog = true;
  loop.run_for(2s, 0.9);
  EXPECT_EQ(loop.decrease_count, 0);
  loop.run_for(500ms, 1);
  EXPECT_EQ(loop.decrease_count, 1);
}

TEST(CpuLimiter, OverloadSettlesWithoutOscillationAndEndsPromptly) {
  for (const double load : {1.05, 1.5, 2.0, 4.0}) {
    SCOPED_TRACE(testing::Message() << "load " << load);
    LoopModel loop;
    loop.run_for(1s, 0.6);
    loop.run_for(3s, load);
    EXPECT_LT(loop.longest_iteration, std::max(1.0, load / 2) * kFrameDeadline * 1.5);

    loop.longest_iteration = {};
    loop.decrease_count = 0;
    loop.run_for(30s, load);
    EXPECT_EQ(loop.decrease_count, 0);
    EXPECT_LT(loop.longest_iteration, 10ms);
    EXPECT_GE(loop.limiter.get_utilization(), kBusyLoopUtilization);
    EXPECT_LT(loop.get_kept_fraction(), 1);

    loop.run_for(1s, 0.6);
    EXPECT_EQ(loop.get_kept_fraction(), 1);
    loop.run_for(6s, 0.6);
    EXPECT_FALSE(loop.limiter.get_limit());
  }
}

}  // namespace
}  // namespace privacy_relay
