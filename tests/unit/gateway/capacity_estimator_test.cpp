#include "gateway/capacity_estimator.h"

#include <gtest/gtest.h>

namespace privacy_relay::gateway {
namespace {

class CapacityEstimatorTest : public testing::Test {
 protected:
  void run_streams(std::size_t stream_count, double stream_cores, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1s) {
      if (estimator.is_sample_due(now)) {
        estimator.record_sample(now, cpu_time, stream_count);
      }
      cpu_time += from_seconds(stream_cores * static_cast<double>(stream_count));
    }
  }

  // Admits one stream after another, each once its predecessors are measured.
  [[nodiscard]] std::size_t count_admissions() const {
    std::size_t count = 0;
    while (!estimator.find_refusal(count, 1)) {
      ++count;
    }
    return count;
  }

  CapacityEstimator estimator{8, 1};
  TimePoint now;
  Duration cpu_time{};
};

TEST_F(CapacityEstimatorTest, UnmeasuredStreamsCountWithTheInitialCost) {
  run_streams(1, 0.1, 10s);
  EXPECT_FALSE(estimator.find_refusal(0, 6));
  EXPECT_TRUE(estimator.find_refusal(0, 7));
}

TEST_F(CapacityEstimatorTest, CapacityFollowsThePeakOfTheLastMinute) {
  run_streams(4, 0.3, 10s);
  EXPECT_EQ(count_admissions(), 17);
  run_streams(4, 1.4, 10s);
  EXPECT_EQ(count_admissions(), 4);
  run_streams(4, 0.3, 50s);
  EXPECT_EQ(count_admissions(), 4);
  run_streams(4, 0.3, 20s);
  EXPECT_EQ(count_admissions(), 17);
}

TEST_F(CapacityEstimatorTest, PeakOfOneStreamIsNotChargedToAll) {
  run_streams(1, 1.5, 3s);
  run_streams(10, 0.3, 40s);
  EXPECT_GE(count_admissions(), 12);
}

TEST_F(CapacityEstimatorTest, FirstStreamAlwaysFits) {
  run_streams(1, 7, 10s);
  EXPECT_EQ(count_admissions(), 1);
}

}  // namespace
}  // namespace privacy_relay::gateway
