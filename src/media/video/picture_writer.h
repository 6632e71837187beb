#pragma once

#include <ostream>

#include "client/stream/subscriber.h"
#include "content/frame/picture.h"

namespace privacy_relay {

// Writes one picture for each output frame of a picture stream. The timestamps start at 0, increase, and keep
// the publisher's intervals. A black frame has no timestamp, so it follows its predecessor by one nominal
// duration. So does a picture whose timestamp does not increase.
class PictureWriter {
 public:
  // With `is_output_scaled`, black pictures have kBlackPlaceholderSize.
  PictureWriter(std::ostream& output, double frames_per_second, bool is_output_scaled = false);

  // All throw std::runtime_error if the output fails, or if a verified frame is invalid.
  void write_frame(const OutputFrame& frame);
  // Writes a black picture that stands for no frame. The next frame follows it, at its own time if that is
  // later.
  void write_filler();
  [[nodiscard]] Duration get_frame_duration() const { return duration_; }
  // Writes the black frames that still wait for a size.
  void finish();

 private:
  using Time = std::chrono::microseconds;

  void write_waiting_black_frames();
  // Writes the header of `picture`, and then the picture.
  void write_picture(Buffer picture, PictureSize size, Time timestamp);
  [[nodiscard]] Time get_next_nominal_time() const {
    return last_time_ ? *last_time_ + duration_ : Time::zero();
  }

  std::ostream& output_;
  bool is_output_scaled_;
  Time duration_;
  StreamId stream_{};
  std::optional<PictureSize> size_;
  std::optional<Time> last_time_;
  Time previous_input_time_{};
  std::optional<Time> time_offset_;  // From the publisher's timestamps to the written ones.
  bool has_fillers_ = false;         // Since the last verified picture.
  std::uint64_t waiting_black_count_ = 0;
};

}  // namespace privacy_relay
