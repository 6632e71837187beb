#include "store/supervisor/store_authorities.h"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <vector>

#include "foundation/security/certificates.h"
#include "foundation/security/keys.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr std::string_view kGeneratedNamePrefix = "privacy-relay store-ca";

std::vector<CertificatePointer> read_bundle(const std::filesystem::path& path) {
  const Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  check_openssl(file != nullptr, "read " + path.string());
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  static_cast<void>(take_openssl_error());  // The end of the file is reported as an error.
  return certificates;
}

bool has_generated_name(const CertificatePointer& certificate) {
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, name.data(),
                            name.size());
  return std::string_view(name.data()).starts_with(kGeneratedNamePrefix);
}

}  // namespace

std::string read_store_authorities(const std::filesystem::path& key_directory) {
  const std::vector<CertificatePointer> listed = read_bundle(key_directory / kStoreAuthorityFile);
  const std::filesystem::path bundle_path = get_certificate_paths(key_directory, Role::kStore).authority;
  std::string text;
  for (CertificatePointer& authority : read_bundle(bundle_path)) {
    const auto is_same = [&](const auto& other) { return X509_cmp(authority.get(), other.get()) == 0; };
    if (has_generated_name(authority) || std::ranges::any_of(listed, is_same)) {
      text += Identity{std::move(authority)}.format_certificate();
    }
  }
  if (text.empty()) {
    throw std::runtime_error(fmt::format("{} has no store CA", bundle_path.string()));
  }
  return text;
}

}  // namespace privacy_relay::store_supervisor
