#include "client/stream/resend_queue.h"

#include <algorithm>
#include <utility>

#include "content/frame/frame.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// Older frames are forgotten, and become black frames of unknown dimensions.
constexpr std::size_t kMaxRecordCount = 1024;
// Space in a full send queue for headers without a frame.
constexpr std::size_t kHeaderQueueBytes = std::size_t{1} << 20U;
// A read costs an overloaded relay more than the header in it. This makes one batch per acknowledgment.
constexpr Duration kMaxHeaderDelay = 60ms;
constexpr double kMaxBurstBytes = 1 << 30;

}  // namespace

ResendQueue::ResendQueue(double bytes_per_second)
    : max_queued_bytes_(kMaxMessageBytes +
                        static_cast<std::size_t>(std::min(
                            kMaxBurstBytes, std::max(0.0, bytes_per_second * to_seconds(kBurstAllowance))))),
      uplink_(bytes_per_second) {}

SequenceNumber ResendQueue::append_frame(Buffer frame, TimePoint now, Connection* connection) {
  if (records_.size() == kMaxRecordCount) {
    if (const auto& transmission = records_[0].transmission) {
      uplink_.forget_payload(*transmission);
    }
    pop_record();
  }
  while (expired_count_ < records_.size() && now - records_[expired_count_].publish_time >= kFrameDeadline) {
    records_[expired_count_++].frame = {};
  }
  const SequenceNumber sequence = get_next_sequence();
  const Dimensions dimensions = parse_dimensions(frame.view()).value_or(Dimensions{});
  records_.push_back({now, dimensions, frame.size() <= kMaxFrameBytes ? std::move(frame) : Buffer{}});
  ++unsent_count_;
  if (connection != nullptr &&
      (!omits_payloads_ || now - records_[records_.size() - unsent_count_].publish_time >= kMaxHeaderDelay)) {
    send_pending_frames(*connection, now);
  }
  return sequence;
}

void ResendQueue::send_pending_frames(Connection& connection, TimePoint now) {
  for (; unsent_count_ > 0; --unsent_count_) {
    send_record(connection, records_.size() - unsent_count_, now);
  }
}

void ResendQueue::acknowledge(SequenceNumber sequence, TimePoint now) {
  std::optional<UplinkController::Transmission> newest;
  while (!records_.empty() && first_sequence_ < sequence) {
    newest = records_[0].transmission ? records_[0].transmission : newest;
    pop_record();
  }
  if (newest) {
    uplink_.record_acknowledgment(*newest, now);
  }
}

void ResendQueue::mark_covered(SequenceNumber sequence) {
  if (sequence >= first_sequence_ && sequence < get_next_sequence()) {
    records_[to_integer(sequence) - to_integer(first_sequence_)].is_covered = true;
  }
}

void ResendQueue::discard_frames() {
  while (!records_.empty()) {
    pop_record();
  }
}

void ResendQueue::resend_frames(Connection& connection, TimePoint now) {
  uplink_.reset_connection();
  is_offline_ = false;
  unsent_count_ = records_.size();
  send_pending_frames(connection, now);
}

void ResendQueue::send_record(Connection& connection, std::size_t index, TimePoint now) {
  Record& record = records_[index];
  record.transmission.reset();
  const std::size_t queued_bytes = connection.get_queued_bytes();
  if (queued_bytes > max_queued_bytes_ + kHeaderQueueBytes) {
    return;  // The relay sees a gap.
  }
  const bool is_queue_full = queued_bytes + record.frame.size() > max_queued_bytes_;
  const bool is_dropped = !omits_payloads_ && (is_queue_full || !uplink_.can_send_payload());
  dropped_count_ += is_dropped ? 1 : 0;
  const Duration age = is_dropped || is_offline_ ? kFrameDeadline : now - record.publish_time;
  if (age < kFrameDeadline && !omits_payloads_) {
    record.transmission = uplink_.record_payload(record.frame.size(), now);
  }
  FrameStamp stamp{.send_microseconds = static_cast<std::uint32_t>(now.time_since_epoch() / 1us)};
  for (std::size_t bit = 0; bit < std::min<std::size_t>(index, FrameStamp::kCoveredFrameCount); ++bit) {
    stamp.covered_mask |= records_[index - 1 - bit].is_covered ? 1U << bit : 0;
  }
  const bool has_frame = record.transmission && !record.frame.empty();
  send_header(connection, MessageType::kInputFrame,
              InputFrameHeader{first_sequence_ + index, to_wire_microseconds(age),
                               has_frame ? stamp.encode() : record.dimensions},
              has_frame ? record.frame : Buffer{});
}

void ResendQueue::pop_record() {
  records_.pop_front();
  first_sequence_ = first_sequence_ + 1;
  unsent_count_ = std::min(unsent_count_, records_.size());
  expired_count_ -= std::min<std::size_t>(expired_count_, 1);
}

}  // namespace privacy_relay
