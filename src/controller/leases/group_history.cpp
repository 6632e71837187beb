#include "controller/leases/group_history.h"

#include <fmt/format.h>

#include "protocol/lease_rules.h"

namespace privacy_relay::registry {
namespace {

constexpr std::string_view kLeftPrefix = "left@";

}  // namespace

bool GroupHistory::has_left(const std::string& member) {
  return member.starts_with(kLeftPrefix);
}

void GroupHistory::remove_member(const std::string& member, std::uint64_t serial, TimePoint grant_expiry) {
  const std::string name = fmt::format("{}{}@{}", kLeftPrefix, serial, member);
  for (Group& group : groups_) {
    std::ranges::replace(group.members, member, name);
    std::ranges::sort(group.members);
  }
  add_fence_response(name, UINT64_MAX, grant_expiry);
}

void GroupHistory::add_earlier_group(GroupMembers members, std::uint64_t end_serial, TimePoint grant_expiry,
                                     TimePoint delegation_expiry) {
  for (const std::string& member : members) {
    if (has_left(member)) {
      add_fence_response(member, UINT64_MAX, grant_expiry);
    }
  }
  groups_.push_back({.members = std::move(members),
                     .begin_serial = 1,
                     .end_serial = end_serial,
                     .delegation_expiry = delegation_expiry});
}

void GroupHistory::start_group(GroupMembers members, std::uint64_t serial, TimePoint delegation_expiry) {
  if (!groups_.empty() && groups_.back().end_serial > serial) {
    groups_.back().end_serial = serial;
    groups_.back().delegation_expiry = delegation_expiry;
  }
  groups_.push_back({.members = std::move(members), .begin_serial = serial});
  min_unfenced_serial_ = std::min(min_unfenced_serial_, serial);
}

void GroupHistory::add_fence_response(const std::string& member, std::uint64_t min_serial,
                                      TimePoint effective_time) {
  if (min_serial > get_fenced_serial(member)) {
    pending_responses_.emplace(effective_time, std::pair(member, min_serial));
  }
}

void GroupHistory::update(TimePoint now, std::uint64_t min_unexpired_serial) {
  while (!pending_responses_.empty() && pending_responses_.begin()->first <= now) {
    const auto [member, min_serial] = pending_responses_.extract(pending_responses_.begin()).mapped();
    fenced_serials_[member] = std::max(get_fenced_serial(member), min_serial);
  }
  min_unfenced_serial_ = UINT64_MAX;
  std::vector<Group> remaining_groups;
  for (Group& group : groups_) {
    const std::uint64_t serial = std::max(get_min_unfenced_serial(group), min_unexpired_serial);
    if ((serial < group.end_serial && now < group.delegation_expiry) || &group == &groups_.back()) {
      min_unfenced_serial_ = std::min(min_unfenced_serial_, serial);
      remaining_groups.push_back(std::move(group));
    }
  }
  groups_ = std::move(remaining_groups);
  std::erase_if(fenced_serials_, [this](const auto& entry) { return !is_member(entry.first); });
}

std::uint64_t GroupHistory::get_min_unfenced_serial(const Group& group) const {
  const std::size_t quorum = get_fence_quorum(group.members.size());
  if (quorum == 0) {
    return UINT64_MAX;
  }
  std::vector<std::uint64_t> serials;
  serials.reserve(group.members.size());
  for (const std::string& member : group.members) {
    serials.push_back(get_fenced_serial(member));
  }
  return std::max(group.begin_serial, select_quorum_value(std::move(serials), quorum));
}

bool GroupHistory::is_member(const std::string& identity) const {
  return std::ranges::any_of(
      groups_, [&](const Group& group) { return std::ranges::binary_search(group.members, identity); });
}

std::uint64_t GroupHistory::get_fenced_serial(const std::string& member) const {
  const auto entry = fenced_serials_.find(member);
  return entry == fenced_serials_.end() ? 0 : entry->second;
}

}  // namespace privacy_relay::registry
