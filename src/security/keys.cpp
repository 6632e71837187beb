#include "security/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "base/file_descriptor.h"
#include "base/read_file.h"
#include "security/certificates.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxKeyFileBytes = std::size_t{1} << 20U;
constexpr std::array<std::string_view, 6> kRoleNames = {"client",     "relay", "worker",
                                                        "controller", "store", "admin"};
constexpr std::array<std::string_view, 4> kActionNames = {"publish", "subscribe", "face", "admin"};
constexpr std::array kCertifiedRoles = {Role::kRelay, Role::kWorker, Role::kController, Role::kStore,
                                        Role::kAdmin};
constexpr std::size_t kSecretBytes = 32;
constexpr const char* kAuthorityBundleFile = "ca.crt";
constexpr std::string_view kNodeAuthorityFile = "node-ca.crt";
constexpr const char* kTicketKeyFile = "ticket.secret";
constexpr const char* kFaceKeyFile = "face-encryption.secret";

template <typename Enum>
std::optional<Enum> find_name(std::span<const std::string_view> names, std::string_view name) {
  const auto iterator = std::find(names.begin(), names.end(), name);
  return iterator == names.end() ? std::nullopt : std::optional(static_cast<Enum>(iterator - names.begin()));
}

std::string get_token_key_file(Action action) {
  return fmt::format("token-{}.secret", get_action_name(action));
}

std::vector<std::string> get_secret_files(Role role) {
  if (role != Role::kRelay && role != Role::kController && role != Role::kAdmin) {
    return {};
  }
  std::vector<std::string> files = {get_token_key_file(Action::kPublish),
                                    get_token_key_file(Action::kSubscribe)};
  if (role != Role::kRelay) {
    files.insert(files.end(), {get_token_key_file(Action::kFace), get_token_key_file(Action::kAdmin)});
  }
  if (role == Role::kController) {
    files.insert(files.end(), {kTicketKeyFile, kFaceKeyFile});
  }
  return files;
}

// Atomic and durable, with mode 0600: losing the face encryption key would lose every registered face.
void write_private_file(const fs::path& path, const std::string& content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0 ||
      fsync(directory.get()) != 0) {
    const int error_number = errno;
    unlink(temporary_path.c_str());
    throw std::system_error(error_number, std::generic_category(),
                            fmt::format("cannot write {}", path.string()));
  }
}

void create_private_directory(const fs::path& path) {
  if (fs::create_directories(path)) {
    fs::permissions(path, fs::perms::owner_all);
  }
}

// The certificate is written last, so its presence implies a complete pair.
void write_identity(const Identity& identity, const fs::path& certificate_path, const fs::path& key_path) {
  write_private_file(key_path, identity.format_private_key());
  write_private_file(certificate_path, identity.format_certificate());
}

fs::path get_key_path(fs::path certificate_path) {
  return certificate_path.replace_extension(".key");
}

bool is_store_client(Role role) {
  return role == Role::kController || role == Role::kStore;
}

void create_authorities(const fs::path& key_directory) {
  std::string bundle;
  for (const fs::path& path : {key_directory / kNodeAuthorityFile, key_directory / kStoreAuthorityFile}) {
    if (!fs::exists(path)) {
      write_identity(create_authority("privacy-relay " + path.stem().string()), path, get_key_path(path));
    }
    bundle += read_file(path, kMaxKeyFileBytes);
  }
  write_private_file(key_directory / kAuthorityBundleFile, bundle);
}

void issue_role_certificate(const fs::path& key_directory, Role role, std::vector<std::string> hosts) {
  const CertificatePaths paths = get_certificate_paths(key_directory, role);
  const fs::path issuer_path =
      key_directory / (is_store_client(role) ? kStoreAuthorityFile : kNodeAuthorityFile);
  const Identity authority{read_certificate(issuer_path), read_private_key(get_key_path(issuer_path))};
  check_openssl(X509_check_private_key(authority.certificate.get(), authority.private_key.get()) == 1,
                fmt::format("use {} with {}", get_key_path(issuer_path).string(), issuer_path.string()));
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  write_identity(issue_identity(authority, std::string(get_role_name(role)), hosts), paths.certificate,
                 paths.private_key);
}

