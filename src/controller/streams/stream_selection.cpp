#include "controller/streams/stream_selection.h"

#include <algorithm>

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

std::uint64_t find_wait_start_stream(const wire::StreamRecord& record, std::uint64_t wait_start_time_ms) {
  if (wait_start_time_ms < record.restore_time_ms()) {
    return 1;
  }
  const auto first = std::ranges::find_if(record.streams(), [&](const wire::RecordedStream& stream) {
    return stream.start_time_ms() > wait_start_time_ms;
  });
  if (first == record.streams().end()) {
    return std::max({record.current_stream_id(), record.first_stream_id(), std::uint64_t{1}});
  }
  // The forgotten streams may have started within the wait too.
  const bool may_lack_streams = first == record.streams().begin() && record.forgotten_stream_id() != 0;
  return std::max<std::uint64_t>((may_lack_streams ? record.forgotten_stream_id() : first->stream_id()) - 1,
                                 1);
}

}  // namespace

StreamSelection select_stream(const wire::StreamRecord& record, const wire::LocateRequest& request,
                              std::uint64_t wait_start_time_ms) {
  const std::uint64_t previous_id = request.previous_stream_id();
  const std::uint64_t wait_start_id = find_wait_start_stream(record, wait_start_time_ms);
  // The ID does not depend on any clock, so it takes precedence once the subscriber has one.
  std::uint64_t known_id = std::max(previous_id, request.wait_start_stream_id());
  known_id = known_id != 0 ? known_id : wait_start_id;

  StreamSelection selection{.wait_start_stream = StreamId{wait_start_id}};
  if (record.forgotten_stream_id() > known_id) {
    selection.next_stream = StreamId{record.forgotten_stream_id()};
  }
  // A restore may have lost any stream. No stream has this ID, because no term has 2^40 of them.
  if (selection.next_stream == StreamId{} && known_id < record.first_stream_id()) {
    selection.next_stream = StreamId{record.first_stream_id() - 1};
  }
  for (const wire::RecordedStream& stream : record.streams()) {
    const std::uint64_t id = stream.stream_id();
    if (!may_have_frames(stream)) {
      continue;
    }
    if (selection.next_stream == StreamId{} && id > known_id) {
      selection.next_stream = StreamId{id};
    }
    const bool is_needed =
        previous_id != 0 ? id > previous_id : id > known_id || stream.end_time_ms() > wait_start_time_ms;
    if (is_needed && stream.state() == wire::RecordedStream::ENDED) {
      selection.stream = StreamId{id};
      return selection;
    }
  }
  selection.stream = to_integer(get_open_stream(record)) > previous_id ? get_open_stream(record) : StreamId{};
  return selection;
}

}  // namespace privacy_relay::controller
