#include "client/stream/path_comparator.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

class PathComparatorTest : public testing::Test {
 protected:
  // Acknowledgments take 40 ms longer than the round trip. Returns the time until a move is due, or 60 s.
  Duration run_until_move(Duration round_trip, Duration standby_round_trip) {
    const TimePoint start_time = now;
    for (; now - start_time < 60s && !paths.is_standby_faster(); now += 100ms) {
      paths.record_latency(round_trip + 40ms, standby_round_trip);
      if (paths.is_comparison_due(now)) {
        ++comparison_count;
        paths.start_comparison(now);
        paths.record_pong(now + round_trip, now + standby_round_trip);
      }
    }
    return now - start_time;
  }

  PathComparator paths;
  TimePoint now;
  int comparison_count = 0;
};

TEST_F(PathComparatorTest, EachReportNeedsTwiceAsManyComparisons) {
  EXPECT_LT(run_until_move(180ms, 20ms), 3s);
  paths.record_report();
  EXPECT_LT(run_until_move(180ms, 20ms), 7s);
  EXPECT_EQ(comparison_count, 10 + 20);
}

TEST_F(PathComparatorTest, TimelyFramesAndDistantPublishersCostNoPing) {
  run_until_move(100ms, 1ms);
  run_until_move(400ms, 400ms);
  EXPECT_EQ(comparison_count, 0);
}

TEST_F(PathComparatorTest, BacklogOfAStallCausesNoMove) {
  EXPECT_EQ(run_until_move(2s, 20ms), 60s);
  EXPECT_EQ(comparison_count, 18);
}

}  // namespace
}  // namespace privacy_relay
