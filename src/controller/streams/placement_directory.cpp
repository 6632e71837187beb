#include "controller/streams/placement_directory.h"

#include <algorithm>

namespace privacy_relay::controller {

void PlacementDirectory::apply_report(const RelayMember& relay, const wire::PlacementReport& report) {
  for (const wire::PlacementReport::Entry& reported : report.entries()) {
    const Key key{CreatorId{reported.creator_id()}, StreamId{reported.stream_id()}};
    if (reported.placement().empty()) {
      if (keys_by_relay_[&relay].erase(key) > 0) {
        remove_entry(relay, key);
      }
      continue;
    }
    Entry& entry = entries_[key];
    if (keys_by_relay_[&relay].insert(key).second) {
      entry.relays.push_back(&relay);
    }
    if (reported.generation() > entry.generation) {
      entry.generation = reported.generation();
      entry.placement = reported.placement();
    }
    on_report_(key.first);
  }
}

void PlacementDirectory::remove_relay(const RelayMember& relay) {
  if (const auto node = keys_by_relay_.extract(&relay)) {
    for (const Key& key : node.mapped()) {
      remove_entry(relay, key);
    }
  }
}

void PlacementDirectory::remove_entry(const RelayMember& relay, Key key) {
  const auto entry = entries_.find(key);
  auto& relays = entry->second.relays;
  relays.erase(std::ranges::find(relays, &relay));
  if (relays.empty()) {
    entries_.erase(entry);
  }
}

std::optional<wire::Placement> PlacementDirectory::find_placement(CreatorId creator, StreamId id) const {
  const auto entry = entries_.find({creator, id});
  wire::Placement placement;
  if (entry == entries_.end() || !placement.ParseFromString(entry->second.placement)) {
    return std::nullopt;
  }
  bool has_live_relay = false;
  for (const wire::RelayEndpoint* endpoint : {&placement.primary(), &placement.standby()}) {
    const RelayMember* relay = membership_.find_relay(endpoint->address());
    if (relay == nullptr || !relay->is_live) {
      continue;
    }
    if (std::ranges::count(entry->second.relays, relay) == 0) {
      return std::nullopt;
    }
    has_live_relay = true;
  }
  return has_live_relay ? std::optional(std::move(placement)) : std::nullopt;
}

bool PlacementDirectory::has_newer_stream(CreatorId creator, StreamId id) const {
  const auto next = entries_.upper_bound({creator, id});
  return next != entries_.end() && next->first.first == creator;
}

}  // namespace privacy_relay::controller
