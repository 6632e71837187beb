#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "foundation/base/shard.h"

namespace privacy_relay {

// The administrators' overrides as one relay knows them. While the relay has a lease, they include every
// acknowledged change.
class OverrideSet {
 public:
  struct Entries {
    absl::flat_hash_set<CreatorId> black_creators;
    absl::flat_hash_set<std::string> excluded_workers;  // Quarantined or drained, by worker name.
    absl::flat_hash_set<std::string> drained_relays;    // By node name.
    std::bitset<kShardCount> foreign_shards;            // The cell does not serve them.

    bool operator==(const Entries&) const = default;
  };

  [[nodiscard]] bool is_forced_black(CreatorId creator) const {
    return entries_.black_creators.contains(creator);
  }
  [[nodiscard]] bool is_foreign(CreatorId creator) const {
    return entries_.foreign_shards[to_integer(get_shard(creator))];
  }
  [[nodiscard]] const absl::flat_hash_set<std::string>& get_excluded_workers() const {
    return entries_.excluded_workers;
  }
  [[nodiscard]] bool is_relay_drained(const std::string& node_name) const {
    return entries_.drained_relays.contains(node_name);
  }

  // `on_change` must put the change into effect before it returns, because the relay then acknowledges it.
  // It must stay valid while the runtime runs and this object exists.
  void add_observer(std::function<void()> on_change) { observers_.push_back(std::move(on_change)); }

  void set_entries(Entries entries) {
    if (entries == entries_) {
      return;
    }
    entries_ = std::move(entries);
    for (const std::function<void()>& on_change : observers_) {
      on_change();
    }
  }

 private:
  Entries entries_;
  std::vector<std::function<void()>> observers_;
};

}  // namespace privacy_relay
