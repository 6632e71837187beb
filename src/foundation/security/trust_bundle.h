// ca.crt: the CA certificates that a process trusts, and their certificate revocation lists (CRLs).
#pragma once

#include <vector>

#include "foundation/security/certificates.h"

namespace privacy_relay {

class TrustBundle {
 public:
  // Throws std::runtime_error unless `path` is a PEM file with at least one certificate.
  explicit TrustBundle(const std::filesystem::path& path);

  // Replaces the CRL of `issuer` with one that also lists `certificate`.
  void add_revocation(const Identity& issuer, X509* certificate);

  [[nodiscard]] bool has_issuer(X509* certificate) const;
  [[nodiscard]] bool is_revoked(X509* certificate) const;
  [[nodiscard]] Owned<X509_STORE, X509_STORE_free> create_store() const;
  [[nodiscard]] std::string format_pem() const;
  // Unix time.
  [[nodiscard]] std::int64_t get_earliest_expiry_time() const;

 private:
  std::vector<CertificatePointer> authorities_;
  std::vector<Owned<X509_CRL, X509_CRL_free>> revocation_lists_;
};

[[nodiscard]] bool is_issued_by(X509* certificate, const X509* authority);

// For a verification callback. A CA needs no CRL, and a CRL in the bundle is trusted like the CAs beside it.
[[nodiscard]] bool is_current_certificate_revoked(X509_STORE_CTX* verification);

// Unix time.
[[nodiscard]] std::int64_t read_expiry_time(const X509* certificate);

}  // namespace privacy_relay
