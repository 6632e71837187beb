#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "foundation/base/types.h"
#include "protocol/overrides.pb.h"

namespace privacy_relay {

// The overrides are one record of the face registry, to which every relay subscribes. No creator has this ID.
inline constexpr CreatorId kOverridesRecordId{std::uint64_t{1} << 63U};

// The direct overrides that are not in the registry yet. Relays and controllers exchange them, and each keeps
// the union.
class DirectOverrides {
 public:
  // Returns true if `entry` is new.
  bool add_entry(const wire::DirectOverride& entry) {
    return !merged_ids_.contains(entry.id()) &&
           creators_.emplace(entry.id(), CreatorId{entry.creator_id()}).second;
  }

  // Returns true if any entry of `list` is new.
  bool add_entries(const wire::DirectOverrideList& list) {
    const std::size_t previous_count = creators_.size();
    for (const wire::DirectOverride& entry : list.overrides()) {
      add_entry(entry);
    }
    return creators_.size() > previous_count;
  }

  // Removes the entries that `stored` includes, and ignores them from now on.
  void remove_merged_entries(const wire::OverrideList& stored) {
    merged_ids_ = {stored.merged_ids().begin(), stored.merged_ids().end()};
    std::erase_if(creators_, [this](const auto& entry) { return merged_ids_.contains(entry.first); });
  }

  [[nodiscard]] bool is_merged(std::uint64_t id) const { return merged_ids_.contains(id); }
  [[nodiscard]] const std::map<std::uint64_t, CreatorId>& get_creators_by_id() const { return creators_; }

  [[nodiscard]] wire::DirectOverrideList make_list() const {
    wire::DirectOverrideList list;
    for (const auto& [id, creator] : creators_) {
      wire::DirectOverride& entry = *list.add_overrides();
      entry.set_id(id);
      entry.set_creator_id(to_integer(creator));
    }
    return list;
  }

 private:
  std::map<std::uint64_t, CreatorId> creators_;
  absl::flat_hash_set<std::uint64_t> merged_ids_;
};

}  // namespace privacy_relay
