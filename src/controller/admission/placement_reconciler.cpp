#include "controller/admission/placement_reconciler.h"

#include <tuple>
#include <utility>

#include "protocol/zone.h"

namespace privacy_relay::controller {
namespace {

// Per call of repair_streams(). It keeps the loss of a failure domain from delaying other messages.
constexpr std::size_t kMaxRepairCount = 125;
// As long as a relay waits for an absent publisher.
constexpr Duration kOrphanTimeout = 10s;
constexpr Duration kOrphanReservationDuration = StreamLifetimes::kMaxOutageDuration;

bool is_available(const RelayAllocation* relay) {
  return relay != nullptr && relay->is_available();
}

bool is_live(const RelayAllocation* relay) {
  return relay != nullptr && relay->node != nullptr && relay->node->is_live;
}

bool has_left_pool(const RelayAllocation* relay, const AdmittedStream& stream) {
  return relay != nullptr && !may_carry_stream(relay->endpoint.worker_pool(), stream.get_worker_pool());
}

bool can_start_stream(const RelayAllocation& relay) {
  return relay.is_available() && relay.can_load_faces();
}

// A relay that still reports may be unavailable only because a majority of the controllers is or was down.
bool can_replace(const RelayAllocation* relay, const RelayAllocation* replacement) {
  return replacement != nullptr && (replacement->is_stable() || !is_live(relay));
}

bool is_face_overdue(const AdmittedStream& stream, const RelayAllocation* standby) {
  return standby != nullptr && standby == stream.relays.standby && !stream.on_standby.has_face &&
         stream.on_standby.faceless_check_count > 1;
}

bool has_viewer_room(const AdmittedStream& stream, const RelayAllocation& standby) {
  return stream.viewer_standby_index == standby.index ||
         standby.can_take_over_viewers(*stream.relays.primary, stream.get_viewer_load());
}

// Counts the stream's viewers toward the takeover by `standby`, if they fit.
void reserve_viewer_room(AdmittedStream& stream, const RelayAllocation& standby) {
  if (stream.viewer_standby_index != standby.index && has_viewer_room(stream, standby)) {
    stream.viewer_standby_index = standby.index;
    ViewerLoad& total = stream.relays.primary->standby_viewer_loads[standby.index];
    total = total + stream.get_viewer_load();
  }
}

// Whether a standby is available, is usable for the publisher, gets the face, has room for the viewers, and
// is in another failure domain than the primary.
using StandbyQuality = std::tuple<bool, bool, bool, bool, bool>;
constexpr StandbyQuality kBestQuality{true, true, true, true, true};

StandbyQuality get_standby_quality(const AdmittedStream& stream, const RelayAllocation* standby) {
  if (!is_available(standby)) {
    return {};
  }
  // Hedges cover one gray relay until it is ejected, but not two.
  const bool are_both_gray = standby->ejection.is_gray() && stream.relays.primary->ejection.is_gray();
  return {true, stream.can_use_relay(*standby) && !are_both_gray, !is_face_overdue(stream, standby),
          has_viewer_room(stream, *standby), standby->domain_index != stream.relays.primary->domain_index};
}

// The publisher of an unavailable primary may be moving to the standby now.
bool should_keep_standby(const AdmittedStream& stream) {
  return get_standby_quality(stream, stream.relays.standby) == kBestQuality ||
         (is_available(stream.relays.standby) && stream.can_use_relay(*stream.relays.standby) &&
          !is_face_overdue(stream, stream.relays.standby) && !is_available(stream.relays.primary));
}

// True if `relay`, which is outside the placement, has a face that neither relay in it has or can get.
bool is_only_face_holder(const RelayAllocation& relay, const AdmittedStream& stream,
                         const wire::StreamStatus& status) {
  const RelayPair& pair = stream.relays;
  const auto cannot_get_face = [](const RelayAllocation* other,
                                  const AdmittedStream::Installation& installation) {
    return is_live(other) && installation.confirmed_generation != 0 && !installation.has_face &&
           !other->can_load_faces();
  };
  return !status.lacks_face() && status.state() != wire::STREAM_ENDED &&
         relay.node_index != pair.primary->node_index && cannot_get_face(pair.primary, stream.on_primary) &&
         (!is_live(pair.standby) || cannot_get_face(pair.standby, stream.on_standby));
}

bool is_valid(const wire::Assignment& assignment) {
  const wire::Placement& placement = assignment.placement();
  return !placement.primary().address().empty() &&
         placement.primary().address() != placement.standby().address() &&
         std::isfinite(assignment.frames_per_second()) && assignment.frames_per_second() >= 0 &&
         std::isfinite(assignment.bytes_per_second()) && assignment.bytes_per_second() >= 0;
}

}  // namespace

PlacementReconciler::PlacementReconciler(Runtime& runtime, std::uint64_t term, AdmittedStreams& table,
                                         RelayAllocations& allocations, StreamInstaller& installer,
                                         StreamLifetimes& lifetimes,
                                         const registry::LeaseHolders& lease_holders, const Metrics& metrics)
    : runtime_(runtime),
      term_(term),
      table_(table),
      allocations_(allocations),
      installer_(installer),
      lifetimes_(lifetimes),
      lease_holders_(lease_holders),
      failover_counter_(metrics.add_counter("failovers_total", "Streams that moved to their standby.")),
      standby_replacement_counter_(
          metrics.add_counter("standby_replacements_total", "Standbys that the leader replaced.")),
      orphan_counter_(metrics.add_counter(
          "orphaned_streams_total", "Streams ended because both the primary and the publisher were gone.")) {}

void PlacementReconciler::handle_inventory(RelayAllocation& relay, const wire::RelayInventory& inventory) {
  relay.has_inventory = true;
  orphaned_loads_.erase(relay.endpoint.address());
  // The relay may have restarted. Whatever it does not list is sent again.
  for (const StreamId id : relay.streams) {
    *table_.find_stream(id)->find_installation(relay) = {};
    repair_queue_.insert(id);
  }
  for (const wire::StreamStatus& status : inventory.streams()) {
    AdmittedStream* stream = table_.find_stream(StreamId{status.assignment().placement().stream_id()});
    if (stream == nullptr) {
      stream = adopt_stream(relay, status);
    }
    if (stream != nullptr) {
      repair_queue_.insert(stream->get_id());
      handle_stream_status(relay, *stream, status);
    }
  }
  for (const StreamId id : relay.streams) {
    AdmittedStream& stream = *table_.find_stream(id);
    if (stream.is_disclosed && stream.relays.primary == &relay &&
        stream.on_primary.confirmed_generation == 0) {
      stream.assignment.set_may_be_opened(true);  // The primary has lost its state.
      stream.on_standby.sent_generation = 0;
    }
  }
}

void PlacementReconciler::handle_status(RelayAllocation& relay, const wire::StreamStatus& status) {
  AdmittedStream* stream = table_.find_stream(StreamId{status.assignment().placement().stream_id()});
  // A primary may report a stream abandoned whose publisher has moved to a standby that was out of reach.
  // Any other status of an unknown stream has crossed its release.
  if (stream == nullptr && status.state() == wire::STREAM_ACTIVE) {
    stream = adopt_stream(relay, status);
  }
  if (stream != nullptr) {
    handle_stream_status(relay, *stream, status);
  }
}

void PlacementReconciler::handle_stream_status(RelayAllocation& relay, AdmittedStream& stream,
                                               const wire::StreamStatus& status) {
  const CreatorId creator = stream.get_creator();
  const bool was_recorded = stream.is_recorded;
  apply_status(relay, stream, status);
  if (!was_recorded) {
    lifetimes_.reconcile_creator(creator);
  }
}

void PlacementReconciler::handle_connection(const RelayMember& node) {
  RelayAllocation& relay = allocations_.get_allocation(node.hello.endpoint());
  withdraw_candidates(relay);
  // The relay may have restarted with another name or failure domain, which key the takeover loads.
  const absl::btree_set<StreamId> streams = relay.streams;
  for (const StreamId id : streams) {
    const AdmittedStream& stream = *table_.find_stream(id);
    RelayAllocations::account_stream(id, stream.relays, -stream.get_load());
  }
  allocations_.get_allocation(node.hello.endpoint()).node = &node;
  for (const StreamId id : streams) {
    const AdmittedStream& stream = *table_.find_stream(id);
    RelayAllocations::account_stream(id, stream.relays, stream.get_load());
  }
}

void PlacementReconciler::handle_disconnection(RelayAllocation& relay) {
  relay.node = nullptr;
  relay.has_inventory = false;
  withdraw_candidates(relay);
  orphaned_loads_[relay.endpoint.address()].expiry = runtime_.now() + kOrphanReservationDuration;
  repair_queue_.insert(relay.streams.begin(), relay.streams.end());
}

void PlacementReconciler::withdraw_candidates(const RelayAllocation& relay) {
  for (const absl::btree_set<StreamId>& ids : {relay.candidate_streams, relay.streams}) {
    for (const StreamId id : ids) {
      AdmittedStream& stream = *table_.find_stream(id);
      if (stream.candidate != nullptr && (stream.candidate == &relay || stream.relays.primary == &relay)) {
        installer_.withdraw_candidate(stream);
        repair_queue_.insert(id);
      }
    }
  }
}

void PlacementReconciler::check_standbys() {
  for (auto& [address, relay] : allocations_.get_all()) {
    relay.standby_viewer_loads.clear();
  }
  for (auto& [id, stream] : table_.get_mutable_streams()) {
    stream.viewer_standby_index.reset();
    const RelayAllocation* standby = stream.relays.standby;
    const RelayAllocation* next_standby = stream.candidate != nullptr ? stream.candidate : standby;
    if (is_available(next_standby)) {
      reserve_viewer_room(stream, *next_standby);
    }
    if (!is_available(standby) || stream.is_deferred || stream.is_withheld) {
      continue;
    }
    stream.on_standby.faceless_check_count += stream.on_standby.has_face ? 0 : 1;
    if (stream.candidate == nullptr &&
        (is_face_overdue(stream, standby) || !has_viewer_room(stream, *standby))) {
      repair_queue_.insert(id);
    }
  }
}

void PlacementReconciler::repair_streams() {
  detect_availability_changes();
  for (std::size_t count = 0; count < kMaxRepairCount && !repair_queue_.empty(); ++count) {
    AdmittedStream* stream = table_.find_stream(repair_queue_.extract(repair_queue_.begin()).value());
    if (stream == nullptr) {
      continue;
    }
    if (has_left_pool(stream->relays.primary, *stream)) {
      lifetimes_.release_stream(*stream);  // The publisher's ticket readmits it.
      continue;
    }
    if (has_left_pool(stream->relays.standby, *stream)) {
      installer_.place_stream(*stream, {stream->relays.primary});
    }
    repair_stream(*stream);
  }
}

void PlacementReconciler::expire_orphans() {
  std::erase_if(orphaned_loads_, [this](const auto& entry) { return entry.second.expiry < runtime_.now(); });
  for (auto entry = orphaned_since_.begin(); entry != orphaned_since_.end();) {
    AdmittedStream* stream = table_.find_stream(entry->first);
    const bool is_orphan = stream != nullptr && stream->relays.primary->node == nullptr;
    if (is_orphan && (runtime_.now() - entry->second < kOrphanTimeout ||
                      lease_holders_.may_hold_lease(stream->relays.primary->endpoint.address()))) {
      ++entry;
      continue;
    }
    if (is_orphan) {
      orphan_counter_.Increment();
      // The wait for the lease counts toward the reservation.
      const OrphanedLoad initial_load{.expiry = entry->second + kOrphanReservationDuration};
      OrphanedLoad& load =
          orphaned_loads_.try_emplace(stream->relays.primary->endpoint.address(), initial_load).first->second;
      load.frames_per_second += stream->assignment.frames_per_second();
      load.worker_pool = stream->get_worker_pool();
      lifetimes_.release_stream(*stream);
    }
    entry = orphaned_since_.erase(entry);
  }
}

double PlacementReconciler::get_orphaned_frames_per_second(const std::string& worker_pool) const {
  double total = 0;
  for (const auto& [address, load] : orphaned_loads_) {
    total += load.worker_pool == worker_pool ? load.frames_per_second : 0;
  }
  return total;
}

void PlacementReconciler::release_successor(CreatorId creator) {
  if (AdmittedStream* successor = table_.get_creator_streams(creator).successor) {
    lifetimes_.release_stream(*successor);
  }
}

void PlacementReconciler::release_duplicate_grant(const AdmittedStream& opened) {
  if (AdmittedStream* duplicate =
          table_.get_creator_streams(opened.get_creator()).find_stream([&](const AdmittedStream& stream) {
            return &stream != &opened && stream.is_grant_of(opened.assignment.request_id()) &&
                   stream.epoch == 0;
          })) {
    lifetimes_.release_stream(*duplicate);
  }
}

bool PlacementReconciler::has_room_to_resume(const RelayAllocation& relay, const StreamLoad& load) const {
  if (relay.get_utilization(relay.primary_load + relay.standby_load + load) <= 1) {
    return true;
  }
  StreamLoad total = load;
  for (const absl::btree_set<StreamId>* ids : {&relay.streams, &relay.candidate_streams}) {
    for (const StreamId id : *ids) {
      const AdmittedStream& stream = *table_.find_stream(id);
      if (stream.relays.primary == &relay || !is_live(stream.relays.primary)) {
        total += stream.get_load();
      }
    }
  }
  return total.stream_count == 1 || relay.get_utilization(total) <= 1;
}

void PlacementReconciler::resume_stream(AdmittedStream& stream) {
  orphaned_since_[stream.get_id()] = runtime_.now();
  if (is_available(stream.relays.primary) || is_available(stream.relays.standby)) {
    // The repeated assignment restarts the primary's timeout for an absent publisher, and creates the
    // stream on a relay that lacks it.
    stream.on_primary.sent_generation = 0;
    stream.on_standby.sent_generation = 0;
    repair_stream(stream);
  } else if (is_live(stream.relays.primary)) {
    repair_stream(stream);  // The primary may be draining, and serves until a standby has the face.
  } else if (RelayPair pair = allocations_.select_pair(stream.get_load(), stream.get_worker_pool(),
                                                       stream.assignment.zone());
             pair.primary != nullptr && has_room_to_resume(*pair.primary, stream.get_load())) {
    // The new primary may not get the face, so a relay that has it and may recover stays until a candidate
    // does.
    for (RelayAllocation* relay : {stream.relays.primary, stream.relays.standby}) {
      if (relay != nullptr && relay->node != nullptr && relay->node_index != pair.primary->node_index) {
        pair.standby = relay;
      }
    }
    installer_.place_stream(stream, pair);
    repair_stream(stream);
  }
}

void PlacementReconciler::apply_status(RelayAllocation& relay, AdmittedStream& stream,
                                       const wire::StreamStatus& status) {
  const std::uint64_t generation = status.assignment().placement().generation();
  if (generation > stream.get_generation() && is_valid(status.assignment()) &&
      CreatorId{status.assignment().placement().creator_id()} == stream.get_creator()) {
    adopt_placement(stream, status.assignment().placement());
  }
  if (status.epoch() > 0) {
    stream.was_opened = true;
    release_duplicate_grant(stream);
  }
  if (&relay == stream.candidate) {
    if (status.state() == wire::STREAM_ENDED) {
      installer_.withdraw_candidate(stream);
    } else if (!relay.is_available()) {
      installer_.withdraw_candidate(stream);  // It would not repeat this status.
      repair_queue_.insert(stream.get_id());
    } else if (!status.lacks_face()) {
      replace_standby(stream, relay);
    }
    return;
  }
  AdmittedStream::Installation* installation = stream.find_installation(relay);
  if (installation == nullptr && is_only_face_holder(relay, stream, status)) {
    replace_standby(stream, relay);
    return;
  }
  if (installation == nullptr) {
    // Even if it is active: a resumed relay may not know yet that the publisher has left.
    installer_.send_release(relay, stream.assignment.placement(), wire::RELEASE_MOVED);
    return;
  }
  if (&relay == stream.relays.primary && generation == stream.get_generation()) {
    stream.replaced_standby_address.clear();
  }
  installation->confirmed_generation = generation;
  installation->has_face = !status.lacks_face();
  installation->sent_generation = std::max(installation->sent_generation, generation);

  if (status.state() == wire::STREAM_ENDED) {
    const bool is_current = status.epoch() >= stream.epoch || generation == stream.get_generation();
    const bool is_authoritative = &relay == stream.relays.primary || !is_available(stream.relays.primary) ||
                                  status.epoch() > stream.epoch;
    if (is_current && is_authoritative) {
      lifetimes_.release_stream(stream);
      return;
    }
    if (status.is_abandoned() && generation == stream.get_generation()) {
      // The stream continues. A new generation makes the standby reserve it again.
      installer_.place_stream(stream, stream.relays);
    }
  } else if (status.state() == wire::STREAM_ACTIVE &&
             (status.epoch() > stream.epoch ||
              (status.epoch() == stream.epoch && relay.index == stream.epoch_relay_index))) {
    stream.epoch = status.epoch();
    stream.epoch_relay_index = relay.index;
    stream.is_hedging = status.is_hedging();
    if (&relay == stream.relays.standby) {
      // The previous primary has the face and the worker connections, so it is the best standby if it works.
      failover_counter_.Increment();
      stream.assignment.set_epoch(std::max(stream.assignment.epoch(), status.epoch()));
      installer_.place_stream(stream, {&relay, stream.relays.primary});
      repair_queue_.insert(stream.get_id());
    }
  } else if (status.state() == wire::STREAM_ACTIVE && &relay == stream.relays.standby &&
             stream.assignment.epoch() < stream.epoch) {
    // Both relays have a publisher, and admission counts one. The primary's epoch makes the standby evict
    // its.
    stream.assignment.set_epoch(stream.epoch);
    installer_.place_stream(stream, stream.relays);
  }
  installer_.notify_if_installed(stream);
}

AdmittedStream* PlacementReconciler::adopt_stream(RelayAllocation& relay, const wire::StreamStatus& status) {
  const wire::Placement& placement = status.assignment().placement();
  const StreamId id{placement.stream_id()};
  const CreatorId creator{placement.creator_id()};
  ReleasedPlacements& released_placements = lifetimes_.get_released_placements();
  if (status.state() == wire::STREAM_ENDED) {
    released_placements.add_stream(runtime_.now(), placement);
  }
  if (is_canary_id(creator) || lifetimes_.release_if_closed(relay, status)) {
    return nullptr;
  }
  // This leader has released such a stream, rightly so unless a publisher is still using it. The inventory
  // may have crossed the release, after which the relay would never end the stream.
  const ReleasedPlacements::Entry* released = released_placements.find_entry(id);
  const bool was_released =
      get_admission_term(id) == term_ ||
      (released != nullptr && released->placement.generation() >= placement.generation());
  if (!is_valid(status.assignment()) || status.state() == wire::STREAM_ENDED ||
      (was_released && status.state() != wire::STREAM_ACTIVE)) {
    installer_.send_release(relay, placement, wire::RELEASE_UNUSED);
    return nullptr;
  }
  release_successor(creator);
  AdmittedStream& stream = table_.insert(status.assignment());
  const RelayAllocation& primary = allocations_.get_allocation(placement.primary());
  if (&primary != &relay && primary.has_inventory) {
    stream.assignment.set_may_be_opened(true);  // The primary has lost its state.
  }
  adopted_frames_per_second_ += stream.pool_load.frames_per_second;
  adopt_placement(stream, placement);
  return &stream;
}

void PlacementReconciler::adopt_placement(AdmittedStream& stream, const wire::Placement& placement) {
  installer_.adopt_placement(
      stream, placement,
      {&allocations_.get_allocation(placement.primary()),
       placement.standby().address().empty() ? nullptr : &allocations_.get_allocation(placement.standby())});
  repair_queue_.insert(stream.get_id());
}

void PlacementReconciler::detect_availability_changes() {
  bool has_new_relay = false;
  for (auto& [address, relay] : allocations_.get_all()) {
    const bool was_stable = std::exchange(relay.was_stable, relay.is_stable());
    has_new_relay = has_new_relay || (relay.was_stable && !was_stable);
    const bool was_available = std::exchange(relay.was_available, relay.is_available());
    has_new_relay = has_new_relay || (relay.was_available && !was_available);
    const bool was_gray = std::exchange(relay.was_gray, relay.ejection.is_gray());
    if (relay.was_available != was_available || (relay.was_gray && !was_gray) ||
        (was_stable && !relay.was_stable)) {
      repair_queue_.insert(relay.streams.begin(), relay.streams.end());
      repair_queue_.insert(relay.candidate_streams.begin(), relay.candidate_streams.end());
    }
  }
  if (has_new_relay) {
    for (const auto& [id, stream] : table_.get_streams()) {
      if (!stream.is_disclosed || !should_keep_standby(stream)) {
        repair_queue_.insert(id);
      }
    }
  }
}

void PlacementReconciler::repair_stream(AdmittedStream& stream) {
  if (stream.is_disclosed || can_start_stream(*stream.relays.primary)) {
    // A failed primary stays in the placement: only the publisher can move a stream, and it may be moving to
    // the standby now.
    repair_standby(stream);
  } else if (const RelayPair pair = allocations_.select_pair(stream.get_load(), stream.get_worker_pool(),
                                                             stream.assignment.zone());
             pair.primary != nullptr && can_start_stream(*pair.primary)) {
    installer_.place_stream(stream, pair);
  }
  installer_.send_assignments(stream);
  installer_.notify_if_installed(stream);
  if (stream.relays.primary->node == nullptr) {
    orphaned_since_.try_emplace(stream.get_id(), runtime_.now());
  }
}

void PlacementReconciler::repair_standby(AdmittedStream& stream) {
  if (should_keep_standby(stream)) {
    installer_.withdraw_candidate(stream);
    return;
  }
  if (stream.candidate != nullptr && stream.candidate->is_stable()) {
    return;
  }
  installer_.withdraw_candidate(stream);
  const RelayAllocation* standby = stream.relays.standby;
  std::vector<std::uint32_t> unusable_indexes = stream.unusable_relay_indexes;
  if (is_face_overdue(stream, standby)) {
    unusable_indexes.push_back(standby->index);
  }
  RelayAllocation* best =
      allocations_.select_standby(*stream.relays.primary, stream.get_load(), stream.get_worker_pool(),
                                  stream.get_viewer_load(), unusable_indexes);
  if (!can_replace(standby, best) ||
      get_standby_quality(stream, best) <= get_standby_quality(stream, standby)) {
    return;
  }
  // The publisher of a stream that has lost both relays moves to the new standby at once.
  if (!is_live(stream.relays.primary) && !is_live(standby) && !has_room_to_resume(*best, stream.get_load())) {
    return;
  }
  reserve_viewer_room(stream, *best);
  if (standby == nullptr || !stream.is_disclosed) {
    replace_standby(stream, *best);  // No client can lose a standby by this.
  } else {
    installer_.propose_standby(stream, *best);
  }
}

void PlacementReconciler::replace_standby(AdmittedStream& stream, RelayAllocation& replacement) {
  standby_replacement_counter_.Increment();
  installer_.place_stream(stream, {stream.relays.primary, &replacement});
}

}  // namespace privacy_relay::controller
