#include "protocol/stream_record.h"

#include <algorithm>
#include <array>

namespace privacy_relay {
namespace {

constexpr CreatorId kLastCreator{kCanaryIdBit - 1};

wire::StreamRecord& select_record(wire::StoredStreamRecord& stored, CreatorId creator) {
  return creator == kLastCreator ? *stored.mutable_last_creator_record() : *stored.mutable_record();
}

}  // namespace

CreatorId get_stream_record_id(CreatorId creator) {
  return CreatorId{kCanaryIdBit + std::min(to_integer(creator) + 1, to_integer(kLastCreator))};
}

std::vector<CreatorId> list_record_creators(CreatorId record_id) {
  std::vector<CreatorId> creators{CreatorId{to_integer(record_id) - kCanaryIdBit - 1}};
  if (record_id == get_stream_record_id(kLastCreator)) {
    creators.push_back(kLastCreator);
  }
  return creators;
}

std::optional<wire::StreamRecord> decode_stream_record(CreatorId creator, const std::string& content) {
  wire::StoredStreamRecord stored;
  if (!stored.ParseFromString(content)) {
    return std::nullopt;
  }
  return std::move(select_record(stored, creator));
}

std::string encode_stream_record(CreatorId creator, const wire::StreamRecord& record,
                                 const std::string& previous_content) {
  wire::StoredStreamRecord stored;
  stored.ParseFromString(previous_content);
  select_record(stored, creator) = record;
  return stored.SerializeAsString();
}

const wire::RecordedStream* find_recorded_stream(const wire::StreamRecord& record, StreamId id) {
  const auto stream = std::ranges::find(record.streams(), to_integer(id), &wire::RecordedStream::stream_id);
  return stream == record.streams().end() ? nullptr : &*stream;
}

std::optional<wire::RecordedStream::State> get_stream_state(const wire::StreamRecord& record, StreamId id) {
  if (const wire::RecordedStream* stream = find_recorded_stream(record, id)) {
    return stream->state();
  }
  if (to_integer(id) < record.current_stream_id()) {
    return wire::RecordedStream::REPLACED;
  }
  if (to_integer(id) < record.first_stream_id()) {
    return wire::RecordedStream::EXPIRED;
  }
  return std::nullopt;
}

wire::ReleaseReason get_release_reason(const wire::StreamRecord& record, StreamId id) {
  if (const wire::RecordedStream* stream = find_recorded_stream(record, id);
      stream != nullptr && stream->is_terminated()) {
    return wire::RELEASE_TERMINATED;
  }
  return get_stream_state(record, id) == wire::RecordedStream::REPLACED ? wire::RELEASE_REPLACED
                                                                        : wire::RELEASE_ENDED;
}

std::string_view get_state_name(const wire::RecordedStream& stream) {
  constexpr auto kNames = std::to_array<std::string_view>({"open", "ended", "replaced", "expired"});
  const auto state =
      stream.closing_state() != wire::RecordedStream::OPEN ? stream.closing_state() : stream.state();
  return stream.is_terminated() ? "terminated" : kNames.at(std::min<std::size_t>(state, kNames.size() - 1));
}

StreamId get_open_stream(const wire::StreamRecord& record) {
  const StreamId id{record.current_stream_id()};
  return get_stream_state(record, id) == wire::RecordedStream::OPEN ? id : StreamId{};
}

}  // namespace privacy_relay
