#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "relay/registry_client/group_lease.h"

namespace privacy_relay::directory {

// A relay's lease from each controller. A lease counts only while its session covers every face in use. It
// lasts until the controller's grant expires, or for as long as that controller's lease group renews it.
class LeaseSet {
 public:
  LeaseSet(Runtime& runtime, std::size_t link_count)
      : runtime_(runtime), sessions_(link_count), group_lease_(runtime, link_count) {}

  void apply_grant(std::size_t link_index, const wire::LeaseGrant& grant);
  // The leases of the closed session count until they expire or another face comes into use, which bridges a
  // reconnection and an outage of the controller.
  void close_session(std::size_t link_index, std::size_t used_face_count);
  // Ends each lease, and its delegation, for whose process `is_replaced` holds.
  void revoke_grants(const std::function<bool(std::uint64_t)>& is_replaced);
  // A face comes into use. `is_covered` is by link index.
  void add_face(const std::vector<bool>& is_covered);
  // The session now covers a face in use, or a face that it did not cover is no longer used.
  void remove_uncovered_face(std::size_t link_index);
  // Must be called after get_group_lease() was changed.
  void update_expiry();

  [[nodiscard]] bool covers_all_faces(std::size_t link_index) const {
    return sessions_[link_index].uncovered_face_count == 0;
  }
  // True if the controller itself has granted a lease in the current session, and that lease counts.
  [[nodiscard]] bool has_counted_lease(std::size_t link_index, TimePoint now) const {
    return now < sessions_[link_index].lease_expiry && covers_all_faces(link_index);
  }
  [[nodiscard]] bool has_majority_grants(TimePoint now) const {
    const auto is_granted = [now](const Session& session) { return now < session.lease_expiry; };
    return std::ranges::count_if(sessions_, is_granted) > std::ssize(sessions_) / 2;
  }
  // The time until which a majority of leases count.
  [[nodiscard]] TimePoint get_expiry() const { return expiry_; }
  // Like get_expiry(), without the controllers' own grants.
  [[nodiscard]] TimePoint get_group_expiry() const { return group_expiry_; }
  [[nodiscard]] GroupLease& get_group_lease() { return group_lease_; }

 private:
  struct Session {
    TimePoint lease_expiry = TimePoint::min();
    std::size_t uncovered_face_count = 0;  // Of the faces in use.
    TimePoint closed_lease_expiry = TimePoint::min();
    bool is_delegation_closed = false;  // The delegation is from a closed session.
    std::uint64_t process_id = 0;       // Of the last grant.
  };

  Runtime& runtime_;
  std::vector<Session> sessions_;  // By link index.
  GroupLease group_lease_;
  TimePoint expiry_ = TimePoint::min();
  TimePoint group_expiry_ = TimePoint::min();
};

}  // namespace privacy_relay::directory
