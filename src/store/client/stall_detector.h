#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "store/client/etcd_gateway.h"

namespace privacy_relay::store {

inline constexpr const char* kStallDescription =
    "it applies no writes although other members do; its disk or its link to the leader may have stalled";

// Finds members that stay at one term and revision while another is ahead. A member whose disk has stalled
// keeps answering with its last status, in which it may be the leader.
class StallDetector {
 public:
  static constexpr Duration kTimeout = 3s;

  explicit StallDetector(std::size_t member_count) : members_(member_count) {}

  // `status` is zero if the member did not answer.
  void set_status(std::size_t index, const EtcdStatus& status, TimePoint now) {
    Member& member = members_[index];
    const bool is_behind = std::ranges::any_of(members_, [&](const Member& other) {
      return other.status.leader_id != 0 && other.status.cluster_id == status.cluster_id &&
             get_position(other.status) > get_position(status);
    });
    if (!is_behind || get_position(status) != get_position(member.status)) {
      member.progress_time = now;
    }
    member.status = status;
    member.is_stalled = now - member.progress_time > kTimeout;
  }

  [[nodiscard]] bool is_stalled(std::size_t index) const { return members_[index].is_stalled; }

 private:
  struct Member {
    EtcdStatus status;
    TimePoint progress_time;
    bool is_stalled = false;
  };

  static std::pair<std::uint64_t, std::uint64_t> get_position(const EtcdStatus& status) {
    return {status.term, status.revision};
  }

  std::vector<Member> members_;
};

}  // namespace privacy_relay::store
