#pragma once

#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "protocol/overrides.pb.h"

namespace privacy_relay::directory {

// Keeps a relay's direct overrides on its disk until the registry has them. It writes on another thread,
// because a disk flush would delay frames.
class DirectOverrideFile {
 public:
  // An empty `state_directory` keeps nothing.
  DirectOverrideFile(const std::filesystem::path& state_directory, const std::string& name,
                     std::string relay_address);

  // Throws std::runtime_error if the file exists and cannot be read.
  [[nodiscard]] wire::DirectOverrideList read_list() const;
  // Starts a write if the file differs from `list`, and returns its state. Call it until that is not pending.
  wire::DirectOverrideStatus::Storage store_list(const wire::DirectOverrideList& list);

 private:
  std::filesystem::path path_;
  std::string relay_address_;
  std::string content_;  // Of the last write that was started.
  bool has_write_failed_ = false;
  std::future<void> write_;
};

// Returns the addresses of the relays that have run with `state_directory`, as far as their files are
// readable.
[[nodiscard]] std::vector<std::string> list_local_relay_addresses(
    const std::filesystem::path& state_directory);

}  // namespace privacy_relay::directory
