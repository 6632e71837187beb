#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <string>

#include "content/verify/verifier.h"
#include "foundation/base/backoff.h"
#include "foundation/base/metrics.h"
#include "protocol/runtime.h"
#include "relay/dispatch/load_estimate.h"
#include "relay/dispatch/worker_health.h"
#include "relay/dispatch/worker_meter.h"

namespace privacy_relay::dispatch {

// The state of one creator's face on one connection.
class FaceHold {
 public:
  enum class State : std::uint8_t { kAbsent, kLoading, kLoaded };

  [[nodiscard]] State get_state(const Face& face) const {
    if (face.reference.empty()) {
      return State::kLoaded;
    }
    return version_ == face.version ? state_ : State::kAbsent;
  }
  // The worker no longer holds the face.
  void mark_absent() { state_ = State::kAbsent; }

 private:
  friend class WorkerLink;

  std::uint32_t user_count_ = 0;
  State state_ = State::kAbsent;
  FaceVersion version_{};
  TimePoint load_start_time_;
};

// A relay's connection to one worker process, and its local knowledge of that worker.
class WorkerLink : ConnectionHandler {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // The connection attempt or the connection has failed. No earlier attempt will be answered.
    virtual void on_link_failed(WorkerLink& link) = 0;
    virtual void on_face_loaded(Duration latency) = 0;
    virtual void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output,
                           TimePoint arrival_time) = 0;
  };

  // What the links of one relay share.
  struct Context {
    Runtime& runtime;
    Delegate& delegate;
    PoolAverages& averages;
    prometheus::Counter& suspension_counter;
  };

  // `context` and `frame_counter` must outlive the link.
  WorkerLink(const Context& context, const wire::WorkerHello& hello, verify::Verifier& verifier,
             prometheus::Counter& frame_counter);

  // Returns true if it has started a connection.
  bool connect_if_due(TimePoint now);
  // Marks the worker unavailable if its handshake is taking too long.
  void check_handshake(TimePoint now);
  // Requires that no attempt is pending.
  void disconnect();
  // The link takes no more frames, permanently. Its pending attempts are still answered.
  void close() { is_closed_ = true; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // True if the worker has stopped reading, so that further messages would only fill the send queue.
  [[nodiscard]] bool is_congested() const;
  // Whether a recent attempt is still queued for a write that has room for another.
  [[nodiscard]] bool can_share_write(TimePoint now) const;

  // True if a real frame may be sent now.
  [[nodiscard]] bool accepts_frames(TimePoint now) const {
    return health_.is_usable(now) && overdue_count_ == 0 && !is_closed_;
  }
  // Implies is_ready() on a link that is not closed.
  [[nodiscard]] bool is_healthy() const { return health_.get_state() == WorkerHealth::State::kHealthy; }
  [[nodiscard]] WorkerHealth& get_health() { return health_; }
  // Blocks real frames until a canary passes: more canaries after repeated errors.
  void suspend();

  // The reference stays valid until the matching release_face().
  [[nodiscard]] FaceHold& acquire_face(CreatorId creator);
  void release_face(CreatorId creator);
  // True if a face other than the canaries' is acquired.
  [[nodiscard]] bool has_creators() const;

  // These require is_ready(). load_face() does nothing if the face is loading or loaded.
  void load_face(FaceHold& hold, const Face& face);
  // The connection fails, and its output is discarded, unless the frame arrives by the delivery deadline.
  void send_attempt(std::uint64_t attempt_id, const verify::Verification& verification, Duration remaining,
                    std::uint32_t flags);
  void send_canary(std::uint64_t attempt_id, const verify::Verification& canary, Duration remaining) {
    send_dispatch(attempt_id, canary, remaining, 0);
  }
  void cancel_attempt(std::uint64_t attempt_id);
  // Returns the number of real frames sent since the previous call, and exports it.
  std::uint32_t take_frame_count();

  // An attempt is pending until it is answered or has timed out, and may be overdue for the end of that time.
  void add_pending_attempt(bool is_burst) {
    ++pending_count_;
    pending_burst_count_ += is_burst ? 1 : 0;
  }
  void remove_pending_attempt(bool is_burst) {
    --pending_count_;
    pending_burst_count_ -= is_burst ? 1 : 0;
  }
  void add_overdue_attempt() { ++overdue_count_; }
  void remove_overdue_attempt() { --overdue_count_; }
  [[nodiscard]] std::uint32_t get_pending_count() const { return pending_count_; }
  [[nodiscard]] std::uint32_t get_pending_burst_count() const { return pending_burst_count_; }

  [[nodiscard]] const LoadEstimate& get_load() const { return load_; }
  void record_service(TimePoint now, Duration service) {
    load_.record_service(now, service, context_.averages);
  }
  void record_service_lower_bound(TimePoint now, Duration service) {
    load_.record_service_lower_bound(now, service, context_.averages);
  }
  // The worker has become healthy. Its load samples describe the fault, and its share of frames rises
  // gradually.
  void start_ramp(TimePoint now);
  [[nodiscard]] TimePoint get_ramp_end_time() const { return ramp_end_time_; }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_name_hash() const { return name_hash_; }
  [[nodiscard]] const verify::ResultSource& get_source() const { return source_; }
  [[nodiscard]] double get_slot_count() const { return meter_.get_slot_count(); }
  [[nodiscard]] WorkerMeter& get_meter() { return meter_; }
  [[nodiscard]] verify::Verifier& get_verifier() const { return verifier_; }

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  [[nodiscard]] bool handle_message(const Message& message);
  [[nodiscard]] bool verify_failure_domain();
  void send_dispatch(std::uint64_t attempt_id, const verify::Verification& verification, Duration remaining,
                     std::uint32_t flags);
  void record_load_report(TimePoint now, const ResultHeader& header);

  bool is_ready_ = false;
  bool is_closed_ = false;
  std::uint32_t pending_count_ = 0;
  std::uint32_t pending_burst_count_ = 0;  // Included in pending_count_.
  std::uint32_t overdue_count_ = 0;
  std::uint32_t new_frame_count_ = 0;
  TimePoint ramp_end_time_ = TimePoint::min();
  TimePoint last_attempt_time_;
  LoadEstimate load_;
  WorkerMeter meter_;
  verify::ResultSource source_;
  verify::Verifier& verifier_;
  WorkerHealth health_;
  std::unique_ptr<Connection> connection_;
  const Context& context_;
  TimePoint connect_time_ = TimePoint::min();  // Of the current connection, or the earliest for the next.
  prometheus::Counter& frame_counter_;
  std::string name_;
  std::string address_;
  std::string declared_domain_;
  Backoff connect_backoff_;
  Backoff domain_backoff_;  // For refusals of declared_domain_.
  std::uint64_t name_hash_;
  absl::node_hash_map<CreatorId, FaceHold> faces_;
};

}  // namespace privacy_relay::dispatch
