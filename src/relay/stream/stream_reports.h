#pragma once

#include <string>

#include "protocol/stream_counters.h"
#include "relay/stream/output_window.h"

namespace privacy_relay::relay {

class StreamTable;

void count_emission(const OutputSlot& slot, StreamCounters& counters);

// Returns a serialized wire::StreamReports with each stream that has had a frame on this relay.
[[nodiscard]] std::string encode_stream_reports(StreamTable& table);

}  // namespace privacy_relay::relay
