#include "controller/registry/record_cipher.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <cstring>
#include <stdexcept>

namespace privacy_relay::registry {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

void check_openssl_result(int result) {
  if (result != 1) {
    throw std::runtime_error("an OpenSSL AES-256-GCM operation failed");
  }
}

unsigned char* get_writable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

}  // namespace

RecordCipher::RecordCipher(Runtime& runtime, std::string_view secret)
    : runtime_(runtime), context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
  SHA256(to_bytes(secret).data(), secret.size(), key.data());
  check_openssl_result(EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr));
}

void RecordCipher::process_message(bool is_encryption, const unsigned char* nonce, std::string_view store_key,
                                   std::string_view input, unsigned char* output) {
  int size = 0;
  check_openssl_result(
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce, is_encryption ? 1 : 0));
  check_openssl_result(EVP_CipherUpdate(context_.get(), nullptr, &size, to_bytes(store_key).data(),
                                        static_cast<int>(store_key.size())));
  check_openssl_result(EVP_CipherUpdate(context_.get(), output, &size, to_bytes(input).data(),
                                        static_cast<int>(input.size())));
}

std::string RecordCipher::encrypt_value(std::string_view store_key, std::string_view plaintext) {
  std::string value(kNonceBytes + plaintext.size() + kTagBytes, '\0');
  unsigned char* nonce = get_writable_bytes(value);
  unsigned char* tag = nonce + kNonceBytes + plaintext.size();
  const std::array<std::uint64_t, 2> random_words = {runtime_.generate_random(), runtime_.generate_random()};
  std::memcpy(nonce, random_words.data(), kNonceBytes);
  process_message(true, nonce, store_key, plaintext, nonce + kNonceBytes);
  int size = 0;
  check_openssl_result(EVP_CipherFinal_ex(context_.get(), tag, &size));
  check_openssl_result(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag));
  return value;
}

std::optional<std::string> RecordCipher::decrypt_value(std::string_view store_key, std::string_view value) {
  if (value.size() < kNonceBytes + kTagBytes) {
    return std::nullopt;
  }
  std::string plaintext(value.size() - kNonceBytes - kTagBytes, '\0');
  process_message(false, to_bytes(value).data(), store_key, value.substr(kNonceBytes, plaintext.size()),
                  get_writable_bytes(plaintext));
  std::array<unsigned char, kTagBytes> tag{};
  std::memcpy(tag.data(), value.data() + value.size() - kTagBytes, kTagBytes);
  check_openssl_result(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()));
  int size = 0;
  if (EVP_CipherFinal_ex(context_.get(), tag.data(), &size) != 1) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace privacy_relay::registry
