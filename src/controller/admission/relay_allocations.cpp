#include "controller/admission/relay_allocations.h"

#include <fmt/format.h>

#include <tuple>

#include "protocol/pool_parameters.h"

namespace privacy_relay::controller {
namespace {

// Absorbs rounding in the sums of rates.
constexpr double kMaxUtilization = 1 + 1e-9;

// Consecutive placements choose among the same few relays, so that the messages of a burst share system calls
// on every controller. Two random choices for each would spread a batch over all relays, and balance less
// evenly.
constexpr std::size_t kSampleSize = 16;
// A sample is replaced after this many selections, or once they have added this utilization to each relay.
constexpr double kMaxSampleSelectionCount = 128;
constexpr double kMaxSampleUtilization = 0.01;

// Identifies the largest failure that takes `primary` and leaves `standby`.
std::uint32_t get_failure_index(const RelayAllocation& primary, const RelayAllocation& standby) {
  return primary.domain_index != standby.domain_index ? primary.domain_index : primary.node_index;
}

bool has_primary_capacity(const RelayAllocation& relay, const StreamLoad& load) {
  if (relay.node->load.is_saturated()) {
    return false;
  }
  const StreamLoad total = relay.primary_load + load;
  if (relay.get_utilization(total + relay.standby_load) <= kMaxUtilization) {
    return true;
  }
  return relay.get_utilization(total) <= kMaxUtilization &&
         std::all_of(relay.takeover_loads.begin(), relay.takeover_loads.end(), [&](const auto& entry) {
           return relay.get_utilization(total + entry.second) <= kMaxUtilization;
         });
}

bool has_standby_capacity(const RelayAllocation& primary, const RelayAllocation& standby,
                          const StreamLoad& load) {
  StreamLoad total = standby.primary_load + load;
  if (const auto entry = standby.takeover_loads.find(get_failure_index(primary, standby));
      entry != standby.takeover_loads.end()) {
    total += entry->second;
  }
  return standby.get_utilization(total) <= kMaxUtilization;
}

void account_standby(RelayAllocation& primary, RelayAllocation& standby, const StreamLoad& load) {
  standby.standby_load += load;
  const std::uint32_t failure_index = get_failure_index(primary, standby);
  if ((standby.takeover_loads[failure_index] += load).stream_count == 0) {
    standby.takeover_loads.erase(failure_index);
  }
  if ((primary.standby_counts[standby.index] += load.stream_count) == 0) {
    primary.standby_counts.erase(standby.index);
  }
}

// What speaks against a relay, the most important first, and then what decides among equally suitable ones.
struct Rank {
  std::array<bool, 6> drawbacks{};
  std::int64_t standby_count = 0;
  double utilization = 0;
  std::string_view address;

  auto operator<=>(const Rank&) const = default;
};

struct Selection {
  RelayAllocation* relay = nullptr;
  Rank rank;

