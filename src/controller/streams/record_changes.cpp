#include "controller/streams/record_changes.h"

#include <algorithm>

namespace privacy_relay::controller {
namespace {

// A subscriber that falls further behind is told that it has skipped a stream.
constexpr int kMaxListedStreamCount = 8;

wire::RecordedStream* find_stream(wire::StreamRecord& record, StreamId id) {
  auto& streams = *record.mutable_streams();
  const auto stream = std::ranges::find(streams, to_integer(id), &wire::RecordedStream::stream_id);
  return stream == streams.end() ? nullptr : &*stream;
}

void insert_stream(wire::StreamRecord& record, const wire::RecordedStream& stream) {
  auto& streams = *record.mutable_streams();
  *streams.Add() = stream;
  std::sort(streams.pointer_begin(), streams.pointer_end(),
            [](const auto* first, const auto* second) { return first->stream_id() < second->stream_id(); });
  if (streams.size() <= kMaxListedStreamCount) {
    return;
  }
  // Grants that were never opened go first, so that they cannot displace a frame count.
  const auto is_unused = [&](const wire::RecordedStream& other) {
    return other.is_unopened() && other.stream_id() < record.current_stream_id();
  };
  auto oldest = std::ranges::find_if(streams, is_unused);
  if (oldest == streams.end()) {
    oldest = streams.begin() + (streams[0].stream_id() == record.current_stream_id() ? 1 : 0);
  }
  if (may_have_frames(*oldest)) {
    record.set_forgotten_stream_id(std::max(record.forgotten_stream_id(), oldest->stream_id()));
  }
  streams.erase(oldest);
}

void close_stream(wire::RecordedStream& stream, wire::RecordedStream::State state, std::uint64_t time_ms) {
  if (stream.state() == wire::RecordedStream::OPEN) {
    stream.set_end_time_ms(time_ms);
  }
  stream.set_state(state);
}

}  // namespace

void open_stream(wire::StreamRecord& record, StreamId id, std::uint64_t request_id, std::uint64_t time_ms) {
  if (get_stream_state(record, id)) {
    return;
  }
  wire::RecordedStream* previous = find_stream(record, get_open_stream(record));
  if (previous != nullptr) {
    close_stream(*previous, wire::RecordedStream::REPLACED, time_ms);
  }
  record.set_needs_confirmation(previous != nullptr);
  record.set_current_stream_id(to_integer(id));
  record.set_request_id(request_id);
  wire::RecordedStream stream;
  stream.set_stream_id(to_integer(id));
  stream.set_start_time_ms(time_ms);
  insert_stream(record, stream);
}

void end_stream(wire::StreamRecord& record, const wire::StreamEnd& end, std::uint64_t time_ms) {
  const StreamId id{end.stream_id()};
  if (!end.may_be_unopened()) {
    open_stream(record, id, 0, time_ms);
  }
  wire::RecordedStream unlisted;
  unlisted.set_stream_id(end.stream_id());
  unlisted.set_is_unopened(end.may_be_unopened());
  wire::RecordedStream* listed = find_stream(record, id);
  wire::RecordedStream& stream = listed != nullptr ? *listed : unlisted;
  if (stream.state() == wire::RecordedStream::ENDED) {
    return;
  }
  stream.set_closing_state(stream.state());
  close_stream(stream, wire::RecordedStream::ENDED, time_ms);
  stream.set_frame_count(end.end_sequence());
  stream.set_is_opening_unknown(false);
  stream.set_is_unopened(stream.is_unopened() && end.may_be_unopened());
  if (listed == nullptr) {
    insert_stream(record, unlisted);
  }
}

void expire_stream(wire::StreamRecord& record, StreamId id, std::uint64_t time_ms) {
  if (wire::RecordedStream* stream = get_open_stream(record) == id ? find_stream(record, id) : nullptr) {
    close_stream(*stream, wire::RecordedStream::EXPIRED, time_ms);
  }
}

void erase_history(wire::StreamRecord& record) {
  record.clear_request_id();
  auto& streams = *record.mutable_streams();
  while (!streams.empty() && streams[0].stream_id() < record.current_stream_id()) {
    if (may_have_frames(streams[0])) {
      record.set_forgotten_stream_id(std::max(record.forgotten_stream_id(), streams[0].stream_id()));
    }
    streams.erase(streams.begin());
  }
  for (wire::RecordedStream& stream : streams) {
    stream.clear_start_time_ms();
    stream.clear_end_time_ms();
  }
}

void set_opening_unknown(wire::StreamRecord& record, StreamId id) {
  if (wire::RecordedStream* stream = find_stream(record, id)) {
    stream->set_is_opening_unknown(true);
  }
}

void terminate_stream(wire::StreamRecord& record, StreamId id, std::uint64_t time_ms) {
  if (wire::RecordedStream* stream = get_open_stream(record) == id ? find_stream(record, id) : nullptr) {
    close_stream(*stream, wire::RecordedStream::EXPIRED, time_ms);
    stream->set_is_terminated(true);
  }
}

void set_unopened(wire::StreamRecord& record, StreamId id, bool is_unopened) {
  if (wire::RecordedStream* stream = find_stream(record, id)) {
    stream->set_is_unopened(is_unopened);
    stream->set_is_opening_unknown(false);
  }
}

}  // namespace privacy_relay::controller
