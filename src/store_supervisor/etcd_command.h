// The command line of one etcd member.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"

namespace privacy_relay {

inline constexpr const char* kEtcdExecutable = "/usr/bin/etcd";
// 1 million creators need about 1 GiB. etcd advises against more than 8 GiB.
inline constexpr std::uint64_t kEtcdQuotaBytes = std::uint64_t{8} << 30U;

struct MemberOptions {
  std::vector<StoreAddresses> stores;
  std::size_t index = 0;
  // stores[index], or the same ports on another interface.
  StoreAddresses bind_addresses;
  std::filesystem::path key_directory;
  std::filesystem::path data_directory;

  [[nodiscard]] std::string get_peer_url() const { return "https://" + stores[index].peer_address; }
  [[nodiscard]] std::string get_name() const { return "store-" + std::to_string(index); }
};

// With `accepts_controllers` false, only the store certificate can use the client port.
[[nodiscard]] std::vector<std::string> make_etcd_arguments(const MemberOptions& options,
                                                           const std::filesystem::path& replica_path,
                                                           bool accepts_controllers);

}  // namespace privacy_relay
