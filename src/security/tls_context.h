#pragma once

#include <openssl/types.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "protocol/runtime.h"

namespace privacy_relay {

struct SslDeleter {
  void operator()(SSL* session) const;
};
using SslPointer = std::unique_ptr<SSL, SslDeleter>;

// What a server does with a client certificate that does not verify. Browsers offer unrelated ones.
enum class InvalidCertificatePolicy : std::uint8_t { kRefuse, kTreatAsAbsent };

// The TLS 1.3 identity of one process: the CA, and the certificate of its role. Thread-safe.
class TlsContext {
 public:
  // Role::kClient needs only the CA certificate. Throws std::runtime_error that names an invalid file.
  TlsContext(std::filesystem::path key_directory, Role role);

  // Reads the files again. If they are invalid it throws
  // std::runtime_error, and the previous certificate stays in use.
  void reload();

  // The session accepts a peer without a certificate.
  [[nodiscard]] SslPointer create_server_session(
      InvalidCertificatePolicy policy = InvalidCertificatePolicy::kRefuse) const;
  // The handshake fails unless the server's certificate has `server_role`.
  [[nodiscard]] SslPointer create_client_session(Role server_role) const;
  // Gives a context that another library owns the same identity and checks as create_client_session().
  void configure_client_context(SSL_CTX* context, Role server_role) const;

  // Counts the reloads that changed the CAs or the revocation list. The owner of an earlier session must then
  // call find_peer_error().
  [[nodiscard]] std::uint64_t get_trust_generation() const { return trust_generation_; }
  // Returns why the certificate that gave the peer of `session` its role does not verify now, if it does not.
  [[nodiscard]] std::optional<std::string> find_peer_error(const SSL* session) const;

  [[nodiscard]] Role get_role() const { return role_; }
  // Unix time at which this process's certificate, or the first of its CAs, expires.
  [[nodiscard]] std::int64_t get_expiry_time() const;

 private:
  struct Credentials;
  [[nodiscard]] std::shared_ptr<const Credentials> get_credentials() const;

  std::filesystem::path key_directory_;
  Role role_;
  std::atomic<std::uint64_t> trust_generation_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> credentials_;
};

// Requires a completed handshake.
[[nodiscard]] Role get_peer_role(const SSL* session);

}  // namespace privacy_relay
