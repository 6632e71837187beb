#include "controller/admission/rebalancer.h"

#include <algorithm>

namespace privacy_relay::controller {
namespace {

// The time for a relay to load the face on its workers and for the clients to connect to it, and then for its
// report to include their viewers. It also keeps streams from a relay that fails just after it has returned.
constexpr Duration kWarmUpDuration = 1s;
// Every move is a small risk to its stream, so moderate differences are left to new admissions.
constexpr double kMaxTargetToSourceRatio = 0.7;
constexpr double kMinUtilizationDifference = 0.05;
// For each round. In a large pool, each stream costs its new relay up to six worker handshakes. A much lower
// rate leaves a restarted relay idle until a rolling restart drains the next one
// (journal/rolling-restart.md).
constexpr std::size_t kMaxMoveCountPerRelay = 15;
constexpr std::size_t kMaxMoveCount = 100;
// The streams whose zone is checked in each round.
constexpr std::size_t kMaxScanCount = 4000;

bool has_index(const RelayAllocation* relay, std::uint32_t index) {
  return relay != nullptr && relay->index == index;
}

bool is_in_zone(const AdmittedStream& stream, const RelayAllocation& relay) {
  return !stream.assignment.zone().empty() && stream.assignment.zone() == relay.endpoint.zone();
}

}  // namespace

bool Rebalancer::Candidate::can_accept_move() const {
  return relay->has_idle_time() && relay->is_stable() && !relay->lacks_workers() &&
         !relay->ejection.may_relapse() && move_count < kMaxMoveCountPerRelay;
}

bool Rebalancer::Candidate::has_capacity(const AdmittedStream& stream) const {
  return RelayAllocations::has_capacity({relay}, load + -relay->primary_load + stream.get_load());
}

Rebalancer::Rebalancer(Runtime& runtime, AdmittedStreams& table, RelayAllocations& allocations,
                       StreamInstaller& installer, const Metrics& metrics)
    : runtime_(runtime),
      table_(table),
      allocations_(allocations),
      installer_(installer),
      move_counter_(
          metrics.add_counter("rebalanced_streams_total", "Streams asked to move to an idle relay.")) {}

void Rebalancer::run_round() {
  absl::erase_if(recent_hand_overs_,
                 [this](const auto& entry) { return runtime_.now() - entry.second.time > kWarmUpDuration; });
  // In this order, so that the moves whose hand-over is requested now still count as planned.
  start_moves();
  finish_moves();
}

void Rebalancer::start_moves() {
  LoadChanges planned_changes;
  for (const Move& move : moves_) {
    if (const AdmittedStream* stream = find_moving_stream(move)) {
      planned_changes[stream->relays.primary->index] += -stream->get_load();
      planned_changes[move.target_index] += stream->get_load();
    }
  }
  for (const auto& [address, relay] : allocations_.get_all()) {
    if (relay.is_synchronized() && relay.node->is_live &&
        (relay.ejection.is_ejected()
             ? relay.ejection.is_gray()
             : relay.is_available() && relay.node->load.frames_per_second_limit() > 0)) {
      evacuate_relay(relay, planned_changes);
    }
  }
  ZoneCandidates zones;
  for (auto& [address, relay] : allocations_.get_all()) {
    const StreamLoad load = relay.primary_load + planned_changes[relay.index];
    // A relay that is within a measured limit is in balance, however low the limit is.
    if (relay.is_available() && (relay.node->load.frames_per_second_limit() == 0 ||
                                 load.frames_per_second > relay.node->load.frames_per_second_limit())) {
      zones[relay.endpoint.zone()].push_back({&relay, load});
    }
  }
  const std::size_t max_move_count = moves_.size() + kMaxMoveCount;
  if (zones.size() > zones.count("")) {
    return_streams_to_zones(zones, max_move_count);
  }
  for (auto& [zone, candidates] : zones) {
    balance_zone(candidates, max_move_count);
  }
}

// A standby has the face and the worker connections, so these moves need no warm-up. Streams that lose frames
// now take precedence over the failover reserve.
void Rebalancer::evacuate_relay(const RelayAllocation& relay, LoadChanges& changes) {
  const auto get_utilization = [&changes](const RelayAllocation& target, const StreamLoad& added_load) {
    return target.get_utilization(target.primary_load + changes[target.index] + added_load);
  };
  // A zone's clients may share the uplink of its relay, which a moved stream would cross twice. Only a
  // hedging publisher can measure that, so the others are moved if nearly all of their frames are lost.
  const bool is_useless = relay.ejection.is_ejected() && is_always_late(relay.node->load.canary_delay());
  std::size_t move_count = 0;
  for (auto id = relay.streams.rbegin(); id != relay.streams.rend() && move_count < kMaxMoveCount &&
                                         (relay.ejection.is_ejected() || get_utilization(relay, {}) > 1);
       ++id) {
    AdmittedStream& stream = *table_.find_stream(*id);
    const RelayAllocation* standby = stream.relays.standby;
    if (stream.relays.primary != &relay || stream.epoch == 0) {
      continue;
    }
    if (stream.epoch > stream.rebalanced_epoch) {
      if (standby == nullptr || !standby->is_available() || !standby->has_idle_time() ||
          ((stream.is_hedging || !is_useless) && is_in_zone(stream, relay) &&
           !is_in_zone(stream, *standby)) ||
          get_utilization(*standby, stream.get_load()) > 1 || !try_hand_over(stream)) {
        continue;  // Moving an older stream instead frees as much.
      }
      changes[standby->index] += stream.get_load();
      ++move_count;
    }
    changes[relay.index] += -stream.get_load();
  }
}

void Rebalancer::return_streams_to_zones(ZoneCandidates& zones, std::size_t max_move_count) {
  const auto& streams = table_.get_streams();
  auto entry = streams.upper_bound(last_scanned_stream_);
  for (std::size_t count = 0;
       entry != streams.end() && count < kMaxScanCount && moves_.size() < max_move_count; ++entry, ++count) {
    const auto& [id, stream] = *entry;
    last_scanned_stream_ = id;
    const std::string& zone = stream.assignment.zone();
    const RelayAllocation& source = *stream.relays.primary;
    const bool is_misplaced = is_in_zone(stream, source)
                                  ? source.ejection.is_ejected() && source.ejection.is_gray()
                                  : source.is_available();
    if (zone.empty() || !is_misplaced || stream.epoch <= stream.rebalanced_epoch ||
        stream.candidate != nullptr || !zones.contains(zone)) {
      continue;
    }
    Candidate* best = nullptr;
    for (Candidate& target : zones[zone]) {
      if ((best == nullptr || target.get_utilization() < best->get_utilization()) &&
          target.relay->has_idle_time() && can_serve(*target.relay, stream) && target.has_capacity(stream)) {
        best = &target;
      }
    }
    if (best != nullptr && best->move_count < kMaxMoveCountPerRelay) {
      start_move(*table_.find_stream(id), *best);
    }
  }
  if (entry == streams.end()) {
    last_scanned_stream_ = {};
  }
}

void Rebalancer::balance_zone(std::vector<Candidate>& candidates, std::size_t max_move_count) {
  while (candidates.size() >= 2 && moves_.size() < max_move_count) {
    const auto [target, source] = std::ranges::minmax_element(candidates, {}, &Candidate::get_utilization);
    const double difference = source->get_utilization() - target->get_utilization();
    if (target->get_utilization() > kMaxTargetToSourceRatio * source->get_utilization() ||
        difference < kMinUtilizationDifference) {
      return;
    }
    if (!target->can_accept_move()) {
      candidates.erase(target);
      continue;
    }
    AdmittedStream* stream = select_stream(*source->relay, *target->relay);
    // A stream larger than half of the difference would only reverse the imbalance.
    if (stream == nullptr || 2 * target->relay->get_utilization(stream->get_load()) > difference) {
      candidates.erase(source);
      continue;
    }
    source->load += -stream->get_load();
    start_move(*stream, *target);
  }
}

void Rebalancer::start_move(AdmittedStream& stream, Candidate& target) {
  if (stream.relays.standby != target.relay) {
    installer_.propose_standby(stream, *target.relay);
  }
  moves_.push_back({stream.get_id(), stream.epoch, target.relay->index, runtime_.now()});
  stream.rebalanced_epoch = stream.epoch;
  target.load += stream.get_load();
  ++target.move_count;
}

void Rebalancer::finish_moves() {
  while (!moves_.empty() && runtime_.now() - moves_.front().start_time >= kWarmUpDuration) {
    const Move move = moves_.front();
    moves_.pop_front();
    AdmittedStream* stream = table_.find_stream(move.stream);
    if (stream == nullptr || stream->epoch != move.epoch) {
      continue;
    }
    stream->rebalanced_epoch = 0;
    if (!stream->relays.primary->is_available() && !stream->relays.primary->ejection.is_ejected()) {
      continue;
    }
    if (has_index(stream->relays.standby, move.target_index)) {
      std::ignore = try_hand_over(*stream);
    } else if (has_index(stream->candidate, move.target_index) && stream->relays.standby != nullptr &&
               stream->relays.standby->is_available()) {
      installer_.withdraw_candidate(*stream);
    }
  }
}

bool Rebalancer::can_serve(const RelayAllocation& target, const AdmittedStream& stream) const {
  if (!target.is_available() || target.endpoint.worker_pool() != stream.get_worker_pool() ||
      target.node->load.is_readiness_unstable() || target.lacks_workers() || !stream.can_use_relay(target) ||
      (&target != stream.relays.standby && !target.can_load_faces())) {
    return false;
  }
  ViewerLoad viewers = stream.get_viewer_load();
  if (viewers.bytes_per_second == 0) {
    return true;
  }
  for (auto [entry, end] = recent_hand_overs_.equal_range(target.index); entry != end; ++entry) {
    viewers = viewers + entry->second.viewers;
  }
  return target.has_viewer_room(viewers, 1);
}

bool Rebalancer::try_hand_over(AdmittedStream& stream) {
  if (stream.on_standby.confirmed_generation != stream.get_generation() || !stream.on_standby.has_face ||
      !can_serve(*stream.relays.standby, stream) ||
      stream.relays.standby->get_utilization(stream.relays.standby->primary_load + stream.get_load()) > 1) {
    return false;
  }
  if (const ViewerLoad viewers = stream.get_viewer_load(); viewers.bytes_per_second > 0) {
    recent_hand_overs_.emplace(stream.relays.standby->index, HandOver{runtime_.now(), viewers});
  }
  stream.rebalanced_epoch = stream.epoch;
  move_counter_.Increment();
  installer_.request_hand_over(stream);
  return true;
}

AdmittedStream* Rebalancer::find_moving_stream(const Move& move) {
  AdmittedStream* stream = table_.find_stream(move.stream);
  return stream != nullptr && stream->epoch == move.epoch &&
                 (has_index(stream->relays.standby, move.target_index) ||
                  has_index(stream->candidate, move.target_index))
             ? stream
             : nullptr;
}

AdmittedStream* Rebalancer::select_stream(RelayAllocation& source, RelayAllocation& target) {
  if (source.node_index == target.node_index) {
    return nullptr;
  }
  for (const StreamId id : source.streams) {
    AdmittedStream& stream = *table_.find_stream(id);
    const RelayAllocation* standby = stream.relays.standby;
    const bool loses_separation = source.domain_index == target.domain_index && standby != nullptr &&
                                  standby->domain_index != source.domain_index;
    if (stream.relays.primary == &source && stream.epoch > stream.rebalanced_epoch && !loses_separation &&
        stream.candidate == nullptr && can_serve(target, stream)) {
      return &stream;
    }
  }
  return nullptr;
}

}  // namespace privacy_relay::controller
