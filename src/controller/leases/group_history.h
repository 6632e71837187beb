#pragma once

#include <map>
#include <vector>

#include "controller/leases/group_selection.h"
#include "foundation/base/types.h"

namespace privacy_relay::registry {

// The lease groups that may still renew one controller's leases, and their members' answers to its fences.
// A serial is *fenced* once no relay can hold a group lease with that serial or a lower one.
class GroupHistory {
 public:
  struct Group {
    GroupMembers members;
    std::uint64_t begin_serial = 0;
    std::uint64_t end_serial = UINT64_MAX;           // Exclusive.
    TimePoint delegation_expiry = TimePoint::max();  // Of its last delegation.

    [[nodiscard]] Duration get_remaining_delegation(TimePoint now) const {
      return delegation_expiry == TimePoint::max() ? Duration::max()
                                                   : std::max(delegation_expiry - now, Duration());
    }
  };

  // `members` renew the serials below `end_serial` of an earlier process. Must precede start_group().
  // The grants of those that have left expire by `grant_expiry`.
  void add_earlier_group(GroupMembers members, std::uint64_t end_serial, TimePoint grant_expiry,
                         TimePoint delegation_expiry);
  // `members` replace the current group from `serial` on. That group's delegations end by
  // `delegation_expiry`.
  void start_group(GroupMembers members, std::uint64_t serial, TimePoint delegation_expiry);
  // From `effective_time` on, the member's grants for serials below `min_serial` have expired.
  void add_fence_response(const std::string& member, std::uint64_t min_serial, TimePoint effective_time);
  // The member has left every existing group for good, and its grants expire by `grant_expiry`. It is
  // replaced by a name that no relay has, which keeps the quorums. `serial` is the current one.
  void remove_member(const std::string& member, std::uint64_t serial, TimePoint grant_expiry);
  // Recomputes is_fenced(), and removes the groups whose serials are all fenced. The delegations with a
  // serial below `min_unexpired_serial` have expired.
  void update(TimePoint now, std::uint64_t min_unexpired_serial);

  // Serial 0 stands for a lease without a delegation.
  [[nodiscard]] bool is_fenced(std::uint64_t serial) const { return serial < min_unfenced_serial_; }
  [[nodiscard]] bool is_member(const std::string& identity) const;
  [[nodiscard]] static bool has_left(const std::string& member);
  [[nodiscard]] std::uint64_t get_fenced_serial(const std::string& member) const;
  // Oldest first. The last one is the current group.
  [[nodiscard]] const std::vector<Group>& get_groups() const { return groups_; }

 private:
  [[nodiscard]] std::uint64_t get_min_unfenced_serial(const Group& group) const;

  std::vector<Group> groups_;
  std::map<std::string, std::uint64_t> fenced_serials_;  // By member: the min_serial that is in effect.
  std::multimap<TimePoint, std::pair<std::string, std::uint64_t>> pending_responses_;
  std::uint64_t min_unfenced_serial_ = 1;
};

}  // namespace privacy_relay::registry
