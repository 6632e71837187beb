#pragma once

#include "relay/audit/sink.h"
#include "relay/stream/output_window.h"

namespace privacy_relay::relay {

// Passes the record of an emitted slot to `sink`.
void append_audit_record(audit::Sink& sink, StreamId stream, CreatorId creator, const OutputSlot& slot);

// Records when a stream opens and closes on this relay, so that `audit` can tell a handover or an end from
// lost records. `next_sequence` is the number of the next frame that the stream would emit.
class AuditEventWriter {
 public:
  // `sink` may be null.
  AuditEventWriter(audit::Sink* sink, StreamId stream, CreatorId creator)
      : sink_(sink), stream_(stream), creator_(creator) {}

  void record_open(Epoch epoch, SequenceNumber next_sequence, TimePoint now);
  // These two do nothing unless the stream is open. After a close, no frame may be emitted until the next
  // open.
  void record_heartbeat_if_due(SequenceNumber next_sequence, TimePoint now);
  void record_close(audit::Event event, SequenceNumber next_sequence);

 private:
  void append_event(audit::Event event, SequenceNumber next_sequence);

  audit::Sink* sink_;
  StreamId stream_;
  CreatorId creator_;
  Epoch epoch_{};
  bool is_open_ = false;
  TimePoint heartbeat_time_;
};

}  // namespace privacy_relay::relay
