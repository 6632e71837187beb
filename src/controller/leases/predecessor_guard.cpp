#include "controller/leases/predecessor_guard.h"

#include "controller/leases/lease_horizon.h"

namespace privacy_relay::registry {

void PredecessorGuard::load_record(const wire::StoredLeaseGroups& record, const RegistryOptions& options) {
  *this = {};
  append_process_ids(process_ids_, record.replaced_process_ids(), kMaxReplacedProcessCount);
  const bool has_other_disk =
      record.disk_id() != 0 && options.disk_id != 0 && record.disk_id() != options.disk_id;
  if (has_other_disk) {
    ProcessIds ids;
    ids.Add(record.process_id());
    append_process_ids(process_ids_, ids, kMaxReplacedProcessCount);
  }
  if (record.deployment_id() != options.deployment_id || !options.replaced_address.empty()) {
    return;
  }
  relays_.insert(record.predecessor_relays().begin(), record.predecessor_relays().end());
  supporters_.insert(record.predecessor_supporters().begin(), record.predecessor_supporters().end());
  rule_ = relays_.empty() ? record.horizon_rule() : record.predecessor_horizon_rule();
  if (has_other_disk) {
    const wire::StoredRoster& roster = record.roster();
    relays_.insert(roster.admitted_relays().begin(), roster.admitted_relays().end());
    supporters_.insert(roster.admitted_relays().begin(), roster.admitted_relays().end());
    // The predecessor uses this roster if it saw its write succeed, and otherwise the one before it. The
    // record lists the relays of both, and has the quorum of the earlier one.
    supporters_.insert(roster.unadmitted_relays().begin(), roster.unadmitted_relays().end());
    rule_.set_quorum(
        std::min({rule_.quorum(), record.horizon_rule().quorum(), LeaseHorizon::get_quorum(roster)}));
    rule_.set_duration_ms(std::max(rule_.duration_ms(), record.horizon_rule().duration_ms()));
  }
}

void PredecessorGuard::fill_record(wire::StoredLeaseGroups& record) const {
  *record.mutable_replaced_process_ids() = process_ids_;
  if (!relays_.empty()) {
    *record.mutable_predecessor_relays() = {relays_.begin(), relays_.end()};
    *record.mutable_predecessor_supporters() = {supporters_.begin(), supporters_.end()};
    *record.mutable_predecessor_horizon_rule() = rule_;
  }
}

void PredecessorGuard::record_refusal(const std::string& relay, const ProcessIds& replaced_ids) {
  if (std::ranges::all_of(process_ids_,
                          [&](std::uint64_t id) { return std::ranges::count(replaced_ids, id) > 0; })) {
    relays_.erase(relay);
    supporters_.erase(relay);
  }
}

void PredecessorGuard::update(TimePoint now) {
  if (!horizon_ && supporters_.size() < rule_.quorum()) {
    horizon_ = get_granter_expiry(std::chrono::milliseconds(rule_.duration_ms()), now);
  }
  if (horizon_ && now >= *horizon_) {
    relays_.clear();
  }
}

}  // namespace privacy_relay::registry
