#pragma once

#include "audit/audit.pb.h"

namespace privacy_relay::audit {

class Sink {
 public:
  virtual ~Sink() = default;
  // Sets the record's time. Must not block.
  virtual void append_record(Record& record) = 0;
};

}  // namespace privacy_relay::audit
