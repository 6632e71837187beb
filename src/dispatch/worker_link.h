#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <string>

#include "dispatch/health_view.h"
#include "dispatch/load_estimate.h"
#include "protocol/runtime.h"
#include "verify/verifier.h"

namespace privacy_relay {

// The state of one creator's face on one connection.
struct FaceHold {
  enum class State : std::uint8_t { kAbsent, kLoading, kLoaded };

  [[nodiscard]] State get_state(const Face& face) const {
    if (face.reference.empty()) {
      return State::kLoaded;
    }
    return version == face.version ? state : State::kAbsent;
  }

  std::uint32_t user_count = 0;
  State state = State::kAbsent;
  FaceVersion version{};
  TimePoint load_start_time;
};

// A relay's connection to one worker process, and its local knowledge of that worker.
class WorkerLink : ConnectionHandler {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void on_link_ready(WorkerLink& link) = 0;
    // The connection attempt or the connection has failed. No earlier attempt will be answered.
    virtual void on_link_failed(WorkerLink& link) = 0;
    virtual void on_face_loaded(Duration latency) = 0;
    virtual void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output) = 0;
  };

  WorkerLink(Runtime& runtime, const wire::WorkerHello& hello, Verifier& verifier, Delegate& delegate);

  void connect();
  void disconnect();
  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // True if the worker has stopped reading, so that further messages would only fill the send queue.
  [[nodiscard]] bool is_congested() const;
  // True if a result has been read in part, so that others may be waiting behind it.
  [[nodiscard]] bool has_partial_result() const { return connection_ && connection_->has_partial_input(); }
  // Whether a recent attempt is still queued for a write that has room for another.
  [[nodiscard]] bool can_share_write(TimePoint now) const;

  // `now` is the time at which any result, even a refusal, was read.
  void record_result(TimePoint now) {
    last_result_time_ = now;
    first_unanswered_time_ = TimePoint::max();
  }
  [[nodiscard]] bool has_answered_since(TimePoint time) const { return last_result_time_ >= time; }
  // True if the worker has sent no result since an attempt that was sent before `time`.
  [[nodiscard]] bool is_silent_since(TimePoint time) const { return first_unanswered_time_ < time; }

  // The reference stays valid until the matching release_face().
  [[nodiscard]] FaceHold& acquire_face(CreatorId creator);
  void release_face(CreatorId creator);
  [[nodiscard]] bool has_face_users() const { return !faces_.empty(); }

  // These require is_ready(). load_face() does nothing if the face is loading or loaded.
  void load_face(FaceHold& hold, const Face& face);
  void send_attempt(std::uint64_t attempt_id, const Verification& verification, Duration remaining,
                    std::uint32_t flags);
  // The connection fails, and its output is discarded, unless the attempts sent so far arrive by `deadline`.
  void set_delivery_deadline(TimePoint deadline) { connection_->set_delivery_deadline(deadline); }
  void cancel_attempt(std::uint64_t attempt_id);

  // True if a real frame may be sent now.
  [[nodiscard]] bool accepts_frames() const {
    return is_ready_ && status.is_healthy && overdue_count == 0 && !is_suspect && !is_draining;
  }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_name_hash() const { return name_hash_; }
  [[nodiscard]] const ResultSource& get_source() const { return source_; }
  [[nodiscard]] double get_slot_count() const { return slot_count_; }
  [[nodiscard]] Verifier& get_verifier() const { return verifier_; }

  // Maintained by WorkerPool.
  PoolVerdict status;
  TimePoint ramp_end_time = TimePoint::min();
  TimePoint next_connect_time = TimePoint::min();
  std::uint32_t connect_failure_count = 0;
  bool is_connect_queued = false;
  bool is_eligible = false;  // A candidate for affinity sets.
  bool is_draining = false;
  bool was_idle = false;
  // Maintained by CanaryProber.
  bool is_suspect = false;       // Blocked on local evidence until canaries pass.
  bool is_long_suspect = false;  // Suspect for long enough to be replaced in affinity sets.
  // Maintained by FrameScheduler.
  std::uint32_t pending_count = 0;
  std::uint32_t pending_burst_count = 0;  // Included in pending_count.
  std::uint32_t overdue_count = 0;
  LoadEstimate load;

 private:
  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  [[nodiscard]] bool handle_message(const Message& message);

  bool is_ready_ = false;
  TimePoint last_attempt_time_;
  TimePoint last_result_time_ = TimePoint::min();
  TimePoint first_unanswered_time_ = TimePoint::max();  // Of the first attempt after last_result_time_.
  double slot_count_;
  ResultSource source_;
  Verifier& verifier_;
  std::unique_ptr<Connection> connection_;
  Runtime& runtime_;
  Delegate& delegate_;
  std::string name_;
  std::string address_;
  std::uint64_t name_hash_;
  absl::node_hash_map<CreatorId, FaceHold> faces_;
};

}  // namespace privacy_relay
