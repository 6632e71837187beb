#include "foundation/security/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "foundation/security/certificates.h"
#include "foundation/security/trust_bundle.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxKeyFileBytes = std::size_t{1} << 20U;
constexpr std::array<std::string_view, 8> kRoleNames = {"client", "relay", "worker",  "controller",
                                                        "store",  "admin", "gateway", "enroller"};
constexpr std::array<std::string_view, 5> kActionNames = {"publish", "subscribe", "face", "admin", "backend"};
constexpr std::array kCertifiedRoles = {Role::kRelay, Role::kWorker,  Role::kController, Role::kStore,
                                        Role::kAdmin, Role::kGateway, Role::kEnroller};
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
  return fmt::format("token-{}.secret", get_action_name(action == Action::kBackend ? Action::kFace : action));
}

std::vector<std::string> get_secret_files(Role role) {
  if (role == Role::kClient || role == Role::kWorker || role == Role::kStore || role == Role::kEnroller) {
    return {};
  }
  std::vector<std::string> files = {get_token_key_file(Action::kPublish),
                                    get_token_key_file(Action::kSubscribe)};
  if (role == Role::kController || role == Role::kAdmin) {
    files.insert(files.end(), {get_token_key_file(Action::kFace), get_token_key_file(Action::kAdmin)});
  }
  if (role == Role::kController) {
    files.insert(files.end(), {kFaceKeyFile, kTicketKeyFile});
  }
  return files;
}

void create_private_directory(const fs::path& path) {
  if (fs::create_directories(path)) {
    fs::permissions(path, fs::perms::owner_all);
  }
}

// The nodes' user must still be able to read a key directory after root has changed it.
void write_key_file(const fs::path& path, const std::string& content) {
  write_private_file(path, content, FileOwner::kInherited);
}

void create_key_subdirectory(const fs::path& path) {
  create_private_directory(path);
  struct stat parent {};
  if (geteuid() == 0 && (stat(path.parent_path().c_str(), &parent) != 0 ||
                         lchown(path.c_str(), parent.st_uid, parent.st_gid) != 0)) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot set the owner of {}", path.string()));
  }
}

// The certificate is written last, so its presence implies a complete pair.
void write_identity(const Identity& identity, const fs::path& certificate_path, const fs::path& key_path) {
  write_key_file(key_path, identity.format_private_key());
  write_key_file(certificate_path, identity.format_certificate());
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
  write_key_file(key_directory / kAuthorityBundleFile, bundle);
}

std::runtime_error make_pair_error(const fs::path& missing_path, const fs::path& existing_path) {
  return std::runtime_error(fmt::format("{} is missing; restore it, or remove {} to generate a new pair",
                                        missing_path.string(), existing_path.string()));
}

// Throws if generate_keys() could complete `key_directory` only by replacing a key or dropping revocations.
void check_completable(const fs::path& key_directory, CellId cell) {
  const fs::path bundle_path = key_directory / kAuthorityBundleFile;
  std::vector<fs::path> paths = {key_directory / kNodeAuthorityFile, key_directory / kStoreAuthorityFile};
  for (const fs::path& authority_path : paths) {
    for (const fs::path& path : {authority_path, get_key_path(authority_path)}) {
      if (fs::exists(bundle_path) && !fs::exists(path)) {
        throw std::runtime_error(fmt::format(
            "{} is missing, so no certificate can be issued or revoked; restore it. {} has a copy of each "
            "authority's certificate, but not of its key",
            path.string(), kAuthorityBundleFile));
      }
    }
  }
  for (const Role role : kCertifiedRoles) {
    paths.push_back(get_certificate_paths(key_directory, role, cell).certificate);
    if (fs::exists(paths.back()) && !fs::exists(bundle_path)) {
      throw std::runtime_error(fmt::format(
          "{} is missing, and its revocation list cannot be generated; copy the file from a node or, if no "
          "certificate was ever revoked, concatenate {} and {}",
          bundle_path.string(), kNodeAuthorityFile, kStoreAuthorityFile));
    }
    if (fs::exists(paths.back()) && !fs::exists(get_key_path(paths.back()))) {
      throw make_pair_error(get_key_path(paths.back()), paths.back());
    }
  }
  if (fs::exists(key_directory / kTicketKeyFile) && !fs::exists(key_directory / kFaceKeyFile)) {
    throw std::runtime_error(
        fmt::format("{} is missing, and a new one cannot decrypt the stored faces; restore it, or remove {} "
                    "to generate both",
                    (key_directory / kFaceKeyFile).string(), kTicketKeyFile));
  }
  for (const fs::path& path : paths) {
    if (!fs::exists(path) && fs::exists(get_key_path(path))) {
      throw make_pair_error(path, get_key_path(path));
    }
  }
}

Identity load_issuer(const fs::path& key_directory, Role role) {
  const fs::path path = key_directory / (is_store_client(role) ? kStoreAuthorityFile : kNodeAuthorityFile);
  Identity authority{read_certificate(path), read_private_key(get_key_path(path))};
  check_openssl(X509_check_private_key(authority.certificate.get(), authority.private_key.get()) == 1,
                fmt::format("use {} with {}", get_key_path(path).string(), path.string()));
  return authority;
}

