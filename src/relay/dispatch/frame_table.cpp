#include "relay/dispatch/frame_table.h"

namespace privacy_relay::dispatch {

PendingFrame& FrameTable::add_frame() {
  if (free_frames_.empty()) {
    const auto index = static_cast<std::uint32_t>(frames_.size());
    free_frames_.push_back(&frames_.emplace_back());
    free_frames_.back()->index = index;
  }
  PendingFrame& frame = *active_frames_.emplace_back(free_frames_.back());
  free_frames_.pop_back();
  if (!free_frames_.empty()) {
    prefetch_object(*free_frames_.back());
  }
  return frame;
}

FrameTable::Entry FrameTable::find_attempt(std::uint64_t attempt_id) {
  const std::size_t frame_index = (attempt_id & UINT32_MAX) / PendingFrame::kMaxAttemptCount;
  const std::size_t attempt_index = attempt_id % PendingFrame::kMaxAttemptCount;
  if (frame_index >= frames_.size()) {
    return {};
  }
  PendingFrame& frame = frames_[frame_index];
  prefetch_object(frame);
  frame.working_set.prefetch();
  if (attempt_index >= frame.attempts.size() || frame.get_attempt_id(attempt_index) != attempt_id) {
    return {};
  }
  return {&frame, &frame.attempts[attempt_index]};
}

void FrameTable::remove_finished_frames() {
  std::erase_if(active_frames_, [this](PendingFrame* frame) {
    if (frame->stream != nullptr || frame->count_attempts(&SentAttempt::is_held_by_link) > 0) {
      return false;
    }
    frame->prepare_reuse();
    free_frames_.push_back(frame);
    return true;
  });
}

}  // namespace privacy_relay::dispatch
