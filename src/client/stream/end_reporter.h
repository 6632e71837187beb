#pragma once

#include <functional>
#include <memory>

#include "client/stream/resend_queue.h"
#include "client/stream/stream_grant.h"

namespace privacy_relay {

// The end of a published stream: its deadline, and the report to the controllers if no relay confirms it.
class EndReporter {
 public:
  // `on_response` follows a report. Its argument is true if that confirms the end.
  EndReporter(Runtime& runtime, ControllerSession& controllers, const StreamGrant& grant,
              const ResendQueue& frames, Duration timeout, std::function<void(bool)> on_response);

  // Starts the timeout. Returns false if it has started before.
  bool start_ending();
  // With the frame count, subscribers complete the stream with black frames. Only the first call reports.
  void report_end();
  // Reports the end in the last part of the timeout.
  void report_end_if_due(TimePoint now);
  void cancel_report() { request_.reset(); }
  void record_acknowledgment(SequenceNumber next_sequence) { acknowledged_end_ = next_sequence; }

  [[nodiscard]] bool is_ending() const { return phase_ != Phase::kLive; }
  [[nodiscard]] bool is_reporting() const { return request_ != nullptr; }
  [[nodiscard]] bool has_timed_out(TimePoint now) const { return now >= deadline_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  // A stored count shows that a relay has emitted every frame, unless it may be from this publisher's report.
  [[nodiscard]] bool confirms_end(std::uint64_t stored_frame_count) const;

 private:
  // kLive ──▶ kEnding ──▶ kReported
  enum class Phase : std::uint8_t { kLive, kEnding, kReported };

  Runtime& runtime_;
  ControllerSession& controllers_;
  const StreamGrant& grant_;
  const ResendQueue& frames_;
  Duration timeout_;
  std::function<void(bool)> on_response_;
  Phase phase_ = Phase::kLive;
  TimePoint deadline_ = TimePoint::max();
  SequenceNumber acknowledged_end_{};
  std::unique_ptr<PlacementRequest> request_;
};

}  // namespace privacy_relay
