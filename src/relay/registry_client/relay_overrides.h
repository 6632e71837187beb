#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "protocol/direct_overrides.h"
#include "protocol/runtime.h"
#include "relay/registry_client/override_set.h"
#include "relay/registry_client/relay_state_file.h"

namespace privacy_relay::directory {

// Combines the registry's overrides with the direct ones into an OverrideSet, and accepts direct overrides
// from administrators.
class RelayOverrides : private ConnectionHandler {
 public:
  struct Callbacks {
    // get_stored_list() has a new entry, which other nodes may lack.
    std::function<void()> on_direct_override;
    // Returns a status with the identity and the rosters.
    std::function<wire::DirectOverrideStatus()> describe_relay;
  };

  RelayOverrides(OverrideSet& overrides, std::shared_ptr<RelayStateFile> file, Callbacks callbacks);

  // `record` is the reference of the registry record kOverridesRecordId.
  void apply_record(const std::string& record);
  void add_direct_overrides(const wire::DirectOverrideList& list);
  // Takes an accepted connection whose peer has Role::kAdmin.
  void add_connection(std::unique_ptr<Connection> connection);
  // Must be called periodically.
  wire::DirectOverrideStatus::Storage store_direct_overrides() {
    return file_->store_overrides(stored_list_);
  }

  // False until the relay has a readable record. It must then show no frame.
  [[nodiscard]] bool has_record() const { return record_entries_.has_value(); }
  // True if a move waits until the relay has applied the record, and has reported its direct overrides.
  [[nodiscard]] bool has_frozen_shards() const { return has_frozen_shards_; }
  [[nodiscard]] wire::DirectOverrideList get_direct_list() const { return direct_.make_list(); }
  // Like get_direct_list(), but it keeps a merged entry for as long as its creator is black. A controller may
  // lack the merged record when it admits a relay, or when this one restarts.
  [[nodiscard]] const wire::DirectOverrideList& get_stored_list() const { return stored_list_; }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  void publish_entries();

  OverrideSet& overrides_;
  Callbacks callbacks_;
  std::shared_ptr<RelayStateFile> file_;
  wire::DirectOverrideList stored_list_;
  DirectOverrides direct_;
  std::optional<OverrideSet::Entries> record_entries_;
  bool has_frozen_shards_ = false;
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace privacy_relay::directory
