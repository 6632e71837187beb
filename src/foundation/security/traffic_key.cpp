#include "foundation/security/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <string>

#include "foundation/security/gcm_functions.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

// `line` has the format of SSLKEYLOGFILE. Nothing writes it anywhere.
void capture_secret(const SSL* session, const char* line) {
  auto* secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(session));
  const std::string_view text(line);
  const bool is_of_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || (!is_of_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    return;
  }
  TrafficSecret& secret = is_of_client == (SSL_is_server(session) == 1) ? secrets->reading : secrets->writing;
  std::size_t byte_count = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &byte_count, line + text.rfind(' ') + 1, 0) == 1 &&
      byte_count == secret.size()) {
    ++secrets->captured_count;
  }
}

}  // namespace

void TrafficSecrets::enable_capture(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, capture_secret);
}

std::unique_ptr<TrafficSecrets> TrafficSecrets::start_capture(SSL* session) {
  if (SSL_CTX_get_keylog_callback(SSL_get_SSL_CTX(session)) != capture_secret ||
      !TrafficKey::is_supported()) {
    return nullptr;
  }
  auto secrets = std::make_unique<TrafficSecrets>();
  SSL_set_app_data(session, secrets.get());
  return secrets;
}

TrafficSecrets::~TrafficSecrets() {
  OPENSSL_cleanse(reading.data(), reading.size());
  OPENSSL_cleanse(writing.data(), writing.size());
}

#if defined(__x86_64__)

namespace {

using Nonce = std::array<std::uint8_t, 12>;

// HKDF-Expand-Label with an empty context.
void expand_label(TrafficSecret& secret, std::string label, MutableByteView output) {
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
  check_openssl(
      context && EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1,
      "derive a traffic key");
}

}  // namespace

struct TrafficKey::State {
  ~State() { OPENSSL_cleanse(this, sizeof(*this)); }

  // Each call counts one record.
  Nonce take_nonce() {
    Nonce nonce = initialization_vector;
    for (std::size_t index = 0; index < sizeof(record_count); ++index) {
      nonce[nonce.size() - 1 - index] ^= static_cast<std::uint8_t>(record_count >> (8 * index));
    }
    ++record_count;
    return nonce;
  }

  const IMB_MGR* functions = find_gcm_functions();
  std::uint64_t record_count = 0;
  Nonce initialization_vector{};
  // Of the record that is being sealed, until its first fragment.
  ByteView header;
  gcm_context_data context{};
  TrafficSecret secret{};
  alignas(64) gcm_key_data schedule{};
};

bool TrafficKey::is_supported() {
  return find_gcm_functions() != nullptr;
}

TrafficKey::TrafficKey(const TrafficSecret& secret) : state_(std::make_unique<State>()) {
  state_->secret = secret;
  derive_key();
}

void TrafficKey::start_sealing(ByteView header) {
  state_->header = header;
}

void TrafficKey::seal_fragment(ByteView plaintext, std::uint8_t* ciphertext) {
  State& state = *state_;
  if (const ByteView header = std::exchange(state.header, {}); !header.empty()) {
    state.functions->gcm128_init(&state.schedule, &state.context, state.take_nonce().data(), header.data(),
                                 header.size());
  }
  state.functions->gcm128_enc_update(&state.schedule, &state.context, ciphertext, plaintext.data(),
                                     plaintext.size());
}

void TrafficKey::finish_sealing(MutableByteView content) {
  State& state = *state_;
  std::uint8_t* const tag = content.data() + content.size();
  if (const ByteView header = std::exchange(state.header, {}); !header.empty()) {
    state.functions->gcm128_enc(&state.schedule, &state.context, content.data(), content.data(),
                                content.size(), state.take_nonce().data(), header.data(), header.size(), tag,
                                kTagBytes);
  } else {
    seal_fragment(content, content.data());
    state.functions->gcm128_enc_finalize(&state.schedule, &state.context, tag, kTagBytes);
  }
}

bool TrafficKey::open_record(ByteView header, ByteView sealed, std::uint8_t* plaintext) {
  State& state = *state_;
  std::array<std::uint8_t, kTagBytes> tag{};
  state.functions->gcm128_dec(&state.schedule, &state.context, plaintext, sealed.data(),
                              sealed.size() - kTagBytes, state.take_nonce().data(), header.data(),
                              header.size(), tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), sealed.last(kTagBytes).data(), kTagBytes) == 0;
}

void TrafficKey::update_secret() {
  TrafficSecrets next;
  expand_label(state_->secret, "traffic upd", next.writing);
  state_->secret = next.writing;
  derive_key();
}

void TrafficKey::derive_key() {
  std::array<std::uint8_t, 16> key{};
  expand_label(state_->secret, "key", key);
  state_->functions->gcm128_pre(key.data(), &state_->schedule);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(state_->secret, "iv", state_->initialization_vector);
  state_->record_count = 0;
}

#else

// libssl protects every record, so no TrafficKey is constructed.
struct TrafficKey::State {};

bool TrafficKey::is_supported() {
  return false;
}
TrafficKey::TrafficKey(const TrafficSecret& /*secret*/) {
  throw std::logic_error("TrafficKey requires an x86-64 processor");
}
void TrafficKey::start_sealing(ByteView /*header*/) {}
void TrafficKey::seal_fragment(ByteView /*plaintext*/, std::uint8_t* /*ciphertext*/) {}
void TrafficKey::finish_sealing(MutableByteView /*content*/) {}
bool TrafficKey::open_record(ByteView /*header*/, ByteView /*sealed*/, std::uint8_t* /*plaintext*/) {
  return false;
}
void TrafficKey::update_secret() {}

#endif

TrafficKey::~TrafficKey() = default;

ByteView TrafficKey::get_memory() const {
  return {reinterpret_cast<const std::uint8_t*>(state_.get()), sizeof(State)};
}

}  // namespace privacy_relay
