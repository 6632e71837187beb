#pragma once

#include <string>

#include "protocol/codec.h"

namespace privacy_relay::controller {

// An accepted connection with a bounded send queue.
class Peer {
 public:
  virtual ~Peer() = default;
  // Closes the connection instead if the peer has stopped reading.
  virtual void send(MessageType type, const Buffer& body) = 0;
  // No further message is delivered. The peer is unregistered from a timer, never from inside this call.
  virtual void close(const std::string& reason) = 0;

  void send_proto(MessageType type, const google::protobuf::MessageLite& proto) {
    send(type, serialize_proto(proto));
  }
};

}  // namespace privacy_relay::controller
