#include "controller/health/relay_auditor.h"

#include <utility>

namespace privacy_relay {
namespace {

constexpr Duration kCorroborationWindow = 1s;
// Evidence is deferred for at most this long, which leaves over half of the 2 s that P3 allows.
constexpr Duration kOutlierDelay = 750ms;
constexpr Duration kRecoveryDelay = 2s;
constexpr std::size_t kMinAccusedWorkerCount = 2;
constexpr std::size_t kMaxAccusedWorkerCount = 4;

}  // namespace

RelayAuditor::RelayAuditor(Membership& membership, Callbacks callbacks)
    : membership_(membership), callbacks_(std::move(callbacks)) {}

bool RelayAuditor::record_wrong_canary(TimePoint now, RelayMember& relay, WorkerMember& worker) {
  const std::uint64_t incarnation = worker.hello.incarnation();
  RelayMember* other = membership_.find_relay(worker.last_accuser_address);
  if (other != nullptr && other->source != relay.source &&
      now - worker.last_accused_at < kCorroborationWindow) {
    for (RelayMember* accuser : {other, &relay}) {
      accuser->accused_workers.erase(incarnation);
      accuser->deferred_workers.erase(incarnation);
    }
    return true;
  }
  if (relay.is_outlier) {
    // Its last pass shows that it can verify. Nothing is deferred, because the next pass would apply it all.
    relay.accused_workers.insert(incarnation);
    return !accuses_many_workers(relay);
  }
  worker.last_accuser_address = relay.get_address();
  worker.last_accused_at = now;
  relay.accused_workers.insert(incarnation);
  if (has_one_source_ || !accuses_many_workers(relay)) {
    return true;
  }
  relay.deferred_workers.insert(incarnation);
  return false;
}

void RelayAuditor::record_pass(RelayMember& relay) {
  relay.accused_workers.clear();
  apply_deferred_evidence(relay);
}

void RelayAuditor::evaluate_relays(TimePoint now) {
  const auto is_failing = [this](const RelayMember& relay) {
    return relay.blocks_most_workers || accuses_many_workers(relay) ||
           (relay.is_outlier && relay.has_failed_healthy_worker);
  };
  DistinctPair<EvidenceSource> sources;
  std::size_t failing_count = 0;
  std::size_t working_count = 0;
  for (const auto& [address, relay] : membership_.relays) {
    if (relay.is_live) {
      ++(is_failing(relay) ? failing_count : working_count);
      if (!relay.is_outlier) {
        sources.add(relay.source);
      }
    }
  }
  has_one_source_ = !sources.has_two();

  for (auto& [address, relay] : membership_.relays) {
    // If most relays see the failure, the workers are its cause.
    const bool disagrees = is_failing(relay) && working_count >= std::max<std::size_t>(failing_count, 1);
    if (!disagrees) {
      apply_deferred_evidence(relay);
    }
    if (disagrees == relay.is_outlier) {
      relay.outlier_change_since.reset();
      continue;
    }
    const TimePoint since = relay.outlier_change_since.value_or(now);
    relay.outlier_change_since = since;
    if (now - since >= (disagrees ? kOutlierDelay : kRecoveryDelay)) {
      relay.is_outlier = disagrees;
      relay.outlier_change_since.reset();
      if (!disagrees) {
        relay.accused_workers.clear();
      }
      relay.deferred_workers.clear();
      relay.has_failed_healthy_worker = disagrees;
      callbacks_.on_outlier_changed(relay);
    }
  }
}

bool RelayAuditor::accuses_many_workers(const RelayMember& relay) const {
  return relay.accused_workers.size() >=
         std::clamp(membership_.workers.size() / 2, kMinAccusedWorkerCount, kMaxAccusedWorkerCount);
}

void RelayAuditor::apply_deferred_evidence(RelayMember& relay) {
  for (const std::uint64_t incarnation : std::exchange(relay.deferred_workers, {})) {
    if (WorkerMember* worker = membership_.find_worker(incarnation)) {
      callbacks_.on_deferred_wrong_canary(*worker);
    }
  }
}

}  // namespace privacy_relay
