#include "media/video/frame_pacer.h"

#include "content/frame/picture.h"
#include "content/picture/input_timeline.h"
#include "protocol/client_messages.h"

namespace privacy_relay {
namespace {

constexpr Duration kRateLimitPollPeriod = 2ms;
// After a stall of the input, at most this much of its delay is made up.
constexpr Duration kMaxCatchUp = kBurstAllowance / 2;
// A picture takes a worker about one frame duration, so late pictures exceed the declared rate by only this
// factor.
constexpr double kPictureCatchUpFactor = 1.2;
// A live input loses no picture to jitter of up to this duration.
constexpr Duration kMaxLiveBacklog = 250ms;

}  // namespace

FramePacer::FramePacer(double frames_per_second, double bytes_per_second, InputPacing pacing, TimePoint now)
    : frame_duration_(from_seconds(1 / frames_per_second)),
      pacing_(pacing),
      limiter_(frames_per_second, bytes_per_second, kMaxCatchUp, now),
      earliest_time_(now) {}

bool FramePacer::is_full(TimePoint now) const {
  if (frames_.empty() || pacing_ == InputPacing::kArrival) {
    return false;
  }
  // Only pictures that are due can be a backlog.
  return pacing_ == InputPacing::kRecording || !previous_due_time_ || get_due_time(frames_.back(), now) > now;
}

TimePoint FramePacer::get_due_time(const Buffer& frame, TimePoint now) const {
  if (!previous_due_time_ || pacing_ == InputPacing::kArrival) {
    return now;
  }
  const std::optional<PictureHeader> picture = parse_picture_header(frame.view());
  const Duration interval = picture ? picture->timestamp - previous_timestamp_ : frame_duration_;
  if (pacing_ == InputPacing::kScheduled) {
    return *previous_due_time_ + interval;
  }
  return std::max(*previous_due_time_ + std::clamp<Duration>(interval, 0s, InputTimeline::kMaxStep),
                  now - kMaxCatchUp);
}

bool FramePacer::push_frame(Buffer frame) {
  const bool has_backlog = std::ssize(frames_) * frame_duration_ > kMaxLiveBacklog;
  if (has_backlog) {
    frames_.pop_front();
  }
  frames_.push_back(std::move(frame));
  return has_backlog;
}

std::optional<Buffer> FramePacer::pop_frame(TimePoint now) {
  const std::optional<PictureHeader> picture = parse_picture_header(frames_.front().view());
  const TimePoint due_time = get_due_time(frames_.front(), now);
  retry_time_ = limiter_.has_tokens(now) ? std::max(due_time, earliest_time_)
                                         : std::max(due_time, now + kRateLimitPollPeriod);
  if (now < retry_time_) {
    return std::nullopt;
  }
  previous_due_time_ = due_time;
  if (picture) {
    previous_timestamp_ = picture->timestamp;
    // Half a frame duration of jitter passes without a wait.
    earliest_time_ = std::max(earliest_time_, now - frame_duration_ / 2) +
                     from_seconds(to_seconds(frame_duration_) / kPictureCatchUpFactor);
  }
  Buffer frame = std::move(frames_.front());
  frames_.pop_front();
  limiter_.consume_tokens(1, frame.size());
  return frame;
}

}  // namespace privacy_relay
