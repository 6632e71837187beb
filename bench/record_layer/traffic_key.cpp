#include "traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <string>

#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

// HKDF-Expand-Label with an empty context.
template <typename Output>
Output expand_label(TrafficSecret& secret, std::string label) {
  const Owned<EVP_KDF, EVP_KDF_free> function(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Output output{};
  check_openssl(
      context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1,
      "derive a traffic key");
  return output;
}

}  // namespace

TrafficKey::TrafficKey(CipherLibrary library, const TrafficSecret& secret)
    : library_(library), secret_(secret) {
  derive_key();
}

TrafficKey::~TrafficKey() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(initialization_vector_.data(), initialization_vector_.size());
}

AesGcm::Nonce TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  for (std::size_t index = 0; index < sizeof(record_count_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::uint8_t>(record_count_ >> (8 * index));
  }
  ++record_count_;
  return nonce;
}

void TrafficKey::update_secret() {
  auto next_secret = expand_label<TrafficSecret>(secret_, "traffic upd");
  secret_ = next_secret;
  OPENSSL_cleanse(next_secret.data(), next_secret.size());
  derive_key();
}

void TrafficKey::derive_key() {
  auto key = expand_label<AesGcm::Key>(secret_, "key");
  cipher_ = create_aes_gcm(library_, key);
  OPENSSL_cleanse(key.data(), key.size());
  initialization_vector_ = expand_label<AesGcm::Nonce>(secret_, "iv");
  record_count_ = 0;
}

}  // namespace privacy_relay
