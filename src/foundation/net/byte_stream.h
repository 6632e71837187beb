// A connection without message framing, for HTTP. It has the same TLS, scheduling and limits as the others.
#pragma once

#include "protocol/runtime.h"

namespace privacy_relay {

class ByteStreamHandler : public ConnectionHandler {
 public:
  // Must remove at least one byte from the front of `input`, or disable reading. The rest is passed again.
  virtual void on_input(Buffer& input) = 0;
  // The memory that the handler holds for this connection.
  [[nodiscard]] virtual std::size_t get_memory_bytes() const = 0;

  void on_message(Connection& /*connection*/, const Message& /*message*/) final {}
};

class ByteStream : public Connection {
 public:
  virtual void set_stream_handler(ByteStreamHandler& handler) = 0;
  virtual void send_bytes(Buffer bytes) = 0;
};

enum class Framing : std::uint8_t { kMessages, kBytes };

// What a listener shares with the connections that it has accepted until their handshakes end.
struct Acceptor {
  Framing framing = Framing::kMessages;
  std::function<void(std::unique_ptr<ByteStream>)> on_accept;
};

}  // namespace privacy_relay
