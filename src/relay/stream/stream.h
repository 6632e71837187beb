#pragma once

#include <functional>
#include <optional>

#include "relay/stream/audit_record.h"
#include "relay/stream/fanout.h"
#include "relay/stream/frame_pipeline.h"
#include "relay/stream/hedge_intake.h"

namespace privacy_relay::relay {

// A stream's view of its publisher's connection.
class PublisherPort {
 public:
  virtual ~PublisherPort() = default;
  virtual void send_publish_update(const wire::PublishUpdate& update) = 0;
  // The window's emitted end has advanced.
  virtual void on_output() = 0;
  // The stream has already detached the publisher and does not use this port again.
  virtual void evict_publisher(const wire::Error& error) = 0;
};

// The lifecycle of one stream on one relay, as its primary or its standby.
//
// The phase follows the publisher. Independently of it, the leader may release the stream. A released or
// ended stream remains for a few seconds, so that subscribers can fetch its last frames. No timeout of this
// relay removes a stream, because the leader and the clients may still count on it for a failover.
class Stream : private FramePipeline::Delegate {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // get_status() has changed because of the publisher, the face or a timeout.
    virtual void on_status_change(const Stream& stream) = 0;
    // The publisher's last frame has been emitted. The delegate answers with confirm_end().
    virtual void on_end(const wire::StreamEnd& end) = 0;
  };

  Stream(RelayContext& context, const wire::Assignment& assignment, Delegate& delegate);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  // Disconnects the publisher and fails the remaining subscriptions.
  ~Stream() override;

  void assign(const wire::Assignment& assignment);
  // Asks the current publisher to move to the standby.
  void hand_over();
  void release(const wire::ReleaseStream& release);
  // The store holds the end, so the publisher may be told.
  void confirm_end();

  // These three return an error that ends the publisher's connection, or nullopt.
  [[nodiscard]] std::optional<wire::Error> open_publisher(PublisherPort& publisher,
                                                          const wire::PublishOpen& open);
  [[nodiscard]] std::optional<wire::Error> ingest_frame(const InputFrameHeader& header, Buffer input,
                                                        TimePoint receive_time, TimePoint now, Duration wait);
  [[nodiscard]] std::optional<wire::Error> end_publishing(SequenceNumber end_sequence);
  // Processes a frame as the standby, or refuses it. Either way it answers on `connection`, which must be
  // passed to detach_hedge_connection() before it is destroyed.
  void ingest_hedged_frame(Connection& connection, const HedgedFrameHeader& header, Buffer input,
                           TimePoint receive_time, TimePoint now);
  void detach_hedge_connection(const Connection& connection) { hedges_.detach_connection(connection); }
  // `has_moved` is true if the publisher said that it continues on another relay.
  void detach_publisher(bool has_moved);
  // Repeats the relay's state to the publisher, after RelayContext::redirect has changed.
  void update_publisher();
  void apply_overrides();
  void set_shed(bool is_shed, bool omits_payloads);
  // Numbers the publisher's standby connections. Only the newest few are kept open.
  [[nodiscard]] std::uint64_t add_standby_connection() { return ++standby_connection_count_; }
  [[nodiscard]] bool keeps_standby_connection(std::uint64_t number) const;

  void sweep(TimePoint now);
  // Adds the objects that ingest_frame() accesses.
  void list_working_set(WorkingSet& working_set) const;

