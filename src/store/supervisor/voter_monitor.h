#pragma once

#include <atomic>
#include <thread>

#include "store/client/stall_detector.h"
#include "store/supervisor/etcd_command.h"
#include "store/supervisor/member_client.h"

namespace privacy_relay::store_supervisor {

// Compares a voting member with the others, on its own thread, to find the disk faults that etcd does not
// notice. It hands the leadership to a member with a much faster disk (journal/store-leader-faults.md).
class VoterMonitor {
 public:
  // Only this object may use `loop`. The destructor waits for the current request.
  VoterMonitor(EventLoop& loop, const MemberOptions& options);

  // See store::StallDetector.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // True once a majority of the members agrees on another content of the database.
  [[nodiscard]] bool is_database_damaged() const { return is_database_damaged_; }

 private:
  using Statuses = std::vector<store::EtcdStatus>;

  void run(const std::stop_token& stop_token);
  void check_sync_duration(const Statuses& statuses);
  // The mean since the previous call for that member, if it has synced since.
  [[nodiscard]] std::optional<double> measure_sync_seconds(std::size_t index);
  void check_database(const Statuses& statuses, const std::stop_token& stop_token);

  EventLoop& loop_;
  std::size_t own_index_;
  MemberClient client_;
  store::StallDetector stall_detector_;
  std::vector<std::optional<SyncTotals>> sync_totals_;  // By member.
  // Both count consecutive checks.
  int slow_sync_count_ = 0;
  int hash_mismatch_count_ = 0;
  TimePoint next_hash_time_;
  std::atomic<bool> is_stalled_ = false;
  std::atomic<bool> is_database_damaged_ = false;
  std::jthread thread_;
};

}  // namespace privacy_relay::store_supervisor
