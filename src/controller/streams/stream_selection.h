// Which of a creator's streams a subscriber needs next.
#pragma once

#include "protocol/admission.pb.h"
#include "protocol/stream_record.h"

namespace privacy_relay::controller {

struct StreamSelection {
  // The oldest ended stream that the subscriber has missed, or else the open one, or else 0.
  StreamId stream{};
  // The oldest stream that the subscriber needs and that may have frames, or 0. It is lost unless it is
  // located.
  StreamId next_stream{};
  // Every stream with a higher ID has started within the subscriber's wait. Never 0.
  StreamId wait_start_stream{};
};

// For a `request` without stream_id. `wait_start_time_ms` is the Unix time at which its wait_ms began.
[[nodiscard]] StreamSelection select_stream(const wire::StreamRecord& record,
                                            const wire::LocateRequest& request,
                                            std::uint64_t wait_start_time_ms);

}  // namespace privacy_relay::controller
