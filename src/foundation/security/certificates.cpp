#include "foundation/security/certificates.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <stdexcept>

namespace privacy_relay {
namespace {

constexpr std::chrono::seconds kAuthorityLifetime = std::chrono::days(3650);
// A host whose clock is behind the issuer's must accept a new certificate.
constexpr std::chrono::seconds kBackdating = std::chrono::days(1);

bool add_subject_attribute(X509* certificate, int attribute, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), attribute, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1;
}

Identity create_unsigned_identity(const std::string& common_name, std::chrono::seconds lifetime) {
  Identity identity{CertificatePointer(X509_new()),
                    PrivateKeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  X509* certificate = identity.certificate.get();
  const Owned<BIGNUM, BN_free> serial_number(BN_new());
  check_openssl(certificate != nullptr && identity.private_key && serial_number &&
                    BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                    BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
                    X509_set_version(certificate, X509_VERSION_3) == 1 &&
                    X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) != nullptr &&
                    X509_gmtime_adj(X509_getm_notAfter(certificate), lifetime.count()) != nullptr &&
                    X509_set_pubkey(certificate, identity.private_key.get()) == 1 &&
                    add_subject_attribute(certificate, NID_commonName, common_name),
                "create a certificate");
  return identity;
}

void sign_certificate(X509* certificate, const Identity& issuer,
                      std::vector<std::pair<int, std::string>> extensions) {
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                  fmt::format("add the certificate extension {}", value));
  }
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
                    X509_sign(certificate, issuer.private_key.get(), EVP_sha256()) > 0,
                "sign a certificate");
}

std::string format_alternative_name(const std::string& host) {
  if (Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) &&
      host.find(',') == std::string::npos) {
    return "IP:" + host;
  }
  constexpr std::string_view kNameCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_*";
  if (host.empty() || host.find_first_not_of(kNameCharacters) != std::string::npos) {
    throw std::invalid_argument(fmt::format("host {:?} is neither a DNS name nor an IP address", host));
  }
  return "DNS:" + host;
}

}  // namespace

std::string Identity::format_certificate() const {
  return capture_output([this](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

std::string Identity::format_private_key() const {
  return capture_output([this](BIO* output) {
    return PEM_write_bio_PrivateKey(output, private_key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string Identity::format_serial_number() const {
  return capture_output([this](BIO* output) {
    return i2a_ASN1_INTEGER(output, X509_get0_serialNumber(certificate.get())) > 0 ? 1 : 0;
  });
}

Identity create_authority(const std::string& common_name) {
  Identity authority = create_unsigned_identity(common_name, kAuthorityLifetime);
  sign_certificate(authority.certificate.get(), authority,
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign,cRLSign"}});
  return authority;
}

Identity issue_identity(const Identity& authority, const std::string& common_name,
                        const std::vector<std::string>& hosts, std::chrono::seconds lifetime,
                        const std::string& failure_domain, CellId cell) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) {
    names.push_back(format_alternative_name(host));
  }
  Identity identity = create_unsigned_identity(common_name, lifetime);
  check_openssl(failure_domain.empty() || add_subject_attribute(identity.certificate.get(),
                                                                kFailureDomainAttribute, failure_domain),
                "add the failure domain to a certificate");
  check_openssl(cell == CellId{} || add_subject_attribute(identity.certificate.get(),
                                                          NID_organizationalUnitName, get_cell_name(cell)),
                "add the cell to a certificate");
  sign_certificate(identity.certificate.get(), authority,
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                    {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}});
  return identity;
}

std::string read_subject_attribute(const X509* certificate, int attribute) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute, -1);
  if (index < 0) {
    return {};
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

CellId read_cell(const X509* certificate) {
  const std::string unit = read_subject_attribute(certificate, NID_organizationalUnitName);
  const std::string prefix = "cell-";
  std::uint32_t id = 0;
  return unit.starts_with(prefix) && absl::SimpleAtoi(unit.substr(prefix.size()), &id) ? CellId{id}
                                                                                       : CellId{};
}

}  // namespace privacy_relay
