#include "controller/health/health_broadcaster.h"

#include <utility>

#include "base/mix_bits.h"
#include "protocol/pool_parameters.h"

namespace privacy_relay {
namespace {

// The first verdict after a quiet period is sent at once; later ones share a batch.
constexpr Duration kMinFlushInterval = 10ms;
// A batch is one message to every relay, so this bounds the message rate while many verdicts change.
constexpr Duration kFlushIntervalPerRelay = 250us;
// Reports are acknowledged meanwhile, so this adds to the 1.75 s for which a relay's frames can outlast a
// quarantine that it has not heard of (P3).
constexpr Duration kMaxFlushInterval = 150ms;
constexpr Duration kMinProbeRequestInterval = 50ms;

std::uint64_t compute_rendezvous_score(const WorkerMember& worker, const RelayMember& relay) {
  return mix_bits(worker.name_hash ^ relay.address_hash);
}

bool can_probe(const RelayMember& relay, const WorkerMember& worker) {
  const auto& versions = relay.hello.transform_versions();
  return relay.is_live &&
         std::find(versions.begin(), versions.end(), worker.hello.transform_version()) != versions.end();
}

// Selects the relays with the highest scores, one for each process. An outlier keeps probing so that it
// can recover, but does not count toward kProberCount.
std::vector<RelayMember*> select_probers(const WorkerMember& worker,
                                         std::map<std::string, RelayMember>& relays) {
  std::vector<std::pair<std::uint64_t, RelayMember*>> candidates;
  candidates.reserve(relays.size());
  for (auto& [address, relay] : relays) {
    if (can_probe(relay, worker)) {
      candidates.emplace_back(compute_rendezvous_score(worker, relay), &relay);
    }
  }
  std::vector<RelayMember*> probers;
  for (std::size_t count = 0; count < kProberCount && !candidates.empty();) {
    RelayMember* best =
        std::max_element(candidates.begin(), candidates.end(), [](const auto& left, const auto& right) {
          return left.first < right.first;
        })->second;
    probers.push_back(best);
    count += best->is_outlier ? 0 : 1;
    std::erase_if(candidates, [best](const auto& entry) { return entry.second->source == best->source; });
  }
  return probers;
}

// One relay's change affects about kProberCount in every relay_count workers. Probers are in score order.
bool may_need_other_probers(const WorkerMember& worker,
                            const std::vector<const RelayMember*>& changed_relays) {
  const auto counted_prober_count =
      std::count_if(worker.probers.begin(), worker.probers.end(),
                    [](const RelayMember* relay) { return !relay->is_outlier; });
  if (static_cast<std::size_t>(counted_prober_count) < kProberCount) {
    return true;
  }
  const std::uint64_t lowest_score = compute_rendezvous_score(worker, *worker.probers.back());
  return std::any_of(changed_relays.begin(), changed_relays.end(), [&](const RelayMember* relay) {
    return compute_rendezvous_score(worker, *relay) >= lowest_score;
  });
}

std::string encode_entry(const WorkerMember& worker, wire::WorkerState state, bool is_probe_assigned) {
  wire::HealthUpdate update;
  wire::WorkerEntry& entry = *update.add_workers();
  *entry.mutable_worker() = worker.hello;
  entry.set_state(state);
  entry.set_is_probe_assigned(is_probe_assigned);
  return update.SerializeAsString();
}

const std::string& get_encoded_entry(const WorkerMember& worker, const RelayMember& relay) {
  return worker.encoded_entries[worker.is_probed_by(relay) ? 1 : 0];
}

}  // namespace

HealthBroadcaster::HealthBroadcaster(Runtime& runtime, Membership& membership)
    : runtime_(runtime), membership_(membership), flush_timer_(runtime.create_timer([this] { flush(); })) {}

void HealthBroadcaster::send_snapshot(RelayMember& relay) {
  std::string encoded_entries;
  for (const auto& [incarnation, worker] : membership_.workers) {
    encoded_entries += get_encoded_entry(worker, relay);
  }
  wire::HealthUpdate update;
  update.set_is_snapshot(true);
  send_update(relay, update, std::move(encoded_entries));
}

void HealthBroadcaster::acknowledge_report(RelayMember& relay, std::uint64_t report_id) {
  relay.report_id = report_id;
  wire::HealthUpdate update;
  send_update(relay, update, {});
}

void HealthBroadcaster::remove_relay(const RelayMember& relay) {
  for (auto& [incarnation, worker] : membership_.workers) {
    std::erase(worker.probers, &relay);
  }
  std::erase(changed_relays_, &relay);
  is_reassignment_scheduled_ = true;
  schedule_flush();
}

void HealthBroadcaster::remove_worker(WorkerMember& worker) {
  changed_workers_.erase(worker.hello.incarnation());
  encoded_removals_ += encode_entry(worker, wire::WORKER_REMOVED, false);
  schedule_flush();
}

void HealthBroadcaster::add_worker(WorkerMember& worker) {
  assign_probers(worker);
  publish_state(worker);
}

void HealthBroadcaster::publish_state(WorkerMember& worker) {
  worker.encoded_entries = {encode_entry(worker, worker.state, false),
                            encode_entry(worker, worker.state, true)};
  changed_workers_.insert(worker.hello.incarnation());
  schedule_flush();
}

void HealthBroadcaster::request_probes(WorkerMember& worker) {
  const TimePoint now = runtime_.now();
  if (worker.last_probe_request_real_time &&
      now - *worker.last_probe_request_real_time < kMinProbeRequestInterval) {
    return;
  }
  worker.last_probe_request_real_time = now;
  for (RelayMember* relay : worker.probers) {
    // An outlier's wrong canary would trigger the next request, in an endless loop.
    if (!relay->is_outlier) {
      relay->probe_requests.push_back(worker.hello.incarnation());
    }
  }
  schedule_flush();
}

void HealthBroadcaster::schedule_reassignment(const RelayMember& relay) {
  changed_relays_.push_back(&relay);
  is_reassignment_scheduled_ = true;
  schedule_flush();
}

void HealthBroadcaster::flush() {
  if (std::exchange(is_reassignment_scheduled_, false)) {
    for (auto& [incarnation, worker] : membership_.workers) {
      if (may_need_other_probers(worker, changed_relays_)) {
        assign_probers(worker);
      }
    }
    changed_relays_.clear();
  }
  std::vector<const WorkerMember*> changed_workers;
  for (const std::uint64_t incarnation : changed_workers_) {
    changed_workers.push_back(membership_.find_worker(incarnation));
  }
  for (auto& [address, relay] : membership_.relays) {
    // Removals come first: a worker that has reconnected is both removed and changed.
    std::string encoded_entries = encoded_removals_;
    for (const WorkerMember* worker : changed_workers) {
      encoded_entries += get_encoded_entry(*worker, relay);
    }
    for (const std::uint64_t incarnation : std::exchange(relay.reassigned_workers, {})) {
      const WorkerMember* worker = membership_.find_worker(incarnation);
      if (worker != nullptr && !changed_workers_.contains(incarnation)) {
        encoded_entries += get_encoded_entry(*worker, relay);
      }
    }
    if (!encoded_entries.empty() || !relay.probe_requests.empty()) {
      wire::HealthUpdate update;
      update.mutable_probe_now()->Add(relay.probe_requests.begin(), relay.probe_requests.end());
      relay.probe_requests.clear();
      send_update(relay, update, std::move(encoded_entries));
    }
  }
  changed_workers_.clear();
  encoded_removals_.clear();
  flush_timer_->cancel();
  is_flush_scheduled_ = false;
  earliest_flush_ = runtime_.now() + std::clamp(kFlushIntervalPerRelay * std::ssize(membership_.relays),
                                                kMinFlushInterval, kMaxFlushInterval);
}

void HealthBroadcaster::assign_probers(WorkerMember& worker) {
  const std::vector<RelayMember*> previous =
      std::exchange(worker.probers, select_probers(worker, membership_.relays));
  for (RelayMember* relay : previous) {
    if (!worker.is_probed_by(*relay)) {
      relay->reassigned_workers.insert(worker.hello.incarnation());
    }
  }
  for (RelayMember* relay : worker.probers) {
    if (std::find(previous.begin(), previous.end(), relay) == previous.end()) {
      relay->reassigned_workers.insert(worker.hello.incarnation());
    }
  }
}

void HealthBroadcaster::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) {
    flush_timer_->arm_at(std::max(runtime_.now(), earliest_flush_));
  }
}

void HealthBroadcaster::send_update(RelayMember& relay, wire::HealthUpdate& update,
                                    std::string encoded_entries) {
  update.set_version(++relay.update_version);
  update.set_report_id(relay.report_id);
  update.AppendToString(&encoded_entries);
  relay.peer->send(MessageType::kHealthUpdate, Buffer::copy_from(to_bytes(encoded_entries)));
}

}  // namespace privacy_relay
