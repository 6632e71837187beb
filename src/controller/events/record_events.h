#pragma once

#include <string>

#include "protocol/registry.pb.h"

namespace privacy_relay::events {

// For RegistryOptions::encode_events. Returns a serialized EventList of the streams that start or end when
// `next` replaces `previous`, which may be null. `time_ms` stands for a time that the record lacks.
[[nodiscard]] std::string encode_record_events(const wire::FaceRecord* previous, const wire::FaceRecord& next,
                                               std::uint64_t time_ms);

}  // namespace privacy_relay::events
