#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/stream/subscriber.h"
#include "protocol/client.pb.h"

namespace privacy_relay {

// What a subscription knows about its stream, from the controllers and the relays.
struct LocatedStream {
  wire::Placement placement;  // Its stream_id is 0 until the stream is located.
  std::string stream_token;
  std::optional<SequenceNumber> first_sequence;  // Empty lets the relay select it.
  std::optional<SequenceNumber> end_sequence;
  bool is_replaced = false;
  bool has_publisher_end = false;  // It takes precedence over the replacement that another relay reports.
};

// Whether the relays deliver a subscription's frames.
struct DeliveryProgress {
  TimePoint progress_time;              // Of the last frame, change of relay or pause in reading.
  std::optional<TimePoint> stall_time;  // Since when the relay is lost, silent or without its publisher.
  bool have_all_relays_failed = false;
};

// Finds a creator's current or next stream, and keeps its placement and its end up to date. It is the only
// part of a subscription that talks to the controllers.
class StreamLocator {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // get_stream() is now another stream, or none. Everything that was read from relays is obsolete.
    virtual void on_stream_change() = 0;
    // get_stream() or get_error() may have changed.
    virtual void on_location_change() = 0;
  };

  // Without options.placement it starts to locate the stream. It calls `delegate` only later.
  StreamLocator(Runtime& runtime, ControllerSession& controllers, const TokenProvider& get_token,
                const SubscriptionOptions& options, SubscriptionHandler& handler, Delegate& delegate);

  // Merges what a relay reports. It does not call the delegate.
  void record_update(const wire::SubscriptionUpdate& update);
  // Starts again if the located stream was replaced before it was opened, and then returns true.
  [[nodiscard]] bool restart_if_replaced();
  // Asks the controllers for the placement if that is due. Returns when it must be called again.
  [[nodiscard]] TimePoint refresh_placement(const DeliveryProgress& progress, TimePoint now);
  void cancel_request() { request_.reset(); }

  [[nodiscard]] const LocatedStream& get_stream() const { return stream_; }
  // It ends the subscription.
  [[nodiscard]] const std::optional<wire::Error>& get_error() const { return error_; }
  [[nodiscard]] StreamId get_wait_start_stream() const { return wait_start_stream_; }
  [[nodiscard]] std::uint64_t get_wait_milliseconds() const;

 private:
  // kSearching ◀──▶ kTentative ──▶ kFollowing
  enum class Phase : std::uint8_t {
    kSearching,
    kTentative,  // It may be a grant that no publisher opens, while another stream of the creator is live.
    kFollowing,  // A relay has reported an epoch, or the caller has chosen the stream.
  };

  [[nodiscard]] bool is_unopened() const;
  void request_location();
  void record_wait_start(const wire::PlacementResponse& response);
  void handle_location(const wire::PlacementResponse& response);
  void handle_first_location(const wire::PlacementResponse& response);
  void handle_later_location(const wire::PlacementResponse& response);
  void restart_search();

  Runtime& runtime_;
  ControllerSession& controllers_;
  const TokenProvider& get_token_;
  SubscriptionHandler& handler_;
  Delegate& delegate_;
  const SubscriptionOptions options_;

  Phase phase_;
  LocatedStream stream_;
  std::optional<wire::Error> error_;
  StreamId wait_start_stream_;
  std::unique_ptr<PlacementRequest> request_;
  TimePoint response_time_;
  int search_timeout_count_ = 0;
  bool is_stalled_ = false;
  std::optional<TimePoint> refusal_time_;  // Of the first refused location during this stall.
};

}  // namespace privacy_relay
