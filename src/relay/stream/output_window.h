#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>

#include "content/verify/verified_frame.h"
#include "foundation/base/ring_queue.h"
#include "foundation/base/working_set.h"

namespace privacy_relay::relay {

// The output of one ingested frame. It never holds the input.
struct OutputSlot {
  SequenceNumber sequence{};
  Dimensions dimensions;
  TimePoint arrival_time;
  TimePoint deadline;
  TimePoint emission_time;
  std::variant<std::monostate, verify::VerifiedFrame, verify::BlackFrame>
      output;                // std::monostate until it is resolved.
  std::string worker_names;  // Only with an audit log.
  bool is_hedged = false;    // The publisher has sent the frame to its current relay too.

  // On this relay's clock, without the time in the network.
  [[nodiscard]] TimePoint get_publish_time() const { return deadline - kFrameDeadline; }
  [[nodiscard]] bool is_resolved() const { return output.index() != 0; }
};

// One stream's reorder window and retained output: emitted slots, followed by slots that wait to be emitted.
// Sequence numbers increase strictly. A number without a slot is a frame that the relay does not have.
class OutputWindow {
 public:
  static constexpr std::size_t kMaxSlotCount = 2048;

  // The lowest number that has not been ingested or skipped.
  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  // Every number below this has been emitted or skipped.
  [[nodiscard]] SequenceNumber get_emitted_end() const {
    return has_waiting_slots() ? slots_[emitted_count_].sequence : next_sequence_;
  }
  // The same, but without the hedged frames since the last open_epoch(). The numbers that those skip are
  // another relay's, so a subscriber must not be told that they are black.
  [[nodiscard]] SequenceNumber get_ordered_end() const {
    return std::min(get_emitted_end(), hedge_start_.value_or(next_sequence_));
  }
  [[nodiscard]] bool has_frame_zero() const {
    return !slots_.empty() && slots_[0].sequence == SequenceNumber{};
  }
  [[nodiscard]] bool has_waiting_slots() const { return emitted_count_ < slots_.size(); }

  // Requires slot.sequence >= get_next_sequence(). Evicts the oldest retained slot if the window is full.
  // If no slot can be evicted, it skips the number and returns false.
  [[nodiscard]] bool append_slot(OutputSlot slot);
  // Has no effect for a number below get_next_sequence().
  void skip_to(SequenceNumber sequence);
  // Call it before a hedged frame skips a number or gets a slot.
  void start_hedging() { hedge_start_ = hedge_start_.value_or(next_sequence_); }
  // Makes the hedged frames part of the ordered output. Returns the next number to be emitted that is not one
  // of them.
  SequenceNumber open_epoch();

  // These return null if there is no such slot. A pointer is valid until the next append or eviction.
  [[nodiscard]] OutputSlot* find_unresolved_slot(SequenceNumber sequence);
  [[nodiscard]] OutputSlot* get_head_slot() {
    return has_waiting_slots() ? &slots_[emitted_count_] : nullptr;
  }
  // Returns the first emitted slot whose number is at least `sequence`.
  [[nodiscard]] const OutputSlot* find_emitted_slot(SequenceNumber sequence) const;
  // Marks the head slot as emitted and returns it, if it is resolved. An overdue one becomes black.
  [[nodiscard]] OutputSlot* emit_head_slot(TimePoint now);

  // Requires a slot.
  [[nodiscard]] const OutputSlot& get_last_slot() const { return slots_[slots_.size() - 1]; }
  // Adds the objects that the next append and eviction access.
  void list_append_working_set(WorkingSet& working_set) const;

  // Keeps the slots from `sequence_limit` on.
  void evict_emitted_before(TimePoint time, SequenceNumber sequence_limit);
  // Replaces all unresolved and verified output, retained output included, by black.
  void discard_output(BlackReason reason);

 private:
  [[nodiscard]] std::size_t find_lower_bound(SequenceNumber sequence) const;
  void evict_oldest_slot();

  RingQueue<OutputSlot> slots_;
  std::size_t emitted_count_ = 0;
  SequenceNumber next_sequence_{};
  std::optional<SequenceNumber> hedge_start_;
};

}  // namespace privacy_relay::relay
