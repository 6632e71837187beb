#include "controller/leases/confirmation_quorum.h"

#include <algorithm>

#include "protocol/lease_rules.h"

namespace privacy_relay::registry {

void ConfirmationQuorum::set_confirmation(std::size_t controller_index, wire::Confirmation confirmation) {
  ControllerState& controller = controllers_[controller_index];
  controller.has_reported = controller.has_reported || confirmation.is_confirming();
  controller.is_confirming = confirmation.is_confirming();
  controller.has_sent_positions = true;
  controller.deferred_confirmation = std::move(confirmation);
}

bool ConfirmationQuorum::has_majority_reported() const {
  const std::size_t count = std::ranges::count_if(controllers_, &ControllerState::has_reported);
  return count > controllers_.size() / 2;
}

bool ConfirmationQuorum::has_majority_positions() const {
  const std::size_t count = std::ranges::count_if(controllers_, &ControllerState::has_sent_positions);
  return count > controllers_.size() / 2;
}

void ConfirmationQuorum::advance_revision(const ChangeLog& log) {
  for (ControllerState& controller : controllers_) {
    if (!controller.deferred_confirmation ||
        controller.deferred_confirmation->revision() > log.get_revision() ||
        log.is_diverged(controller.deferred_confirmation->revision(),
                        controller.deferred_confirmation->batch_id())) {
      continue;
    }
    controller.confirmed_revision = controller.deferred_confirmation->confirmed_revision();
    controller.unblocked_revision = controller.deferred_confirmation->unblocked_revision();
    controller.applied_versions.clear();
    for (const auto& blocked : controller.deferred_confirmation->blocked_creators()) {
      controller.applied_versions[CreatorId{blocked.creator_id()}] = blocked.applied_version();
    }
    controller.deferred_confirmation.reset();
  }
  std::vector<std::uint64_t> revisions(controllers_.size());
  std::ranges::transform(controllers_, revisions.begin(), &ControllerState::unblocked_revision);
  raise_settled_revision(select_quorum_value(std::move(revisions), controllers_.size() / 2 + 1));
}

bool ConfirmationQuorum::is_confirmed_by_majority(CreatorId creator, FaceVersion version) const {
  const std::size_t count = std::ranges::count_if(controllers_, [&](const ControllerState& controller) {
    const auto blocked = controller.applied_versions.find(creator);
    return to_integer(version) <= controller.confirmed_revision &&
           (blocked == controller.applied_versions.end() || to_integer(version) <= blocked->second);
  });
  return count > controllers_.size() / 2;
}

}  // namespace privacy_relay::registry
