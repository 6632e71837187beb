#include "relay/audit/name_holders.h"

#include <algorithm>

namespace privacy_relay::audit {
namespace {

constexpr int kMaxHolderCount = 128;
constexpr int kMaxOverlapCount = 32;

// Holders without a disk_id do not conflict with each other, because they may be the event loops of one
// relay. A log of their name has a holder of its own.
void append_overlaps_of(RelayAddress& relay, int index) {
  const NameHolder& holder = relay.holders(index);
  for (int other_index = index + 1; other_index < relay.holders_size(); ++other_index) {
    const NameHolder& other = relay.holders(other_index);
    const std::uint64_t first_time =
        std::max(holder.first_unix_nanoseconds(), other.first_unix_nanoseconds());
    const std::uint64_t last_time = std::min(holder.last_unix_nanoseconds(), other.last_unix_nanoseconds());
    if (holder.disk_id() != other.disk_id() && first_time < last_time) {
      Interval& overlap = *relay.add_overlaps();
      overlap.set_first_unix_nanoseconds(first_time);
      overlap.set_last_unix_nanoseconds(last_time);
    }
  }
}

// Overlaps are merged instead of dropped, because a forgotten one would confirm its period.
void remove_oldest_holder(RelayAddress& relay) {
  append_overlaps_of(relay, 0);
  relay.mutable_holders()->DeleteSubrange(0, 1);
  auto& overlaps = *relay.mutable_overlaps();
  while (overlaps.size() > kMaxOverlapCount) {
    overlaps[1].set_first_unix_nanoseconds(
        std::min(overlaps[0].first_unix_nanoseconds(), overlaps[1].first_unix_nanoseconds()));
    overlaps[1].set_last_unix_nanoseconds(
        std::max(overlaps[0].last_unix_nanoseconds(), overlaps[1].last_unix_nanoseconds()));
    overlaps.DeleteSubrange(0, 1);
  }
}

}  // namespace

bool record_holder(RelayAddress& relay, NameHolder contact) {
  auto& holders = *relay.mutable_holders();
  bool has_changed = false;
  if (contact.disk_id() != 0) {
    // An upgrade keeps the lease identity, and so reveals the disk of the earlier release.
    for (NameHolder& holder : holders) {
      if (holder.disk_id() == 0 && !contact.lease_identity().empty() &&
          holder.lease_identity() == contact.lease_identity()) {
        holder.set_disk_id(contact.disk_id());
        holder.clear_lease_identity();
        has_changed = true;
      }
    }
    contact.clear_lease_identity();
  }
  // While only one disk uses the name, one holder spans its restarts.
  for (auto holder = holders.rbegin(); holder != holders.rend(); ++holder) {
    if (holder->disk_id() == contact.disk_id() && holder->lease_identity() == contact.lease_identity() &&
        (!holder->is_closed() || holder == holders.rbegin())) {
      has_changed = has_changed || holder->is_closed() ||
                    contact.first_unix_nanoseconds() < holder->first_unix_nanoseconds();
      holder->set_is_closed(false);
      holder->set_first_unix_nanoseconds(
          std::min(holder->first_unix_nanoseconds(), contact.first_unix_nanoseconds()));
      holder->set_last_unix_nanoseconds(
          std::max(holder->last_unix_nanoseconds(), contact.last_unix_nanoseconds()));
      return has_changed;
    }
  }
  holders.Add(std::move(contact));
  if (holders.size() > kMaxHolderCount) {
    remove_oldest_holder(relay);
  }
  return true;
}

void stop_holder(RelayAddress& relay, std::uint64_t disk_id, std::uint64_t stop_time) {
  for (NameHolder& holder : *relay.mutable_holders()) {
    if (holder.disk_id() == disk_id && disk_id != 0 && !holder.is_closed()) {
      holder.set_is_closed(true);
      holder.set_last_unix_nanoseconds(stop_time);
    }
  }
}

bool close_expired_holders(RelayAddress& relay, std::uint64_t now) {
  bool has_changed = false;
  for (NameHolder& holder : *relay.mutable_holders()) {
    if (!holder.is_closed() && holder.last_unix_nanoseconds() < now) {
      holder.set_is_closed(true);
      has_changed = true;
    }
  }
  return has_changed;
}

void append_overlaps(RelayAddress& relay) {
  for (int index = 0; index < relay.holders_size(); ++index) {
    append_overlaps_of(relay, index);
  }
}

}  // namespace privacy_relay::audit
