#include "client/stream/uplink_controller.h"

#include <gtest/gtest.h>

#include <deque>

namespace privacy_relay {
namespace {

constexpr std::size_t kFrameBytes = 12'500;
constexpr double kStreamBytesPerSecond = 30.0 * kFrameBytes;

// A first-in, first-out link with a fixed rate, and an acknowledgment for each payload.
class UplinkControllerTest : public testing::Test {
 protected:
  struct Outcome {
    int dropped_count = 0;
    Duration max_queue_delay{};
  };

  Outcome run_stream(double link_bytes_per_second, int second_count) {
    Outcome outcome;
    for (int index = 0; index < 30 * second_count; ++index) {
      now += 33'333us;
      for (; !in_flight.empty() && in_flight.front().first <= now; in_flight.pop_front()) {
        uplink.record_acknowledgment(in_flight.front().second, in_flight.front().first);
      }
      if (!uplink.can_send_payload()) {
        ++outcome.dropped_count;
        continue;
      }
      idle_time = std::max(idle_time, now) + from_seconds(kFrameBytes / link_bytes_per_second);
      outcome.max_queue_delay = std::max(outcome.max_queue_delay, idle_time - now);
      in_flight.emplace_back(idle_time + round_trip, uplink.record_payload(kFrameBytes, now));
    }
    return outcome;
  }

  UplinkController uplink{kStreamBytesPerSecond};
  Duration round_trip = 60ms;
  TimePoint now;
  TimePoint idle_time;
  std::deque<std::pair<TimePoint, UplinkController::Transmission>> in_flight;
};

TEST_F(UplinkControllerTest, SlowLinkIsFilledWithABoundedDelayAndTheLimitEndsWithIt) {
  EXPECT_LT(run_stream(250'000, 4).max_queue_delay, UplinkController::kMaxDelay);
  const Outcome outcome = run_stream(250'000, 30);
  EXPECT_LT(outcome.max_queue_delay, 1s);
  EXPECT_NEAR(outcome.dropped_count, 300, 30);
  EXPECT_NEAR(uplink.get_bytes_per_second().value_or(0), 250'000, 25'000);
  run_stream(1e7, 2);
  EXPECT_EQ(run_stream(1e7, 1).dropped_count, 0);
  EXPECT_FALSE(uplink.get_bytes_per_second());
}

TEST_F(UplinkControllerTest, StallAndLongRoundTripDropNothing) {
  round_trip = 600ms;
  run_stream(1e7, 2);
  idle_time = now + 3s;
  EXPECT_EQ(run_stream(1e7, 10).dropped_count, 0);
  EXPECT_FALSE(uplink.has_excessive_queue());
}

TEST_F(UplinkControllerTest, StallOnAFiniteLinkDropsNothing) {
  run_stream(750'000, 2);
  idle_time = now + 3500ms;
  EXPECT_EQ(run_stream(750'000, 15).dropped_count, 0);
}

TEST_F(UplinkControllerTest, CollapsedLinkIsReportedAndBoundedOnTheNextConnection) {
  run_stream(37'500, 4);
  ASSERT_TRUE(uplink.has_excessive_queue());
  in_flight.clear();
  idle_time = now;
  uplink.reset_connection();
  EXPECT_LT(run_stream(37'500, 30).max_queue_delay, 2s);
}

TEST_F(UplinkControllerTest, QueueOfThePreviousConnectionIsNotTakenForThePathsLatency) {
  run_stream(1e7, 2);
  in_flight.clear();
  idle_time = now + 3s;
  uplink.reset_connection();
  run_stream(37'500, 5);
  EXPECT_TRUE(uplink.has_excessive_queue());
}

TEST_F(UplinkControllerTest, LongerPathOfTheNextConnectionDropsNothing) {
  run_stream(1e7, 2);
  in_flight.clear();
  uplink.reset_connection();
  round_trip = 800ms;
  EXPECT_EQ(run_stream(1e7, 20).dropped_count, 0);
}

}  // namespace
}  // namespace privacy_relay
