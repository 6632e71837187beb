#include "controller/admission/leader.h"

#include <spdlog/spdlog.h>

namespace privacy_relay::controller {
namespace {

constexpr Duration kTickPeriod = 10ms;
constexpr Duration kSlowTickPeriod = 1s;
// Relays reconnect to a restarted controller within this time.
constexpr Duration kRelayDiscoveryDuration = 1s;
constexpr Duration kInventoryTimeout = 1s;
// Each relay answers with its inventory. Reading hundreds at once would hold up lease renewals.
constexpr std::size_t kAnnouncementsPerTick = 5;
// Each new stream brings a burst allowance and face loads, so one creator cannot start them without limit.
constexpr double kGrantsPerCreatorPerSecond = 1;
constexpr Duration kGrantBurst = 20s;

}  // namespace

Leader::Leader(const Context& context, const Election::Term& term, double dispatches_per_frame,
               const Metrics& metrics)
    : runtime_(context.runtime),
      term_(term),
      health_(context.health),
      is_sole_leader_(context.is_sole_leader),
      ticket_key_(context.ticket_key),
      announced_at_(runtime_.now()),
      has_stream_records_(term.has_stream_records),
      last_stream_id_(term.number << kTermShift | std::uint64_t{to_integer(context.registry_options.cell)}
                                                      << kCellShift),
      lease_holders_(runtime_, context.store, context.registry_options),
      installer_(runtime_, term.number, table_),
      lifetimes_(
          {runtime_, context.records, table_, allocations_, installer_, lease_holders_, is_sole_leader_},
          term.number),
      reconciler_(runtime_, term.number, table_, allocations_, installer_, lifetimes_, lease_holders_,
                  metrics),
      movement_(
          runtime_, table_, allocations_, installer_, [this](const RelayMember& node) { announce_to(node); },
          metrics),
      pools_({runtime_, health_, context.capacities, table_, allocations_, reconciler_}, context.worker_pools,
             term.previous_frames_per_second, dispatches_per_frame),
      grant_quotas_(kGrantsPerCreatorPerSecond, 1, kGrantBurst),
      tick_timer_(runtime_, kTickPeriod, [this] { on_tick(); }),
      slow_tick_timer_(runtime_, kSlowTickPeriod, [this] { on_slow_tick(); }) {
  if (has_stream_records_) {
    lifetimes_.finish_import();
  } else {
    const registry::LocalRecord* local_record = context.registry_options.local_record;
    import_.emplace(
        runtime_, context.store, context.records,
        local_record != nullptr ? local_record->get_initial_state().state.unstored_replacements() : "");
  }
  for (auto& [address, node] : health_.get_membership().relays) {
    register_relay(node);
    unannounced_relays_.push_back(address);
  }
  announce_election();
}

Leader::~Leader() {
  installer_.expire_waiters(TimePoint::max());
}

void Leader::register_relay(const RelayMember& node) {
  reconciler_.handle_connection(node);
  movement_.add_relay(node);
  pools_.add_relay(node);
}

void Leader::add_relay(const RelayMember& node) {
  register_relay(node);
  announce_to(node);
}

void Leader::remove_relay(const RelayMember& node) {
  reconciler_.handle_disconnection(allocations_.get_allocation(node.hello.endpoint()));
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

void Leader::on_tick() {
  pools_.measure_capacity();
  if (!is_rebuilt_) {
    announce_election();
    if (!has_all_inventories()) {
      return;
    }
    is_rebuilt_ = true;
    pools_.finish_rebuild();
    movement_.finish_rebuild();
    lifetimes_.finish_rebuild();
    spdlog::info("rebuilt {} streams from the relays' inventories", table_.get_streams().size());
  }
  check_import();
  reconciler_.repair_streams();
  while (const std::optional<StreamId> id = pools_.take_due_stream()) {
    if (AdmittedStream* stream = table_.find_stream(*id)) {
      stream->is_deferred = false;
      installer_.send_assignments(*stream);
    }
  }
  installer_.expire_waiters(runtime_.now());
  // In a small cluster one new stream changes the percentiles much, and computing them costs little.
  const bool has_new_percentiles =
      table_.get_streams().size() < LoadPercentiles::kCount && pools_.update_percentiles();
  if (pools_.update_median_share() || has_new_percentiles) {
    announce_to_all();
  }
}

void Leader::check_import() {
  const auto is_adopted = [this](const auto& entry) {
    return entry.second.is_recorded || entry.second.epoch == 0 ||
           get_admission_term(entry.first) == term_.number;
  };
  if (import_ && import_->is_complete() && std::ranges::all_of(table_.get_streams(), is_adopted)) {
    import_.reset();
    has_stream_records_ = true;
    lifetimes_.finish_import();
  }
}

void Leader::on_slow_tick() {
  allocations_.erase_unused_allocations();
  reconciler_.check_standbys();
  movement_.expire_unusable_lists();
  if (is_rebuilt_ && pools_.is_capacity_known()) {
    reconciler_.expire_orphans();
  }
  if (is_rebuilt_) {
    std::ignore = pools_.update_percentiles();
    announce_to_all();
  }
}

void Leader::announce_to_all() {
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

void Leader::announce_to(const RelayMember& node) {
  wire::LeaderAnnouncement announcement;
  announcement.set_term(term_.number);
  pools_.get_pool(node.get_worker_pool()).fill_announcement(announcement);
  movement_.fill_announcement(node, announcement);
  node.peer->send_proto(MessageType::kLeaderAnnouncement, announcement);
}

}  // namespace privacy_relay::controller
