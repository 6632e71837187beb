#include "controller/admission/worker_pools.h"

#include <fmt/format.h>

#include "protocol/codec.h"

namespace privacy_relay::controller {

WorkerPools::WorkerPools(const PoolAdmission::Context& context, const std::vector<WorkerPoolConfig>& configs,
                         double previous_frames_per_second, double dispatches_per_frame)
    : context_(context),
      previous_frames_per_second_(previous_frames_per_second),
      dispatches_per_frame_(dispatches_per_frame),
      has_configured_pools_(!configs.empty()) {
  get_pool(configs.empty() ? "" : configs.front().name);
  for (const WorkerPoolConfig& config : configs) {
    for (const std::string& zone : config.zones) {
      pool_names_by_zone_[zone] = config.name;
    }
  }
}

PoolAdmission& WorkerPools::get_pool(const std::string& name) {
  // After the rebuild, the pools that it has found reserve the previous leader's load.
  const double reserved_rate = is_rebuilt_ ? 0 : previous_frames_per_second_;
  return pools_.try_emplace(name, context_, name, reserved_rate, dispatches_per_frame_).first->second;
}

PoolAdmission& WorkerPools::select_pool(CreatorId creator, const std::string& zone, const StreamLoad& load) {
  if (!zone.empty()) {
    const auto entry = pool_names_by_zone_.find(zone);
    return get_pool(entry == pool_names_by_zone_.end() ? "" : entry->second);
  }
  if (pools_.size() == 1) {
    return pools_.begin()->second;
  }
  const CreatorStreams streams = context_.table.get_creator_streams(creator);
  const auto get_rank = [&](const PoolAdmission& pool) {
    const RelayPair pair = context_.allocations.select_pair(load, pool.get_name(), zone);
    // The creator's earlier stream frees its share.
    const double own_rate = streams.get_frames_per_second(pool.get_name());
    const double room = pool.get_frame_limit() - pool.get_admitted_frames_per_second() + own_rate;
    return std::tuple(pair.primary != nullptr, room >= load.frames_per_second,
                      pair.primary != nullptr && RelayAllocations::has_capacity(pair, load), own_rate, room);
  };
  return std::ranges::max_element(pools_, {}, [&](const auto& entry) { return get_rank(entry.second); })
      ->second;
}

std::optional<wire::Error> WorkerPools::find_zone_error(const std::string& zone) const {
  if (!has_configured_pools_ || zone.empty() || pool_names_by_zone_.contains(zone)) {
    return std::nullopt;
  }
  return make_error(wire::MALFORMED,
                    fmt::format("zone is {:?}, but no entry of [[worker_pools]] lists it", zone));
}

void WorkerPools::add_relay(const RelayMember& node) {
  get_pool(node.get_worker_pool()).add_relay(node);
  if (!node.get_worker_pool().empty()) {
    pool_names_by_zone_.try_emplace(node.hello.endpoint().zone(), node.get_worker_pool());
  }
}

void WorkerPools::measure_capacity() {
  for (auto& [name, pool] : pools_) {
    pool.measure_capacity();
  }
}

void WorkerPools::finish_rebuild() {
  is_rebuilt_ = true;
  for (auto& [name, pool] : pools_) {
    pool.finish_rebuild();
  }
}

bool WorkerPools::update_percentiles() {
  return std::ranges::count_if(pools_, [](auto& entry) { return entry.second.update_percentiles(); }) > 0;
}

bool WorkerPools::update_median_share() {
  return std::ranges::count_if(pools_, [](auto& entry) { return entry.second.update_median_share(); }) > 0;
}

void WorkerPools::record_resume(double frames_per_second) {
  for (auto& [name, pool] : pools_) {
    pool.record_resume(frames_per_second);
  }
}

std::optional<StreamId> WorkerPools::take_due_stream() {
  for (auto& [name, pool] : pools_) {
    if (const std::optional<StreamId> id = pool.take_due_stream()) {
      return id;
    }
  }
  return std::nullopt;
}

bool WorkerPools::has_pacing_backlog() const {
  return std::ranges::all_of(pools_, [](const auto& entry) { return entry.second.has_pacing_backlog(); });
}

bool WorkerPools::is_capacity_known() const {
  return std::ranges::any_of(pools_, [](const auto& entry) { return entry.second.is_capacity_known(); });
}

double WorkerPools::get_installed_frames_per_second() const {
  double installed_rate = 0;
  double unreported_rate = 0;
  for (const auto& [name, pool] : pools_) {
    installed_rate += pool.get_installed_frames_per_second();
    unreported_rate = std::max(unreported_rate, pool.get_unreported_frames_per_second());
  }
  return installed_rate + unreported_rate;
}

}  // namespace privacy_relay::controller
