#pragma once

#include <openssl/types.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "foundation/security/keys.h"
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
  // Unless it is empty, `certificate_path` replaces the role's certificate, and its key the role's key.
  // If is_cell_role(role), the certificate must be of `cell`.
  TlsContext(const std::filesystem::path& key_directory, Role role,
             const std::filesystem::path& certificate_path = {}, CellId cell = {});
  // For a server of the public, with the certificate chain at `chain_path` from any CA. It permits TLS 1.2,
  // asks for no client certificate, and cannot be a client.
  explicit TlsContext(const std::filesystem::path& chain_path);

  // Reads the files again. If they are invalid it throws
  // std::runtime_error, and the previous certificate stays in use.
  void reload();

  // The session accepts a peer without a certificate.
  [[nodiscard]] SslPointer create_server_session(
      InvalidCertificatePolicy policy = InvalidCertificatePolicy::kRefuse) const;
  // The handshake fails unless the server's certificate has `server_role`. Among the roles of cells it must
  // also have this node's cell, unless this is a controller and the server is a controller or a relay.
  [[nodiscard]] SslPointer create_client_session(Role server_role) const;
  // Gives a context that another library owns the same identity and checks as create_client_session().
  void configure_client_context(SSL_CTX* context, Role server_role) const;

  // Counts the reloads that changed the CAs or the revocation list. The owner of an earlier session must then
  // call find_peer_error().
  [[nodiscard]] std::uint64_t get_trust_generation() const { return trust_generation_; }
  // Returns why the certificate that gave the peer of `session` its role does not verify now, if it does not.
  [[nodiscard]] std::optional<std::string> find_peer_error(const SSL* session) const;

  // Implements Connection::bind_failure_domain(). The peer of `session` must have a verified certificate. The
  // connection must keep the result while it is open.
  [[nodiscard]] std::shared_ptr<const std::string> bind_failure_domain(const SSL* session,
                                                                       const std::string& declared_domain);
  // The domain in this node's certificate, or an empty string.
  [[nodiscard]] std::string get_failure_domain() const;

  [[nodiscard]] Role get_role() const { return role_; }
  // Unix time at which this process's certificate, or the first of its CAs, expires.
  [[nodiscard]] std::int64_t get_expiry_time() const;

 private:
  struct Credentials;
  struct DomainBinding;
  [[nodiscard]] std::shared_ptr<const Credentials> get_credentials() const;
  [[nodiscard]] bool is_public() const { return paths_.authority.empty(); }

  CertificatePaths paths_;
  Role role_;
  CellId cell_{};
  std::atomic<std::uint64_t> trust_generation_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> credentials_;
  // At most one entry for each certificate that a CA has issued.
  std::map<std::string, std::shared_ptr<DomainBinding>> domains_by_public_key_;
};

// Requires a completed handshake. To a server, a controller of another cell is a Role::kAdmin, and its
// other nodes are a Role::kClient.
[[nodiscard]] Role get_peer_role(const SSL* session);

}  // namespace privacy_relay
