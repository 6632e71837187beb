#include "content/verify/fault_monitor.h"

#include <gtest/gtest.h>

#include "content/transform/seeded_random.h"

namespace privacy_relay::verify {
namespace {

class FaultMonitorTest : public testing::Test {
 protected:
  // Returns the quorum of a frame that starts afterwards.
  std::uint32_t record_results(int result_count, double fault_rate, std::uint64_t domain_count = 10) {
    for (int index = 0; index < result_count; ++index) {
      monitor.record_result();
      if (random.generate_fraction() < fault_rate) {
        monitor.record_fault({random.generate(), random.generate_below(domain_count)});
      }
    }
    return monitor.get_quorum_size(monitor.get_result_count());
  }

  FaultMonitor monitor;
  SeededRandom random{1};
};

TEST_F(FaultMonitorTest, QuorumFollowsTheFaultRate) {
  EXPECT_EQ(record_results(10'000'000, 1e-5), 2U);
  EXPECT_EQ(record_results(100'000, 1e-3), 3U);
  EXPECT_EQ(record_results(10'000, 1e-2), 4U);
  EXPECT_EQ(record_results(1'000, 0.1), FaultMonitor::kNoSafeQuorum);
}

TEST_F(FaultMonitorTest, QuorumReturnsToTwoSoonAfterAnEpisodeButNotForItsFrames) {
  EXPECT_EQ(record_results(1'000, 1), FaultMonitor::kNoSafeQuorum);
  const std::uint64_t start_index = monitor.get_result_count();
  EXPECT_EQ(record_results(200, 0), 2U);
  EXPECT_EQ(monitor.get_quorum_size(start_index), FaultMonitor::kNoSafeQuorum);
}

TEST_F(FaultMonitorTest, RareFaultsArePredictedAndRaiseTheQuorumInTime) {
  constexpr int kEpisodeCount = 1000;
  int raised_count = 0;
  int predicted_count = 0;
  for (int index = 0; index < kEpisodeCount; ++index) {
    monitor = {};
    raised_count += record_results(10'000, 1e-3) > 2 ? 1 : 0;
    predicted_count += monitor.predict_quorum_size() > 2 ? 1 : 0;
  }
  EXPECT_GT(raised_count, 0.55 * kEpisodeCount);
  EXPECT_GT(predicted_count, 0.95 * kEpisodeCount);
  record_results(200'000, 0);
  EXPECT_EQ(monitor.predict_quorum_size(), 2U);
}

TEST_F(FaultMonitorTest, ThreeFaultyWorkersPredictNothing) {
  for (std::uint64_t index = 0; index < 3; ++index) {
    record_results(50, 0);
    monitor.record_fault({index, index});
  }
  EXPECT_EQ(monitor.predict_quorum_size(), 2U);
}

TEST_F(FaultMonitorTest, OneFailureDomainDoesNotRaiseTheQuorum) {
  EXPECT_EQ(record_results(10'000, 0.5, 1), 2U);
}

TEST_F(FaultMonitorTest, UnresolvedDisagreementsRaiseTheQuorumUnlessOneDomainExplainsThem) {
  const auto record_disagreements = [&](std::uint64_t first_domain_count) {
    for (std::uint64_t index = 0; index < 100; ++index) {
      monitor.record_result();
      monitor.record_disagreement({1, index % first_domain_count}, {2, 10 + index % 5});
    }
    return monitor.get_quorum_size(monitor.get_result_count());
  };
  EXPECT_EQ(record_disagreements(1), 2U);
  EXPECT_EQ(record_disagreements(5), FaultMonitor::kNoSafeQuorum);
}

}  // namespace
}  // namespace privacy_relay::verify
