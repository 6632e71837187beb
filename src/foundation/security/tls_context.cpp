#include "foundation/security/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "foundation/security/certificates.h"
#include "foundation/security/cipher_provider.h"
#include "foundation/security/traffic_key.h"
#include "foundation/security/trust_bundle.h"

namespace privacy_relay {
namespace {

// In order of preference. X25519 matches the strength of the cipher and the certificates. With P-384 first,
// as in some system configurations, a handshake costs several times as much (journal/failover.md).
constexpr const char* kKeyExchangeGroups = "X25519:P-256:P-384:P-521";
constexpr const char* kCipherSuites = "TLS_AES_128_GCM_SHA256";

// A certificate of the CA whose common name is not a role has no more rights than no certificate.
Role get_certificate_role(const X509* certificate) {
  return parse_role(read_subject_attribute(certificate, NID_commonName)).value_or(Role::kClient);
}

// `own_certificate` is null in a client without one.
bool is_of_other_cell(const X509* peer_certificate, const X509* own_certificate) {
  return own_certificate != nullptr && is_cell_role(get_certificate_role(own_certificate)) &&
         is_cell_role(get_certificate_role(peer_certificate)) &&
         read_cell(peer_certificate) != read_cell(own_certificate);
}

int verify_not_revoked(int is_chain_valid, X509_STORE_CTX* verification) {
  if (is_chain_valid == 1 && is_current_certificate_revoked(verification)) {
    X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_REVOKED);
    return 0;
  }
  return is_chain_valid;
}

// The error stays in the session's verification result, so get_peer_role() returns Role::kClient.
int accept_any_certificate(int is_chain_valid, X509_STORE_CTX* verification) {
  verify_not_revoked(is_chain_valid, verification);
  return 1;
}

template <Role kExpectedRole>
int verify_role(int is_chain_valid, X509_STORE_CTX* verification) {
  if (is_chain_valid == 1 && get_certificate_role(X509_STORE_CTX_get0_cert(verification)) != kExpectedRole) {
    X509_STORE_CTX_set_error(verification, X509_V_ERR_APPLICATION_VERIFICATION);
    return 0;
  }
  const X509* own_certificate = SSL_get_certificate(
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx())));
  // Controllers forward requests to other cells, and read the audit logs of their relays.
  if (is_chain_valid == 1 && is_of_other_cell(X509_STORE_CTX_get0_cert(verification), own_certificate) &&
      ((kExpectedRole != Role::kController && kExpectedRole != Role::kRelay) ||
       get_certificate_role(own_certificate) != Role::kController)) {
    X509_STORE_CTX_set_error(verification, X509_V_ERR_PERMITTED_VIOLATION);
    return 0;
  }
  return verify_not_revoked(is_chain_valid, verification);
}

SSL_verify_cb get_role_verifier(Role role) {
  constexpr std::array kVerifiers = {verify_role<Role::kClient>,  verify_role<Role::kRelay>,
                                     verify_role<Role::kWorker>,  verify_role<Role::kController>,
                                     verify_role<Role::kStore>,   verify_role<Role::kAdmin>,
                                     verify_role<Role::kGateway>, verify_role<Role::kEnroller>};
  return kVerifiers.at(to_integer(role));
}

// Returns X509_V_OK or the cause of the failure.
int verify_certificate(X509* certificate, X509_STORE* authorities, const char* purpose,
                       STACK_OF(X509) * intermediates = nullptr) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  check_openssl(verification &&
                    X509_STORE_CTX_init(verification.get(), authorities, certificate, intermediates) == 1 &&
                    X509_STORE_CTX_set_default(verification.get(), purpose) == 1,
                "start certificate verification");
  X509_STORE_CTX_set_verify_cb(verification.get(), verify_not_revoked);
  if (X509_verify_cert(verification.get()) == 1) {
    return X509_V_OK;
  }
  const int error = X509_STORE_CTX_get_error(verification.get());
  return error == X509_V_OK ? X509_V_ERR_UNSPECIFIED : error;
}

void validate_identity(const Identity& identity, X509_STORE* authorities, Role role, CellId cell,
                       const CertificatePaths& paths) {
  X509* certificate = identity.certificate.get();
  ERR_clear_error();
  check_openssl(X509_check_private_key(certificate, identity.private_key.get()) == 1,
                fmt::format("use {} with {}", paths.private_key.string(), paths.certificate.string()));
  for (const char* purpose : {"ssl_server", "ssl_client"}) {
    if (const int error = verify_certificate(certificate, authorities, purpose); error != X509_V_OK) {
      throw std::runtime_error(fmt::format("{} is not valid under {}: {}", paths.certificate.string(),
                                           paths.authority.string(), X509_verify_cert_error_string(error)));
    }
  }
  if (get_certificate_role(certificate) != role) {
    throw std::runtime_error(
        fmt::format("the common name of {} is not {}", paths.certificate.string(), get_role_name(role)));
  }
  if (is_cell_role(role) && read_cell(certificate) != cell) {
    throw std::runtime_error(fmt::format("{} belongs to cell {}, but --cell is {}",
                                         paths.certificate.string(), to_integer(read_cell(certificate)),
                                         to_integer(cell)));
  }
}

}  // namespace

