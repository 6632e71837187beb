#pragma once

#include <filesystem>
#include <string>

namespace privacy_relay::store_supervisor {

// Returns, as PEM, the CAs whose certificates etcd accepts: those of ca.crt that are also in store-ca.crt or
// have the name of a generated store CA. So a change of ca.crt alone adds or removes one. Throws
// std::runtime_error if a file is unreadable or no CA qualifies.
[[nodiscard]] std::string read_store_authorities(const std::filesystem::path& key_directory);

}  // namespace privacy_relay::store_supervisor
