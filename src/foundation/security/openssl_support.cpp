#include "foundation/security/openssl_support.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <stdexcept>
#include <system_error>

namespace privacy_relay {
namespace {

// OpenSSL's default callback would prompt on the terminal and block the event loop during a reload.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

}  // namespace

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason == nullptr ? "unspecified OpenSSL error" : reason;
}

void check_openssl(bool has_succeeded, std::string_view operation) {
  if (!has_succeeded) {
    throw std::runtime_error(fmt::format("cannot {}: {}", operation, take_openssl_error()));
  }
}

std::string capture_output(const std::function<int(BIO*)>& write_object) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  check_openssl(memory && write_object(memory.get()) == 1, "encode PEM");
  char* data = nullptr;
  const auto size = BIO_get_mem_data(memory.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

Owned<BIO, BIO_free> open_pem_file(const std::filesystem::path& path) {
  Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  check_openssl(file != nullptr, fmt::format("open {}", path.string()));
  return file;
}

CertificatePointer read_certificate(const std::filesystem::path& path) {
  CertificatePointer certificate(
      PEM_read_bio_X509(open_pem_file(path).get(), nullptr, refuse_passphrase, nullptr));
  check_openssl(certificate != nullptr, fmt::format("read a PEM certificate from {}", path.string()));
  return certificate;
}

PrivateKeyPointer read_private_key(const std::filesystem::path& path) {
  PrivateKeyPointer key(
      PEM_read_bio_PrivateKey(open_pem_file(path).get(), nullptr, refuse_passphrase, nullptr));
  check_openssl(key != nullptr, fmt::format("read an unencrypted PEM private key from {}", path.string()));
  return key;
}

}  // namespace privacy_relay
