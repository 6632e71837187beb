#include "media/codec/track_interleaver.h"

#include <gtest/gtest.h>

#include "foundation/base/types.h"

namespace privacy_relay {
namespace {

using std::chrono::milliseconds;

struct Result {
  milliseconds max_picture_delay{};
  // From each picture to the end of the sound that precedes it.
  milliseconds max_sound_lead = milliseconds::min();
  int picture_count = 0;
};

// Sends 10 s of pictures of 40 ms, and pieces of 20 ms that are `lag` later, in batches of `batch_duration`.
// The extremes omit the first 3 s.
Result interleave_tracks(milliseconds lag, milliseconds batch_duration = 20ms, milliseconds sound_end = 10s) {
  TrackInterleaver interleaver;
  Result result;
  milliseconds now{};
  milliseconds written_sound_end{};
  for (milliseconds next_piece{}; now < 10s; now += 10ms) {
    for (; now % batch_duration == 0ms && next_piece <= now - lag && next_piece < sound_end;
         next_piece += 20ms) {
      interleaver.add_sound(next_piece, 20ms, [&, next_piece] { written_sound_end = next_piece + 20ms; });
    }
    if (now % 40ms == 0ms) {
      interleaver.add_picture(now, [&, timestamp = now] {
        EXPECT_EQ(timestamp, 40ms * result.picture_count++);
        if (timestamp > 3s) {
          result.max_picture_delay = std::max(result.max_picture_delay, now - timestamp);
          result.max_sound_lead = std::max(result.max_sound_lead, written_sound_end - timestamp);
        }
      });
    }
  }
  interleaver.finish();
  EXPECT_EQ(result.picture_count, 250);
  return result;
}

TEST(TrackInterleaverTest, TrackThatIsAheadWaitsForTheOther) {
  for (const milliseconds lag : {-400ms, -100ms, 0ms, 100ms, 120ms, 400ms}) {
    const Result result = interleave_tracks(lag);
    EXPECT_EQ(result.max_sound_lead, 20ms) << lag.count();
    EXPECT_EQ(result.max_picture_delay, std::max(lag, 0ms)) << lag.count();
  }
}

TEST(TrackInterleaverTest, PicturesDoNotWaitForBatchedEndedOrDistantSound) {
  EXPECT_EQ(interleave_tracks(0ms, 360ms).max_picture_delay, 0ms);
  EXPECT_EQ(interleave_tracks(200ms, 20ms, 500ms).max_picture_delay, 0ms);
  EXPECT_EQ(interleave_tracks(2s).max_picture_delay, 0ms);
}

}  // namespace
}  // namespace privacy_relay
