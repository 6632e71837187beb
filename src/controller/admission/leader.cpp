#include "controller/admission/leader.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "controller/admission/capacity_policy.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kTickPeriod = 10ms;
constexpr Duration kSlowTickPeriod = 1s;
// Noisy hosts lower the measured limit by several percent, for about a second for each percent.
constexpr double kLimitDecayPerTick = 1e-4;
// Relays reconnect to a restarted controller within this time.
constexpr Duration kRelayDiscoveryDuration = 1s;
constexpr Duration kInventoryTimeout = 1s;
// Each relay answers with its inventory. Reading hundreds at once would hold up lease renewals.
constexpr std::size_t kAnnouncementsPerTick = 5;
// A granted stream has reached the rate at which it will publish after about this time.
constexpr Duration kSettlingDuration = 5s;
// After a rebuild, for publishers whose relays were both lost with the previous leader.
constexpr Duration kReservationDuration = 5s;
// Each new stream brings a burst allowance and face loads, so one creator cannot start them without limit.
constexpr double kGrantsPerCreatorPerSecond = 1;
constexpr Duration kGrantBurst = 20s;
// Relays learn the peers' delay again once it has changed by this much.
constexpr Duration kPeerDelayTolerance = 5ms;
// Stands for the mean stream while there is none.
constexpr StreamLoad kTypicalLoad{30, 375'000, 1};

}  // namespace

Leader::Leader(const Context& context, const Election::Term& term, double dispatches_per_frame,
               const Metrics& metrics)
    : runtime_(context.runtime),
      term_(term),
      dispatches_per_frame_(dispatches_per_frame),
      health_(context.health),
      capacity_(context.capacity),
      ends_(context.ends),
      ticket_key_(context.ticket_key),
      announced_at_(runtime_.now()),
      last_stream_id_(term.number << kTermShift),
      lease_holders_(runtime_, context.store, context.registry_options),
      ledger_(runtime_, context.store, ends_, term.number),
      installer_(runtime_, term.number, table_),
      reconciler_(runtime_, term.number, table_, allocations_, installer_, context.ends, ledger_,
                  lease_holders_, metrics),
      rebalancer_(runtime_, table_, allocations_, installer_, metrics),
      outliers_(
          allocations_, [this](const RelayMember& node) { announce_to(node); }, metrics),
      grant_quotas_(kGrantsPerCreatorPerSecond, 1, kGrantBurst),
      tick_timer_(runtime_, kTickPeriod, [this] { on_tick(); }),
      slow_tick_timer_(runtime_, kSlowTickPeriod, [this] { on_slow_tick(); }),
      outlier_timer_(runtime_, OutlierDetector::kRoundPeriod, [this] {
        if (rebuilt_at_) {
          outliers_.run_round(runtime_.now());
        }
      }) {
  for (auto& [address, node] : health_.get_membership().relays) {
    register_relay(node);
    unannounced_relays_.push_back(address);
  }
  announce_election();
}

Leader::~Leader() {
  capacity_.set_kept_load(std::nullopt);
  installer_.expire_waiters(TimePoint::max());
}

double Leader::sum_quiet_frames_per_second() {
  double quiet_rate = 0;
  for (const auto& [address, relay] : allocations_.get_all()) {
    quiet_rate += relay.is_available() ? relay.node->load.pool().quiet_frames_per_second() : 0;
  }
  return quiet_rate;
}

bool Leader::are_own_canaries_late() {
  // With the policy strangers, whose count always includes the canary, a late one only obscures the scene.
  constexpr double kWitnessDispatchCount = 2;
  return dispatches_per_frame_ == kWitnessDispatchCount && is_capacity_known() &&
         capacity_.get_serial_canary_seconds() > to_seconds(kFrameDeadline) &&
         get_admitted_frames_per_second() < sum_quiet_frames_per_second();
}

bool Leader::may_spread_load() {
  // Rebalancing leaves differences of up to 30%.
  constexpr double kImbalanceFactor = 1.5;
  constexpr double kQuietDispatchCount = 3;
  const double quiet_rate = sum_quiet_frames_per_second();
  const double rate = get_admitted_frames_per_second();
  return rate >= kImbalanceFactor * quiet_rate ||
         rate * kQuietDispatchCount <= get_admission_limit(capacity_);
}

void Leader::register_relay(const RelayMember& node) {
  reconciler_.handle_connection(node);
  if (node.load.is_ejected()) {
    allocations_.get_allocation(node.hello.endpoint()).ejection.set_ejected(runtime_.now(), true);
  }
  // While a change of verifier rolls out, relays may need more dispatches than this controller's file says.
  dispatches_per_frame_ = std::max<double>(dispatches_per_frame_, node.hello.dispatches_per_frame());
}

