#include <thread>

#include "connection_fixture.h"
#include "foundation/net/arrival_clock.h"

namespace privacy_relay {
namespace {

constexpr Duration kOffset = 1'000'000s;

TimePoint convert_at(ArrivalClock& clock, Duration timestamp, Duration now, Duration offset) {
  return clock.convert_timestamp(timestamp, {TimePoint(now), offset});
}

TEST(ArrivalClockTest, ConvertsPacketsStampedBeforeAndAfterAStep) {
  for (const Duration step : {Duration(1h), Duration(-1h)}) {
    ArrivalClock clock;
    EXPECT_EQ(convert_at(clock, kOffset + 9s, 10s, kOffset), TimePoint(9s));
    EXPECT_EQ(convert_at(clock, kOffset + 11s, 15s, kOffset + step), TimePoint(11s));
    EXPECT_EQ(convert_at(clock, kOffset + step + 14s, 15s, kOffset + step), TimePoint(14s));
    EXPECT_EQ(convert_at(clock, kOffset + step + 2h, 2h + 1s, kOffset + step), TimePoint(2h));
  }
}

TEST(ArrivalClockTest, ASmallStepNeverMakesAPacketOlder) {
  for (const Duration step : {Duration(1s), Duration(-1s)}) {
    ArrivalClock clock;
    static_cast<void>(convert_at(clock, kOffset, 0s, kOffset));
    for (const Duration stamping_offset : {kOffset, kOffset + step}) {
      EXPECT_THAT(convert_at(clock, stamping_offset + 5s, 10s, kOffset + step),
                  testing::AnyOf(TimePoint(5s), TimePoint(6s)));
    }
    EXPECT_EQ(convert_at(clock, kOffset + step + 20s, 25s, kOffset + step), TimePoint(20s));
  }
}

TEST_F(ConnectionTest, InputWaitsOnlyForATimerWithinTheMaximumDelay) {
  const auto ends = open_connection(relay_);
  run_for(10ms);
  server_loop_.set_max_input_delay(200ms);
  const auto timer = server_loop_.create_timer([] {});
  const auto exchange_message = [&](Duration timer_delay) {
    const std::size_t message_count = ends.second->messages.size();
    ends.first->connection->send(MessageType::kPing, {}, {});
    relay_loop_.run_until([] { return false; }, 1ms);
    const TimePoint expiry = server_loop_.now() + timer_delay;
    timer->arm_at(expiry);
    EXPECT_TRUE(server_loop_.run_until([&] { return ends.second->messages.size() > message_count; }, 20s));
    return server_loop_.now() >= expiry;
  };
  EXPECT_TRUE(exchange_message(100ms));
  EXPECT_FALSE(exchange_message(10s));
}

TEST_F(ConnectionTest, ArrivalTimePrecedesAPauseOfTheReceiver) {
  const auto ends = open_connection(client_);
  // The kernel enables timestamps asynchronously.
  run_for(50ms);
  const TimePoint send_time = client_loop_.now();
  ends.first->connection->send(MessageType::kPing, {}, {});
  client_loop_.run_until([] { return false; }, 1ms);
  const TimePoint pause_time = client_loop_.now();
  std::this_thread::sleep_for(300ms);
  ASSERT_TRUE(wait_until([&] { return !ends.second->messages.empty(); }));
  EXPECT_GE(ends.second->messages.front().arrival_time, send_time - 1ms);
  EXPECT_LT(ends.second->messages.front().arrival_time, pause_time + 150ms);
}

}  // namespace
}  // namespace privacy_relay
