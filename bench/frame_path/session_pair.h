#pragma once

#include <vector>

#include "foundation/net/tls_session.h"
#include "support/loopback.h"

namespace privacy_relay {

// Both ends of a TLS connection, after their handshake.
struct SessionPair {
  // Role::kClient leaves the records to libssl.
  explicit SessionPair(Role client_role = Role::kRelay)
      : client_context(get_shared_key_directory(), client_role) {
    std::vector<std::uint8_t> flight;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      ByteView input = flight;
      OutputCursor output{storage};
      static_cast<void>(session->continue_handshake(input, output));
      flight.assign(output.get_content().begin(), output.get_content().end());
    }
  }

  TlsContext context{get_shared_key_directory(), Role::kRelay};
  TlsContext client_context;
  TlsSession client{client_context.create_client_session(Role::kRelay)};
  TlsSession server{context.create_server_session()};
  std::vector<std::uint8_t> storage = std::vector<std::uint8_t>(1 << 16);
};

}  // namespace privacy_relay
