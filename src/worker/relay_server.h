#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <utility>

#include "worker/fault_injector.h"
#include "worker/processor_runner.h"
#include "worker/scheduler.h"

namespace privacy_relay::worker {

// Accepts connections from relays and translates between their messages and the Scheduler, which it owns.
class RelayServer : private ReplySink {
 public:
  // `options` and `metrics` must outlive it.
  RelayServer(Runtime& runtime, const WorkerOptions& options, std::uint64_t incarnation,
              WorkerMetrics& metrics);
  ~RelayServer() override;

  void set_fault(const Fault& fault);
  // While false, new attempts are answered with ResultStatus::kDraining.
  void stop_accepting_attempts() { is_accepting_attempts_ = false; }
  // Returns true if a relay has sent kHeartbeatRequestAttemptId since the previous call.
  [[nodiscard]] bool take_heartbeat_request() { return std::exchange(is_heartbeat_requested_, false); }

  [[nodiscard]] const Scheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] std::size_t get_face_count() const { return face_cache_.size(); }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  // Counts the relay connections that have delivered a message after `start_time`.
  [[nodiscard]] std::size_t count_active_sessions(TimePoint start_time) const;
  [[nodiscard]] WorkerStatistics get_statistics() const;

 private:
  class Session;

  void accept_connection(std::unique_ptr<Connection> connection);
  void close_session(SessionId session);
  void forward_verdict(SessionId sender);
  void count_attempt(const Attempt& attempt);
  void send_result(SessionId session, const ResultHeader& header, const Buffer& output) override;
  void send_face_loaded(SessionId session, const FaceKey& key) override;

  WorkerMetrics& metrics_;
  WorkerGreeting greeting_;
  std::uint32_t ignored_flags_;
  bool is_accepting_attempts_ = true;
  bool is_heartbeat_requested_ = false;
  WorkerStatistics statistics_;
  bool awaits_frame_after_clear_ = false;
  WorkerFaceCache face_cache_;  // Precedes every member that holds a face.
  ProcessorRunner runner_;
  FaultInjector fault_injector_;
  Scheduler scheduler_;
  std::uint64_t accepted_session_count_ = 0;
  absl::btree_map<SessionId, std::unique_ptr<Session>> sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace privacy_relay::worker
