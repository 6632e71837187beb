#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <span>
#include <vector>

#include "media/video/codec_record.h"

namespace privacy_relay {

// Joins timestamped pieces of sound into the continuous signal that an encoder needs, which stays aligned
// with the pictures. Positions count samples of one channel from the timestamp 0.
class SoundBuffer {
 public:
  using Time = std::chrono::microseconds;

  // Containers round timestamps. This also bounds the error that drifting clocks can accumulate.
  static constexpr Time kMaxJitter = std::chrono::milliseconds(15);

  explicit SoundBuffer(std::int64_t start_position) : position_(start_position) {}

  [[nodiscard]] static std::int64_t to_position(Time timestamp) {
    return timestamp.count() * (kSoundSampleRate / 1000) / 1000;
  }

  // `samples` is interleaved. A gap becomes silence, and an overlap is discarded.
  void add_sound(Time timestamp, std::span<const std::int16_t> samples) {
    const std::int64_t start = to_position(timestamp);
    const std::int64_t gap = start - get_end();
    if (gap > kMaxSilenceCount) {
      return;
    }
    sound_start_ = start;
    if (gap > kMaxJitterCount) {
      add_silence_until(start);
    } else if (gap < -kMaxJitterCount) {
      samples = samples.subspan(std::min<std::size_t>(samples.size(), -gap * kSoundChannelCount));
    }
    samples_.insert(samples_.end(), samples.begin(), samples.end());
  }

  // Adds silence up to a picture, except for the sound that may still arrive after it.
  void advance_to_picture(Time timestamp) {
    const std::int64_t end = to_position(timestamp);
    const bool is_sound_expected = sound_start_ && end - *sound_start_ < 2 * kMaxLagCount;
    add_silence_until(is_sound_expected ? end - kMaxLagCount : end);
  }

  void add_silence_until(std::int64_t end) {
    position_ += std::max<std::int64_t>(0, end - get_end() - kMaxSilenceCount);
    samples_.resize(static_cast<std::size_t>(std::max(end, get_end()) - position_) * kSoundChannelCount);
  }

  // Removes and returns `count` samples of each channel, or nothing if fewer are buffered.
  [[nodiscard]] std::vector<std::int16_t> take_samples(int count) {
    if (get_end() - position_ < count) {
      return {};
    }
    const auto end = samples_.begin() + std::int64_t{count} * kSoundChannelCount;
    std::vector<std::int16_t> taken(samples_.begin(), end);
    samples_.erase(samples_.begin(), end);
    position_ += count;
    return taken;
  }

  // Of the next sample that take_samples() returns.
  [[nodiscard]] std::int64_t get_position() const { return position_; }

 private:
  static constexpr std::int64_t kMaxJitterCount = kSoundSampleRate * kMaxJitter.count() / 1'000'000;
  // A phone may send sound this much later than the picture of the same time.
  static constexpr std::int64_t kMaxLagCount = kSoundSampleRate / 2;
  // Bounds the work for a jump of the timestamps.
  static constexpr std::int64_t kMaxSilenceCount = std::int64_t{10} * kSoundSampleRate;

  [[nodiscard]] std::int64_t get_end() const { return position_ + std::ssize(samples_) / kSoundChannelCount; }

  std::int64_t position_;
  std::vector<std::int16_t> samples_;
  std::optional<std::int64_t> sound_start_;  // Of the latest piece.
};

}  // namespace privacy_relay
