// How relays and controllers find and read a creator's stream record.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "foundation/base/types.h"
#include "protocol/admission.pb.h"
#include "protocol/stream_record.pb.h"

namespace privacy_relay {

// A stream ID or generation is the leader's term followed by a counter, so both increase across leaders.
inline constexpr unsigned kTermShift = 40;
// The counter of a stream ID starts at the cell's ID times 2^33, which makes the ID unique across cells.
inline constexpr unsigned kCellShift = 33;

[[nodiscard]] constexpr std::uint64_t get_admission_term(StreamId stream) {
  return to_integer(stream) >> kTermShift;
}

// The registry keeps stream records like faces, under the IDs above kOverridesRecordId. There is one such ID
// less than there are creators, so the last two creators share one.
[[nodiscard]] CreatorId get_stream_record_id(CreatorId creator);
[[nodiscard]] constexpr bool is_stream_record_id(CreatorId id) {
  return to_integer(id) > kCanaryIdBit;
}
[[nodiscard]] std::vector<CreatorId> list_record_creators(CreatorId record_id);

// `content` is the reference of the registry record. Returns nullopt if it is malformed.
[[nodiscard]] std::optional<wire::StreamRecord> decode_stream_record(CreatorId creator,
                                                                     const std::string& content);
[[nodiscard]] std::string encode_stream_record(CreatorId creator, const wire::StreamRecord& record,
                                               const std::string& previous_content);

// Returns null if `record` does not list the stream.
[[nodiscard]] const wire::RecordedStream* find_recorded_stream(const wire::StreamRecord& record, StreamId id);
// Returns nullopt for a stream that is not recorded yet, and may still become the current one.
[[nodiscard]] std::optional<wire::RecordedStream::State> get_stream_state(const wire::StreamRecord& record,
                                                                          StreamId id);
[[nodiscard]] inline bool is_stream_closed(const wire::StreamRecord& record, StreamId id) {
  return get_stream_state(record, id).value_or(wire::RecordedStream::OPEN) != wire::RecordedStream::OPEN;
}
// Requires is_stream_closed().
[[nodiscard]] wire::ReleaseReason get_release_reason(const wire::StreamRecord& record, StreamId id);
// "open", "ended", "replaced", "expired" or "terminated".
[[nodiscard]] std::string_view get_state_name(const wire::RecordedStream& stream);
// Returns 0 if no stream is OPEN.
[[nodiscard]] StreamId get_open_stream(const wire::StreamRecord& record);

}  // namespace privacy_relay
