#include "content/verify/fault_monitor.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "content/verify/decoys.h"

namespace privacy_relay::verify {
namespace {

// The expected leaks that are accepted from the start of an episode until its rate is known.
constexpr double kMaxLeaksPerOnset = 1e-4;
// The leak probability that is accepted for each frame at a known rate.
constexpr double kMaxLeaksPerFrame = 1e-10;
// This many events give the rate within a factor of 1.5, and a few faulty workers cannot cause as many before
// they are blocked.
constexpr std::size_t kKnownRateEventCount = 32;
// Fewer events after the first say too little about the rate for a prediction.
constexpr std::size_t kMinPredictionEventCount = 3;
// An episode ends after a gap of this many times the median of its recent gaps. At a constant rate, the
// probability of such a gap is 4e-7 for each event.
constexpr std::uint64_t kEpisodeEndFactor = 64;
constexpr std::size_t kRecentGapCount = 16;
// Covers the faults within one frame deadline at every rate that still has a safe quorum.
constexpr std::size_t kMaxWorkerFaultCount = 64;
// A fault is recent for as many results as a hold collects at most.
constexpr std::uint64_t kRecentFaultResultCount = 64;

// The probability that `quorum_size` workers who each miss one random stranger all miss the same real one,
// for the number of real strangers that maximizes it.
double compute_coincidence_probability(double quorum_size) {
  const double decoy_count = kDecoyCount - 1;
  const double stranger_count = decoy_count / (quorum_size - 1);
  return stranger_count / std::pow(stranger_count + decoy_count, quorum_size);
}

// The number of results over which `event_count` events must be spread for `quorum_size` to be safe.
// At a rate r = event_count / span, a frame leaks with probability coincidence * r^quorum_size.
double compute_safe_span(std::size_t event_count, double quorum_size) {
  const double weight =
      compute_coincidence_probability(quorum_size) * std::pow(static_cast<double>(event_count), quorum_size);
  return event_count >= kKnownRateEventCount
             ? std::pow(weight / kMaxLeaksPerFrame, 1 / quorum_size)
             : std::pow(weight / quorum_size / kMaxLeaksPerOnset, 1 / (quorum_size - 1));
}

}  // namespace

void FaultMonitor::record_result() {
  if (++result_count_ == episode_end_index_) {
    event_indices_.clear();
    last_event_domains_.clear();
    predicted_end_indices_ = {};
    for (std::uint64_t& end_index : unsafe_end_indices_) {
      end_index = std::min(end_index, result_count_);
    }
  }
}

void FaultMonitor::record_fault(const ResultSource& source) {
  worker_faults_.push_front({source.worker_incarnation, result_count_});
  worker_faults_.resize(std::min(worker_faults_.size(), kMaxWorkerFaultCount));
  record_event({source.failure_domain_hash});
}

void FaultMonitor::record_disagreement(const ResultSource& first, const ResultSource& second) {
  record_event({first.failure_domain_hash, second.failure_domain_hash});
}

std::uint32_t FaultMonitor::get_quorum_size(std::uint64_t start_index) const {
  std::uint32_t quorum_size = kNoSafeQuorum;
  while (quorum_size > kMinQuorumSize &&
         start_index >= unsafe_end_indices_[quorum_size - 1 - kMinQuorumSize]) {
    --quorum_size;
  }
  return quorum_size;
}

std::uint32_t FaultMonitor::predict_quorum_size() const {
  return kMinQuorumSize + std::ranges::count_if(predicted_end_indices_, [this](std::uint64_t end_index) {
           return result_count_ < end_index;
         });
}

bool FaultMonitor::has_fault_since(const ResultSource& source, std::uint64_t start_index) const {
  for (auto fault = worker_faults_.begin(); fault != worker_faults_.end() && fault->index > start_index;
       ++fault) {
    if (fault->worker_incarnation == source.worker_incarnation) {
      return true;
    }
  }
  return false;
}

// A quorum spans two failure domains, so faults that one domain explains cannot leak. A run of them is one
// event.
void FaultMonitor::record_event(DomainSet domains) {
  recent_fault_end_index_ = result_count_ + kRecentFaultResultCount;
  DomainSet common_domains;
  std::ranges::copy_if(domains, std::back_inserter(common_domains), [&](std::uint64_t domain) {
    return std::ranges::find(last_event_domains_, domain) != last_event_domains_.end();
  });
  if (!common_domains.empty()) {
    last_event_domains_ = std::move(common_domains);
    return;
  }
  last_event_domains_ = std::move(domains);
  event_indices_.push_front(result_count_);
  event_indices_.resize(std::min(event_indices_.size(), kKnownRateEventCount + 1));
  if (event_indices_.size() > 1) {
    update_quorums();
    update_prediction();
    update_episode_end();
  }
}

// Each earlier event starts a window that holds the events after it. Short windows detect the onset of a high
// rate, and the longest one detects a low rate.
void FaultMonitor::update_quorums() {
  for (std::uint32_t quorum_size = kMinQuorumSize; quorum_size <= kMaxQuorumSize; ++quorum_size) {
    std::uint64_t& end_index = unsafe_end_indices_[quorum_size - kMinQuorumSize];
    for (std::size_t event_count = 1; event_count < event_indices_.size(); ++event_count) {
      const auto span = static_cast<std::uint64_t>(compute_safe_span(event_count, quorum_size));
      if (event_indices_[event_count] + span > result_count_) {
        end_index = std::max(end_index, event_indices_[event_count] + span);
      }
    }
  }
}

void FaultMonitor::update_prediction() {
  const std::size_t event_count = event_indices_.size() - 1;
  for (std::size_t index = 0;
       index < predicted_end_indices_.size() && event_count >= kMinPredictionEventCount; ++index) {
    const auto span = static_cast<std::uint64_t>(
        compute_safe_span(kKnownRateEventCount, static_cast<double>(kMinQuorumSize + index)));
    predicted_end_indices_.at(index) = event_indices_.back() + span * event_count / kKnownRateEventCount;
  }
}

void FaultMonitor::update_episode_end() {
  std::vector<std::uint64_t> gaps;
  for (std::size_t index = 1; index < event_indices_.size() && index <= kRecentGapCount; ++index) {
    gaps.push_back(event_indices_[index - 1] - event_indices_[index]);
  }
  std::ranges::sort(gaps);
  episode_end_index_ = result_count_ + kEpisodeEndFactor * std::max<std::uint64_t>(gaps[gaps.size() / 2], 1);
}

}  // namespace privacy_relay::verify