Identity issue_role_identity(const fs::path& key_directory, Role role, std::vector<std::string> hosts,
                             const std::string& failure_domain = {}, CellId cell = {}) {
  hosts.insert(hosts.end(), {"localhost", "127.0.0.1", "::1"});
  return issue_identity(load_issuer(key_directory, role), std::string(get_role_name(role)), hosts,
                        kCertificateLifetime, failure_domain, is_cell_role(role) ? cell : CellId{});
}

// The roles that serve the whole deployment count as those of cell 0.
std::vector<Role> list_roles(CellId cell) {
  std::vector<Role> roles;
  std::ranges::copy_if(kCertifiedRoles, std::back_inserter(roles),
                       [cell](Role role) { return cell == CellId{} || is_cell_role(role); });
  return roles;
}

// All are issued before any is written, so that an invalid host changes no file.
void issue_role_certificates(const fs::path& key_directory, std::span<const Role> roles, HostsByRole hosts,
                             CellId cell) {
  std::map<Role, Identity> identities;
  for (const Role role : roles) {
    identities[role] = issue_role_identity(key_directory, role, hosts[role], {}, cell);
  }
  for (const auto& [role, identity] : identities) {
    const CertificatePaths paths = get_certificate_paths(key_directory, role, cell);
    write_identity(identity, paths.certificate, paths.private_key);
  }
}

fs::path get_node_directory(const fs::path& key_directory, const std::string& node_name) {
  if (node_name.empty() || node_name.starts_with('.') || node_name.find('/') != std::string::npos) {
    throw std::invalid_argument(fmt::format("{:?} is not a valid node name", node_name));
  }
  return key_directory / "nodes" / node_name;
}

void copy_private_files(const std::vector<fs::path>& sources, const fs::path& output_directory) {
  for (const fs::path& source : sources) {
    const std::string content = read_file(source, kMaxKeyFileBytes);
    create_private_directory(output_directory);
    write_key_file(output_directory / source.filename(), content);
  }
}

// The files that `role` needs, other than its certificate and private key.
std::vector<fs::path> list_shared_files(const fs::path& key_directory, Role role) {
  std::vector<fs::path> paths = {key_directory / kAuthorityBundleFile};
  if (role == Role::kStore) {
    paths.push_back(key_directory / kStoreAuthorityFile);
  }
  for (const std::string& file : get_secret_files(role)) {
    paths.push_back(key_directory / file);
  }
  return paths;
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

fs::path get_key_path(fs::path certificate_path) {
  return certificate_path.replace_extension(".key");
}

CertificatePaths get_certificate_paths(const fs::path& key_directory, Role role, CellId cell) {
  CertificatePaths paths{.authority = key_directory / kAuthorityBundleFile};
  if (role != Role::kClient) {
    const std::string suffix = is_cell_role(role) && cell != CellId{} ? "-" + get_cell_name(cell) : "";
    paths.certificate = key_directory / fmt::format("{}{}.crt", get_role_name(role), suffix);
    paths.private_key = get_key_path(paths.certificate);
  }
  return paths;
}

void generate_keys(const fs::path& key_directory, const HostsByRole& hosts, CellId cell) {
  create_private_directory(key_directory);
  check_completable(key_directory, cell);
  if (!fs::exists(key_directory / kAuthorityBundleFile)) {
    create_authorities(key_directory);
  }
  std::vector<Role> roles = list_roles(cell);
  std::erase_if(roles, [&](Role role) {
    return fs::exists(get_certificate_paths(key_directory, role, cell).certificate);
  });
  issue_role_certificates(key_directory, roles, hosts, cell);
  for (const std::string& file : get_secret_files(Role::kController)) {
    if (!fs::exists(key_directory / file)) {
      std::string secret(kSecretBytes, '\0');
      check_openssl(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretBytes) == 1,
                    "generate a secret");
      write_key_file(key_directory / file, absl::BytesToHexString(secret) + "\n");
    }
  }
}

void generate_keys(const fs::path& key_directory, const std::vector<std::string>& shared_hosts, CellId cell) {
  HostsByRole hosts;
  for (const Role role : kCertifiedRoles) {
    hosts[role] = shared_hosts;
  }
  generate_keys(key_directory, hosts, cell);
}

void renew_certificates(const fs::path& key_directory, const HostsByRole& hosts, CellId cell) {
  issue_role_certificates(key_directory, list_roles(cell), hosts, cell);
}

void export_keys(const fs::path& key_directory, Role role, const fs::path& output_directory, CellId cell) {
  std::vector<fs::path> sources = list_shared_files(key_directory, role);
  if (role != Role::kClient) {
    const CertificatePaths paths = get_certificate_paths(key_directory, role, cell);
    if (TrustBundle(paths.authority).is_revoked(read_certificate(paths.certificate).get())) {
      throw std::runtime_error(
          fmt::format("{} is revoked; run `keys renew` first", paths.certificate.string()));
    }
    sources.insert(sources.end(), {paths.private_key, paths.certificate});
  }
  const fs::path existing_face_key = output_directory / kFaceKeyFile;
  if (role == Role::kController && fs::exists(existing_face_key) &&
      load_secret(existing_face_key) != load_face_key(key_directory)) {
    throw std::runtime_error(
        fmt::format("{} holds a different key; replacing it would make its cluster's faces unreadable",
                    existing_face_key.string()));
  }
  copy_private_files(sources, output_directory);
}

