// Runs one etcd member so that an empty or old disk cannot lose an acknowledged write (docs/design/store.md).
//
// A member never votes with data that it found on disk at startup. It either *joins* as a new member
// through a quorum of the others, or, once all members are stopped and its log is the most recent,
// *seeds* a one-member cluster that the others join. The exception is a disk that a stop token proves
// current.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "store/supervisor/eraser.h"
#include "store/supervisor/etcd_command.h"
#include "store/supervisor/local_etcd.h"
#include "store/supervisor/member_client.h"
#include "store/supervisor/member_directory.h"
#include "store/supervisor/member_status.h"
#include "store/supervisor/stop_tokens.h"
#include "store/supervisor/voter_monitor.h"

namespace privacy_relay::store_supervisor {

// run() blocks one thread, which owns `loop`; two others run `eraser_loop` and `monitor_loop`. The other
// methods are thread-safe.
class StoreSupervisor {
 public:
  // Throws std::runtime_error if no supported etcd is installed or the data directory is unusable.
  StoreSupervisor(EventLoop& loop, EventLoop& eraser_loop, EventLoop& monitor_loop, MemberOptions options,
                  const Metrics& metrics);

  // Returns after request_stop(), with etcd stopped.
  void run();
  void request_stop() { is_stop_requested_ = true; }
  void set_partitioned(bool is_partitioned) { etcd_.set_partitioned(is_partitioned); }

  [[nodiscard]] MemberStatus get_status() const;
  // Must be called periodically, because run() blocks on a frozen file system with its last status published.
  void expire_status();
  [[nodiscard]] StopTokens& get_stop_tokens() { return stop_tokens_; }

 private:
  using Statuses = std::vector<std::optional<MemberStatus>>;
  using Replica = MemberDirectory::Replica;

  // The phases throw std::exception to stop etcd and wait again. Each returns the running replica's path.
  std::filesystem::path wait_and_start();
  std::filesystem::path join_cluster(std::size_t contact_index, const Statuses& statuses,
                                     const std::vector<Replica>& replicas);
  std::filesystem::path seed_cluster(const std::vector<Replica>& replicas, const Recovery& recovery);
  [[noreturn]] void monitor_voter(const std::filesystem::path& replica_path);

  // Returns the decision once every member has observed the same sessions; updates `status`.
  [[nodiscard]] std::optional<SeedDecision> agree_on_seed(const Statuses& statuses,
                                                          MemberStatus& status) const;
  void reserve_term(std::uint64_t term, MemberStatus& status) const;
  void recover_log(const std::vector<Replica>& replicas, const Recovery& recovery);
  void wait_for_voters(const std::filesystem::path& replica_path);
  void remove_failed_learner(const std::vector<EtcdMember>& members);
  void wait_for_learner_slot(std::size_t contact_index);
  [[nodiscard]] std::optional<std::size_t> find_contact(const Statuses& statuses) const;
  // Polls the local etcd and publishes its status. Throws if only a full recovery can restore a quorum.
  std::optional<store::EtcdStatus> poll_etcd(MemberState state, const std::filesystem::path& replica_path);
  void hand_over_leadership();
  void deposit_stop_token();
  // Returns true if another voter confirms that `replica` is current.
  [[nodiscard]] bool consume_stop_token(const Statuses& statuses, const Replica& replica);
  [[nodiscard]] bool has_follower(std::size_t leader_index, const std::vector<std::size_t>& voter_indexes);
  [[nodiscard]] std::vector<std::size_t> list_other_voters(const Statuses& statuses) const;

  void restart_etcd(const std::filesystem::path& replica_path);
  // Throws if a stop was requested or etcd has exited.
  void sleep_while_running(Duration duration);
  void publish_status(MemberStatus status);

  EventLoop& loop_;
  EventLoop& eraser_loop_;
  EventLoop& monitor_loop_;
  MemberOptions options_;
  MemberDirectory directory_;
  MemberClient client_;
  LocalEtcd etcd_;
  std::vector<Recovery> recoveries_;  // Of the running replica.
  TimePoint last_leader_time_;
  std::optional<Eraser> eraser_;         // While voting.
  std::optional<VoterMonitor> monitor_;  // While voting.
  StopTokens stop_tokens_;
  std::atomic<bool> is_stop_requested_ = false;

  prometheus::Gauge& has_leader_gauge_;
  prometheus::Gauge& is_leader_gauge_;
  prometheus::Gauge& is_voting_gauge_;
  prometheus::Gauge& database_bytes_gauge_;
  prometheus::Gauge& free_bytes_gauge_;
  prometheus::Gauge& required_bytes_gauge_;
  prometheus::Gauge& erasure_time_gauge_;
  prometheus::Counter& join_counter_;
  prometheus::Counter& seed_counter_;
  prometheus::Counter& failure_counter_;

  mutable std::mutex mutex_;  // Guards the following members.
  MemberStatus status_{.state = MemberState::kJoining};
  TimePoint status_time_;
};

}  // namespace privacy_relay::store_supervisor
