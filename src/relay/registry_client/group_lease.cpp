#include "relay/registry_client/group_lease.h"

#include "protocol/lease_rules.h"

namespace privacy_relay::directory {

bool GroupLease::set_delegation(std::size_t link_index, const wire::LeaseGrant& grant) {
  const TimePoint now = runtime_.now();
  // A new group's first grants take up to half of the controller's lease, which must last until then.
  const Duration age = now - TimePoint(Duration(grant.request_time()));
  if (age > std::chrono::milliseconds(grant.duration_ms()) / 4 &&
      !std::ranges::equal(grant.delegation().members(), delegations_[link_index].terms.members())) {
    return false;
  }
  delegations_[link_index] = {
      .terms = grant.delegation(),
      .expiry = get_holder_expiry(grant.request_time(), grant.delegation().duration_ms(), now)};
  for (const std::string& identity : grant.delegation().members()) {
    if (!members_.contains(identity)) {
      // Every relay connects to a new member. Their handshakes are spread over half of the controller's
      // lease, so that they do not delay that member's frames.
      const std::chrono::milliseconds delay(runtime_.generate_random() % (grant.duration_ms() / 2 + 1));
      members_[identity].first_request_time = now - age + delay;
    }
  }
  return true;
}

void GroupLease::apply_grant(const std::string& member_identity, const wire::GroupLeaseGrant& grant) {
  const auto member = members_.find(member_identity);
  for (int index = 0; member != members_.end() && index < grant.durations_ms_size(); ++index) {
    if (grant.durations_ms(index) > 0) {
      TimePoint& expiry = member->second.expiries.try_emplace(index, TimePoint::min()).first->second;
      expiry = std::max(expiry,
                        get_holder_expiry(grant.request_time(), grant.durations_ms(index), runtime_.now()));
    }
  }
}

wire::GroupLeaseRequest GroupLease::make_request() const {
  const TimePoint now = runtime_.now();
  wire::GroupLeaseRequest request;
  request.set_request_time(now.time_since_epoch().count());
  request.mutable_serials()->Resize(static_cast<int>(delegations_.size()), 0);
  for (const Delegation& delegation : delegations_) {
    if (now < delegation.expiry) {
      request.set_serials(static_cast<int>(delegation.terms.controller_index()), delegation.terms.serial());
    }
  }
  return request;
}

std::vector<std::string> GroupLease::select_members_to_request() {
  const TimePoint now = runtime_.now();
  for (Delegation& delegation : delegations_) {
    if (delegation.expiry <= now) {
      delegation = {};
    }
  }
  std::erase_if(members_, [this](const auto& member) {
    return std::ranges::none_of(delegations_, [&](const Delegation& delegation) {
      return std::ranges::count(delegation.terms.members(), member.first) > 0;
    });
  });
  std::vector<std::string> identities;
  for (const auto& [identity, member] : members_) {
    if (member.first_request_time <= now) {
      identities.push_back(identity);
    }
  }
  return identities;
}

bool GroupLease::is_renewable() const {
  const auto has_group = [](const Delegation& delegation) {
    const std::size_t member_count = delegation.terms.members().size();
    return member_count >= get_renewal_quorum(member_count);
  };
  return std::ranges::count_if(delegations_, has_group) > std::ssize(delegations_) / 2;
}

TimePoint GroupLease::get_expiry(std::size_t link_index) const {
  const Delegation& delegation = delegations_[link_index];
  std::vector<TimePoint> expiries;
  for (const std::string& identity : delegation.terms.members()) {
    const Member& member = members_.at(identity);
    if (const auto entry = member.expiries.find(delegation.terms.controller_index());
        entry != member.expiries.end()) {
      expiries.push_back(entry->second);
    }
  }
  const std::size_t quorum = get_renewal_quorum(delegation.terms.members().size());
  return expiries.size() < quorum
             ? TimePoint::min()
             : std::min(delegation.expiry, select_quorum_value(std::move(expiries), quorum));
}

}  // namespace privacy_relay::directory