std::string load_secret(const fs::path& path) {
  const std::string content = read_file(path, kMaxKeyFileBytes);
  std::string_view digits = content;
  if (digits.starts_with("\xEF\xBB\xBF")) {
    digits.remove_prefix(3);
  }
  const std::string trimmed(absl::StripAsciiWhitespace({digits.data(), digits.size()}));
  if (trimmed.size() != 2 * kSecretBytes ||
      !std::all_of(trimmed.begin(), trimmed.end(), absl::ascii_isxdigit)) {
    throw std::runtime_error(
        fmt::format("{} must contain {} hexadecimal digits", path.string(), 2 * kSecretBytes));
  }
  return absl::HexStringToBytes(trimmed);
}

}  // namespace

std::string_view get_role_name(Role role) {
  return kRoleNames.at(to_integer(role));
}

std::optional<Role> parse_role(std::string_view name) {
  return find_name<Role>(kRoleNames, name);
}

std::string_view get_action_name(Action action) {
  return kActionNames.at(to_integer(action));
}

std::optional<Action> parse_action(std::string_view name) {
  return find_name<Action>(kActionNames, name);
}

CertificatePaths get_certificate_paths(const fs::path& key_directory, Role role) {
  CertificatePaths paths{.authority = key_directory / kAuthorityBundleFile};
  if (role != Role::kClient) {
    paths.certificate = key_directory / fmt::format("{}.crt", get_role_name(role));
    paths.private_key = key_directory / fmt::format("{}.key", get_role_name(role));
  }
  return paths;
}

void generate_keys(const fs::path& key_directory, const std::vector<std::string>& extra_hosts) {
  create_private_directory(key_directory);
  const bool is_authority_new = !fs::exists(key_directory / kAuthorityBundleFile);
  if (is_authority_new) {
    create_authorities(key_directory);
  }
  for (const Role role : kCertifiedRoles) {
    if (is_authority_new || !fs::exists(get_certificate_paths(key_directory, role).certificate)) {
      issue_role_certificate(key_directory, role, extra_hosts);
    }
  }
  for (const std::string& file : get_secret_files(Role::kController)) {
    if (!fs::exists(key_directory / file)) {
      std::string secret(kSecretBytes, '\0');
      check_openssl(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1,
                    "generate a secret");
      write_private_file(key_directory / file, absl::BytesToHexString(secret) + "\n");
    }
  }
}

void renew_certificates(const fs::path& key_directory, const std::vector<std::string>& extra_hosts) {
  for (const Role role : kCertifiedRoles) {
    issue_role_certificate(key_directory, role, extra_hosts);
  }
}

void export_keys(const fs::path& key_directory, Role role, const fs::path& output_directory) {
  const CertificatePaths paths = get_certificate_paths(key_directory, role);
  std::vector<fs::path> sources = {paths.authority};
  if (role != Role::kClient) {
    sources.insert(sources.end(), {paths.private_key, paths.certificate});
  }
  if (role == Role::kStore) {
    sources.push_back(key_directory / kStoreAuthorityFile);
  }
  for (const std::string& file : get_secret_files(role)) {
    sources.push_back(key_directory / file);
  }
  const fs::path existing_face_key = output_directory / kFaceKeyFile;
  if (role == Role::kController && fs::exists(existing_face_key) &&
      load_secret(existing_face_key) != load_face_key(key_directory)) {
    throw std::runtime_error(
        fmt::format("{} holds a different key; replacing it would make its cluster's faces unreadable",
                    existing_face_key.string()));
  }
  for (const fs::path& source : sources) {
    const std::string content = read_file(source, kMaxKeyFileBytes);
    create_private_directory(output_directory);
    write_private_file(output_directory / source.filename(), content);
  }
}

std::string load_ticket_key(const fs::path& key_directory) {
  return load_secret(key_directory / kTicketKeyFile);
}

std::string load_face_key(const fs::path& key_directory) {
  return load_secret(key_directory / kFaceKeyFile);
}

std::string load_token_key(const fs::path& key_directory, Action action) {
  return load_secret(key_directory / get_token_key_file(action));
}

}  // namespace privacy_relay
