#pragma once

#include "client/stream/frame_merger.h"
#include "client/stream/relay_sources.h"
#include "client/stream/stream_locator.h"
#include "client/stream/subscriber.h"

namespace privacy_relay {

// One subscription. Every frame passes the one cursor, so no failure of a relay can duplicate or reorder
// output. StreamLocator selects the stream, RelaySources the relay, and FrameMerger the copy of each frame.
//
// Messages only deliver frames and record state. update_state(), which runs from the timer, acts on it.
class StreamCursor : public Subscription, private StreamLocator::Delegate, private RelaySources::Delegate {
 public:
  StreamCursor(Runtime& runtime, ControllerSession& controllers, RelayPool& relays,
               const TokenProvider& get_token, const SubscriptionOptions& options,
               SubscriptionHandler& handler);

  [[nodiscard]] const wire::Placement& get_placement() const override { return get_stream().placement; }
  [[nodiscard]] const std::string& get_stream_token() const override { return get_stream().stream_token; }
  [[nodiscard]] StreamId get_wait_start_stream() const override { return locator_.get_wait_start_stream(); }

 private:
  enum class Phase : std::uint8_t {
    kSubscribing,  // No relay has accepted the subscription.
    kDelivering,
    kTruncated,  // The stream was replaced, and no relay will send its remaining frames.
  };

  void on_stream_change() override;
  void on_location_change() override { schedule_update(); }
  [[nodiscard]] wire::Subscribe create_subscribe_request(bool is_watch) override;
  void on_update(const wire::SubscriptionUpdate& update, bool is_from_current) override;
  [[nodiscard]] bool on_output(const OutputFrameHeader& header, const Message& message,
                               bool is_from_current) override;
  void on_refusal(const wire::Error& error) override;
  void on_source_change() override { schedule_update(); }

  [[nodiscard]] const LocatedStream& get_stream() const { return locator_.get_stream(); }
  [[nodiscard]] StreamId get_stream_id() const { return StreamId{get_placement().stream_id()}; }
  void schedule_update() { timer_->arm_at(runtime_.now()); }
  void update_state();
  void deliver_frames(TimePoint now);
  // The first frame that is still needed from the current relay. Empty until that is known.
  [[nodiscard]] std::optional<SequenceNumber> get_request_sequence() const;
  // Returns when it must be called again.
  [[nodiscard]] TimePoint check_progress(TimePoint now);
  void fill_remaining_frames(SequenceNumber end_sequence);
  [[nodiscard]] bool has_reached_end() const;
  [[nodiscard]] bool is_finished() const { return error_ || locator_.get_error() || has_reached_end(); }
  void report_result();

  Runtime& runtime_;
  RelayPool& relays_;
  const TokenProvider& get_token_;
  CreatorId creator_;
  SubscriptionHandler& handler_;
  std::unique_ptr<Timer> timer_;
  StreamLocator locator_;
  RelaySources sources_;
  FrameMerger merger_;
  std::unique_ptr<Timer> merge_timer_;

  Phase phase_ = Phase::kSubscribing;
  bool has_cursor_ = false;
  std::optional<SequenceNumber> expected_sequence_;  // Of the current relay's next frame.
  FrameFormat format_ = FrameFormat::kSynthetic;
  double frames_per_second_ = 0;
  std::optional<TimePoint> stall_time_;  // Since when sources_.is_stalled().
  std::optional<wire::Error> error_;     // Ends the subscription.
};

}  // namespace privacy_relay
