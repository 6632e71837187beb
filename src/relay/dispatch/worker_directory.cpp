#include "relay/dispatch/worker_directory.h"

#include <algorithm>
#include <utility>

#include "foundation/base/hash_text.h"
#include "foundation/base/mix_bits.h"

namespace privacy_relay::dispatch {
namespace {

// A restarted controller lists a node only once that node has reconnected. So a node is removed only while a
// majority of controllers have been connected for this long.
constexpr Duration kListSettleTime = 10s;
// A relay that has lost the controllers is no longer listed, but may still send frames.
constexpr Duration kRemovedRelayRetention = 600s;
// A relay is a verdict recipient for about this many of its first candidates: twice a subset at the target.
constexpr std::size_t kRecipientCandidateCount = 90;
constexpr std::size_t kMinRecipientCount = 3;

std::uint64_t compute_score(std::uint64_t worker_hash, std::uint64_t relay_hash) {
  return mix_bits(worker_hash ^ relay_hash);
}

}  // namespace

WorkerDirectory::WorkerDirectory(const std::string& own_address, std::size_t controller_count,
                                 StateFunction get_worker_state, std::string worker_pool)
    : own_hash_(hash_text(own_address)),
      worker_pool_(std::move(worker_pool)),
      get_worker_state_(std::move(get_worker_state)),
      connection_times_(controller_count, TimePoint::max()) {}

void WorkerDirectory::record_connection(std::size_t controller_index, TimePoint now) {
  connection_times_[controller_index] = now;
}

// The next connection to this controller carries its whole list again.
void WorkerDirectory::record_disconnection(std::size_t controller_index) {
  connection_times_[controller_index] = TimePoint::max();
  for (auto& [incarnation, worker] : workers_) {
    if (worker.listing_controllers.reset(controller_index).none()) {
      unlisted_workers_.insert(incarnation);
    }
  }
  for (auto& [address, relay] : relays_) {
    has_unlisted_relays_ |= relay.listing_controllers.reset(controller_index).none();
  }
}

void WorkerDirectory::apply_entries(std::size_t controller_index,
                                    const google::protobuf::RepeatedPtrField<wire::DirectoryEntry>& entries,
                                    TimePoint now) {
  bool has_changed = false;
  for (const wire::DirectoryEntry& entry : entries) {
    has_changed |= apply_entry(controller_index, entry, now);
  }
  const auto settled_count = std::ranges::count_if(
      connection_times_, [&](TimePoint connection_time) { return connection_time <= now - kListSettleTime; });
  if (settled_count > std::ssize(connection_times_) / 2) {
    has_changed |= remove_unlisted_workers();
    if (std::exchange(has_unlisted_relays_, false)) {
      remove_unlisted_relays(now);
      has_changed = true;
    }
  }
  if (has_changed) {
    rank_workers();
  }
}

// Returns true if the ranking may have changed.
bool WorkerDirectory::apply_entry(std::size_t controller_index, const wire::DirectoryEntry& entry,
                                  TimePoint now) {
  if (entry.has_worker() && entry.worker().worker_pool() != worker_pool_) {
    return false;
  }
  if (entry.has_worker() && entry.is_removed()) {
    const auto worker = workers_.find(entry.worker().incarnation());
    if (worker != workers_.end() && worker->second.listing_controllers.reset(controller_index).none()) {
      unlisted_workers_.insert(worker->first);
    }
    return false;
  }
  if (entry.has_worker()) {
    const wire::WorkerHello& hello = entry.worker();
    const auto [worker, is_new] = workers_.try_emplace(hello.incarnation());
    if (is_new) {
      worker->second = {hello, hash_text(hello.name()), hash_text(hello.failure_domain()), now};
    }
    worker->second.listing_controllers.set(controller_index);
    unlisted_workers_.erase(worker->first);
    const bool has_other_slots = worker->second.hello.slot_count() != hello.slot_count();
    worker->second.hello.set_slot_count(hello.slot_count());
    return std::exchange(worker->second.is_draining, entry.is_draining()) != entry.is_draining() || is_new ||
           has_other_slots;
  }
  const std::uint64_t address_hash = hash_text(entry.relay_address());
  const bool is_removed = entry.is_removed() || entry.relay_worker_pool() != worker_pool_;
  if (address_hash == own_hash_ || (is_removed && !relays_.contains(entry.relay_address()))) {
    return false;
  }
  const auto [relay, is_new] = relays_.try_emplace(entry.relay_address(), Relay{address_hash});
  has_unlisted_relays_ |= relay->second.listing_controllers.set(controller_index, !is_removed).none();
  return is_new || (!is_removed && std::exchange(relay->second.removal_time, std::nullopt));
}

// Controllers that list less than half of the pool may be cut off from it, so this relay then removes only
// the workers that it cannot reach either.
bool WorkerDirectory::remove_unlisted_workers() {
  const bool is_list_credible = 2 * unlisted_workers_.size() <= workers_.size();
  return std::erase_if(unlisted_workers_, [&](std::uint64_t incarnation) {
           const WorkerHealth::State state = get_worker_state_(incarnation);
           const bool is_gone =
               state == WorkerHealth::State::kNew ? is_list_credible : state != WorkerHealth::State::kHealthy;
           return is_gone && workers_.erase(incarnation) > 0;
         }) > 0;
}

void WorkerDirectory::remove_unlisted_relays(TimePoint now) {
  for (auto& [address, relay] : relays_) {
    if (relay.listing_controllers.none()) {
      relay.removal_time = relay.removal_time.value_or(now);
    }
  }
  std::erase_if(relays_, [&](const auto& relay) {
    return now - relay.second.removal_time.value_or(now) > kRemovedRelayRetention;
  });
}

// Adjusts each worker's rank for the relays that have joined or left.
void WorkerDirectory::update_relay_hashes() {
  std::vector<std::uint64_t> hashes;
  for (const auto& [address, relay] : relays_) {
    if (!relay.removal_time) {
      hashes.push_back(relay.address_hash);
    }
  }
  std::ranges::sort(hashes);
  std::vector<std::uint64_t> added;
  std::vector<std::uint64_t> removed;
  std::ranges::set_difference(hashes, relay_hashes_, std::back_inserter(added));
  std::ranges::set_difference(relay_hashes_, hashes, std::back_inserter(removed));
  relay_hashes_ = std::move(hashes);
  if (added.empty() && removed.empty()) {
    return;
  }
  for (auto& [incarnation, worker] : workers_) {
    const auto is_above = [name_hash = worker.name_hash, score = compute_score(worker.name_hash, own_hash_)](
                              std::uint64_t hash) { return compute_score(name_hash, hash) > score; };
    // A lower bound stays one without the added relays.
    const std::int64_t change = (worker.is_rank_exact ? std::ranges::count_if(added, is_above) : 0) -
                                std::ranges::count_if(removed, is_above);
    worker.min_rank = static_cast<std::uint32_t>(std::max<std::int64_t>(worker.min_rank + change, 0));
  }
}

void WorkerDirectory::rank_workers() {
  ++version_;
  update_relay_hashes();
  const std::size_t relay_count = relay_hashes_.size() + 1;
  const std::size_t proportional_count =
      kRecipientCandidateCount * relay_count / std::max<std::size_t>(workers_.size(), 1);
  recipient_count_ =
      static_cast<std::uint32_t>(std::min(std::max(proportional_count, kMinRecipientCount), relay_count));
  candidates_.clear();
  domain_sizes_.clear();
  slot_count_ = 0;
  for (auto& [incarnation, worker] : workers_) {
    if (worker.is_draining) {
      continue;
    }
    const std::uint64_t score = compute_score(worker.name_hash, own_hash_);
    if (!worker.is_rank_exact && worker.min_rank < recipient_count_) {
      // Counting further than needed saves the next searches, after some relays have left.
      auto hash = relay_hashes_.begin();
      for (worker.min_rank = 0; hash != relay_hashes_.end() && worker.min_rank < 2 * recipient_count_;
           ++hash) {
        worker.min_rank += compute_score(worker.name_hash, *hash) > score ? 1 : 0;
      }
      worker.is_rank_exact = hash == relay_hashes_.end();
    }
    candidates_.push_back({std::min(worker.min_rank, recipient_count_), score, &worker});
    ++domain_sizes_[worker.domain_hash];
    slot_count_ += worker.hello.slot_count();
  }
  std::ranges::stable_sort(candidates_, {}, [](const Candidate& candidate) {
    return std::pair(candidate.rank, ~candidate.score);
  });
}

double WorkerDirectory::get_domain_share(std::uint64_t domain_hash) const {
  const auto size = domain_sizes_.find(domain_hash);
  return size == domain_sizes_.end()
             ? 0
             : static_cast<double>(size->second) / static_cast<double>(candidates_.size());
}

// This relay is left out of the ranking, so the list has one spare entry for a relay whose list differs.
std::vector<std::string> WorkerDirectory::list_recipients(std::uint64_t worker_incarnation) const {
  const auto worker = workers_.find(worker_incarnation);
  if (worker == workers_.end()) {
    return {};
  }
  const std::uint64_t name_hash = worker->second.name_hash;
  std::vector<std::uint64_t> scores(recipient_count_);
  for (const std::uint64_t hash : relay_hashes_) {
    scores.push_back(compute_score(name_hash, hash));
  }
  std::ranges::nth_element(scores, scores.begin() + recipient_count_ - 1, std::greater());
  std::vector<std::string> addresses;
  for (const auto& [address, relay] : relays_) {
    if (compute_score(name_hash, relay.address_hash) >= scores[recipient_count_ - 1]) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace privacy_relay::dispatch
