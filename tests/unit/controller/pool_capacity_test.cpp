// PoolMeter and PoolCapacity together, on one relay and 10 workers of 8 slots.
#include "controller/admission/pool_capacity.h"

#include <gtest/gtest.h>

#include <numeric>

#include "controller/admission/capacity_policy.h"
#include "relay/dispatch/domain_balance.h"
#include "relay/dispatch/pool_meter.h"

namespace privacy_relay::controller {
namespace {

struct Traffic {
  double results_per_second = 4000;
  Duration service = 10ms;  // With the network.
  Duration wait{};
  std::uint16_t busy_slot_count = 5;
  std::uint32_t queued_count = 0;
  double stalled_fraction = 0;  // Of the results, which take 130 ms.
  bool is_cold = false;
};

class PoolCapacityTest : public testing::Test {
 protected:
  // Returns the lowest capacity of the period.
  double run_traffic(const Traffic& traffic, Duration duration) {
    double lowest = INFINITY;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const double count = traffic.results_per_second * 0.2;
      for (int index = 0; index < count; ++index) {
        const bool is_stalled =
            std::fmod(index * traffic.stalled_fraction, 1) + traffic.stalled_fraction >= 1;
        // 7 spreads the stalled results over all workers.
        const auto worker_index = static_cast<std::size_t>(index + index / 7) % workers.size();
        record_result(worker_index, traffic, is_stalled);
      }
      for (int index = 0; first_worker_traffic && index < first_worker_traffic->results_per_second * 0.2;
           ++index) {
        record_result(0, traffic, false);
      }
      now += 200ms;
      RelayMember& relay = membership.relays["relay"];
      relay.last_report_time = now;
      relay.load.set_is_ready(true);
      relay.load.mutable_pool()->set_worker_count(worker_count);
      relay.load.mutable_pool()->set_slot_count(8 * worker_count);
      fill_report();
      capacity.update(now, membership);
      lowest = std::min(lowest, capacity.get_total());
    }
    return lowest;
  }

  void record_result(std::size_t worker_index, const Traffic& common_traffic, bool is_stalled) {
    const Traffic traffic =
        worker_index == 0 ? first_worker_traffic.value_or(common_traffic) : common_traffic;
    const ResultHeader header{.wait_microseconds = to_wire_microseconds(traffic.wait),
                              .busy_slot_count = static_cast<std::uint16_t>(traffic.busy_slot_count - 1),
                              .queued_count = traffic.queued_count};
    meter.record_result(workers[worker_index], {header, traffic.wait + (is_stalled ? 130ms : traffic.service),
                                                false, traffic.is_cold});
  }

  void fill_report() {
    std::vector<dispatch::WorkerMeter*> pointers(workers.size());
    std::iota(pointers.begin(), pointers.end(), workers.data());
    meter.fill_report(now, pointers, *membership.relays["relay"].load.mutable_pool());
  }

