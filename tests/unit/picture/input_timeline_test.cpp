#include "content/picture/input_timeline.h"

#include <gmock/gmock.h>

#include <vector>

namespace privacy_relay {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Returns the timestamps of the frames that are kept at a declared 25 frames/s. All times are in
// milliseconds.
std::vector<std::int64_t> map_timestamps(const std::vector<std::optional<int>>& input_times) {
  InputTimeline timeline(40ms);
  std::vector<std::int64_t> times;
  for (const std::optional<int> time : input_times) {
    if (const auto mapped = timeline.map_timestamp(time ? std::optional(*time * 1000us) : std::nullopt)) {
      times.push_back(*mapped / 1ms);
    }
  }
  return times;
}

TEST(InputTimelineTest, StartsAtZeroAndKeepsJitterAndGaps) {
  EXPECT_THAT(map_timestamps({5000, 5030, 5085, 5115, 7000, 7040}), ElementsAre(0, 30, 85, 115, 2000, 2040));
}

TEST(InputTimelineTest, DiscontinuityCountsAsOneFrame) {
  EXPECT_THAT(map_timestamps({900, 900, 0, std::nullopt, 80, 600'000, 600'040}),
              ElementsAre(0, 40, 80, 120, 160, 200, 240));
}

TEST(InputTimelineTest, FasterInputIsReducedToTheDeclaredRate) {
  for (const int interval : {8, 20, 33}) {
    std::vector<std::optional<int>> input_times;
    for (int time = 0; time < 10'000; time += interval) {
      input_times.emplace_back(time);
    }
    EXPECT_NEAR(static_cast<double>(map_timestamps(input_times).size()), 250, 1) << interval;
  }
}

}  // namespace
}  // namespace privacy_relay
