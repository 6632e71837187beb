#include "store/supervisor/voter_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/supervisor/stoppable_sleep.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr Duration kPollPeriod = 1s;
// A face write waits for several syncs of the leader in sequence.
constexpr double kMinSlowSyncSeconds = 0.05;
constexpr double kMinSlowSyncRatio = 4;
constexpr int kMaxSlowSyncCount = 3;
// A hash reads the whole database, so a large one is hashed less often.
constexpr Duration kMinHashPeriod = 3s;
constexpr Duration kMaxHashPeriod = 600s;
constexpr std::uint64_t kHashedBytesPerSecond = std::uint64_t{4} << 20U;
constexpr int kMaxHashMismatchCount = 2;

}  // namespace

VoterMonitor::VoterMonitor(EventLoop& loop, const MemberOptions& options)
    : loop_(loop),
      own_index_(options.index),
      client_(loop, options.stores),
      stall_detector_(options.stores.size()),
      sync_totals_(options.stores.size()),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void VoterMonitor::run(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      sleep_unless_stopped(stop_token, kPollPeriod);
      Statuses statuses;
      for (std::size_t index = 0; index < sync_totals_.size(); ++index) {
        statuses.push_back(client_.get_etcd_status(index).value_or(store::EtcdStatus{}));
        stall_detector_.set_status(index, statuses.back(), loop_.now());
        sleep_unless_stopped(stop_token, {});
      }
      is_stalled_ = stall_detector_.is_stalled(own_index_);
      check_sync_duration(statuses);
      check_database(statuses, stop_token);
    } catch (const std::exception& error) {
      spdlog::log(stop_token.stop_requested() ? spdlog::level::debug : spdlog::level::warn,
                  "a comparison with the other members failed: {}", error.what());
    }
  }
}

// A slow leader still sends heartbeats between its syncs, so no election replaces it.
void VoterMonitor::check_sync_duration(const Statuses& statuses) {
  if (!statuses[own_index_].is_leader()) {
    sync_totals_[own_index_].reset();
    slow_sync_count_ = 0;
    return;
  }
  const std::optional<double> own_seconds = measure_sync_seconds(own_index_);
  if (!own_seconds) {
    return;
  }
  std::size_t target_index = own_index_;
  double target_seconds = *own_seconds / kMinSlowSyncRatio;
  for (std::size_t index = 0; index < statuses.size() && *own_seconds > kMinSlowSyncSeconds; ++index) {
    if (index == own_index_ || statuses[index].leader_id == 0 || statuses[index].is_learner) {
      continue;
    }
    if (const std::optional<double> seconds = measure_sync_seconds(index);
        seconds && *seconds < target_seconds) {
      target_index = index;
      target_seconds = *seconds;
    }
  }
  slow_sync_count_ = target_index == own_index_ ? 0 : slow_sync_count_ + 1;
  if (slow_sync_count_ >= kMaxSlowSyncCount) {
    spdlog::warn(
        "a sync of this member's log takes {:.0f} ms; handing over to member {}, which takes {:.0f} ms",
        1000 * *own_seconds, target_index, 1000 * target_seconds);
    client_.transfer_leadership(own_index_, target_index);
  }
}

std::optional<double> VoterMonitor::measure_sync_seconds(std::size_t index) {
  const std::optional<SyncTotals> totals = client_.get_sync_totals(index);
  const std::optional<SyncTotals> previous = std::exchange(sync_totals_[index], totals);
  if (!totals || !previous || totals->count <= previous->count) {
    return std::nullopt;
  }
  return (totals->seconds - previous->seconds) / (totals->count - previous->count);
}

// All members must vote, because this one stops if it differs.
void VoterMonitor::check_database(const Statuses& statuses, const std::stop_token& stop_token) {
  const auto is_voting = [&](const store::EtcdStatus& status) {
    return status.leader_id != 0 && !status.is_learner &&
           status.cluster_id == statuses[own_index_].cluster_id;
  };
  if (loop_.now() < next_hash_time_ || statuses.size() < 3 || !std::ranges::all_of(statuses, is_voting)) {
    return;
  }
  next_hash_time_ =
      loop_.now() +
      std::clamp<Duration>(std::chrono::seconds(statuses[own_index_].database_bytes / kHashedBytesPerSecond),
                           kMinHashPeriod, kMaxHashPeriod);
  const auto revision =
      static_cast<std::int64_t>(std::ranges::min(statuses, {}, &store::EtcdStatus::revision).revision);
  const store::DatabaseHash own_hash = client_.hash_database(own_index_, revision);
  std::vector<store::DatabaseHash> hashes{own_hash};
  const auto has_majority = [&](const store::DatabaseHash& hash) {
    return std::ranges::count(hashes, hash) > std::ssize(statuses) / 2;
  };
  // etcd applies no write while it hashes, so the leader is requested last, and only if the result needs it.
  for (const bool is_leader : {false, true}) {
    for (std::size_t index = 0; index < statuses.size() && !has_majority(own_hash); ++index) {
      if (index != own_index_ && statuses[index].is_leader() == is_leader) {
        sleep_unless_stopped(stop_token, {});
        hashes.push_back(client_.hash_database(index, revision));
      }
    }
  }
  const bool has_mismatch = std::ranges::any_of(hashes, [&](const store::DatabaseHash& other) {
    return other.compact_revision == own_hash.compact_revision && other != own_hash && has_majority(other);
  });
  hash_mismatch_count_ = has_mismatch ? hash_mismatch_count_ + 1 : 0;
  if (has_mismatch) {
    spdlog::error("this member's database differs from that of the majority at revision {}", revision);
    is_database_damaged_ = hash_mismatch_count_ >= kMaxHashMismatchCount;
    next_hash_time_ = loop_.now();
  }
}

}  // namespace privacy_relay::store_supervisor
