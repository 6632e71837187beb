#pragma once

#include <memory>

#include "protocol/runtime.h"

namespace privacy_relay {

// Lets the Publishers of one Runtime share their connections to relays, which saves both sides packets and
// handshakes. Each stream has its own flow control, so one that a relay throttles or refuses delays no other.
// It must outlive the Publishers. Relays of 02fe6bb refuse shared connections.
class SharedConnections {
 public:
  explicit SharedConnections(Runtime& runtime);
  ~SharedConnections();

  // For Publisher: the Runtime of the constructor, except that connect() to a relay returns a substream.
  [[nodiscard]] Runtime& get_publisher_runtime() { return *publisher_runtime_; }

 private:
  std::unique_ptr<Runtime> publisher_runtime_;
};

}  // namespace privacy_relay