void issue_node_certificate(const fs::path& key_directory, Role role, const std::string& node_name,
                            const std::vector<std::string>& hosts, const fs::path& certificate_path,
                            const std::string& failure_domain, CellId cell) {
  if (role == Role::kClient || is_store_client(role)) {
    throw std::invalid_argument(fmt::format(
        "only a relay, worker, gateway, enroller or admin can have a certificate of its own, not a {}",
        get_role_name(role)));
  }
  const fs::path node_directory = get_node_directory(key_directory, node_name);
  const Identity identity = issue_role_identity(key_directory, role, hosts, failure_domain, cell);
  // Recorded first, so that no certificate exists which revoke_node() would miss.
  create_key_subdirectory(node_directory.parent_path());
  create_key_subdirectory(node_directory);
  write_key_file(node_directory / (identity.format_serial_number() + ".crt"), identity.format_certificate());
  create_private_directory(certificate_path.parent_path());
  write_identity(identity, certificate_path, get_key_path(certificate_path));
}

void issue_server_certificate(const fs::path& key_directory, const std::vector<std::string>& hosts,
                              const fs::path& certificate_path) {
  create_private_directory(certificate_path.parent_path());
  write_identity(issue_role_identity(key_directory, Role::kClient, hosts), certificate_path,
                 get_key_path(certificate_path));
}

void export_node_keys(const fs::path& key_directory, Role role, const std::string& node_name,
                      const std::vector<std::string>& hosts, const fs::path& output_directory,
                      const std::string& failure_domain, CellId cell) {
  issue_node_certificate(key_directory, role, node_name, hosts,
                         get_certificate_paths(output_directory, role, cell).certificate, failure_domain,
                         cell);
  copy_private_files(list_shared_files(key_directory, role), output_directory);
}

void revoke_certificate(const fs::path& key_directory, const fs::path& certificate_path) {
  const CertificatePointer certificate = read_certificate(certificate_path);
  if (is_issued_by(certificate.get(), certificate.get())) {
    throw std::invalid_argument(fmt::format(
        "{} is a CA's own certificate; withdraw it by removing it from ca.crt", certificate_path.string()));
  }
  const Identity issuer = load_issuer(key_directory, Role::kWorker);
  TrustBundle bundle(key_directory / kAuthorityBundleFile);
  // A revocation list applies by the issuer's name, so it also covers an earlier CA with the same name.
  if (X509_NAME_cmp(X509_get_issuer_name(certificate.get()),
                    X509_get_subject_name(issuer.certificate.get())) != 0 ||
      (!is_issued_by(certificate.get(), issuer.certificate.get()) && !bundle.has_issuer(certificate.get()))) {
    throw std::invalid_argument(fmt::format(
        "{} was not issued by {}, or by a CA of the same name in ca.crt; remove its CA from ca.crt. etcd "
        "checks "
        "no revocation list, so a controller or store certificate is withdrawn by replacing the store CA.",
        certificate_path.string(), (key_directory / kNodeAuthorityFile).string()));
  }
  bundle.add_revocation(issuer, certificate.get());
  write_key_file(key_directory / kAuthorityBundleFile, bundle.format_pem());
}

std::size_t revoke_node(const fs::path& key_directory, const std::string& node_name) {
  const fs::path node_directory = get_node_directory(key_directory, node_name);
  if (!fs::exists(node_directory)) {
    throw std::invalid_argument(
        fmt::format("{:?} has no certificate from `keys export --node`: {} does not exist", node_name,
                    node_directory.string()));
  }
  const CertificatePointer issuer = read_certificate(key_directory / kNodeAuthorityFile);
  const TrustBundle bundle(key_directory / kAuthorityBundleFile);
  std::size_t certificate_count = 0;
  std::vector<std::string> errors;
  for (const fs::path& path : fs::directory_iterator(node_directory)) {
    if (path.extension() != ".crt") {
      continue;  // The temporary file of an interrupted export.
    }
    const CertificatePointer certificate = read_certificate(path);
    if (!is_issued_by(certificate.get(), issuer.get()) && !bundle.has_issuer(certificate.get())) {
      continue;  // It ended when its CA was removed from the bundle.
    }
    try {
      revoke_certificate(key_directory, path);
      ++certificate_count;
    } catch (const std::invalid_argument& error) {
      errors.emplace_back(error.what());
    }
  }
  if (!errors.empty()) {
    throw std::invalid_argument(fmt::format("revoked {} certificate(s) of {:?}, but {} remain valid: {}",
                                            certificate_count, node_name, errors.size(),
                                            fmt::join(errors, " ")));
  }
  if (certificate_count == 0) {
    throw std::invalid_argument(fmt::format("{:?} has no certificate from a CA in ca.crt", node_name));
  }
  return certificate_count;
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