  enum class Detail : std::uint8_t { kAssignment, kIdsOnly };
  [[nodiscard]] wire::StreamStatus get_status(Detail detail = Detail::kAssignment) const;
  [[nodiscard]] const wire::Assignment& get_assignment() const { return assignment_; }
  [[nodiscard]] wire::StreamState get_state() const;
  [[nodiscard]] SequenceNumber get_emitted_end() const { return get_window().get_ordered_end(); }
  [[nodiscard]] const OutputWindow& get_window() const { return pipeline_.get_window(); }
  [[nodiscard]] const FramePipeline& get_pipeline() const { return pipeline_; }
  [[nodiscard]] bool is_released() const { return is_released_; }
  // True once the cell has stopped serving the shard. The clients learn that from the destruction.
  [[nodiscard]] bool has_left_cell() const { return has_left_cell_; }
  [[nodiscard]] bool has_publisher() const { return publisher_ != nullptr; }
  [[nodiscard]] bool has_face() const { return pipeline_.has_face(); }
  [[nodiscard]] bool can_open() const;
  [[nodiscard]] bool has_started_within(std::uint64_t milliseconds) const;
  [[nodiscard]] Fanout& get_fanout() { return fanout_; }
  // True if no client and no placement depends on this relay for the stream.
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] bool can_destroy() const;

 private:
  //  kReserved ◀──▶ kActive ──▶ kEnding ──▶ kStoringEnd ──▶ kEnded
  //      ▲ │           │
  //      │ └─────┬─────┴──▶ kReplaced
  //      └── kAbandoned
  enum class Phase : std::uint8_t {
    kReserved,    // No publisher has opened the stream here, or it has moved away.
    kActive,      // Opened here. The publisher's connection may be lost for a while.
    kAbandoned,   // The publisher was absent for too long. It may be on another relay, and may return.
    kReplaced,    // The creator went live again.
    kEnding,      // The publisher has sent its end, and frames still wait for their results.
    kStoringEnd,  // Every frame has been emitted, and the store does not hold the end yet.
    kEnded,
  };

  // What the stream waits for. Each has a timeout.
  enum class Wait : std::uint8_t { kNothing, kPublisher, kMove, kDestruction };

  [[nodiscard]] bool has_publisher_end() const { return phase_ >= Phase::kEnding; }
  [[nodiscard]] bool is_closed() const {
    return is_released_ || phase_ == Phase::kReplaced || phase_ >= Phase::kStoringEnd;
  }
  [[nodiscard]] bool is_primary() const;
  [[nodiscard]] bool has_stale_publisher() const;
  [[nodiscard]] Wait get_wait() const;
  [[nodiscard]] wire::Error make_stream_error(wire::ErrorCode code, const std::string& description) const;
  // Accepts that no frame below `sequence` will arrive, unless the gap is implausibly large.
  [[nodiscard]] std::optional<wire::Error> skip_to(SequenceNumber sequence);
  // The same, but before the first epoch any valid number may follow.
  [[nodiscard]] std::optional<wire::Error> skip_to_start(SequenceNumber sequence);
  // The only writer of phase_. It informs the leader, the publisher and the subscribers.
  void enter_phase(Phase phase);
  void evict_publisher(wire::ErrorCode code, const std::string& description);
  void complete_end();
  void record_closing_event();
  void on_output() override;
  void on_face_change() override;
  void on_record_closed() override;
  void list_output_working_set(WorkingSet& working_set) const override;
  void update_subscriptions();

  RelayContext& context_;
  wire::Assignment assignment_;
  Delegate& delegate_;
  FramePipeline pipeline_;
  Fanout fanout_;
  HedgeIntake hedges_;
  AuditEventWriter audit_events_;

  Phase phase_ = Phase::kReserved;
  bool is_released_ = false;
  bool is_terminated_ = false;
  bool has_left_cell_ = false;
  Wait wait_ = Wait::kNothing;
  Duration wait_duration_{};

  PublisherPort* publisher_ = nullptr;
  RateLimiter open_limiter_;
  Epoch epoch_{};
  SequenceNumber epoch_first_sequence_{};
  bool is_hedging_ = false;  // By the last PublishOpen.
  bool is_handing_over_ = false;
  bool omits_payloads_ = false;
  Duration faceless_duration_{};     // With a publisher.
  Duration stale_epoch_duration_{};  // Grows while has_stale_publisher(), and otherwise decays slowly.
  TimePoint first_open_time_;
  std::uint64_t skipped_count_ = 0;
  std::optional<SequenceNumber> end_sequence_;  // From kEnding on, and in kReplaced after kActive.
  std::uint64_t standby_connection_count_ = 0;
};

}  // namespace privacy_relay::relay
