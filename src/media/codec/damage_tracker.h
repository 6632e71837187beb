#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

namespace privacy_relay {

// Finds lost frames from gaps in the decoding times. libav misses a loss after which the frame numbers still
// fit: of a whole cycle of at least 16, of some key frames, and of some single frames if frames are
// reordered. Any other gap is either reported by libav or the variable rate of a camera.
class FrameGapDetector {
 public:
  FrameGapDetector(double nominal_step, bool is_h264) : nominal_step_(nominal_step), is_h264_(is_h264) {}

  // Returns true if frames may be lost before this packet. All times are in seconds.
  [[nodiscard]] bool add_packet(double time, bool is_key, bool is_reordered) {
    const double step = std::max(0.0, time - std::exchange(previous_time_, time).value_or(time));
    const bool is_key_due = time > key_time_.value_or(time) + key_interval_;
    const bool has_gap =
        step > (recent_steps_.empty()
                    ? nominal_step_ * kLongGap
                    : compute_mean_step() * (is_reordered || is_key_due ? kShortGap : kLongGap));
    // With uneven steps, the mean hides the loss of one frame. So the median step applies exactly where the
    // previous interval, in packets or in seconds, predicts a key frame.
    ++packet_count_;
    const bool is_key_missing = !is_key && key_interval_ > 0 && !recent_steps_.empty() &&
                                (packet_count_ == key_packet_interval_ || (is_key_due && !was_key_due_)) &&
                                step > kShortGap * compute_median_step();
    const bool has_loss = has_gap || is_key_missing || (is_h264_ && !is_key && may_hide_key_frame(step));
    has_interval_loss_ |= has_loss;
    was_key_due_ = is_key_due && !is_key;
    // A media server puts its first decoding times 1 ms apart.
    if (step > kMinStep) {
      recent_steps_.insert(recent_steps_.begin(), step);
      recent_steps_.resize(std::min(recent_steps_.size(), kMaxStepCount));
    }
    if (is_key) {
      start_key_interval(time);
    }
    return has_loss;
  }

 private:
  // An interval with a loss may be two, and would then predict no key frame where the next one is due.
  void start_key_interval(double time) {
    const double interval = time - std::exchange(key_time_, time).value_or(time);
    const std::int64_t packet_count = std::exchange(packet_count_, 0);
    const bool is_suspect =
        std::exchange(has_interval_loss_, false) && key_interval_ > 0 && interval > key_interval_;
    suspect_interval_count_ = is_suspect ? suspect_interval_count_ + 1 : 0;
    if (!is_suspect || suspect_interval_count_ > kMaxSuspectIntervalCount) {
      key_interval_ = interval;
      key_packet_interval_ = packet_count;
    }
  }

  // Frame numbers restart at a key frame, and wrap at a multiple of 16. So libav misses the loss of an
  // unpredicted one only just after a wrap. Among uneven steps, such a gap is more likely the camera's.
  [[nodiscard]] bool may_hide_key_frame(double step) const {
    if (packet_count_ <= kFrameNumberCycle || recent_steps_.empty()) {
      return false;
    }
    const double median_step = compute_median_step();
    const std::int64_t frame_number = packet_count_ % kFrameNumberCycle;
    return frame_number > 0 && step > (static_cast<double>(frame_number) - 1 + kShortGap) * median_step &&
           std::ranges::max(recent_steps_) <= kShortGap * median_step;
  }

  [[nodiscard]] double compute_median_step() const {
    std::vector<double> steps = recent_steps_;
    std::ranges::sort(steps);
    return steps[(steps.size() - 1) / 2];
  }

  // Without the outages. The median alone would take uneven steps for losses.
  [[nodiscard]] double compute_mean_step() const {
    std::vector<double> steps = recent_steps_;
    std::ranges::sort(steps);
    const auto end = std::ranges::upper_bound(steps, kOutageRatio * compute_median_step());
    return std::accumulate(steps.begin(), end, 0.0) / static_cast<double>(end - steps.begin());
  }

  static constexpr std::size_t kMaxStepCount = 15;
  static constexpr std::int64_t kFrameNumberCycle = 16;
  // After this many in a row, the sender has lengthened its interval.
  static constexpr int kMaxSuspectIntervalCount = 3;
  static constexpr double kMinStep = 0.002;
  static constexpr double kOutageRatio = 3;  // To the median step.
  // In mean steps.
  static constexpr double kShortGap = 1.75;
  static constexpr double kLongGap = 8;

  double nominal_step_;
  bool is_h264_;
  std::optional<double> previous_time_;
  std::optional<double> key_time_;
  std::vector<double> recent_steps_;  // Newest first.
  double key_interval_ = 0;
  std::int64_t key_packet_interval_ = 0;
  std::int64_t packet_count_ = 0;  // Since the last key packet.
  bool was_key_due_ = false;
  bool has_interval_loss_ = false;  // Since the last key packet.
  int suspect_interval_count_ = 0;
};

// Decides which decoded frames may depend on lost or invalid data. A detector misses a face that such data
// has distorted, although parts of it are still recognizable.
class DamageTracker {
 public:
  // Call it in decoding order. Returns the packet's index.
  std::int64_t add_packet(bool is_key) {
    ++packet_index_;
    // With intra refresh a key packet only starts a refresh, which is complete at the next key packet.
    if (is_key && packet_index_ > last_damaged_index_ && ++intact_key_packet_count_ == 2) {
      refreshed_index_ = packet_index_;
    }
    return packet_index_;
  }

  // Call it before add_packet() for the packet whose reading revealed the loss. libav's parser holds one
  // packet back, so the loss may be in the packet after that one.
  void record_demuxer_loss() { mark_damaged(packet_index_ + 2); }
  // The last added packet is invalid, or a frame after it is lost.
  void record_damage() { mark_damaged(packet_index_); }

  // Call it in display order, in which the frames that refer to data before a key frame precede that frame.
  void add_frame(std::int64_t packet_index, bool is_key) {
    is_intact_ |= (is_key && packet_index > last_damaged_index_) || packet_index >= refreshed_index_;
  }

  // Applies to the last added packet.
  [[nodiscard]] bool may_packet_be_corrupt() const { return packet_index_ <= last_damaged_index_; }
  // Applies to the last added frame.
  [[nodiscard]] bool is_intact() const { return is_intact_; }

 private:
  void mark_damaged(std::int64_t packet_index) {
    last_damaged_index_ = std::max(last_damaged_index_, packet_index);
    intact_key_packet_count_ = 0;
    refreshed_index_ = INT64_MAX;
    is_intact_ = false;
  }

  std::int64_t packet_index_ = 0;
  std::int64_t last_damaged_index_ = 0;
  std::int64_t intact_key_packet_count_ = 0;
  std::int64_t refreshed_index_ = INT64_MAX;
  bool is_intact_ = false;
};

}  // namespace privacy_relay
