#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "protocol/overrides.pb.h"
#include "protocol/process_ids.h"

namespace privacy_relay::directory {

// What a relay keeps across restarts: the ID in its identity, its direct overrides, and replaced controllers.
class RelayStateFile {
 public:
  virtual ~RelayStateFile() = default;
  // The state at the start of this process. No other running process has its disk_id.
  [[nodiscard]] virtual const wire::StoredRelayState& get_initial_state() const = 0;
  // Starts a write unless the file has `list`, and returns its progress. The next call repeats a failed
  // write.
  virtual wire::DirectOverrideStatus::Storage store_overrides(const wire::DirectOverrideList& list) = 0;
  // The next store_overrides() writes `ids` too.
  virtual void set_replaced_process_ids(const ProcessIds& ids) = 0;
};

// `name` must be unique among the relays that share `state_directory`. The relay gets `new_disk_id` if the
// file is missing, damaged, copied, in use, or has another address. Writes run on another thread, because a
// disk flush would delay frames.
[[nodiscard]] std::shared_ptr<RelayStateFile> open_relay_state_file(
    const std::filesystem::path& state_directory, const std::string& name, const std::string& relay_address,
    std::uint64_t new_disk_id);

// Returns the addresses of the relays that have run with `state_directory`, as far as their files are
// readable.
[[nodiscard]] std::vector<std::string> list_local_relay_addresses(
    const std::filesystem::path& state_directory);

}  // namespace privacy_relay::directory
