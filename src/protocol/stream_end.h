#pragma once

#include "protocol/admission.pb.h"

namespace privacy_relay {

// Requires placement.has_end_sequence().
[[nodiscard]] inline wire::StreamEnd get_stream_end(const wire::Placement& placement) {
  wire::StreamEnd end;
  end.set_stream_id(placement.stream_id());
  end.set_creator_id(placement.creator_id());
  end.set_end_sequence(placement.end_sequence());
  return end;
}

}  // namespace privacy_relay
