// The layout and generation of a cluster's key directory. Functions throw std::runtime_error on failure.
// The caller must serialize the calls that change one directory.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "foundation/base/shard.h"
#include "foundation/security/authorizer.h"
#include "protocol/runtime.h"

namespace privacy_relay {

// "client", "relay", "worker", "controller", "store", "admin", "gateway" or "enroller".
[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] std::optional<Role> parse_role(std::string_view name);

// "publish", "subscribe", "face", "admin" or "backend".
[[nodiscard]] std::string_view get_action_name(Action action);
[[nodiscard]] std::optional<Action> parse_action(std::string_view name);

// etcd accepts any certificate of the CA that it trusts, so controller and store certificates have an issuer
// of their own, and etcd trusts only this file. ca.crt is the bundle of both CAs.
inline constexpr std::string_view kStoreAuthorityFile = "store-ca.crt";

// Gateways, enrollers and administrators serve the whole deployment.
[[nodiscard]] constexpr bool is_cell_role(Role role) {
  return role == Role::kRelay || role == Role::kWorker || role == Role::kController || role == Role::kStore;
}

// PEM files: ca.crt, <role>.crt and <role>.key. The certificate's common name is the role name.
// Role::kClient has no certificate and no private key: those paths are empty. A role of a cell other than 0
// has <role>-cell-<ID>.crt and its key. Here and below, `cell` is ignored unless is_cell_role(role).
struct CertificatePaths {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};
[[nodiscard]] CertificatePaths get_certificate_paths(const std::filesystem::path& key_directory, Role role,
                                                     CellId cell = {});
[[nodiscard]] std::filesystem::path get_key_path(std::filesystem::path certificate_path);

// The DNS names and IP addresses that each role's certificate names, besides localhost, 127.0.0.1 and ::1.
using HostsByRole = std::map<Role, std::vector<std::string>>;

// Creates every missing file of `key_directory` with mode 0600; existing files are kept. Throws if ca.crt
// is missing beside a role's certificate, or a certificate beside its key.
void generate_keys(const std::filesystem::path& key_directory, const HostsByRole& hosts = {},
                   CellId cell = {});
// For a cluster in which each of `shared_hosts` may run every role.
void generate_keys(const std::filesystem::path& key_directory, const std::vector<std::string>& shared_hosts,
                   CellId cell = {});

// Replaces the certificate and private key of every role of `cell`, under the existing CA.
void renew_certificates(const std::filesystem::path& key_directory, const HostsByRole& hosts = {},
                        CellId cell = {});

// Copies to `output_directory` only the files that a node or client of `role` needs.
void export_keys(const std::filesystem::path& key_directory, Role role,
                 const std::filesystem::path& output_directory, CellId cell = {});

// Writes a new certificate, and its key, that only the node `node_name` has. It binds `failure_domain` unless
// that is empty, and is recorded under `key_directory`/nodes for revoke_node().
void issue_node_certificate(const std::filesystem::path& key_directory, Role role,
                            const std::string& node_name, const std::vector<std::string>& hosts,
                            const std::filesystem::path& certificate_path, const std::string& failure_domain,
                            CellId cell = {});

// Writes a new certificate for `hosts`, and its key, that has no more rights in the cluster than a client.
void issue_server_certificate(const std::filesystem::path& key_directory,
                              const std::vector<std::string>& hosts,
                              const std::filesystem::path& certificate_path);

// Like export_keys(), but with the files of issue_node_certificate().
void export_node_keys(const std::filesystem::path& key_directory, Role role, const std::string& node_name,
                      const std::vector<std::string>& hosts, const std::filesystem::path& output_directory,
                      const std::string& failure_domain = {}, CellId cell = {});

// Both add to the revocation list in ca.crt. revoke_node() covers every certificate that export_node_keys()
// has issued to `node_name`, and returns their number.
void revoke_certificate(const std::filesystem::path& key_directory,
                        const std::filesystem::path& certificate_path);
std::size_t revoke_node(const std::filesystem::path& key_directory, const std::string& node_name);

// Each returns 32 secret bytes.
[[nodiscard]] std::string load_ticket_key(const std::filesystem::path& key_directory);
[[nodiscard]] std::string load_face_key(const std::filesystem::path& key_directory);
[[nodiscard]] std::string load_token_key(const std::filesystem::path& key_directory, Action action);

}  // namespace privacy_relay
