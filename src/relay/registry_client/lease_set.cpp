#include "relay/registry_client/lease_set.h"

#include "protocol/lease_rules.h"

namespace privacy_relay::directory {

void LeaseSet::apply_grant(std::size_t link_index, const wire::LeaseGrant& grant) {
  Session& session = sessions_[link_index];
  session.lease_expiry = get_holder_expiry(grant.request_time(), grant.duration_ms(), runtime_.now());
  session.process_id = grant.process_id();
  // Presenting a serial tells the members that the relay has every change that was pushed before it.
  if (grant.has_delegation() && covers_all_faces(link_index) &&
      group_lease_.set_delegation(link_index, grant)) {
    session.is_delegation_closed = false;
  }
  update_expiry();
}

void LeaseSet::close_session(std::size_t link_index, std::size_t used_face_count) {
  Session& session = sessions_[link_index];
  if (session.uncovered_face_count == 0) {
    session.closed_lease_expiry = std::max(session.closed_lease_expiry, session.lease_expiry);
  } else if (!session.is_delegation_closed) {
    group_lease_.remove_delegation(link_index);
  }
  session.is_delegation_closed = true;
  session.lease_expiry = TimePoint::min();
  session.uncovered_face_count = used_face_count;
  update_expiry();
}

void LeaseSet::revoke_grants(const std::function<bool(std::uint64_t)>& is_replaced) {
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    if (Session& session = sessions_[index]; is_replaced(session.process_id)) {
      group_lease_.remove_delegation(index);
      session.lease_expiry = TimePoint::min();
      session.closed_lease_expiry = TimePoint::min();
    }
  }
  update_expiry();
}

void LeaseSet::add_face(const std::vector<bool>& is_covered) {
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    Session& session = sessions_[index];
    session.uncovered_face_count += is_covered[index] ? 0 : 1;
    session.closed_lease_expiry = TimePoint::min();
    if (session.is_delegation_closed) {
      group_lease_.remove_delegation(index);
    }
  }
  update_expiry();
}

void LeaseSet::remove_uncovered_face(std::size_t link_index) {
  if (--sessions_[link_index].uncovered_face_count == 0) {
    update_expiry();
  }
}

void LeaseSet::update_expiry() {
  std::vector<TimePoint> expiries;
  std::vector<TimePoint> group_expiries;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    const Session& session = sessions_[index];
    const bool is_covering = session.uncovered_face_count == 0;
    group_expiries.push_back(is_covering || session.is_delegation_closed ? group_lease_.get_expiry(index)
                                                                         : TimePoint::min());
    expiries.push_back(std::max({is_covering ? session.lease_expiry : TimePoint::min(),
                                 session.closed_lease_expiry, group_expiries.back()}));
  }
  const std::size_t majority = sessions_.size() / 2 + 1;
  expiry_ = select_quorum_value(std::move(expiries), majority);
  group_expiry_ = select_quorum_value(std::move(group_expiries), majority);
}

}  // namespace privacy_relay::directory