void Leader::add_relay(const RelayMember& node) {
  register_relay(node);
  announce_to(node);
}

void Leader::remove_relay(const RelayMember& node) {
  reconciler_.handle_disconnection(allocations_.get_allocation(node.hello.endpoint()));
}

void Leader::handle_load(const RelayMember& node) {
  if (node.load.is_suspect() || node.load.is_ejected()) {
    announce_to(node);
  }
}

void Leader::handle_inventory(const RelayMember& node, const wire::RelayInventory& inventory) {
  if (inventory.term() != term_.number) {
    return;
  }
  reconciler_.handle_inventory(allocations_.get_allocation(node.hello.endpoint()), inventory);
}

void Leader::handle_status(const RelayMember& node, const wire::StreamStatus& status) {
  reconciler_.handle_status(allocations_.get_allocation(node.hello.endpoint()), status);
}

double Leader::get_admitted_frames_per_second() const {
  return table_.get_total_load().frames_per_second + get_unreported_frames_per_second() +
         reconciler_.get_orphaned_frames_per_second();
}

double Leader::get_unreported_frames_per_second() const {
  if (rebuilt_at_ && runtime_.now() - *rebuilt_at_ >= kReservationDuration) {
    return 0;
  }
  return std::max(term_.previous_frames_per_second - reconciler_.get_adopted_frames_per_second(), 0.0);
}

StreamRoom Leader::estimate_room() const {
  const StreamLoad& total = table_.get_total_load().stream_count > 0 ? table_.get_total_load() : kTypicalLoad;
  const auto count = static_cast<double>(total.stream_count);
  const StreamLoad mean{total.frames_per_second / count, total.bytes_per_second / count, 1};
  const StreamRoom pool_room{
      std::max(get_frame_limit() - get_admitted_frames_per_second(), 0.0) / mean.frames_per_second,
      "workers"};
  const StreamRoom relay_room = allocations_.estimate_room(mean);
  return relay_room.stream_count <= pool_room.stream_count ? relay_room : pool_room;
}

void Leader::fill_status(ControllerStatus& status) const {
  status.is_leader = true;
  status.stream_count = table_.get_streams().size();
  for (const auto& [address, relay] : health_.get_membership().relays) {
    status.shed_stream_count += relay.is_live ? relay.load.shed_stream_count() : 0;
  }
  status.shed_stream_count =
      std::max(status.shed_stream_count, static_cast<std::size_t>(table_.get_shed_load().stream_count));
  status.admitted_load = get_admitted_frames_per_second() * get_mean_quorum_size();
  StreamRoom room{0, "election"};
  if (rebuilt_at_) {
    room = health_.has_contact() ? estimate_room() : StreamRoom{0, "relay_count"};
  }
  status.room_stream_count = static_cast<std::size_t>(room.stream_count);
  status.binding_limit = room.binding_limit;
  status.is_admitting = status.room_stream_count > 0;
}

void Leader::fill_status(RelaySummary& status) {
  const RelayAllocation& allocation = allocations_.get_allocation(status.endpoint);
  status.primary_stream_count = static_cast<std::size_t>(allocation.primary_load.stream_count);
  status.ejection_reason = outliers_.describe_ejection(allocation);
  status.standby_stream_count =
      static_cast<std::size_t>(allocation.standby_load.stream_count) - allocation.candidate_streams.size();
}

std::vector<StreamSummary> Leader::list_streams(StreamId after, std::size_t limit) const {
  std::vector<StreamSummary> streams;
  const auto& records = table_.get_streams();
  for (auto entry = records.upper_bound(after); entry != records.end() && streams.size() < limit; ++entry) {
    const auto& [id, stream] = *entry;
    const RelayMember* primary = stream.relays.primary->node;
    const StreamId first_shed_id{primary != nullptr ? primary->load.first_shed_stream_id() : 0};
    streams.push_back({stream.assignment, stream.epoch > 0,
                       table_.is_shed(id) || (first_shed_id != StreamId{} && id >= first_shed_id)});
    streams.back().has_live_relay = primary != nullptr && primary->is_live && health_.has_contact();
  }
  return streams;
}

