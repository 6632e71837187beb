// Creates ECDSA P-256 keys and X.509 certificates.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "foundation/base/shard.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {

struct Identity {
  CertificatePointer certificate;
  PrivateKeyPointer private_key;

  [[nodiscard]] std::string format_certificate() const;
  [[nodiscard]] std::string format_private_key() const;
  [[nodiscard]] std::string format_serial_number() const;
};

[[nodiscard]] Identity create_authority(const std::string& common_name);

// With the day by which a certificate is backdated, it stays under the 825 days that Apple's systems accept.
inline constexpr std::chrono::seconds kCertificateLifetime = std::chrono::days(823);

// The subject's locality, which unlike its organizational unit can hold a name of 128 bytes.
inline constexpr int kFailureDomainAttribute = NID_localityName;

// The certificate is valid for servers and clients. Throws std::invalid_argument for an entry of `hosts`
// that is neither a DNS name nor an IP address.
[[nodiscard]] Identity issue_identity(const Identity& authority, const std::string& common_name,
                                      const std::vector<std::string>& hosts,
                                      std::chrono::seconds lifetime = kCertificateLifetime,
                                      const std::string& failure_domain = {}, CellId cell = {});

// `attribute` is an OpenSSL NID. Returns an empty string if the subject does not have it.
[[nodiscard]] std::string read_subject_attribute(const X509* certificate, int attribute);
// The organizational unit has the name of a cell other than 0.
[[nodiscard]] CellId read_cell(const X509* certificate);

}  // namespace privacy_relay
