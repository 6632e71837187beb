#include "client/stream/relay_comparator.h"

#include <gtest/gtest.h>

#include <functional>

namespace privacy_relay {
namespace {

// Returns a relay's delay for a Ping that is sent at the given time.
using DelayModel = std::function<Duration(Duration)>;

DelayModel create_path(Duration round_trip) {
  return [=](Duration) { return round_trip; };
}

DelayModel create_stalls(Duration length, Duration period, Duration offset = {}) {
  return [=](Duration time) { return std::max<Duration>(length - (time + offset) % period, 1ms); };
}

class RelayComparatorTest : public testing::Test {
 protected:
  // Publishes 30 frames/s. Returns the time until a move is due, or 60 s.
  Duration run_until_move(const DelayModel& current, const DelayModel& standby,
                          bool is_standby_ready = true) {
    const Duration start_time = time;
    for (; time - start_time < 60s && !comparator.is_standby_better(); time += 33'333us) {
      const TimePoint now{time};
      if (const std::optional<std::uint32_t> number =
              comparator.start_probe(now, std::min(standby(199ms), standby(399ms)))) {
        ++probe_count;
        comparator.record_current_pong(*number, now + current(time));
        comparator.record_standby_pong(*number, now + standby(time), is_standby_ready);
      }
      if (current(time) > 60ms) {
        comparator.record_late_frame(now);
      }
    }
    return std::min<Duration>(time - start_time, 60s);
  }

  RelayComparator comparator;
  Duration time = 1s;
  int probe_count = 0;
};

TEST_F(RelayComparatorTest, EachReportNeedsMoreEvidence) {
  EXPECT_LT(run_until_move(create_path(180ms), create_path(20ms)), 600ms);
  comparator.record_report();
  const Duration second_duration = run_until_move(create_path(180ms), create_path(20ms));
  EXPECT_GT(second_duration, 600ms);
  EXPECT_LT(second_duration, 1s);
}

TEST_F(RelayComparatorTest, FrequentStallsCauseAMove) {
  EXPECT_LT(run_until_move(create_stalls(160ms, 400ms), create_path(1ms)), 3s);
}

TEST_F(RelayComparatorTest, TimelyFramesCostNoPing) {
  EXPECT_EQ(run_until_move(create_path(50ms), create_path(1ms)), 60s);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(RelayComparatorTest, RareStallsAndAnEquallyBadStandbyCauseNoMove) {
  EXPECT_EQ(run_until_move(create_stalls(255ms, 2700ms), create_path(1ms)), 60s);
  EXPECT_EQ(run_until_move(create_stalls(650ms, 10s), create_path(1ms)), 60s);
  EXPECT_EQ(run_until_move(create_stalls(160ms, 400ms), create_stalls(160ms, 400ms, 200ms)), 60s);
  EXPECT_EQ(run_until_move(create_stalls(160ms, 400ms), create_stalls(160ms, 400ms, 350ms)), 60s);
  EXPECT_EQ(run_until_move(create_path(400ms), create_path(400ms)), 60s);
}

TEST_F(RelayComparatorTest, StandbyThatIsNotReadyCausesNoMove) {
  EXPECT_EQ(run_until_move(create_path(180ms), create_path(20ms), false), 60s);
}

TEST_F(RelayComparatorTest, BacklogOfAStallCausesNoMove) {
  std::vector<std::pair<std::uint32_t, TimePoint>> probes;
  for (TimePoint now{time}; probes.size() < 100; now += 100ms) {
    comparator.record_late_frame(now);
    probes.emplace_back(comparator.start_probe(now, 20ms).value(), now);
    comparator.record_standby_pong(probes.back().first, now + 20ms, true);
    if (probes.size() > 20) {
      comparator.record_current_pong(probes[probes.size() - 21].first, now);  // After 2 s.
    }
    ASSERT_FALSE(comparator.is_standby_better());
  }
}

}  // namespace
}  // namespace privacy_relay
