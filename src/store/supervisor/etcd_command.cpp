#include "store/supervisor/etcd_command.h"

#include "foundation/net/socket.h"
#include "foundation/security/keys.h"

namespace privacy_relay::store_supervisor {
namespace {

// etcd binds only to an IP address.
std::string make_listen_url(const std::string& address) {
  return "https://" + format_socket_address(resolve_address(parse_address(address)));
}

}  // namespace

std::vector<std::string> make_etcd_arguments(const MemberOptions& options,
                                             const std::filesystem::path& replica_path,
                                             bool accepts_controllers) {
  const CertificatePaths paths = get_certificate_paths(options.key_directory, Role::kStore, options.cell);
  const std::string authority = replica_path / kEtcdAuthorityFile;
  const std::string certificate = paths.certificate;
  const std::string private_key = paths.private_key;
  return {
      "--name=" + options.get_name(),
      "--data-dir=" + replica_path.string(),
      "--listen-client-urls=" + make_listen_url(options.bind_addresses.client_address),
      "--advertise-client-urls=https://" + options.stores[options.index].client_address,
      "--listen-peer-urls=" + make_listen_url(options.bind_addresses.peer_address),
      "--initial-advertise-peer-urls=" + options.get_peer_url(),
      "--client-cert-auth",
      "--trusted-ca-file=" + (accepts_controllers ? authority : certificate),
      "--cert-file=" + certificate,
      "--key-file=" + private_key,
      "--peer-client-cert-auth",
      "--peer-trusted-ca-file=" + authority,
      "--peer-cert-allowed-cn=store",
      "--peer-cert-file=" + certificate,
      "--peer-key-file=" + private_key,
      // The role is the identity; the source address of a peer need not be in its certificate.
      "--experimental-peer-skip-client-san-verification",
      // etcd 3.4.23 has no option for the lowest TLS version. This list applies to TLS 1.2 alone, and its
      // only suite needs an RSA key, so every TLS 1.2 handshake with the ECDSA certificate fails.
      "--cipher-suites=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--pre-vote",
      // The strict check refuses to add a member for 5 s after any peer has connected. A learner does not
      // change the quorum, and a member removes only itself, while it is stopped.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=5m",
      "--quota-backend-bytes=" + std::to_string(kEtcdQuotaBytes),
      // Old log segments hold deleted records, so few are kept.
      "--snapshot-count=" + std::to_string(kEtcdSnapshotEntryCount),
      "--max-wals=1",
      "--max-snapshots=2",
      "--max-txn-ops=4096",
      "--max-request-bytes=8388608",
      "--experimental-backend-bbolt-freelist-type=map",
      "--logger=zap",
      "--log-level=warn",
      "--log-outputs=stderr",
  };
}

}  // namespace privacy_relay::store_supervisor