  TimePoint now;
  std::vector<dispatch::WorkerMeter> workers{10, dispatch::WorkerMeter(8)};
  std::optional<Traffic> first_worker_traffic;  // Its rate is in addition to that worker's common share.
  std::uint32_t worker_count = 10;
  dispatch::PoolMeter meter;
  Membership membership;
  PoolCapacity capacity;
};

TEST_F(PoolCapacityTest, EarlyReportWithABurstOfResultsDoesNotRaiseTheCapacity) {
  run_traffic({}, 2s);
  const double expected_capacity = capacity.get_total();
  // A relay reads these after a stall, and reports at once because its readiness changes.
  for (int index = 0; index < 50; ++index) {
    record_result(0, {}, false);
  }
  now += 1ms;
  fill_report();
  now += 100ms;
  capacity.update(now, membership);
  EXPECT_NEAR(capacity.get_total(), expected_capacity, 0.02 * expected_capacity);
}

TEST_F(PoolCapacityTest, FaceLoadsLowerTheAdmissionLimitBeforeTheSheddingCapacity) {
  run_traffic({.results_per_second = 5000, .service = 12ms}, 10s);
  const double shedding_capacity = get_shedding_capacity(capacity);
  run_traffic({.results_per_second = 5000, .service = 12ms, .busy_slot_count = 8}, 400ms);
  EXPECT_LT(capacity.get_total(), 0.93 * shedding_capacity);
  EXPECT_GT(get_shedding_capacity(capacity), 0.96 * shedding_capacity);
}

TEST_F(PoolCapacityTest, IdlePoolIsMeasuredByTheRoundTrip) {
  run_traffic({.results_per_second = 20, .busy_slot_count = 1}, 2s);
  EXPECT_NEAR(capacity.get_total(), 8000, 1);
  EXPECT_LT(capacity.get_confidence(), 0.95);
}

TEST_F(PoolCapacityTest, DelayOfTheNetworkLowersOnlyTheAdmissionLimit) {
  run_traffic({.service = 40ms, .busy_slot_count = 4}, 2s);
  EXPECT_NEAR(get_shedding_capacity(capacity), 8000 / 1.09, 1);
  EXPECT_LT(get_admission_limit(capacity), 0.9 * kAdmissionUtilization * capacity.get_total());
}

TEST_F(PoolCapacityTest, StallOfTheHostsIsNoLossOfCapacity) {
  run_traffic({}, 2s);
  EXPECT_GT(run_traffic({.results_per_second = 2000, .busy_slot_count = 8, .stalled_fraction = 0.05}, 200ms),
            7000);
}

TEST_F(PoolCapacityTest, SlowdownIsFoundAtOnceAndHoldsAfterShedding) {
  run_traffic({}, 2s);
  run_traffic(
      {.results_per_second = 2000, .service = 40ms, .wait = 80ms, .busy_slot_count = 8, .queued_count = 9},
      400ms);
  EXPECT_NEAR(capacity.get_total(), 2000, 50);
  run_traffic({.results_per_second = 1500, .service = 40ms, .busy_slot_count = 6}, 120s);
  EXPECT_NEAR(capacity.get_total(), 2000, 1);
  run_traffic({.results_per_second = 1500, .busy_slot_count = 2}, 600ms);
  EXPECT_GT(capacity.get_total(), 7500);
}

TEST_F(PoolCapacityTest, LossOfWorkersCountsInTheReportThatStillHasTheirResults) {
  run_traffic({}, 2s);
  worker_count = 5;
  EXPECT_LE(run_traffic({}, 200ms), 4000 * 1.2);
}

TEST_F(PoolCapacityTest, ResultsOfASilentRelayAreNotCountedTwice) {
  const Traffic traffic{.service = 20ms, .busy_slot_count = 8};
  run_traffic(traffic, 2s);
  membership.relays["silent relay"] = membership.relays["relay"];
  run_traffic(traffic, 800ms);
  EXPECT_NEAR(capacity.get_total(), 4000, 1);
}

TEST_F(PoolCapacityTest, StandingWaitWithFreeSlotsMakesTheThroughputTheCapacity) {
  const Traffic backlog{.service = 1ms, .wait = 60ms, .busy_slot_count = 1};
  EXPECT_GT(run_traffic(backlog, 800ms), 70'000);
  EXPECT_NEAR(run_traffic(backlog, 1s), 4000, 1);
  run_traffic({.results_per_second = 3000, .service = 1ms, .busy_slot_count = 1}, 2s);
  EXPECT_LT(capacity.get_total(), 4400);
}

TEST_F(PoolCapacityTest, BacklogLimitIgnoresTheThroughputOfSheddingAndExpires) {
  run_traffic({.service = 1ms, .wait = 60ms, .busy_slot_count = 1}, 2s);
  capacity.set_kept_load(2000);
  EXPECT_NEAR(
      run_traffic({.results_per_second = 2000, .service = 1ms, .wait = 60ms, .busy_slot_count = 1}, 2s), 4000,
      1);
  run_traffic({.results_per_second = 2000, .service = 1ms, .busy_slot_count = 1}, 11s);
  EXPECT_GT(capacity.get_total(), 70'000);
}

TEST_F(PoolCapacityTest, WaitsForFaceLoadsAreNoBacklog) {
  EXPECT_GT(run_traffic({.results_per_second = 300, .wait = 50ms, .is_cold = true}, 3s), 7500);
}

TEST_F(PoolCapacityTest, FastWorkerWithMostResultsCountsOnlyForItsSlots) {
  first_worker_traffic = {.results_per_second = 700, .busy_slot_count = 8};
  run_traffic({.results_per_second = 200, .service = 40ms, .busy_slot_count = 1}, 4s);
  EXPECT_NEAR(capacity.get_total(), 800 + 9 * 200, 50);
}

TEST_F(PoolCapacityTest, FalseReportOfOneWorkerHardlyChangesTheCapacity) {
  first_worker_traffic = {.results_per_second = 100, .service = 0ms, .wait = 40ms, .busy_slot_count = 1};
  EXPECT_GT(run_traffic({.results_per_second = 1000, .service = 40ms}, 4s), 1950);
  EXPECT_LT(capacity.get_total(), 2100);
}

TEST_F(PoolCapacityTest, RelayThatHasJustConnectedDoesNotKnowTheCapacity) {
  run_traffic({}, 3s);
  membership.relays["relay"].connection_time = now;
  worker_count = 0;
  run_traffic({.results_per_second = 0}, 1s);
  EXPECT_FALSE(capacity.is_known());
  run_traffic({.results_per_second = 0}, 1s);
  EXPECT_TRUE(capacity.is_known());
}

TEST(DomainBalance, LargestDomainOfEachVersionCountsForNoMoreThanTheOthers) {
  dispatch::DomainBalance balance;
  balance.add_rate({.transform_version = 1, .domain_hash = 1}, 200);
  EXPECT_EQ(balance.compute_unpaired_fraction(1), 1);
  EXPECT_EQ(balance.compute_unpaired_fraction(0.5), 0);
  balance.add_rate({.transform_version = 2, .domain_hash = 2}, 100);
  EXPECT_EQ(balance.compute_unpaired_fraction(1), 1);
  balance.add_rate({.transform_version = 1, .domain_hash = 2}, 100);
  EXPECT_EQ(balance.compute_unpaired_fraction(1), 0.5);
}

}  // namespace
}  // namespace privacy_relay::controller
