// PoolMeter and PoolCapacity together, on one relay and 10 workers of 8 slots.
#include "controller/admission/pool_capacity.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "relay/dispatch/domain_balance.h"
#include "relay/dispatch/pool_meter.h"

namespace privacy_relay::controller {
namespace {

struct Traffic {
  double results_per_second = 4000;
  Duration service = 10ms;  // With the network.
  Duration network{};
  Duration wait{};
  double stalled_fraction = 0;  // Of the results, which take 130 ms.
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
      capacity.update(now - 100ms, membership);
      capacity.update(now, membership);
      lowest = std::min(lowest, capacity.get_total());
    }
    return lowest;
  }

  void record_result(std::size_t worker_index, const Traffic& common_traffic, bool is_stalled) {
    const Traffic traffic =
        worker_index == 0 ? first_worker_traffic.value_or(common_traffic) : common_traffic;
    const Duration service = is_stalled ? 130ms : traffic.service;
    const ResultHeader header{
        .wait_microseconds = to_wire_microseconds(traffic.wait),
        .slot_time = static_cast<std::uint16_t>((service - traffic.network) / kSlotTimeUnit)};
    meter.record_result(workers[worker_index], {header, traffic.wait + service, now});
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
  PoolCapacity capacity{/*reserve=*/0.1};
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

TEST_F(PoolCapacityTest, IdlePoolIsMeasuredByItsFewResults) {
  run_traffic({.results_per_second = 20}, 2s);
  EXPECT_NEAR(capacity.get_total(), 8000, 1);
  EXPECT_LT(capacity.get_confidence(), 0.95);
}

TEST_F(PoolCapacityTest, DelayOfTheNetworkLowersOnlyTheAdmissionLimit) {
  run_traffic({.service = 40ms, .network = 30ms}, 2s);
  EXPECT_NEAR(capacity.get_total(), 8000, 1);
  EXPECT_LT(capacity.get_admission_limit(), 0.7 * capacity.get_total());
}

TEST_F(PoolCapacityTest, OneDistantRelayDoesNotLowerTheAdmissionLimit) {
  run_traffic({.service = 80ms, .network = 70ms}, 200ms);
  membership.relays["distant relay"] = membership.relays["relay"];
  run_traffic({}, 10s);
  EXPECT_NEAR(capacity.get_admission_limit(), 0.87 * 8000, 10);
}

TEST_F(PoolCapacityTest, StallOfTheHostsIsNoLossOfCapacity) {
  run_traffic({}, 10s);
  EXPECT_GT(run_traffic({.results_per_second = 2000, .stalled_fraction = 0.2}, 400ms), 7700);
}

TEST_F(PoolCapacityTest, LastingSlowdownIsFoundAndHoldsAfterShedding) {
  run_traffic({}, 2s);
  run_traffic({.results_per_second = 2000, .service = 40ms, .wait = 80ms}, 1s);
  run_traffic({.results_per_second = 1500, .service = 40ms}, 20s);
  EXPECT_NEAR(capacity.get_total(), 2000, 50);
  run_traffic({}, 10s);
  EXPECT_GT(capacity.get_total(), 6500);
}

TEST_F(PoolCapacityTest, LossOfWorkersCountsInTheReportThatStillHasTheirResults) {
  run_traffic({}, 2s);
  worker_count = 5;
  EXPECT_NEAR(run_traffic({}, 200ms), 4000, 1);
}

TEST_F(PoolCapacityTest, ResultsOfASilentRelayAreNotCountedTwice) {
  run_traffic({.service = 20ms}, 2s);
  membership.relays["silent relay"] = membership.relays["relay"];
  run_traffic({.service = 20ms}, 800ms);
  EXPECT_NEAR(capacity.get_total(), 4000, 1);
}

TEST_F(PoolCapacityTest, WaitsAreNoSlotTime) {
  EXPECT_GT(run_traffic({.results_per_second = 300, .wait = 50ms}, 3s), 7500);
}

TEST_F(PoolCapacityTest, FastWorkerWithMostResultsCountsOnlyForItsSlots) {
  first_worker_traffic = {.results_per_second = 700};
  run_traffic({.results_per_second = 200, .service = 40ms}, 4s);
  EXPECT_NEAR(capacity.get_total(), 800 + 9 * 200, 50);
}

TEST_F(PoolCapacityTest, FalseReportOfOneWorkerHardlyChangesTheCapacity) {
  for (const Traffic& report : {Traffic{.results_per_second = 100, .service = 0ms, .wait = 40ms},
                                Traffic{.results_per_second = 100, .service = 40ms, .network = 39ms}}) {
    first_worker_traffic = report;
    EXPECT_GT(run_traffic({.results_per_second = 1000, .service = 40ms}, 4s), 1950);
    EXPECT_LT(capacity.get_total(), 2100);
  }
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

TEST(PoolMeter, UtilizationFollowsTheBusyTimeAcrossItsOverflowAndIsAtMostOne) {
  dispatch::PoolMeter meter;
  dispatch::WorkerMeter worker(1);
  TimePoint now;
  ResultHeader header{.busy_time = UINT16_MAX - 1000};
  const auto measure_utilization = [&](Duration busy_time) {
    for (int index = 0; index < 10; ++index) {
      header.busy_time = static_cast<std::uint16_t>(header.busy_time + busy_time / kBusyTimeUnit);
      meter.record_result(worker, {header, busy_time, now += 40ms});
    }
    return meter.take_load(false).get_utilization();
  };
  EXPECT_NEAR(measure_utilization(30ms), 0.75, 1e-6);
  EXPECT_NEAR(measure_utilization(900ms), 1, 1e-6);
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
