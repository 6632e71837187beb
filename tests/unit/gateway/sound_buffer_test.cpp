#include "media/codec/sound_buffer.h"

#include <gmock/gmock.h>

namespace privacy_relay {
namespace {

using testing::Each;

constexpr int kSamplesPerMillisecond = kSoundSampleRate / 1000;

void add_tone(SoundBuffer& buffer, std::chrono::milliseconds start, int milliseconds, std::int16_t value) {
  buffer.add_sound(
      start, std::vector(std::size_t{kSamplesPerMillisecond} * kSoundChannelCount * milliseconds, value));
}

void expect_samples(SoundBuffer& buffer, int milliseconds, std::int16_t value) {
  EXPECT_THAT(buffer.take_samples(milliseconds * kSamplesPerMillisecond),
              testing::AllOf(testing::Not(testing::IsEmpty()), Each(value)));
}

TEST(SoundBufferTest, IgnoresJitterFillsGapsAndDropsOverlaps) {
  SoundBuffer buffer(0);
  add_tone(buffer, 0ms, 20, 1);
  add_tone(buffer, 21ms, 20, 2);
  add_tone(buffer, 100ms, 50, 3);
  add_tone(buffer, 120ms, 50, 4);
  for (const auto& [milliseconds, value] : {std::pair(20, 1), {20, 2}, {60, 0}, {50, 3}, {20, 4}}) {
    expect_samples(buffer, milliseconds, static_cast<std::int16_t>(value));
  }
  EXPECT_TRUE(buffer.take_samples(1).empty());
}

TEST(SoundBufferTest, FollowsTheTimestampsOfAFastClockForTenMinutes) {
  SoundBuffer buffer(0);
  for (auto time = 0ms; time < 600s; time += 1s) {
    add_tone(buffer, time, 1001, 1);
    while (!buffer.take_samples(kSamplesPerMillisecond).empty()) {
    }
  }
  EXPECT_NEAR(buffer.get_position(), SoundBuffer::to_position(600s), 20 * kSamplesPerMillisecond);
}

TEST(SoundBufferTest, WaitsOnlyForSoundThatHasArrivedRecently) {
  SoundBuffer buffer(0);
  buffer.advance_to_picture(100ms);
  expect_samples(buffer, 100, 0);
  add_tone(buffer, 100ms, 20, 1);
  buffer.advance_to_picture(400ms);
  add_tone(buffer, 120ms, 20, 1);
  expect_samples(buffer, 40, 1);
  buffer.advance_to_picture(2s);
  expect_samples(buffer, 1860, 0);
}

TEST(SoundBufferTest, JumpOfTheTimestampsCostsBoundedMemory) {
  SoundBuffer buffer(0);
  add_tone(buffer, 1h, 20, 1);
  EXPECT_TRUE(buffer.take_samples(1).empty());
  buffer.advance_to_picture(1h);
  EXPECT_EQ(buffer.get_position(), SoundBuffer::to_position(1h - 10s));
}

}  // namespace
}  // namespace privacy_relay
