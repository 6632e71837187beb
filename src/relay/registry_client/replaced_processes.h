#pragma once

#include <algorithm>

#include "relay/registry_client/relay_state_file.h"

namespace privacy_relay::directory {

// The controller processes whose index a process with another disk has taken over. One may still run behind a
// partition, but its successor does not know its leases (journal/bugs/replaced-controller.md).
class ReplacedProcesses {
 public:
  // `file` must outlive this object.
  explicit ReplacedProcesses(RelayStateFile& file)
      : file_(file), ids_(file.get_initial_state().replaced_process_ids()) {}

  // Returns true if one of `ids` is new.
  bool add_ids(const ProcessIds& ids) {
    if (!append_process_ids(ids_, ids, kMaxIdCount)) {
      return false;
    }
    file_.set_replaced_process_ids(ids_);
    return true;
  }

  // Must be called when the state file has no pending write.
  void mark_stored() { stored_ids_ = ids_; }

  [[nodiscard]] bool contains_id(std::uint64_t id) const { return std::ranges::count(ids_, id) > 0; }
  [[nodiscard]] const ProcessIds& get_stored_ids() const { return stored_ids_; }

 private:
  // More than all controllers list together.
  static constexpr int kMaxIdCount = 16 * kMaxReplacedProcessCount;

  RelayStateFile& file_;
  ProcessIds ids_;
  ProcessIds stored_ids_ = ids_;
};

}  // namespace privacy_relay::directory
