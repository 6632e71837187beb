#include "relay/dispatch/worker_selection.h"

#include <limits>

namespace privacy_relay::dispatch {
namespace {

// The cost of load relative to the service time. It starts below full utilization, where nothing queues
// yet, because the estimate is uncertain and other relays choose at the same time.
constexpr double kLoadWeight = 1.0;
// Keeps load relevant when the service time is close to zero. In seconds.
constexpr double kMinServiceSeconds = 0.001;
// Faults are correlated within a domain, so a further attempt prefers another one.
constexpr double kSameDomainFactor = 4;
constexpr double kRefusedFactor = 4;
// A worker that has refused a frame would refuse it again until a slot becomes free.
constexpr Duration kRefusalBackoff = 4ms;
// Utilization that a newly healthy worker is charged with, per second that remains of its ramp.
constexpr double kRampUtilizationPerSecond = 0.7;
// A frame that joins others in one write saves a system call, a packet and a wake-up of the worker. It may
// do so only while the worker will have a slot for it about when the write arrives. The limit is above 1
// because results arrive unread during a batch. See journal/cache-misses-and-wake-ups.md.
constexpr double kSharedWriteFactor = 0.45;
constexpr double kMaxSharedWriteLoad = 1.3;
constexpr double kExcluded = std::numeric_limits<double>::infinity();

// Returns the factor by which the earlier attempts of `frame` raise the cost of `link`.
double get_history_factor(const PendingFrame& frame, const WorkerLink& link, std::uint32_t quorum_size,
                          TimePoint now) {
  double factor = 1;
  bool has_other_domain_partner = false;
  bool has_same_domain_partner = false;
  for (const SentAttempt& attempt : frame.attempts) {
    const bool is_same_domain = attempt.source.failure_domain_hash == link.get_source().failure_domain_hash;
    if (attempt.source.worker_incarnation == link.get_source().worker_incarnation) {
      if (attempt.state == SentAttempt::State::kRefused ? now - attempt.send_time < kRefusalBackoff
                                                        : !attempt.is_obsolete) {
        return kExcluded;
      }
      factor *= kRefusedFactor;
    } else if (is_same_domain && attempt.state != SentAttempt::State::kRefused) {
      factor *= kSameDomainFactor;
    }
    if (!attempt.is_obsolete &&
        (attempt.state == SentAttempt::State::kPending || attempt.state == SentAttempt::State::kVoted)) {
      (is_same_domain ? has_same_domain_partner : has_other_domain_partner) = true;
    }
  }
  return quorum_size > 1 && has_same_domain_partner && !has_other_domain_partner ? kExcluded : factor;
}

// During a rolling upgrade a worker may be the only one of its version, and then cannot reach a quorum.
bool has_partner(const AffinitySet& workers, const WorkerLink& link, TimePoint now) {
  const auto members = workers.get_members();
  return std::any_of(members.begin(), members.end(), [&](const AffinitySet::Member& member) {
    return &member.link->get_verifier() == &link.get_verifier() && member.link->accepts_frames(now) &&
           member.link->get_source().failure_domain_hash != link.get_source().failure_domain_hash;
  });
}

}  // namespace

WorkerChoice select_worker(const PendingFrame& frame, const verify::Verifier* required_verifier,
                           const WorkerPool& pool, TimePoint now) {
  const AffinitySet& workers = frame.stream->workers;
  const PoolAverages& averages = pool.get_averages();
  WorkerChoice best;
  double best_cost = kExcluded;
  for (const AffinitySet::Member& member : workers.get_members()) {
    const WorkerLink& link = *member.link;
    if (!link.accepts_frames(now) ||
        (required_verifier != nullptr && &link.get_verifier() != required_verifier)) {
      continue;
    }
    // Load reports cannot show what other relays send at the same time, so the rest of a burst waits here
    // for whichever worker answers first. See journal/bursts.md.
    if (frame.is_burst && link.get_pending_burst_count() >= link.get_slot_count()) {
      best.has_full_burst_window = true;
      continue;
    }
    const std::uint32_t own_count =
        link.get_pending_count() - (frame.is_burst ? 0 : link.get_pending_burst_count() / 2);
    const double utilization =
        link.get_load().get_utilization(now, averages) + (own_count + 1) / link.get_slot_count();
    const double ramp = now < link.get_ramp_end_time()
                            ? kRampUtilizationPerSecond * to_seconds(link.get_ramp_end_time() - now)
                            : 0;
    const double service = link.get_load().get_service_seconds(now, averages);
    const double face_load = member.hold->get_state(*workers.get_face()) == FaceHold::State::kLoaded
                                 ? 0
                                 : to_seconds(pool.get_cold_load_latency());
    const double load = utilization + ramp;
    double cost = (service + kMinServiceSeconds) * (1 + kLoadWeight * load * load) + 2 * face_load;
    if (!frame.attempts.empty()) {
      cost *= get_history_factor(frame, link, pool.get_quorum_size(), now);
    } else if (load <= kMaxSharedWriteLoad && link.can_share_write(now)) {
      cost *= kSharedWriteFactor;
    }
    if (cost >= best_cost || link.is_congested() ||
        (required_verifier == nullptr && pool.get_quorum_size() > 1 && !has_partner(workers, link, now))) {
      continue;
    }
    best_cost = cost;
    best.member = &member;
    best.expected_delay = from_seconds(face_load + service * std::max(0.0, utilization - 1) +
                                       std::max(0.0, service - averages.service_seconds));
  }
  return best;
}

}  // namespace privacy_relay::dispatch