struct TlsContext::Credentials {
  Owned<X509_STORE, X509_STORE_free> authorities;
  std::string bundle_pem;
  Identity identity;
  Owned<SSL_CTX, SSL_CTX_free> context{
      SSL_CTX_new_ex(get_tls_library_context(), kCipherProviderQuery, TLS_method())};
  std::int64_t expiry_time = 0;

  // Sessions are never resumed, so every connection is checked against the current CA.
  void configure_context(SSL_CTX* target) const {
    SSL_CTX_set_session_cache_mode(target, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(target, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
    check_openssl(
        SSL_CTX_set_min_proto_version(target, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(target, kCipherSuites) == 1 &&
            SSL_CTX_set1_groups_list(target, kKeyExchangeGroups) == 1 &&
            SSL_CTX_set_num_tickets(target, 0) == 1 &&
            SSL_CTX_set1_verify_cert_store(target, authorities.get()) == 1 &&
            (!identity.certificate || (SSL_CTX_use_certificate(target, identity.certificate.get()) == 1 &&
                                       SSL_CTX_use_PrivateKey(target, identity.private_key.get()) == 1)),
        "configure TLS");
  }

  void configure_public_context(const CertificatePaths& paths) {
    context.reset(SSL_CTX_new(TLS_server_method()));  // The cipher provider supports only TLS 1.3.
    SSL_CTX* target = context.get();
    check_openssl(target != nullptr, "create a TLS context");
    SSL_CTX_set_session_cache_mode(target, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(target, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_options(target, SSL_OP_NO_RENEGOTIATION);
    check_openssl(SSL_CTX_set_min_proto_version(target, TLS1_2_VERSION) == 1 &&
                      SSL_CTX_set_cipher_list(target, "ECDHE+AESGCM") == 1 &&
                      SSL_CTX_set_ciphersuites(target, kCipherSuites) == 1 &&
                      SSL_CTX_set_num_tickets(target, 0) == 1 &&
                      SSL_CTX_use_certificate_chain_file(target, paths.certificate.c_str()) == 1 &&
                      SSL_CTX_use_PrivateKey(target, read_private_key(paths.private_key).get()) == 1 &&
                      SSL_CTX_check_private_key(target) == 1,
                  fmt::format("use {} with {}", paths.private_key.string(), paths.certificate.string()));
  }

  [[nodiscard]] SslPointer create_session(SSL_verify_cb verify_peer) const {
    SslPointer session(SSL_new(get_thread_context()));
    check_openssl(session != nullptr, "create a TLS session");
    SSL_set_verify(session.get(), SSL_VERIFY_PEER, verify_peer);
    return session;
  }

 private:
  // `context` is in the first library context, which the first thread uses. The others have only TLS 1.3.
  [[nodiscard]] SSL_CTX* get_thread_context() const {
    static std::atomic<std::size_t> thread_count = 0;
    thread_local const std::size_t index = thread_count++ % kTlsLibraryContextCount;
    if (index == 0 || SSL_CTX_get_min_proto_version(context.get()) != TLS1_3_VERSION) {
      return context.get();
    }
    const std::lock_guard lock(copy_mutex_);
    if (!copies_.at(index)) {
      Owned<SSL_CTX, SSL_CTX_free> copy(
          SSL_CTX_new_ex(get_tls_library_context(index), kCipherProviderQuery, TLS_method()));
      check_openssl(copy != nullptr, "create a TLS context");
      configure_context(copy.get());
      // See TrafficSecrets.
      SSL_CTX_set_keylog_callback(copy.get(), SSL_CTX_get_keylog_callback(context.get()));
      copies_.at(index) = std::move(copy);
    }
    return copies_.at(index).get();
  }

  mutable std::mutex copy_mutex_;
  mutable std::array<Owned<SSL_CTX, SSL_CTX_free>, kTlsLibraryContextCount> copies_;
};

void SslDeleter::operator()(SSL* session) const {
  SSL_free(session);
}

TlsContext::TlsContext(const std::filesystem::path& key_directory, Role role,
                       const std::filesystem::path& certificate_path, CellId cell)
    : paths_(get_certificate_paths(key_directory, role, cell)), role_(role), cell_(cell) {
  if (!certificate_path.empty()) {
    paths_.certificate = certificate_path;
    paths_.private_key = get_key_path(certificate_path);
  }
  reload();
}

TlsContext::TlsContext(const std::filesystem::path& chain_path) : role_(Role::kClient) {
  paths_.certificate = chain_path;
  paths_.private_key = get_key_path(chain_path);
  reload();
}

void TlsContext::reload() {
  auto credentials = std::make_shared<Credentials>();
  check_openssl(credentials->context != nullptr, "create a TLS context");
  if (is_public()) {
    credentials->configure_public_context(paths_);
    const std::lock_guard lock(mutex_);
    credentials_ = std::move(credentials);
    return;
  }
  const TrustBundle bundle(paths_.authority);
  credentials->authorities = bundle.create_store();
  credentials->bundle_pem = bundle.format_pem();
  credentials->expiry_time = bundle.get_earliest_expiry_time();
  if (role_ != Role::kClient) {
    credentials->identity.certificate = read_certificate(paths_.certificate);
    credentials->identity.private_key = read_private_key(paths_.private_key);
    validate_identity(credentials->identity, credentials->authorities.get(), role_, cell_, paths_);
    credentials->expiry_time =
        std::min(credentials->expiry_time, read_expiry_time(credentials->identity.certificate.get()));
  }
  credentials->configure_context(credentials->context.get());
  if (is_frame_path_role(role_)) {
    TrafficSecrets::enable_capture(credentials->context.get());
  }
  const std::lock_guard lock(mutex_);
  if (credentials_ && credentials_->bundle_pem != credentials->bundle_pem) {
    ++trust_generation_;
  }
  credentials_ = std::move(credentials);
}

SslPointer TlsContext::create_server_session(InvalidCertificatePolicy policy) const {
  SslPointer session = get_credentials()->create_session(
      policy == InvalidCertificatePolicy::kRefuse ? verify_not_revoked : accept_any_certificate);
  if (is_public()) {
    SSL_set_verify(session.get(), SSL_VERIFY_NONE, nullptr);
  }
  SSL_set_accept_state(session.get());
  return session;
}

SslPointer TlsContext::create_client_session(Role server_role) const {
  SslPointer session = get_credentials()->create_session(get_role_verifier(server_role));
  SSL_set_connect_state(session.get());
  return session;
}

void TlsContext::configure_client_context(SSL_CTX* context, Role server_role) const {
  get_credentials()->configure_context(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, get_role_verifier(server_role));
}

std::optional<std::string> TlsContext::find_peer_error(const SSL* session) const {
  if (get_peer_role(session) == Role::kClient) {
    return std::nullopt;
  }
  const int error = verify_certificate(
      SSL_get0_peer_certificate(session), get_credentials()->authorities.get(),
      SSL_is_server(session) == 1 ? "ssl_client" : "ssl_server", SSL_get_peer_cert_chain(session));
  return error == X509_V_OK ? std::nullopt : std::optional<std::string>(X509_verify_cert_error_string(error));
}

struct TlsContext::DomainBinding {
  std::string domain;
  std::atomic<std::size_t> connection_count = 0;
  std::atomic<std::chrono::steady_clock::time_point> release_time;  // Of the last connection that closed.
};

std::shared_ptr<const std::string> TlsContext::bind_failure_domain(const SSL* session,
                                                                   const std::string& declared_domain) {
  // Every frame that has a result from the earlier domain is then past its deadline.
  constexpr Duration kDomainChangeDelay = 3 * kFrameDeadline;
  const X509* certificate = SSL_get0_peer_certificate(session);
  if (std::string domain = read_subject_attribute(certificate, kFailureDomainAttribute); !domain.empty()) {
    return std::make_shared<const std::string>(std::move(domain));
  }
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate);
  const ByteView key_bytes(ASN1_STRING_get0_data(key), static_cast<std::size_t>(ASN1_STRING_length(key)));
  const std::lock_guard lock(mutex_);
  std::shared_ptr<DomainBinding>& binding = domains_by_public_key_[std::string(to_string_view(key_bytes))];
  if (!binding || (binding->connection_count == 0 &&
                   std::chrono::steady_clock::now() - binding->release_time.load() > kDomainChangeDelay)) {
    binding = std::make_shared<DomainBinding>();
    binding->domain = declared_domain;
  }
  if (binding->domain != declared_domain) {
    return std::make_shared<const std::string>(binding->domain);
  }
  ++binding->connection_count;
  return {&binding->domain, [binding](const std::string* /*domain*/) {
            binding->release_time = std::chrono::steady_clock::now();
            --binding->connection_count;
          }};
}

std::string TlsContext::get_failure_domain() const {
  return read_subject_attribute(get_credentials()->identity.certificate.get(), kFailureDomainAttribute);
}

std::int64_t TlsContext::get_expiry_time() const {
  return get_credentials()->expiry_time;
}

std::shared_ptr<const TlsContext::Credentials> TlsContext::get_credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

Role get_peer_role(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  const bool is_verified = certificate != nullptr && SSL_get_verify_result(session) == X509_V_OK;
  const Role role = is_verified ? get_certificate_role(certificate) : Role::kClient;
  if (is_verified && SSL_is_server(session) == 1 &&
      is_of_other_cell(certificate, SSL_get_certificate(session))) {
    return role == Role::kController ? Role::kAdmin : Role::kClient;
  }
  return role;
}

}  // namespace privacy_relay