  [[nodiscard]] bool is_suitable() const { return relay != nullptr && rank.drawbacks == Rank{}.drawbacks; }
};

// Returns the relay with the lowest rank among those for which `get_rank` returns one.
Selection select_best(const std::vector<RelayAllocation*>& relays, const auto& get_rank) {
  Selection best;
  for (RelayAllocation* relay : relays) {
    const std::optional<Rank> rank = relay->is_available() ? get_rank(*relay) : std::nullopt;
    if (rank && (best.relay == nullptr || *rank < best.rank)) {
      best = {relay, *rank};
    }
  }
  return best;
}

}  // namespace

double RelayAllocation::get_utilization(const StreamLoad& load) const {
  // The relay recognizes the faces of a picture, but not those of a thumbnail. See
  // journal/gateway-capacity.md.
  constexpr double kThumbnailSaving = 2.0 / 3;
  const double measured = node->load.frames_per_second_limit();
  return std::max({(load.frames_per_second - kThumbnailSaving * load.thumbnails_per_second) /
                       node->hello.max_frames_per_second(),
                   measured > 0 ? load.frames_per_second / measured : 0,
                   load.bytes_per_second / node->hello.max_bytes_per_second()});
}

// Each connects to both relays. Further viewers count as they are reported, so a margin covers the clients
// that have not connected yet.
std::int64_t RelayAllocation::count_connection_room() const {
  constexpr std::int64_t kConnectionsPerStream = 2;
  constexpr std::int64_t kMarginDivisor = 16;
  const std::int64_t limit = node->load.max_client_connection_count();
  const std::int64_t used_count =
      std::max<std::int64_t>(kConnectionsPerStream * (primary_load + standby_load).stream_count,
                             node->load.client_connection_count());
  return limit == 0
             ? INT32_MAX
             : std::max<std::int64_t>(limit - limit / kMarginDivisor - used_count, 0) / kConnectionsPerStream;
}

ViewerLoad RelayAllocation::get_viewer_load(StreamId stream) const {
  if (node == nullptr) {
    return {};
  }
  const auto& entries = node->load.stream_egress();
  const auto entry = std::partition_point(entries.begin(), entries.end(), [&](const auto& other) {
    return StreamId{other.stream_id()} < stream;
  });
  return entry != entries.end() && StreamId{entry->stream_id()} == stream
             ? ViewerLoad{entry->rates().bytes_per_second(), entry->rates().messages_per_second()}
             : ViewerLoad{};
}

bool RelayAllocation::has_viewer_room(const ViewerLoad& viewers, double capacity_factor) const {
  const wire::EgressRates& capacity = node->load.egress_capacity();
  const wire::EgressRates& reserved = node->load.reserved_egress();
  return viewers.bytes_per_second == 0 || !node->load.has_egress_capacity() ||
         (reserved.bytes_per_second() + viewers.bytes_per_second <=
              capacity_factor * capacity.bytes_per_second() &&
          reserved.messages_per_second() + viewers.messages_per_second <=
              capacity_factor * capacity.messages_per_second());
}

bool RelayAllocation::can_take_over_viewers(const RelayAllocation& primary, const ViewerLoad& viewers) const {
  if (viewers.bytes_per_second == 0) {
    return true;
  }
  const auto others = primary.standby_viewer_loads.find(index);
  const bool has_others = others != primary.standby_viewer_loads.end();
  return has_viewer_room(has_others ? viewers + others->second : viewers, kResumeHeadroom);
}

RelayAllocation& RelayAllocations::get_allocation(const wire::RelayEndpoint& endpoint) {
  const auto [entry, is_new] = allocations_.try_emplace(endpoint.address());
  RelayAllocation& allocation = entry->second;
  if (is_new) {
    allocation.index = next_index_++;
  }
  // The indexes key other relays' takeover loads, so they must not change while a stream refers to them.
  if (allocation.streams.empty() && allocation.node == nullptr) {
    set_endpoint(allocation, endpoint);
  }
  return allocation;
}

void RelayAllocations::account_stream(StreamId stream, RelayPair pair, const StreamLoad& load) {
  for (RelayAllocation* relay : {pair.primary, pair.standby}) {
    if (relay != nullptr && load.stream_count > 0) {
      relay->streams.insert(stream);
    } else if (relay != nullptr) {
      relay->streams.erase(stream);
    }
  }
  if (pair.primary == nullptr) {
    return;
  }
  pair.primary->primary_load += load;
  if (pair.standby != nullptr) {
    account_standby(*pair.primary, *pair.standby, load);
  }
}

void RelayAllocations::account_candidate(StreamId stream, RelayAllocation& primary,
                                         RelayAllocation& candidate, const StreamLoad& load) {
  if (load.stream_count > 0) {
    candidate.candidate_streams.insert(stream);
  } else {
    candidate.candidate_streams.erase(stream);
  }
  account_standby(primary, candidate, load);
}

void RelayAllocations::erase_unused_allocations() {
  std::erase_if(allocations_, [](const auto& entry) {
    return entry.second.node == nullptr && entry.second.streams.empty();
  });
  is_index_valid_ = false;
}

RelayAllocations::PoolIndex& RelayAllocations::index_relays(const std::string& worker_pool) {
  if (!std::exchange(is_index_valid_, true)) {
    pool_indexes_.clear();
    for (auto& [address, relay] : allocations_) {
      PoolIndex& pool = pool_indexes_[relay.endpoint.worker_pool()];
      pool.relays.push_back(&relay);
      pool.relays_by_zone[relay.endpoint.zone()].push_back(&relay);
    }
  }
  PoolIndex& pool = pool_indexes_[worker_pool];
  if (pool.sample_usage >= 1) {
    pool.sample_usage = 0;
    pool.sample = draw_sample(pool.relays);
  }
  return pool;
}

// Each member is the less loaded of two random relays, so that one that has just joined soon gets its share.
RelayAllocations::RelayList RelayAllocations::draw_sample(RelayList& relays) {
  if (relays.size() <= kSampleSize) {
    return relays;
  }
  for (std::size_t index = 0; index < kSampleSize; ++index) {
    const auto draw_relay = [&]() -> RelayAllocation*& {
      return relays[index + random_() % (relays.size() - index)];
    };
    RelayAllocation*& first = draw_relay();
    RelayAllocation*& second = draw_relay();
    const bool is_first_better =
        first->primary_load.frames_per_second <= second->primary_load.frames_per_second;
    std::swap(relays[index], is_first_better ? first : second);
  }
  return {relays.begin(), relays.begin() + kSampleSize};
}

void RelayAllocations::PoolIndex::charge_sample(const RelayAllocation* selected, const StreamLoad& load) {
  // Each placement selects twice.
  sample_usage += selected == nullptr
                      ? 1
                      : std::max(1 / kMaxSampleSelectionCount,
                                 selected->get_utilization(load) / (2 * kSampleSize * kMaxSampleUtilization));
}

RelayPair RelayAllocations::select_pair(const StreamLoad& load, const std::string& worker_pool,
                                        const std::string& zone) {
  PoolIndex& pool = index_relays(worker_pool);
  const auto zone_entry = zone.empty() ? pool.relays_by_zone.end() : pool.relays_by_zone.find(zone);
  const bool has_zone = zone_entry != pool.relays_by_zone.end();
  const auto get_rank = [&](const RelayAllocation& relay) {
    return std::optional(Rank{
        {!relay.can_load_faces(), !has_primary_capacity(relay, load) || relay.count_connection_room() == 0,
         has_zone && relay.endpoint.zone() != zone, relay.lacks_workers(), !relay.has_idle_time()},
        0,
        relay.get_utilization(relay.primary_load + load),
        relay.endpoint.address()});
  };
  Selection primary = select_best(has_zone ? draw_sample(zone_entry->second) : pool.sample, get_rank);
  pool.charge_sample(primary.is_suitable() ? primary.relay : nullptr, load);
  if (!primary.is_suitable()) {
    primary = select_best(pool.relays, get_rank);
  }
  return {primary.relay,
          primary.relay == nullptr ? nullptr : select_standby(*primary.relay, load, worker_pool)};
}

RelayAllocation* RelayAllocations::select_standby(const RelayAllocation& primary, const StreamLoad& load,
                                                  const std::string& worker_pool, const ViewerLoad& viewers,
                                                  const std::vector<std::uint32_t>& unusable_indexes) {
  PoolIndex& pool = index_relays(worker_pool);
  const auto get_rank = [&](const RelayAllocation& relay) -> std::optional<Rank> {
    if (relay.node_index == primary.node_index) {
      return std::nullopt;
    }
    const auto count = primary.standby_counts.find(relay.index);
    return Rank{{std::ranges::count(unusable_indexes, relay.index) > 0, !relay.can_load_faces(),
                 !has_standby_capacity(primary, relay, load) || relay.count_connection_room() == 0,
                 relay.ejection.is_gray(), !relay.can_take_over_viewers(primary, viewers),
                 relay.domain_index == primary.domain_index},
                count == primary.standby_counts.end() ? 0 : count->second,
                relay.get_utilization(relay.primary_load + relay.standby_load),
                relay.endpoint.address()};
  };
  const Selection standby = select_best(pool.sample, get_rank);
  pool.charge_sample(standby.is_suitable() ? standby.relay : nullptr, load);
  return standby.is_suitable() ? standby.relay : select_best(pool.relays, get_rank).relay;
}

bool RelayAllocations::has_capacity(RelayPair pair, const StreamLoad& load) {
  return has_primary_capacity(*pair.primary, load) &&
         (pair.standby == nullptr || has_standby_capacity(*pair.primary, *pair.standby, load));
}

std::optional<std::string> RelayAllocations::find_connection_shortage(RelayPair pair) {
  for (const RelayAllocation* relay : {pair.primary, pair.standby}) {
    if (relay != nullptr && relay->count_connection_room() == 0) {
      return fmt::format(
          "relay {} accepts only {} client connections, which depends on its descriptor limit "
          "(RLIMIT_NOFILE); "
          "raise that limit or add relays",
          relay->endpoint.node_name(), relay->node->load.max_client_connection_count());
    }
  }
  return std::nullopt;
}

StreamRoom RelayAllocations::estimate_room(const StreamLoad& load, const std::string& worker_pool) const {
  StreamRoom room{0, "relay_count"};
  absl::btree_set<std::uint32_t> domains;
  absl::btree_set<std::uint32_t> nodes;
  std::int64_t connection_room = 0;
  for (const auto& [address, relay] : allocations_) {
    if (!relay.is_available() || !relay.can_load_faces() || relay.endpoint.worker_pool() != worker_pool) {
      continue;
    }
    double utilization = relay.get_utilization(relay.primary_load);
    for (const auto& [failure_index, takeover_load] : relay.takeover_loads) {
      utilization = std::max(utilization, relay.get_utilization(relay.primary_load + takeover_load));
    }
    room.stream_count += std::max(kMaxUtilization - utilization, 0.0) / relay.get_utilization(load);
    const bool do_frames_bind =
        relay.get_utilization({load.frames_per_second, 0, 1, load.thumbnails_per_second}) ==
        relay.get_utilization(load);
    room.binding_limit = do_frames_bind ? "relay_frames" : "relay_bytes";
    connection_room += relay.count_connection_room();
    domains.insert(relay.domain_index);
    nodes.insert(relay.node_index);
  }
  // The other relays keep room for the share of any one failure domain, or process if there is one domain.
  const auto failure_count = static_cast<double>(domains.size() > 1 ? domains.size() : nodes.size());
  room.stream_count *= failure_count > 1 ? 1 - 1 / failure_count : 1;
  connection_room /= nodes.size() > 1 ? 2 : 1;  // A primary and a standby.
  return static_cast<double>(connection_room) < room.stream_count
             ? StreamRoom{static_cast<double>(connection_room), "relay_connections"}
             : room;
}

void RelayAllocations::set_endpoint(RelayAllocation& allocation, const wire::RelayEndpoint& endpoint) {
  const auto intern_name = [this](const std::string& name) {
    return name_indexes_.try_emplace(name, static_cast<std::uint32_t>(name_indexes_.size())).first->second;
  };
  is_index_valid_ = false;
  allocation.endpoint = endpoint;
  allocation.node_index = intern_name("node " + endpoint.node_name());
  allocation.domain_index = intern_name("domain " + endpoint.failure_domain());
}

}  // namespace privacy_relay::controller
