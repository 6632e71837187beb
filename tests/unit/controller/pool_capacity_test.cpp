// PoolMeter and PoolCapacity together, on one relay and 10 workers of 8 slots.
#include "controller/admission/pool_capacity.h"

#include <gtest/gtest.h>

#include "controller/admission/capacity_policy.h"
#include "dispatch/pool_meter.h"

namespace privacy_relay::controller {
namespace {

struct Traffic {
  double results_per_second = 4000;
  Duration service = 10ms;  // With the network.
  Duration wait{};
  std::uint16_t busy_slot_count = 5;
  std::uint32_t queued_count = 0;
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
        meter.record_result({.wait_microseconds = to_wire_microseconds(traffic.wait),
                             .busy_slot_count = static_cast<std::uint16_t>(traffic.busy_slot_count - 1),
                             .queued_count = traffic.queued_count},
                            traffic.wait + (is_stalled ? 130ms : traffic.service), 8, false);
      }
      now += 200ms;
      RelayMember& relay = membership.relays["relay"];
      relay.last_report_time = now;
      relay.load.set_is_ready(true);
      relay.load.mutable_pool()->set_worker_count(worker_count);
      relay.load.mutable_pool()->set_slot_count(8 * worker_count);
      meter.fill_report(now, *relay.load.mutable_pool());
      capacity.update(now, membership);
      lowest = std::min(lowest, capacity.get_total());
    }
    return lowest;
  }

  TimePoint now;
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
    meter.record_result({.busy_slot_count = 4}, 10ms, 8, false);
  }
  now += 1ms;
  meter.fill_report(now, *membership.relays["relay"].load.mutable_pool());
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

}  // namespace
}  // namespace privacy_relay::controller
