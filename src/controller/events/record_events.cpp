#include "controller/events/record_events.h"

#include "controller/events/events.pb.h"
#include "protocol/stream_record.h"

namespace privacy_relay::events {
namespace {

void add_event(Event::Type type, CreatorId creator, const wire::RecordedStream& stream, EventList& list) {
  Event& event = *list.add_events();
  event.set_type(type);
  event.set_creator_id(to_integer(creator));
  event.set_stream_id(stream.stream_id());
  event.set_time_ms(type == Event::STARTED ? stream.start_time_ms() : stream.end_time_ms());
  if (type == Event::ENDED) {
    event.set_reason(std::string(get_state_name(stream)));
    if (stream.state() == wire::RecordedStream::ENDED) {
      event.set_count(stream.frame_count());
    }
  }
}

void add_events(CreatorId creator, const wire::StreamRecord& previous, const wire::StreamRecord& next,
                EventList& list) {
  const StreamId open_id = get_open_stream(previous);
  // One write may list so many further streams that the open one leaves the record.
  if (open_id != StreamId{} && find_recorded_stream(next, open_id) == nullptr) {
    wire::RecordedStream stream;
    stream.set_stream_id(to_integer(open_id));
    stream.set_state(wire::RecordedStream::REPLACED);
    add_event(Event::ENDED, creator, stream, list);
  }
  for (const wire::RecordedStream& stream : next.streams()) {
    const StreamId id{stream.stream_id()};
    // A stream that is first listed behind the current one was never shown.
    const bool is_new = stream.stream_id() > previous.current_stream_id() &&
                        stream.stream_id() <= next.current_stream_id() &&
                        find_recorded_stream(previous, id) == nullptr;
    if (is_new) {
      add_event(Event::STARTED, creator, stream, list);
    }
    if ((is_new || id == open_id) && stream.state() != wire::RecordedStream::OPEN) {
      add_event(Event::ENDED, creator, stream, list);
    }
  }
}

}  // namespace

std::string encode_record_events(const wire::FaceRecord* previous, const wire::FaceRecord& next,
                                 std::uint64_t time_ms) {
  const CreatorId record_id{next.creator_id()};
  if (!is_stream_record_id(record_id)) {
    return {};
  }
  EventList list;
  for (const CreatorId creator : list_record_creators(record_id)) {
    const auto decode_record = [creator](const wire::FaceRecord& stored) {
      return decode_stream_record(creator, stored.reference()).value_or(wire::StreamRecord());
    };
    if (next.revision() != 0) {
      // The cell that has written the record reports its changes.
      if (get_open_stream(decode_record(next)) != StreamId{}) {
        add_event(Event::ARRIVED, creator, {}, list);
      }
      continue;
    }
    add_events(creator, decode_record(previous != nullptr ? *previous : wire::FaceRecord::default_instance()),
               decode_record(next), list);
  }
  for (Event& event : *list.mutable_events()) {
    event.set_time_ms(event.time_ms() != 0 ? event.time_ms() : time_ms);
  }
  return list.SerializeAsString();
}

}  // namespace privacy_relay::events
