#pragma once

#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

class Sink {
 public:
  virtual ~Sink() = default;
  // Sets the record's time. Must not block.
  virtual void append_record(Record& record) = 0;
  // Likewise for a record that has an event.
  virtual void append_event(Record& event) = 0;
};

}  // namespace privacy_relay::audit
