#pragma once

#include <algorithm>
#include <map>

#include "client/stream/relay_pool.h"
#include "client/stream/subscriber.h"

namespace privacy_relay {

// One subscription. It receives frames from one relay and watches the stream's other relays for a higher
// epoch. Every frame passes the one cursor, so no failure of a relay can duplicate or reorder output.
//
// Messages only deliver frames and record state. update_state(), which runs from the timer, acts on it.
class StreamCursor : public Subscription {
 public:
  StreamCursor(Runtime& runtime, ControllerSession& controllers, RelayPool& relays,
               const TokenProvider& get_token, const SubscriptionOptions& options,
               SubscriptionHandler& handler);
  ~StreamCursor() override;

  [[nodiscard]] const wire::Placement& get_placement() const override { return placement_; }
  [[nodiscard]] const std::string& get_stream_token() const override { return stream_token_; }
  [[nodiscard]] StreamId get_wait_start_stream() const override { return wait_start_stream_; }

 private:
  class Source;

  void handle_update(Source& source, const wire::SubscriptionUpdate& update);
  void handle_output(Source& source, const OutputFrameHeader& header, const Message& message);
  void handle_failure(Source& source, const std::optional<wire::Error>& error);
  void handle_location(const wire::PlacementResponse& response);
  [[nodiscard]] bool is_unopened() const {
    return may_switch_stream_ && end_sequence_.value_or(SequenceNumber{}) == SequenceNumber{};
  }
  void record_wait_start(const wire::PlacementResponse& response);
  void restart_subscription();
  void adopt_first_placement(const wire::Placement& placement);
  [[nodiscard]] std::uint64_t get_wait_milliseconds() const;

  void schedule_update();
  void update_state();
  void update_sources(TimePoint now);
  void follow_highest_epoch(TimePoint now);
  // The publisher may have left the current relay and returned while this subscriber still read from it. The
  // frames in between are then on the other relay. Returns true if that has become the current one.
  [[nodiscard]] bool switch_to_skipped_epoch();
  void check_progress(TimePoint now);
  void subscribe_source(Source& source);
  void request_location();
  void fill_remaining_frames(SequenceNumber end_sequence);
  // Lowers the time of the next update_state().
  void wake_at(TimePoint time) { wake_time_ = std::min(wake_time_, time); }
  [[nodiscard]] bool has_reached_end() const;
  void report_result();

  Runtime& runtime_;
  ControllerSession& controllers_;
  RelayPool& relays_;
  const TokenProvider& get_token_;
  CreatorId creator_;
  SubscriptionHandler& handler_;
  std::unique_ptr<Timer> timer_;
  TimePoint wake_time_;

  std::string stream_token_;
  wire::Placement placement_;
  std::map<std::string, std::unique_ptr<Source>> sources_;  // By address.
  Source* current_ = nullptr;                               // The source that sends frames.
  bool awaits_handover_ = false;                            // Another source has a higher epoch.
  std::uint32_t last_read_epoch_ = 0;  // The highest that switch_to_skipped_epoch() need not try.

  // The located stream may be a grant that no publisher opens, while another stream of the creator is live.
  bool may_switch_stream_ = false;

  std::optional<TimePoint> wait_start_time_;
  StreamId wait_start_stream_;
  StreamId previous_stream_;
  std::optional<SequenceNumber> first_sequence_;
  std::optional<SequenceNumber> next_sequence_;
  std::optional<SequenceNumber> end_sequence_;
  FrameFormat format_ = FrameFormat::kSynthetic;
  double frames_per_second_ = 0;
  bool is_subscribed_ = false;
  bool is_replaced_ = false;
  bool has_publisher_end_ = false;    // It takes precedence over the replacement that another relay reports.
  std::optional<wire::Error> error_;  // Ends the subscription.

  TimePoint progress_time_;              // Of the last frame or change of source.
  std::optional<TimePoint> stall_time_;  // Since when current_ is lost, silent or without its publisher.
  std::unique_ptr<PlacementRequest> request_;
  std::optional<TimePoint> refusal_time_;  // Of the first refused location during this stall.
  int first_locate_timeout_count_ = 0;     // While the stream has not been located.
  TimePoint location_time_;                // Of the last response.
};

}  // namespace privacy_relay
