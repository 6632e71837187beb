// The changes of a stream record. Each is idempotent, so it can be repeated after an unknown result.
#pragma once

#include "protocol/admission.pb.h"
#include "protocol/stream_record.h"

namespace privacy_relay::controller {

// In each function, `time_ms` is the current Unix time, or 0 for a change whose time is unknown.

// Makes stream `id` the current one, unless it is recorded or closed. That replaces an open stream.
void open_stream(wire::StreamRecord& record, StreamId id, std::uint64_t request_id, std::uint64_t time_ms);
// The first frame count of a stream is kept. An end that a relay reports also counts as the opening.
void end_stream(wire::StreamRecord& record, const wire::StreamEnd& end, std::uint64_t time_ms);
// Does nothing unless stream `id` is open.
void expire_stream(wire::StreamRecord& record, StreamId id, std::uint64_t time_ms);
// Like expire_stream(), and its relay then disconnects the publisher and reports the frame count.
void terminate_stream(wire::StreamRecord& record, StreamId id, std::uint64_t time_ms);
// These two do nothing unless stream `id` is listed. See RecordedStream.is_opening_unknown.
void set_opening_unknown(wire::StreamRecord& record, StreamId id);
void set_unopened(wire::StreamRecord& record, StreamId id, bool is_unopened);
// Keeps only what prevents a closed stream from resuming: the newest ID and its state. Requires no open
// stream.
void erase_history(wire::StreamRecord& record);

[[nodiscard]] inline bool may_have_frames(const wire::RecordedStream& stream) {
  return !stream.is_unopened() && (stream.state() != wire::RecordedStream::ENDED || stream.frame_count() > 0);
}

}  // namespace privacy_relay::controller
