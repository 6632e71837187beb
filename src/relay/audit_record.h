#pragma once

#include "audit/sink.h"
#include "relay/output_window.h"

namespace privacy_relay::relay {

// Passes the record of an emitted slot to `sink`.
void append_audit_record(audit::Sink& sink, StreamId stream, CreatorId creator, const OutputSlot& slot);

}  // namespace privacy_relay::relay
