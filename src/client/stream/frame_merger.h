#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>

#include "client/stream/subscriber.h"

namespace privacy_relay {

// Merges the contiguous output of a stream's current relay with the hedged frames of its other relay into one
// frame for each sequence number. tests/model/hedging.pml is its model.
class FrameMerger {
 public:
  explicit FrameMerger(SubscriptionHandler& handler) : handler_(handler) {}

  // Discards what waits, and continues at `sequence`.
  void reset(SequenceNumber sequence);
  // Adds `frame_count` equal frames of the current relay, from get_ordered_end() or below. A provisional
  // black frame waits for a hedged copy until `expiry_time`.
  void add_ordered_frames(OutputFrame frame, std::uint64_t frame_count, TimePoint expiry_time);
  // Adds a verified frame. Unless the current relay sends the earlier ones by `expiry_time`, they are black.
  void add_hedged_frame(OutputFrame frame, TimePoint expiry_time);
  // Delivers what is due. No frame is given up for a later hedged one before `min_skip_time`. Returns when it
  // must be called again.
  [[nodiscard]] TimePoint deliver_frames(TimePoint now, TimePoint min_skip_time);

  // The next frame to deliver.
  [[nodiscard]] SequenceNumber get_cursor() const { return cursor_; }
  // The first frame that is still needed from the current relay.
  [[nodiscard]] SequenceNumber get_ordered_end() const {
    return ordered_.empty() ? cursor_ : ordered_.back().end_sequence;
  }

 private:
  struct Entry {
    OutputFrame frame;
    SequenceNumber end_sequence;
    TimePoint expiry_time;
  };

  void deliver_frame(OutputFrame& frame);

  SubscriptionHandler& handler_;
  SequenceNumber cursor_{};
  std::list<Entry> ordered_;  // Contiguous from the cursor. Empty unless a provisional frame waits.
  absl::btree_map<SequenceNumber, Entry> hedged_;
};

}  // namespace privacy_relay
