#pragma once

#include <string>

namespace privacy_relay::ingest {

// Passes each phone's MPEG-TS to its decoder, on a thread for each connection. The stream ID is
// PATH:CREDENTIAL, from which the gateway derives the connection's passphrase.
class SrtListener {
 public:
  // Throws std::runtime_error if `address` cannot be bound.
  explicit SrtListener(const std::string& address);

  // Requires the control socket to be ready.
  [[noreturn]] void accept_connections() const;

 private:
  int socket_;
};

}  // namespace privacy_relay::ingest
