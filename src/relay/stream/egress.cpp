#include "relay/stream/egress.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "content/frame/picture.h"
#include "protocol/codec.h"

namespace privacy_relay::relay {
namespace {

// A subscriber is slow if its queue holds more than kBacklogSeconds of output for kBacklogTimeout and it is
// not catching up, or more than the largest permitted burst at any time.
constexpr double kBacklogSeconds = 1;
constexpr double kMinBacklogBytes = 64 << 10;
constexpr Duration kBacklogTimeout = 2s;
constexpr double kMaxQueueSeconds = to_seconds(kBurstAllowance) + kBacklogSeconds;

SequenceNumber find_black_run_end(const OutputWindow& window, SequenceNumber first_sequence) {
  const OutputSlot* slot = window.find_emitted_slot(first_sequence);
  while (slot != nullptr && std::holds_alternative<verify::BlackFrame>(slot->output)) {
    slot = window.find_emitted_slot(slot->sequence + 1);
  }
  return slot == nullptr ? window.get_emitted_end() : slot->sequence;
}

std::uint16_t get_emission_delay(const OutputSlot& slot, TimePoint start_time) {
  return static_cast<std::uint16_t>(
      std::clamp<std::int64_t>((slot.emission_time - start_time) / 1ms, 0, UINT16_MAX));
}

}  // namespace

EgressCost Egress::send_frames(EgressCursor& cursor, const OutputWindow& window, bool merges_black_frames) {
  if (!cursor.next_sequence || cursor.has_failed) {
    return send_hedged_frames(cursor, window);
  }
  EgressCost cost;
  const SequenceNumber end = window.get_ordered_end();
  SequenceNumber& next = *cursor.next_sequence;
  while (next < end && has_queue_space()) {
    OutputFrameHeader header{
        .stream = cursor.stream, .sequence = next, .subscription_id = cursor.subscription_id};
    const OutputSlot* slot = window.find_emitted_slot(next);
    SequenceNumber gap_end = slot == nullptr ? end : std::min(slot->sequence, end);
    if (merges_black_frames) {
      const SequenceNumber run_end = std::min(find_black_run_end(window, next), end);
      gap_end = run_end > next + 1 ? run_end : gap_end;
    }
    if (slot == nullptr || gap_end != next) {
      const std::uint64_t gap_size = to_integer(gap_end) - to_integer(next);
      if (gap_size > kMaxOutputRunFrames) {
        cursor.has_failed = true;
        send_failure(
            cursor.subscription_id,
            make_error(wire::SLOW_SUBSCRIBER,
                       fmt::format("frame {} is {} frames behind the retained output; the limit is {}",
                                   to_integer(next), gap_size, kMaxOutputRunFrames)));
        break;
      }
      header.frame_count = static_cast<std::uint32_t>(gap_size);
      metrics_.unretained_frames.Increment(header.frame_count);
      send_frame(header, verify::BlackFrame{.reason = BlackReason::kNotRetained});
    } else if (const auto* verified = std::get_if<verify::VerifiedFrame>(&slot->output)) {
      if (!may_receive(*verified)) {
        cursor.has_failed = true;
        send_failure(
            cursor.subscription_id,
            make_error(
                wire::UNAUTHORIZED,
                fmt::format("stream {} comes through a gateway, so watch it at that gateway's media server",
                            to_integer(cursor.stream))));
        break;
      }
      header.dimensions = slot->dimensions;
      header.relay_delay_milliseconds = get_emission_delay(*slot, slot->arrival_time);
      send_frame(header, *verified);
      cost.payload_bytes += verified->get_payload().size();
    } else {
      if (cursor.accepts_hedged_frames) {
        header.relay_delay_milliseconds = get_emission_delay(*slot, slot->get_publish_time());
      }
      send_frame(header, std::get<verify::BlackFrame>(slot->output));
    }
    next = next + header.frame_count;
    ++cost.message_count;
  }
  return cost;
}

EgressCost Egress::send_hedged_frames(EgressCursor& cursor, const OutputWindow& window) {
  EgressCost cost;
  if (!cursor.next_hedged_sequence) {
    return cost;
  }
  while (const OutputSlot* slot = window.find_emitted_slot(*cursor.next_hedged_sequence)) {
    cursor.next_hedged_sequence = slot->sequence + 1;
    const auto* verified = std::get_if<verify::VerifiedFrame>(&slot->output);
    if (slot->is_hedged && verified != nullptr && may_receive(*verified) && !cursor.has_failed && !is_slow_ &&
        !has_backlog()) {
      send_frame({.stream = cursor.stream,
                  .sequence = slot->sequence,
                  .subscription_id = cursor.subscription_id,
                  .dimensions = slot->dimensions,
                  .relay_delay_milliseconds = get_emission_delay(*slot, slot->get_publish_time())},
                 *verified);
      cost.payload_bytes += verified->get_payload().size();
      ++cost.message_count;
    }
  }
  return cost;
}

void Egress::send_update(const wire::SubscriptionUpdate& update) {
  if (has_queue_space()) {
    send_proto(connection_, MessageType::kSubscriptionUpdate, update);
  }
}

void Egress::send_failure(std::uint32_t subscription_id, const wire::Error& error) {
  metrics_.count_client_error(error.code());
  wire::SubscriptionUpdate update;
  update.set_subscription_id(subscription_id);
  *update.mutable_error() = error;
  send_update(update);
}

bool Egress::may_receive(const verify::VerifiedFrame& frame) const {
  return !is_mask(frame.get_payload().view()) || connection_.get_peer_role() == Role::kGateway;
}

bool Egress::has_backlog() const {
  return static_cast<double>(connection_.get_queued_bytes()) >
         kMinBacklogBytes + kBacklogSeconds * bytes_per_second_;
}

void Egress::sweep() {
  backlog_duration_ = has_backlog() ? backlog_duration_ + kSweepPeriod : Duration{};
  drain_meter_.record_sweep(payload_bytes_, connection_.get_queued_bytes());
  is_slow_ = is_slow_ || (backlog_duration_ > kBacklogTimeout && !drain_meter_.is_catching_up());
}

bool Egress::has_queue_space() {
  is_slow_ = is_slow_ || static_cast<double>(connection_.get_queued_bytes()) >
                             kMaxMessageBytes + kMaxQueueSeconds * bytes_per_second_;
  return !is_slow_;
}

void Egress::send_frame(OutputFrameHeader header, const verify::VerifiedFrame& frame) {
  // The verifier has checked the binding against the attempt. This second check covers the code in between.
  const Binding& binding = frame.get_binding();
  if (binding.stream != header.stream || binding.sequence != header.sequence) {
    spdlog::critical("frame {} of stream {} is black because its output is bound to frame {} of stream {}",
                     to_integer(header.sequence), to_integer(header.stream), to_integer(binding.sequence),
                     to_integer(binding.stream));
    send_frame(header, verify::BlackFrame{header.dimensions, BlackReason::kUnverified});
    return;
  }
  header.face_version = binding.face_version;
  payload_bytes_ += frame.get_payload().size();
  metrics_.output.record_egress(frame.get_payload().size());
  send_header(connection_, MessageType::kOutputFrame, header, frame.get_payload().buffer_);
}

void Egress::send_frame(OutputFrameHeader header, const verify::BlackFrame& frame) {
  header.dimensions = frame.dimensions;
  header.is_black = 1;
  header.black_reason = frame.reason;
  send_header(connection_, MessageType::kOutputFrame, header);
}

}  // namespace privacy_relay::relay
