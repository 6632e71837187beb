#pragma once

#include <openssl/types.h>

#include <deque>
#include <memory>
#include <mutex>
#include <string>

#include "foundation/base/file_descriptor.h"
#include "foundation/base/types.h"

namespace privacy_relay::ingest {

// Passes each phone's audio and video messages to its decoder, on a thread for each connection.
class RtmpsListener {
 public:
  // Throws std::runtime_error if `address` cannot be bound.
  explicit RtmpsListener(const std::string& address);

  // `pem` has the certificate, its chain and its key. Thread-safe. Throws std::runtime_error, and then keeps
  // the previous one.
  void set_certificate(const std::string& pem);
  // Requires a certificate.
  [[noreturn]] void accept_connections();

 private:
  struct AnonymousConnection {
    TimePoint deadline;
    std::string host;
    std::weak_ptr<FileDescriptor> socket;  // It expires once the phone is admitted.
  };

  void accept_connection();
  void close_anonymous_connections();

  FileDescriptor socket_;
  std::mutex mutex_;
  std::shared_ptr<SSL_CTX> context_;
  std::deque<AnonymousConnection> anonymous_connections_;
};

}  // namespace privacy_relay::ingest
