#include "relay/stream/output_window.h"

#include <algorithm>
#include <utility>

namespace privacy_relay::relay {
namespace {

// A frame that was verified in time can still wait behind an earlier one while the relay is stalled. P2
// allows this much beyond the deadline.
constexpr Duration kMaxEmissionDelay = 10ms;

}  // namespace

bool OutputWindow::append_slot(OutputSlot slot) {
  next_sequence_ = slot.sequence + 1;
  if (slots_.size() == kMaxSlotCount) {
    if (emitted_count_ == 0) {
      return false;
    }
    evict_oldest_slot();
  }
  slots_.push_back(std::move(slot));
  return true;
}

void OutputWindow::skip_to(SequenceNumber sequence) {
  next_sequence_ = std::max(next_sequence_, sequence);
}

SequenceNumber OutputWindow::open_epoch() {
  hedge_start_.reset();
  for (std::size_t index = emitted_count_; index < slots_.size(); ++index) {
    if (!slots_[index].is_hedged) {
      return slots_[index].sequence;
    }
  }
  return next_sequence_;
}

OutputSlot* OutputWindow::find_unresolved_slot(SequenceNumber sequence) {
  const std::size_t index = find_lower_bound(sequence);
  const bool is_found = index < slots_.size() && slots_[index].sequence == sequence;
  return is_found && !slots_[index].is_resolved() ? &slots_[index] : nullptr;
}

const OutputSlot* OutputWindow::find_emitted_slot(SequenceNumber sequence) const {
  const std::size_t index = find_lower_bound(sequence);
  return index < emitted_count_ ? &slots_[index] : nullptr;
}

OutputSlot* OutputWindow::emit_head_slot(TimePoint now) {
  OutputSlot* slot = get_head_slot();
  if (slot == nullptr || !slot->is_resolved()) {
    return nullptr;
  }
  if (now > slot->deadline + kMaxEmissionDelay &&
      std::holds_alternative<verify::VerifiedFrame>(slot->output)) {
    slot->output = verify::BlackFrame{slot->dimensions, BlackReason::kDeadline};
  }
  slot->emission_time = now;
  ++emitted_count_;
  return slot;
}

void OutputWindow::list_append_working_set(WorkingSet& working_set) const {
  if (slots_.empty()) {
    return;
  }
  // An index beyond the size is the ring's storage for a later slot.
  for (const std::size_t index : {std::size_t{0}, std::size_t{1}, slots_.size()}) {
    working_set.add_object(slots_[index]);
  }
  if (const auto* frame = std::get_if<verify::VerifiedFrame>(&slots_[0].output)) {
    working_set.add_range(frame->get_payload().get_reference_count_address(), 1);
  }
}

void OutputWindow::evict_emitted_before(TimePoint time, SequenceNumber sequence_limit) {
  while (emitted_count_ > 0 && slots_[0].emission_time < time && slots_[0].sequence < sequence_limit) {
    evict_oldest_slot();
  }
}

void OutputWindow::discard_output(BlackReason reason) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    OutputSlot& slot = slots_[index];
    if (!std::holds_alternative<verify::BlackFrame>(slot.output)) {
      slot.output = verify::BlackFrame{slot.dimensions, reason};
    }
  }
}

// Numbers increase by at least one per slot, so only the last (next_sequence_ - sequence) slots can be at or
// above `sequence`. Without a gap among them, the first probe is the answer.
std::size_t OutputWindow::find_lower_bound(SequenceNumber sequence) const {
  if (sequence >= next_sequence_) {
    return slots_.size();
  }
  const std::uint64_t distance = to_integer(next_sequence_) - to_integer(sequence);
  std::size_t index = slots_.size() - std::min<std::uint64_t>(distance, slots_.size());
  while (index < slots_.size() && slots_[index].sequence < sequence) {
    ++index;
  }
  return index;
}

void OutputWindow::evict_oldest_slot() {
  slots_.pop_front();
  --emitted_count_;
}

}  // namespace privacy_relay::relay
