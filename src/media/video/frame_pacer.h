#pragma once

#include <deque>
#include <optional>

#include "content/picture/input_pacing.h"
#include "foundation/base/buffer.h"
#include "foundation/base/rate_limiter.h"

namespace privacy_relay {

// Decides when `publish` sends each frame, so that neither the relay's rate limit nor a burst at the workers
// makes it black. Recorded frames keep their intervals and are never dropped. An old backlog of live pictures
// is dropped, because the stream could never make up its delay within the declared rate.
class FramePacer {
 public:
  FramePacer(double frames_per_second, double bytes_per_second, InputPacing pacing, TimePoint now);

  [[nodiscard]] bool is_empty() const { return frames_.empty(); }
  [[nodiscard]] bool is_full(TimePoint now) const;
  // Returns true if it has dropped the oldest frame.
  bool push_frame(Buffer frame);
  // Returns the next frame if it is due. Otherwise, call it again at get_retry_time(). Requires a frame.
  [[nodiscard]] std::optional<Buffer> pop_frame(TimePoint now);
  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }

 private:
  [[nodiscard]] TimePoint get_due_time(const Buffer& frame, TimePoint now) const;

  Duration frame_duration_;
  InputPacing pacing_;
  RateLimiter limiter_;
  std::deque<Buffer> frames_;
  std::optional<TimePoint> previous_due_time_;
  Duration previous_timestamp_{};
  TimePoint earliest_time_;  // Of the next picture.
  TimePoint retry_time_;
};

}  // namespace privacy_relay