void Leader::on_tick() {
  capacity_.update(runtime_.now(), health_.get_membership());
  if (!rebuilt_at_) {
    announce_election();
    if (!has_all_inventories()) {
      return;
    }
    rebuilt_at_ = runtime_.now();
    ledger_.start_resume_period();
    spdlog::info("rebuilt {} streams from the relays' inventories", table_.get_streams().size());
  }
  reconciler_.repair_streams();
  while (const std::optional<StreamId> id = pacer_.take_due_stream(runtime_.now())) {
    if (StreamRecord* stream = table_.find_stream(*id)) {
      stream->is_deferred = false;
      installer_.send_assignments(*stream);
    }
  }
  installer_.expire_waiters(runtime_.now());
  const double installed_rate = get_installed_frames_per_second();
  settled_frames_per_second_ =
      std::min(installed_rate, std::lerp(settled_frames_per_second_, installed_rate,
                                         to_seconds(kTickPeriod) / to_seconds(kSettlingDuration)));
  if (!is_capacity_known()) {
    shedder_.invalidate_decision();
    return;
  }
  const double limit = get_frame_limit();
  recent_frame_limit_ = std::clamp(recent_frame_limit_ * (1 - kLimitDecayPerTick), limit,
                                   (1 + PoolCapacity::kToleratedError) * limit);
  rebalancer_.run_round(may_spread_load());
  const std::optional<StreamId> previous_threshold = table_.get_first_shed_id();
  const bool is_first_decision = !shedder_.has_decided();
  shedder_.update_threshold(runtime_.now(), table_, get_frame_shedding_capacity(), capacity_.has_queue(),
                            capacity_.get_predicted_quorum_size() > 0);
  capacity_.set_kept_load(table_.get_first_shed_id()
                              ? std::optional(table_.get_kept_frames_per_second() * dispatches_per_frame_)
                              : std::nullopt);
  const bool has_changed = table_.get_first_shed_id() != previous_threshold;
  if (has_changed) {
    spdlog::warn("shedding {} of {} streams at a capacity of {:.0f} frames/s",
                 table_.get_shed_load().stream_count, table_.get_streams().size(), get_frame_capacity());
  }
  if (is_first_decision || has_changed) {
    announce_to_all();
  }
}

void Leader::on_slow_tick() {
  allocations_.erase_unused_allocations();
  reconciler_.check_standbys();
  reconciler_.expire_removed_streams();
  expire_unusable_lists();
  if (rebuilt_at_ && is_capacity_known()) {
    reconciler_.expire_orphans();
  }
  if (table_.get_first_shed_id() ||
      std::chrono::abs(outliers_.get_peer_delay() - announced_peer_delay_) > kPeerDelayTolerance) {
    announce_to_all();
  }
}

void Leader::announce_to_all() {
  announced_peer_delay_ = outliers_.get_peer_delay();
  for (const auto& [address, node] : health_.get_membership().relays) {
    announce_to(node);
  }
}

void Leader::announce_election() {
  for (std::size_t count = 0; count < kAnnouncementsPerTick && !unannounced_relays_.empty(); ++count) {
    if (const RelayMember* node = health_.get_membership().find_relay(unannounced_relays_.back())) {
      announce_to(*node);
    }
    unannounced_relays_.pop_back();
    announced_at_ = runtime_.now();
  }
}

bool Leader::has_all_inventories() {
  const auto& allocations = allocations_.get_all();
  const bool is_waiting = std::any_of(allocations.begin(), allocations.end(), [](const auto& entry) {
    return entry.second.node != nullptr && entry.second.node->is_live && !entry.second.has_inventory;
  });
  return health_.get_contact_duration() >= kRelayDiscoveryDuration &&
         (!is_waiting || runtime_.now() - announced_at_ >= kInventoryTimeout);
}

bool Leader::is_capacity_known() const {
  return health_.get_contact_duration() >= PoolCapacity::kDiscoveryDuration && capacity_.is_known();
}

void Leader::announce_to(const RelayMember& node) {
  wire::LeaderAnnouncement announcement;
  announcement.set_term(term_.number);
  announcement.set_shed_from_stream_id(to_integer(table_.get_first_shed_id().value_or(StreamId{0})));
  // After a pause of this process, the announcement may precede the tick that invalidates the decision.
  announcement.set_keeps_shedding(!shedder_.has_decided() || !is_capacity_known());
  announcement.set_peer_delay_microseconds(to_wire_microseconds(outliers_.get_peer_delay()));
  announcement.set_is_ejected(allocations_.get_allocation(node.hello.endpoint()).ejection.is_ejected());
  node.peer->send_proto(MessageType::kLeaderAnnouncement, announcement);
}

}  // namespace privacy_relay::controller
