#include "controller/admission/outlier_detector.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "protocol/gray_relay.h"

namespace privacy_relay::controller {
namespace {

const wire::CanaryDelay& get_delay(const RelayAllocation* relay) {
  return relay->node->load.canary_delay();
}

// Returns a time after which one of `relays` has had a result from a worker.
TimePoint find_last_result_time(const std::vector<RelayAllocation*>& relays) {
  TimePoint time = TimePoint::min();
  for (const RelayAllocation* relay : relays) {
    const wire::PoolReport& pool = relay->node->load.pool();
    if (get_delay(relay).has_usable_worker() && pool.result_count() > 0) {
      time = std::max(time, relay->node->last_report_time - from_seconds(pool.interval_seconds()));
    }
  }
  return time;
}

}  // namespace

OutlierDetector::OutlierDetector(RelayAllocations& allocations,
                                 std::function<void(const RelayMember&)> on_change, const Metrics& metrics)
    : allocations_(allocations),
      on_change_(std::move(on_change)),
      ejection_counter_(
          metrics.add_counter("relay_ejections_total", "Times that the leader ejected a gray relay.")) {}

void OutlierDetector::run_round(TimePoint now, Duration period) {
  std::map<std::string, std::vector<RelayAllocation*>> relays_by_pool;
  for (auto& [address, relay] : allocations_.get_all()) {
    if (relay.node != nullptr && relay.node->is_live &&
        relay.node->load.canary_delay().p95_microseconds() > 0) {
      relays_by_pool[relay.endpoint.worker_pool()].push_back(&relay);
    } else if (relay.node != nullptr && relay.node->is_live && relay.node->load.has_pool()) {
      record_judgment(relay, period, false, false);  // It is a new process that has no measurement.
    }
  }
  for (auto& [name, relays] : relays_by_pool) {
    judge_peers(relays, pools_[name], now, period);
  }
}

Duration OutlierDetector::get_peer_delay(const std::string& worker_pool) const {
  const auto pool = pools_.find(worker_pool);
  return pool == pools_.end() ? Duration{} : pool->second.peer_delay;
}

void OutlierDetector::judge_peers(std::vector<RelayAllocation*>& relays, PoolState& pool, TimePoint now,
                                  Duration period) {
  for (RelayAllocation* relay : relays) {
    relay->ejection.record_workers(now, get_delay(relay).has_usable_worker());
  }
  if (std::ranges::none_of(relays, [](auto* relay) { return get_delay(relay).has_usable_worker(); })) {
    // The relays reconnect at different times, so a difference between them needs the usual confirmation.
    pool.reconnection_end_time = now + GrayTimer::kConfirmation;
  }
  const bool is_reconnecting = now < pool.reconnection_end_time;
  // If the workers themselves have failed, no relay has a later result, however late it notices the failure.
  const TimePoint last_result_time = is_reconnecting ? TimePoint::min() : find_last_result_time(relays);
  const auto is_cut_off = [&](const RelayAllocation* relay) {
    return relay->ejection.has_had_no_worker_since(last_result_time);
  };
  // Relays that are cut off from the workers are no peers, even if they are the majority.
  const auto peers_end = std::partition(relays.begin(), relays.end(), std::not_fn(is_cut_off));
  const auto median = relays.begin() + (peers_end - relays.begin() - 1) / 2;
  std::ranges::nth_element(relays.begin(), median, peers_end, {},
                           [](auto* relay) { return get_higher_delay(get_delay(relay)); });
  pool.peer_delay = get_higher_delay(get_delay(*median));

  absl::btree_set<std::string_view> healthy_zones{""};
  for (const RelayAllocation* relay : relays) {
    if (relay->is_available() && !is_gray(get_delay(relay), pool.peer_delay)) {
      healthy_zones.insert(relay->endpoint.zone());
    }
  }
  for (RelayAllocation* relay : relays) {
    // Otherwise the zone's new streams would go to other zones.
    const bool is_slow = is_gray(get_delay(relay), pool.peer_delay) &&
                         (healthy_zones.contains(relay->endpoint.zone()) || is_always_late(get_delay(relay)));
    record_judgment(*relay, period, is_slow && (!is_reconnecting || relay->ejection.is_ejected()),
                    is_cut_off(relay));
  }
}

void OutlierDetector::record_judgment(RelayAllocation& relay, Duration period, bool is_gray,
                                      bool is_cut_off) {
  const bool was_ejected = relay.ejection.is_ejected();
  relay.ejection.record_judgment(
      period, is_gray, is_cut_off,
      is_recurring(get_delay(&relay), get_peer_delay(relay.endpoint.worker_pool())));
  if (relay.ejection.is_ejected() == was_ejected) {
    return;
  }
  if (!was_ejected) {
    ejection_counter_.Increment();
    spdlog::warn("ejecting relay {} at {}: {}", relay.endpoint.node_name(), relay.endpoint.address(),
                 describe_ejection(relay));
  } else {
    spdlog::info("relay {} at {} is no longer ejected", relay.endpoint.node_name(), relay.endpoint.address());
  }
  on_change_(*relay.node);
}

std::string OutlierDetector::describe_ejection(const RelayAllocation& relay) const {
  if (!relay.ejection.is_ejected()) {
    return "";
  }
  if (!relay.ejection.is_gray()) {
    return "its canaries are on time again, but not for long enough yet";
  }
  const wire::CanaryDelay& delay = relay.node->load.canary_delay();
  return fmt::format(
      "5% of its canaries take at least {} ms, against {} ms on other relays, because {}",
      get_lower_delay(delay) / 1ms, get_peer_delay(relay.endpoint.worker_pool()) / 1ms,
      delay.is_spent_in_relay() ? "it stalls or lacks CPU time" : "its path to the workers is slow");
}

}  // namespace privacy_relay::controller
