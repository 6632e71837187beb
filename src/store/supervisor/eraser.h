// Removes deleted values from a voting member's files, through etcd's API alone (journal/face-erasure.md).
#pragma once

#include <atomic>
#include <filesystem>
#include <stop_token>
#include <thread>

#include "store/supervisor/etcd_command.h"
#include "store/supervisor/member_client.h"

namespace privacy_relay::store_supervisor {

// Starts a round, on its own thread, whenever the last complete one began more than
// MemberOptions::erasure_period ago. Stop etcd before destroying it, or it waits for the current request.
class Eraser {
 public:
  // Only this object may use `loop`.
  Eraser(EventLoop& loop, MemberOptions options, std::filesystem::path replica_path);

  // The replica has no value that was deleted before this Unix time in seconds.
  [[nodiscard]] std::int64_t get_erasure_time() const { return erasure_time_; }
  // One member at a time defragments, so that the others can lead meanwhile.
  [[nodiscard]] bool is_erasing() const { return is_erasing_; }

 private:
  void run(const std::stop_token& stop_token);
  void run_round(const std::stop_token& stop_token);
  [[nodiscard]] bool try_lock_erasure(const std::stop_token& stop_token);
  // Makes a round due and returns true if etcd has replaced its database with a snapshot of the leader's.
  bool detect_snapshot();
  // Throws std::runtime_error if a round could fill a member's disk.
  void check_free_space();
  void rotate_log(const std::stop_token& stop_token);
  // Retries until it succeeds.
  void append_padding(const store::StoreTransaction& padding, const std::stop_token& stop_token);

  EventLoop& loop_;
  MemberOptions options_;
  std::filesystem::path replica_path_;
  MemberClient client_;
  std::atomic<std::int64_t> erasure_time_;
  std::optional<std::uint64_t> database_inode_;
  std::atomic<bool> is_erasing_ = false;
  std::jthread thread_;
};

}  // namespace privacy_relay::store_supervisor
