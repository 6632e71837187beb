#include "foundation/security/trust_bundle.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace privacy_relay {
namespace {

void free_entries(STACK_OF(X509_INFO) * entries) {
  sk_X509_INFO_pop_free(entries, X509_INFO_free);
}

void free_revocation_lists(STACK_OF(X509_CRL) * lists) {
  sk_X509_CRL_pop_free(lists, X509_CRL_free);
}

bool is_listed(X509_CRL* list, X509* certificate) {
  X509_REVOKED* entry = nullptr;
  return X509_CRL_get0_by_cert(list, &entry, certificate) == 1;
}

}  // namespace

TrustBundle::TrustBundle(const std::filesystem::path& path) {
  // It names the cause if the file holds no certificate.
  static_cast<void>(read_certificate(path));
  const Owned<STACK_OF(X509_INFO), free_entries> entries(
      PEM_X509_INFO_read_bio(open_pem_file(path).get(), nullptr, nullptr, nullptr));
  check_openssl(entries != nullptr, fmt::format("load {}", path.string()));
  for (int index = 0; index < sk_X509_INFO_num(entries.get()); ++index) {
    X509_INFO& entry = *sk_X509_INFO_value(entries.get(), index);
    if (entry.x509 != nullptr) {
      authorities_.emplace_back(std::exchange(entry.x509, nullptr));
    }
    if (entry.crl != nullptr) {
      revocation_lists_.emplace_back(std::exchange(entry.crl, nullptr));
    }
  }
}

void TrustBundle::add_revocation(const Identity& issuer, X509* certificate) {
  Owned<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  const Owned<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  Owned<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  check_openssl(
      list && now && entry &&
          X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.certificate.get())) == 1 &&
          X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
          X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer.certificate.get())) == 1 &&
          X509_REVOKED_set_serialNumber(entry.get(), X509_get_serialNumber(certificate)) == 1 &&
          X509_REVOKED_set_revocationDate(entry.get(), now.get()) == 1 &&
          X509_CRL_add0_revoked(list.get(), entry.release()) == 1,
      "create a revocation list");
  const auto earlier =
      std::find_if(revocation_lists_.begin(), revocation_lists_.end(), [&](const auto& other) {
        return X509_CRL_verify(other.get(), X509_get0_pubkey(issuer.certificate.get())) == 1;
      });
  if (earlier != revocation_lists_.end()) {
    if (is_listed(earlier->get(), certificate)) {
      return;
    }
    const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(earlier->get());
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
      X509_REVOKED* copy = X509_REVOKED_dup(sk_X509_REVOKED_value(entries, index));
      check_openssl(copy != nullptr && X509_CRL_add0_revoked(list.get(), copy) == 1, "copy a revocation");
    }
    revocation_lists_.erase(earlier);
  }
  check_openssl(X509_CRL_sign(list.get(), issuer.private_key.get(), EVP_sha256()) > 0,
                "sign a revocation list");
  revocation_lists_.push_back(std::move(list));
}

bool TrustBundle::is_revoked(X509* certificate) const {
  return std::ranges::any_of(revocation_lists_, [certificate](const auto& list) {
    return X509_CRL_get0_by_cert(list.get(), nullptr, certificate) == 1;
  });
}

bool TrustBundle::has_issuer(X509* certificate) const {
  return std::ranges::any_of(
      authorities_, [&](const auto& authority) { return is_issued_by(certificate, authority.get()); });
}

Owned<X509_STORE, X509_STORE_free> TrustBundle::create_store() const {
  Owned<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  check_openssl(store != nullptr, "create a certificate store");
  for (const auto& authority : authorities_) {
    // Fills the certificate's cache of extensions before event loops on several threads share it.
    X509_check_purpose(authority.get(), -1, 0);
    check_openssl(X509_STORE_add_cert(store.get(), authority.get()) == 1, "add a CA to a certificate store");
  }
  for (const auto& list : revocation_lists_) {
    check_openssl(X509_STORE_add_crl(store.get(), list.get()) == 1, "add a CRL to a certificate store");
  }
  return store;
}

std::string TrustBundle::format_pem() const {
  std::string text;
  for (const auto& authority : authorities_) {
    text += capture_output([&](BIO* output) { return PEM_write_bio_X509(output, authority.get()); });
  }
  for (const auto& list : revocation_lists_) {
    text += capture_output([&](BIO* output) { return PEM_write_bio_X509_CRL(output, list.get()); });
  }
  return text;
}

std::int64_t TrustBundle::get_earliest_expiry_time() const {
  std::int64_t time = INT64_MAX;
  for (const auto& authority : authorities_) {
    time = std::min(time, read_expiry_time(authority.get()));
  }
  return time;
}

bool is_issued_by(X509* certificate, const X509* authority) {
  return X509_verify(certificate, X509_get0_pubkey(authority)) == 1;
}

bool is_current_certificate_revoked(X509_STORE_CTX* verification) {
  X509* certificate = X509_STORE_CTX_get_current_cert(verification);
  const Owned<STACK_OF(X509_CRL), free_revocation_lists> lists(
      X509_STORE_CTX_get1_crls(verification, X509_get_issuer_name(certificate)));
  for (int index = 0; index < sk_X509_CRL_num(lists.get()); ++index) {
    if (is_listed(sk_X509_CRL_value(lists.get(), index), certificate)) {
      return true;
    }
  }
  return false;
}

std::int64_t read_expiry_time(const X509* certificate) {
  std::tm time{};
  check_openssl(ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1, "read a certificate's expiry");
  return timegm(&time);
}

}  // namespace privacy_relay
