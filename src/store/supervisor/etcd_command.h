// The command line of one etcd member.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "foundation/config/config.h"

namespace privacy_relay::store_supervisor {

// etcd takes a snapshot after this many log entries, and can then delete older log segments.
inline constexpr std::size_t kEtcdSnapshotEntryCount = 1000;
// 1 million creators need about 1 GiB. etcd advises against more than 8 GiB.
inline constexpr std::uint64_t kEtcdQuotaBytes = std::uint64_t{8} << 30U;

struct MemberOptions {
  std::vector<StoreAddresses> stores;
  std::size_t index = 0;
  // stores[index], or the same ports on another interface.
  StoreAddresses bind_addresses;
  std::filesystem::path key_directory;
  std::filesystem::path data_directory;
  std::chrono::seconds erasure_period{};
  CellId cell{};

  [[nodiscard]] std::string get_peer_url() const { return "https://" + stores[index].peer_address; }
  [[nodiscard]] std::string get_name() const { return "store-" + std::to_string(index); }
};

// The file of a replica from which etcd reads its CAs, at startup only.
inline constexpr const char* kEtcdAuthorityFile = "trusted-ca.crt";

// With `accepts_controllers` false, only the store certificate can use the client port. Blocks to resolve the
// bind addresses, and throws std::runtime_error if that fails.
[[nodiscard]] std::vector<std::string> make_etcd_arguments(const MemberOptions& options,
                                                           const std::filesystem::path& replica_path,
                                                           bool accepts_controllers);

}  // namespace privacy_relay::store_supervisor
