#include "controller/admission/overload_migrator.h"

namespace privacy_relay::controller {
namespace {

// A standby's configured capacity may be as wrong as the primary's, so its load grows in steps.
constexpr double kMaxGrowthPerRound = 0.25;
constexpr std::int64_t kMinMoveCountPerRound = 4;
// For the whole cluster.
constexpr std::size_t kMaxMoveCountPerRound = 100;

bool can_take_over(const RelayAllocation& standby, const StreamLoad& added, const StreamLoad& load) {
  const bool is_small_step =
      added.stream_count < kMinMoveCountPerRound ||
      (added + load).frames_per_second <= kMaxGrowthPerRound * standby.primary_load.frames_per_second;
  return standby.is_available() && standby.has_idle_time() && is_small_step &&
         standby.get_utilization(standby.primary_load + added + load) <= 1;
}

}  // namespace

OverloadMigrator::OverloadMigrator(AdmittedStreams& table, RelayAllocations& allocations,
                                   StreamInstaller& installer, const Metrics& metrics)
    : table_(table),
      allocations_(allocations),
      installer_(installer),
      move_counter_(metrics.add_counter("overload_hand_overs_total",
                                        "Streams asked to leave a relay that lacks CPU time.")) {}

void OverloadMigrator::run_round() {
  AddedLoads added_loads;
  std::size_t move_count = 0;
  for (const auto& [address, relay] : allocations_.get_all()) {
    if (relay.is_available() && relay.node->load.frames_per_second_limit() > 0) {
      migrate_streams(relay, added_loads, move_count);
    }
  }
}

void OverloadMigrator::migrate_streams(const RelayAllocation& relay, AddedLoads& added_loads,
                                       std::size_t& move_count) {
  double excess = relay.primary_load.frames_per_second - relay.node->load.frames_per_second_limit();
  for (auto id = relay.streams.rbegin();
       id != relay.streams.rend() && excess > 0 && move_count < kMaxMoveCountPerRound; ++id) {
    StreamRecord& stream = *table_.find_stream(*id);
    if (stream.relays.primary != &relay || stream.epoch == 0) {
      continue;
    }
    const RelayAllocation* standby = stream.relays.standby;
    if (stream.epoch > stream.rebalanced_epoch) {
      if (standby == nullptr || stream.on_standby.confirmed_generation != stream.get_generation() ||
          !can_take_over(*standby, added_loads[standby->index], stream.get_load())) {
        continue;  // Moving an older stream instead frees as much.
      }
      added_loads[standby->index] += stream.get_load();
      stream.rebalanced_epoch = stream.epoch;
      ++move_count;
      move_counter_.Increment();
      installer_.request_hand_over(stream);
    }
    excess -= stream.get_load().frames_per_second;
  }
}

}  // namespace privacy_relay::controller
