#pragma once

#include <deque>
#include <vector>

#include "relay/dispatch/pending_frame.h"

namespace privacy_relay::dispatch {

// Owns the frames in flight, reuses their memory and finds them by attempt ID.
class FrameTable {
 public:
  struct Entry {
    PendingFrame* frame = nullptr;
    SentAttempt* attempt = nullptr;
  };

  // The reference stays valid until remove_finished_frames() removes the frame.
  [[nodiscard]] PendingFrame& add_frame();
  // Both pointers are null if the ID is unknown or its frame was removed.
  [[nodiscard]] Entry find_attempt(std::uint64_t attempt_id);
  // Removes the finished frames whose attempts no link holds.
  void remove_finished_frames();
  // Orders the frames round-robin over the streams that have a burst.
  void interleave_bursts() { std::ranges::stable_sort(active_frames_, {}, &PendingFrame::burst_position); }

  // Invokes `visit` on every frame, in order. It may add frames, which are visited too.
  template <typename Visit>
  void visit_frames(Visit visit) {
    constexpr std::size_t kPrefetchDistance = 8;
    for (std::size_t index = 0; index < active_frames_.size(); ++index) {
      if (index + kPrefetchDistance < active_frames_.size()) {
        __builtin_prefetch(active_frames_[index + kPrefetchDistance]);
      }
      visit(*active_frames_[index]);
    }
  }
  [[nodiscard]] bool empty() const { return active_frames_.empty(); }

 private:
  std::deque<PendingFrame> frames_;
  std::vector<PendingFrame*> free_frames_;
  std::vector<PendingFrame*> active_frames_;
};

}  // namespace privacy_relay::dispatch
