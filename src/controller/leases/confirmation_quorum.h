#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "controller/registry/change_log.h"
#include "foundation/base/types.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::registry {

// The latest Confirmation of each controller. A confirmation stays true even if its sender restarts.
class ConfirmationQuorum {
 public:
  explicit ConfirmationQuorum(std::size_t controller_count) : controllers_(controller_count) {}

  // It takes effect in advance_revision().
  void set_confirmation(std::size_t controller_index, wire::Confirmation confirmation);
  // Accepts the confirmations whose senders are neither ahead of `log` nor diverged from it. After a store
  // rollback, such a sender has confirmed other writes under the same version numbers.
  void advance_revision(const ChangeLog& log);
  // True once a majority of controllers, each past the wait after its restart, has reported its revision.
  [[nodiscard]] bool has_majority_reported() const;
  // True once a majority of controllers has reported its positions, which cover every acknowledged write.
  [[nodiscard]] bool has_majority_positions() const;
  [[nodiscard]] bool is_confirming(std::size_t index) const { return controllers_[index].is_confirming; }
  [[nodiscard]] bool is_confirmed_by_majority(CreatorId creator, FaceVersion version) const;
  // A majority has confirmed every write up to this revision. That stays true after any restart.
  [[nodiscard]] std::uint64_t get_settled_revision() const { return settled_revision_; }
  void raise_settled_revision(std::uint64_t revision) {
    settled_revision_ = std::max(settled_revision_, revision);
  }

 private:
  struct ControllerState {
    std::optional<wire::Confirmation> deferred_confirmation;
    bool is_confirming = false;
    bool has_reported = false;
    bool has_sent_positions = false;
    std::uint64_t confirmed_revision = 0;
    std::uint64_t unblocked_revision = 0;
    absl::flat_hash_map<CreatorId, std::uint64_t> applied_versions;  // Of blocked creators.
  };

  std::vector<ControllerState> controllers_;
  std::uint64_t settled_revision_ = 0;
};

}  // namespace privacy_relay::registry
