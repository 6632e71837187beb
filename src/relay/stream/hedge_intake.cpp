#include "relay/stream/hedge_intake.h"

#include <utility>

#include "protocol/codec.h"
#include "protocol/pool_parameters.h"

namespace privacy_relay::relay {

HedgeIntake::HedgeIntake(RelayContext& context, const wire::Assignment& assignment,
                         const OutputWindow& window, const Fanout& fanout)
    : context_(context),
      window_(window),
      fanout_(fanout),
      bytes_per_second_(assignment.bytes_per_second()),
      has_thumbnails_(assignment.has_thumbnails()),
      budget_(create_hedge_budget(assignment.frames_per_second(), bytes_per_second_, context.runtime.now())) {
}

bool HedgeIntake::try_admit_frame(std::size_t byte_count, Duration age, TimePoint now) {
  // Watches reserve no egress, so they get hedged frames only where their subscriptions could resume.
  const double egress = context_.reserved_egress_bytes_per_second +
                        bytes_per_second_ * static_cast<double>(fanout_.get_hedged_watch_count());
  // The backlog of this relay's own stall is no shortage of workers, and most of it has been hedged
  // elsewhere. A detector's frames often wait for one canary, and a lost thumbnail hides its creator for 10
  // more frames, so only the budget and the publisher's backoff limit those.
  const bool has_capacity = has_thumbnails_ || context_.dispatcher.has_idle_capacity(kFrameDeadline - age) ||
                            context_.polls.has_backlog(now);
  if (!budget_.has_tokens(now) || !has_capacity ||
      egress > kResumeHeadroom * context_.options.config.max_egress_bytes_per_second) {
    return false;
  }
  budget_.consume_tokens(1, byte_count);
  return true;
}

void HedgeIntake::attach_connection(Connection& connection, SequenceNumber sequence) {
  if (std::exchange(connection_, &connection) != &connection) {
    reported_end_ = sequence;
  }
}

void HedgeIntake::detach_connection(const Connection& connection) {
  connection_ = connection_ == &connection ? nullptr : connection_;
}

void HedgeIntake::refuse_frame(Connection& connection, SequenceNumber sequence) {
  send_result(connection, sequence, HedgeOutcome::kRefused);
}

void HedgeIntake::report_results() {
  while (const OutputSlot* slot =
             connection_ != nullptr ? window_.find_emitted_slot(reported_end_) : nullptr) {
    reported_end_ = slot->sequence + 1;
    if (slot->is_hedged) {
      send_result(*connection_, slot->sequence,
                  std::holds_alternative<verify::VerifiedFrame>(slot->output) ? HedgeOutcome::kVerified
                                                                              : HedgeOutcome::kBlack);
    }
  }
}

void HedgeIntake::send_result(Connection& connection, SequenceNumber sequence, HedgeOutcome outcome) {
  context_.metrics.hedged_frames.at(to_integer(outcome))->Increment();
  if (connection.get_queued_bytes() <= kMaxReplyQueueBytes) {
    const std::size_t plain_watch_count =
        fanout_.get_subscription_count() - fanout_.get_receiver_count() - fanout_.get_hedged_watch_count();
    send_header(connection, MessageType::kHedgeResult,
                HedgeResultHeader{sequence, outcome, static_cast<std::uint32_t>(plain_watch_count)});
  }
}

}  // namespace privacy_relay::relay
