#pragma once

#include "client/stream/uplink_controller.h"
#include "foundation/base/ring_queue.h"
#include "protocol/client_messages.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Numbers a publisher's frames and keeps those that no relay has acknowledged. Of a frame past its deadline
// it keeps only the dimensions.
class ResendQueue {
 public:
  struct Record {
    TimePoint publish_time;
    Dimensions dimensions;
    Buffer frame;
    std::optional<UplinkController::Transmission> transmission;  // Of the payload, on this connection.
    bool is_covered = false;                                     // See FrameStamp.
  };

  // `bytes_per_second` is the declared rate, which determines the bound on a connection's send queue.
  explicit ResendQueue(double bytes_per_second);

  // Also sends the frame, unless `connection` is null.
  SequenceNumber append_frame(Buffer frame, TimePoint now, Connection* connection);
  // Forgets the frames below `sequence`.
  void acknowledge(SequenceNumber sequence, TimePoint now);
  // The subscribers have the standby's copy of frame `sequence`.
  void mark_covered(SequenceNumber sequence);
  // Drops every frame, because a draining relay will finish them.
  void discard_frames();
  // While set, frames are sent as expired, so that a backlog of old frames does not follow an outage.
  void set_is_offline(bool is_offline) { is_offline_ = is_offline; }
  // While set, only headers are sent, several at a time. The frames are still kept for a move to another
  // relay.
  void set_omits_payloads(bool omits_payloads) { omits_payloads_ = omits_payloads; }
  [[nodiscard]] bool omits_payloads() const { return omits_payloads_; }
  // Sends the frames that wait for a full batch.
  void send_pending_frames(Connection& connection, TimePoint now);
  void resend_frames(Connection& connection, TimePoint now);

  [[nodiscard]] const UplinkController& get_uplink() const { return uplink_; }
  // The number of payloads that were not sent because the uplink is too slow.
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }
  [[nodiscard]] SequenceNumber get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] SequenceNumber get_next_sequence() const { return first_sequence_ + records_.size(); }
  // Requires get_first_sequence() <= sequence < get_next_sequence().
  [[nodiscard]] const Record& get_record(SequenceNumber sequence) const {
    return records_[to_integer(sequence) - to_integer(first_sequence_)];
  }

 private:
  void send_record(Connection& connection, std::size_t index, TimePoint now);
  void pop_record();

  std::size_t max_queued_bytes_;
  UplinkController uplink_;
  std::uint64_t dropped_count_ = 0;
  RingQueue<Record> records_;
  SequenceNumber first_sequence_{};
  std::size_t expired_count_ = 0;
  std::size_t unsent_count_ = 0;  // At the end of records_.
  bool omits_payloads_ = false;
  bool is_offline_ = false;
};

}  // namespace privacy_relay
