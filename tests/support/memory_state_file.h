#pragma once

#include "relay/registry_client/relay_state_file.h"

namespace privacy_relay {

// A relay's disk. A restart keeps the object; an empty disk is a new one with another `disk_id`.
class MemoryStateFile : public directory::RelayStateFile {
 public:
  MemoryStateFile(const std::string& relay_address, std::uint64_t disk_id,
                  const std::string& previous_identity = "") {
    if (!previous_identity.empty()) {
      state_.add_previous_identities(previous_identity);
    }
    state_.set_relay_address(relay_address);
    state_.set_disk_id(disk_id);
  }

  [[nodiscard]] const wire::StoredRelayState& get_initial_state() const override { return state_; }

  wire::DirectOverrideStatus::Storage store_overrides(const wire::DirectOverrideList& list) override {
    if (is_full && list.SerializeAsString() != state_.list().SerializeAsString()) {
      return wire::DirectOverrideStatus::STORAGE_FAILED;
    }
    *state_.mutable_list() = list;
    return wire::DirectOverrideStatus::STORAGE_DURABLE;
  }

  void set_replaced_process_ids(const ProcessIds& ids) override {
    if (!is_full) {
      *state_.mutable_replaced_process_ids() = ids;
    }
  }

  bool is_full = false;

 private:
  wire::StoredRelayState state_;
};

}  // namespace privacy_relay
