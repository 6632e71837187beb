#include "relay/stream/acknowledger.h"

#include <algorithm>
#include <utility>

#include "protocol/codec.h"
#include "protocol/hedging.h"
#include "relay/stream/relay_context.h"

namespace privacy_relay::relay {

Acknowledger::Acknowledger(Runtime& runtime, const OutputWindow& window, Connection& connection,
                           SequenceNumber first_sequence)
    : runtime_(runtime),
      window_(window),
      connection_(connection),
      timer_(runtime.create_timer([this] { send_acknowledgment(); })),
      recorded_end_(first_sequence),
      send_time_(runtime.now()) {}

void Acknowledger::record_output() {
  const TimePoint previous_due_time = due_time_;
  while (const OutputSlot* slot = window_.find_emitted_slot(recorded_end_)) {
    recorded_end_ = slot->sequence + 1;
    const auto* black = std::get_if<verify::BlackFrame>(&slot->output);
    due_time_ = std::min(due_time_, slot->get_publish_time() + kMaxAcknowledgmentDelay);
    if (black != nullptr && is_provisional(black->reason)) {
      provisional_sequence_ = provisional_sequence_.value_or(slot->sequence);
      due_time_ = std::min(due_time_, slot->emission_time);
    }
  }
  if (due_time_ < previous_due_time) {
    timer_->arm_at(due_time_);
  }
}

void Acknowledger::send_acknowledgment() {
  record_output();
  timer_->cancel();
  due_time_ = TimePoint::max();
  send_time_ = runtime_.now();
  const SequenceNumber end = window_.get_emitted_end();
  const SequenceNumber provisional_sequence = std::exchange(provisional_sequence_, {}).value_or(end);
  if (connection_.get_queued_bytes() <= kMaxReplyQueueBytes) {
    send_header(connection_, MessageType::kVerifiedAcknowledgment,
                VerifiedAcknowledgmentHeader{end, provisional_sequence});
  }
}

}  // namespace privacy_relay::relay
