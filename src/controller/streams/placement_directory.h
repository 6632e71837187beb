#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>

#include "controller/membership/membership.h"
#include "protocol/admission.pb.h"

namespace privacy_relay::controller {

// The placements that the connected relays report. Every controller has one, so a lookup needs no leader.
class PlacementDirectory {
 public:
  // `on_report` runs after a relay has reported a stream of the creator.
  PlacementDirectory(const Membership& membership, std::function<void(CreatorId)> on_report)
      : membership_(membership), on_report_(std::move(on_report)) {}

  void apply_report(const RelayMember& relay, const wire::PlacementReport& report);
  void remove_relay(const RelayMember& relay);

  // Returns the newest reported placement if it names a live relay, and each such relay has the stream.
  [[nodiscard]] std::optional<wire::Placement> find_placement(CreatorId creator, StreamId id) const;
  // True if a relay has a stream of `creator` with an ID above `id`.
  [[nodiscard]] bool has_newer_stream(CreatorId creator, StreamId id) const;

 private:
  using Key = std::pair<CreatorId, StreamId>;
  struct Entry {
    std::uint64_t generation = 0;
    std::string placement;  // Serialized, which takes a quarter of the memory.
    absl::InlinedVector<const RelayMember*, 2> relays;
  };

  void remove_entry(const RelayMember& relay, Key key);

  const Membership& membership_;
  std::function<void(CreatorId)> on_report_;
  absl::btree_map<Key, Entry> entries_;
  absl::flat_hash_map<const RelayMember*, absl::btree_set<Key>> keys_by_relay_;
};

}  // namespace privacy_relay::controller
