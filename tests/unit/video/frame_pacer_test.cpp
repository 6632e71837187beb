#include "media/video/frame_pacer.h"

#include <gtest/gtest.h>

#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr Duration kFrameDuration = 40ms;
constexpr int kFrameCount = 500;

struct SentPicture {
  Duration timestamp;
  Duration time;
};

// `get_arrival_time` maps a picture's timestamp to the time from which it can be read.
std::vector<SentPicture> send_pictures(InputPacing pacing,
                                       const std::function<Duration(Duration)>& get_arrival_time) {
  FramePacer pacer(25, 1e6, pacing, TimePoint{});
  std::vector<SentPicture> pictures;
  auto timestamp = 0us;
  for (Duration time{}; timestamp < kFrameCount * kFrameDuration || !pacer.is_empty(); time += 1ms) {
    for (; timestamp < kFrameCount * kFrameDuration && !pacer.is_full(TimePoint{} + time) &&
           get_arrival_time(timestamp) <= time;
         timestamp += 40ms) {
      pacer.push_frame(
          create_picture({.size = {2, 2}, .timestamp = timestamp},
                         [](const MutablePictureView& picture) { fill_picture(picture, kGray); }));
    }
    if (const auto picture = pacer.is_empty() ? std::nullopt : pacer.pop_frame(TimePoint{} + time)) {
      pictures.push_back({parse_picture_header(picture->view()).value().timestamp, time});
    }
  }
  for (std::size_t index = 3; index < pictures.size(); ++index) {
    EXPECT_GE(pictures[index].time - pictures[index - 3].time, 2 * kFrameDuration) << "burst at " << index;
  }
  return pictures;
}

Duration apply_stall(Duration timestamp) {
  return timestamp > 1s && timestamp < 3s ? 3s : timestamp;
}

TEST(FramePacerTest, FileKeepsItsIntervals) {
  for (const InputPacing pacing : {InputPacing::kRecording, InputPacing::kScheduled}) {
    const auto pictures = send_pictures(pacing, [](Duration) { return 0s; });
    ASSERT_EQ(pictures.size(), kFrameCount);
    for (const SentPicture& picture : pictures) {
      EXPECT_EQ(picture.time, picture.timestamp);
    }
  }
}

TEST(FramePacerTest, StalledPipeCatchesUpWithoutLoss) {
  const auto pictures = send_pictures(InputPacing::kRecording, apply_stall);
  ASSERT_EQ(pictures.size(), kFrameCount);
  EXPECT_EQ(pictures.back().time, pictures.back().timestamp);
}

TEST(FramePacerTest, StalledLiveInputHasNoDelayAfterTwoSeconds) {
  for (const InputPacing pacing : {InputPacing::kArrival, InputPacing::kScheduled}) {
    const auto pictures = send_pictures(pacing, apply_stall);
    EXPECT_GT(pictures.size(), kFrameCount - 50);
    for (const SentPicture& picture : pictures) {
      EXPECT_LE(picture.time - picture.timestamp, picture.time < 5s ? 250ms : 0ms);
    }
  }
}

TEST(FramePacerTest, LiveInputKeepsEveryPictureUnderJitterAndNoDelayAfterIt) {
  for (const InputPacing pacing : {InputPacing::kArrival, InputPacing::kScheduled}) {
    const auto pictures = send_pictures(pacing, [](Duration timestamp) -> Duration {
      return timestamp > 0s && timestamp < 15s ? (timestamp / 200ms + 1) * 200ms : timestamp;
    });
    ASSERT_EQ(pictures.size(), kFrameCount);
    EXPECT_EQ(pictures.back().time, pictures.back().timestamp);
  }
}

}  // namespace
}  // namespace privacy_relay
