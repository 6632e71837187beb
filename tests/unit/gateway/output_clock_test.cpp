#include "media/codec/output_clock.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

using Time = OutputClock::Time;

constexpr Time kInterval = 40ms;

class OutputClockTest : public testing::Test {
 protected:
  // Returns the output time of the last of `count` pictures, which arrive `arrival_interval` apart.
  Time send_pictures(int count, Time arrival_interval = kInterval) {
    Time time{};
    for (int index = 0; index < count; ++index) {
      time = clock.map_picture(timestamp += kInterval, now += arrival_interval);
    }
    return time;
  }

  [[nodiscard]] Duration get_elapsed_time() const { return now.time_since_epoch(); }

  TimePoint now;
  Time timestamp = 5s;
  OutputClock clock{now};
};

TEST_F(OutputClockTest, JitterChangesNoTimestampAndNeedsNoFiller) {
  send_pictures(100);
  const Time offset = clock.get_offset();
  EXPECT_FALSE(clock.find_silence_end(now += 170ms));
  EXPECT_FALSE(clock.take_filler_time(now));
  send_pictures(17, kInterval - 10ms);
  send_pictures(200);
  EXPECT_EQ(clock.get_offset(), offset);
}

TEST_F(OutputClockTest, StallIsFilledWithSilenceAndThenWithPictures) {
  const Time last_time = send_pictures(10);
  EXPECT_EQ(clock.find_silence_end(now += 300ms), last_time + 300ms - kInterval);
  EXPECT_FALSE(clock.take_filler_time(now));
  now += 1s;
  EXPECT_EQ(clock.take_filler_time(now), get_elapsed_time());
  EXPECT_FALSE(clock.take_filler_time(now += 10ms));
  // The backlog arrives at once.
  Time previous_time = std::chrono::duration_cast<Time>(get_elapsed_time());
  for (int index = 0; index < 30; ++index) {
    const Time time = send_pictures(1, 2ms);
    EXPECT_GT(time, std::exchange(previous_time, time));
    EXPECT_LE(time, get_elapsed_time() + kInterval);
  }
  EXPECT_FALSE(clock.find_silence_end(now));
}

TEST_F(OutputClockTest, JumpLeavesTimeForThePreviousPicturesSound) {
  send_pictures(10);
  const Time time = send_pictures(1, 1ms);
  timestamp += 500ms;
  EXPECT_GE(send_pictures(1, 1ms), time + 22ms);
}

TEST_F(OutputClockTest, NextStreamContinuesTheTimeline) {
  send_pictures(100);
  timestamp = {};
  now += 500ms;
  const Time time = send_pictures(1);
  EXPECT_EQ(time, get_elapsed_time());
  EXPECT_EQ(send_pictures(1), time + kInterval);
}

TEST_F(OutputClockTest, LastingDelayMovesTheOffset) {
  send_pictures(10);
  now += 400ms;
  EXPECT_TRUE(clock.find_silence_end(now));
  const Time time = send_pictures(110);
  EXPECT_EQ(time, get_elapsed_time());
  EXPECT_FALSE(clock.find_silence_end(now));
}

TEST_F(OutputClockTest, DriftOfThePhonesClockSkipsNoSound) {
  send_pictures(1);
  const Time offset = clock.get_offset();
  for (const Time error : {8us, -8us}) {
    send_pictures(100'000, kInterval + error);
    EXPECT_EQ(clock.get_offset(), offset);
  }
}

}  // namespace
}  // namespace privacy_relay
