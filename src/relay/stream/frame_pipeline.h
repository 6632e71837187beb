#pragma once

#include <memory>
#include <vector>

#include "foundation/base/rate_limiter.h"
#include "protocol/client_messages.h"
#include "protocol/stream_counters.h"
#include "relay/stream/arrival_estimator.h"
#include "relay/stream/output_window.h"
#include "relay/stream/relay_context.h"
#include "relay/stream/stream_permit.h"

namespace privacy_relay::relay {

// Turns each input frame of one stream into exactly one output slot, verified or black, in order.
// An input goes only to the Route; the window receives only what the Route's verifier returns.
class FramePipeline : private dispatch::OutcomeSink {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // The window's emitted end has advanced. It may run inside a method of the pipeline.
    virtual void on_output() = 0;
    // has_face() has changed, other than inside open_route() or close_route().
    virtual void on_face_change() = 0;
    // The stream record has closed the stream, other than inside open_route().
    virtual void on_record_closed() = 0;
    // Adds the objects that on_output() accesses.
    virtual void list_output_working_set(WorkingSet& working_set) const = 0;
  };

  FramePipeline(RelayContext& context, const wire::Assignment& assignment, Delegate& delegate);

  // Connects to the creator's workers and follows the creator's face, unless it does so already.
  void open_route();
  // Releases the workers and the face. Frames that still wait become black.
  void close_route();
  // Emits the frames that have waited for the end of Assignment.awaits_record.
  void apply_assignment(const wire::Assignment& assignment);

  // `receive_time` is the Message::arrival_time. `now` must have been read after the frame was received (P4).
  // Unless `input` is empty, `header` has a FrameStamp. `wait` is the time from `receive_time` until the
  // newest message of the same read arrived, if that is known.
  void ingest_frame(const InputFrameHeader& header, Buffer input, TimePoint receive_time, TimePoint now,
                    Duration wait, bool is_hedged = false);
  // See OutputWindow.
  void start_hedging() { window_.start_hedging(); }
  SequenceNumber open_epoch() { return window_.open_epoch(); }
  // Declares that no frame below `sequence` will arrive.
  void skip_to(SequenceNumber sequence);
  // If the creator is forced to black, that includes the frames in flight and the retained output.
  void apply_overrides();
  // Turns the retained output black if the lease has ended, because a force-black may be acknowledged then.
  void discard_unleased_output();
  // Evicts the output below `sent_end` whose retention has ended.
  void evict_output(SequenceNumber sent_end, bool has_receiver, TimePoint now);
  void set_shed(bool is_shed) {
    is_shed_ = is_shed;
    may_omit_payloads_ |= is_shed;
  }
  // Resolves a frame whose outcome is overdue.
  void sweep(TimePoint now);

  // Adds the objects that ingest_frame() accesses, apart from the pipeline itself.
  void list_working_set(WorkingSet& working_set) const;
  [[nodiscard]] const OutputWindow& get_window() const { return window_; }
  [[nodiscard]] const StreamPermit& get_permit() const { return permit_; }
  [[nodiscard]] const StreamCounters& get_counters() const { return counters_; }
  [[nodiscard]] TimePoint get_creation_time() const { return creation_time_; }
  // Includes the stream record, which is loaded like the face.
  [[nodiscard]] bool has_face() const { return has_face_ && has_record_; }

 private:
  // A verified frame whose slot stays unresolved while the permit is pending.
  struct HeldFrame {
    verify::VerifiedFrame frame;
    std::string worker_names;
  };

  // A frame from the backlog of a stall. Its successors in the same read may show that it is covered.
  struct BacklogFrame {
    SequenceNumber sequence;
    Buffer input;
    bool is_covered = false;
  };

  void on_frame_verified(verify::VerifiedFrame frame, const std::string& worker_names) override;
  void on_frame_failed(SequenceNumber sequence, BlackReason reason) override;
  void list_outcome_working_set(WorkingSet& working_set) const override;

  // Returns why the frame must not be dispatched, if there is a reason.
  [[nodiscard]] std::optional<BlackReason> find_black_reason(const OutputSlot& slot, const Buffer& input,
                                                             TimePoint now);
  void append_to_backlog(const InputFrameHeader& header, Buffer input);
  void submit_backlog();
  void handle_permit_change();
  void hold_frame(HeldFrame held);
  void release_held_frames();
  void emit_resolved_slots(TimePoint now);
  void record_emission(const OutputSlot& slot);

  RelayContext& context_;
  StreamId stream_;
  CreatorId creator_;
  double frames_per_second_;
  bool has_thumbnails_;
  Delegate& delegate_;
  RateLimiter rate_limiter_;
  ArrivalEstimator arrival_estimator_;
  bool is_forced_black_ = false;
  bool is_shed_ = false;
  bool has_face_ = false;
  bool has_record_ = false;  // The last reported value of permit_.has_record().
  // Never cleared: a publisher may obey omit_payloads after shedding has ended, even between whole frames.
  bool may_omit_payloads_ = false;
  OutputWindow window_;
  SequenceNumber announced_end_{};
  std::unique_ptr<dispatch::Route> route_;
  std::unique_ptr<directory::FaceSubscription> face_subscription_;  // Its callback uses route_.
  StreamPermit permit_;
  StreamCounters counters_;
  TimePoint creation_time_ = context_.runtime.now();
  std::vector<HeldFrame> held_frames_;
  std::unique_ptr<Timer> hold_timer_;  // Null until a frame is held.
  std::vector<BacklogFrame> backlog_;
  std::unique_ptr<Timer> backlog_timer_;  // Null until the first backlog.
};

}  // namespace privacy_relay::relay
