// Ownership and error handling for OpenSSL objects, and PEM file input.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace privacy_relay {

template <auto kFree>
struct FunctionDeleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};

// Owns an object of a C library, which `kFree` releases.
template <typename Object, auto kFree>
using Owned = std::unique_ptr<Object, FunctionDeleter<kFree>>;

using CertificatePointer = Owned<X509, X509_free>;
using PrivateKeyPointer = Owned<EVP_PKEY, EVP_PKEY_free>;

// Returns the oldest entry of this thread's OpenSSL error queue, and clears the queue.
[[nodiscard]] std::string take_openssl_error();

// Unless `has_succeeded`, throws std::runtime_error "cannot <operation>: <OpenSSL's reason>".
void check_openssl(bool has_succeeded, std::string_view operation);

// Returns what `write_object` writes, which returns 1 on success.
[[nodiscard]] std::string capture_output(const std::function<int(BIO*)>& write_object);

[[nodiscard]] Owned<BIO, BIO_free> open_pem_file(const std::filesystem::path& path);
[[nodiscard]] CertificatePointer read_certificate(const std::filesystem::path& path);
[[nodiscard]] PrivateKeyPointer read_private_key(const std::filesystem::path& path);

}  // namespace privacy_relay
