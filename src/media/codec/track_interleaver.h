#pragma once

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>

namespace privacy_relay {

// Orders a live input's pictures and sound by their timestamps. A media server tells WebRTC viewers that the
// earliest arrivals of two tracks are simultaneous, so a phone that sends one track ahead of the other would
// be out of sync by that lead. Pictures wait only for a lag that all of the recent sound has had, and not for
// sound that comes in batches or pauses.
class TrackInterleaver {
 public:
  using Time = std::chrono::microseconds;
  using Writer = std::function<void()>;

  // Of either track behind the other.
  static constexpr Time kMaxLag = std::chrono::milliseconds(500);

  void add_picture(Time timestamp, Writer write) {
    picture_time_ = timestamp;
    pictures_.push_back({timestamp, std::move(write)});
    lags_.push_back({timestamp, timestamp - sound_end_});
    std::erase_if(lags_, [&](const Lag& lag) { return lag.picture_time < timestamp - kLagWindow; });
    write_due_pictures();
  }

  void add_sound(Time timestamp, Time duration, Writer write) {
    sound_end_ = timestamp + duration;
    if (sounds_.size() < kMaxPieceCount && timestamp < picture_time_ + 4 * kMaxLag) {
      sounds_.push_back({timestamp, std::move(write)});
    }
    write_due_pictures();
  }

  // Writes the remaining pictures.
  void finish() {
    lags_.clear();
    write_due_pictures();
  }

 private:
  static constexpr Time kLagWindow = std::chrono::seconds(2);
  static constexpr std::size_t kMaxPieceCount = 1024;

  struct Item {
    Time timestamp;
    Writer write;
  };

  struct Lag {
    Time picture_time;
    Time duration;  // From the end of the sound that had arrived before the picture.
  };

  void write_due_pictures() {
    const Time lag = lags_.empty() ? Time::max() : std::ranges::min(lags_, {}, &Lag::duration).duration;
    const bool is_sound_awaited = lag >= Time() && lag <= kMaxLag;
    while (!pictures_.empty() && (!is_sound_awaited || pictures_.front().timestamp < sound_end_ ||
                                  pictures_.front().timestamp < picture_time_ - kMaxLag)) {
      for (; !sounds_.empty() && sounds_.front().timestamp <= pictures_.front().timestamp;
           sounds_.pop_front()) {
        sounds_.front().write();
      }
      pictures_.front().write();
      pictures_.pop_front();
    }
  }

  std::deque<Item> pictures_;
  std::deque<Item> sounds_;
  std::deque<Lag> lags_;
  Time picture_time_{};
  Time sound_end_ = -2 * kMaxLag;
};

}  // namespace privacy_relay
