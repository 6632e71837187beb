#pragma once

#include "base/ring_queue.h"
#include "protocol/client_messages.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// Numbers a publisher's frames and keeps those that no relay has acknowledged. Of a frame past its deadline
// it keeps only the dimensions.
class ResendQueue {
 public:
  // `bytes_per_second` is the declared rate, which determines the bound on a connection's send queue.
  explicit ResendQueue(double bytes_per_second);

  // Also sends the frame, unless `connection` is null.
  SequenceNumber append_frame(Buffer frame, TimePoint now, Connection* connection);
  // Forgets the frames below `sequence`.
  void acknowledge(SequenceNumber sequence);
  // While set, only headers are sent, several at a time. The frames are still kept for a move to another
  // relay.
  void set_omits_payloads(bool omits_payloads) { omits_payloads_ = omits_payloads; }
  // Sends the frames that wait for a full batch.
  void send_pending_frames(Connection& connection, TimePoint now);
  void resend_frames(Connection& connection, TimePoint now);

  [[nodiscard]] SequenceNumber get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] SequenceNumber get_next_sequence() const { return first_sequence_ + records_.size(); }

 private:
  struct Record {
    TimePoint publish_time;
    Dimensions dimensions;
    Buffer frame;
  };

  void send_record(Connection& connection, std::size_t index, TimePoint now) const;
  void pop_record();

  std::size_t max_queued_bytes_;
  RingQueue<Record> records_;
  SequenceNumber first_sequence_{};
  std::size_t expired_count_ = 0;
  std::size_t unsent_count_ = 0;  // At the end of records_.
  bool omits_payloads_ = false;
};

}  // namespace privacy_relay
