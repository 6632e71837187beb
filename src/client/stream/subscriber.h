#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/stream/controller_session.h"
#include "foundation/base/frame_format.h"
#include "protocol/black_reason.h"

namespace privacy_relay {

// One output slot of a stream.
struct OutputFrame {
  StreamId stream{};
  SequenceNumber sequence{};
  Dimensions dimensions;                    // In tiles, or in pixels for a picture.
  std::optional<BlackReason> black_reason;  // Empty for a verified frame.
  FaceVersion face_version{};               // The version that a verified frame was processed with.
  Buffer payload;                           // Empty for a black frame.
  Duration
      relay_delay{};  // From a verified frame's arrival at the relay to its emission, in whole milliseconds.
  TimePoint
      arrival_time;  // When the frame reached this host, which precedes the callback if the loop is busy.
  // As the publisher declared them. The rate is 0 if the stream ended before a relay reported it.
  FrameFormat format = FrameFormat::kSynthetic;
  double frames_per_second = 0;
};

struct SubscriptionOptions {
  CreatorId creator{};
  // Empty starts at the next frame that the relay emits.
  std::optional<SequenceNumber> first_sequence;
  // Empty asks the controllers for the creator's current stream.
  std::optional<wire::Placement> placement;
  // Since when the caller has waited for a stream. One that has started since then is received from its first
  // frame, and one that has ended since then is still located.
  std::optional<TimePoint> wait_start_time;
  // Selects the stream that follows this one, even if it has ended. 0 for none.
  StreamId previous_stream{};
  // With `placement`: Subscription::get_stream_token() of an earlier subscription to that stream.
  std::string stream_token;
  // With `wait_start_time`: Subscription::get_wait_start_stream() of the previous subscription of this wait.
  // A later leader needs it to locate a stream that ended before its term.
  StreamId wait_start_stream{};
  // If the creator has no such stream, a controller waits this long for one before the subscription fails
  // with UNKNOWN_STREAM. At most 5 s. If that controller hangs, the stream is found this much later.
  Duration watch_duration{};
};

// Callbacks never run from inside a Subscriber method. Only on_finished() may destroy a Subscription.
class SubscriptionHandler {
 public:
  virtual ~SubscriptionHandler() = default;
  // No leading controller has located the stream for 10 s. The subscription retries, and fails with
  // UNAVAILABLE after 60 s in total.
  virtual void on_locate_retry(const wire::Error& /*cause*/) {}
  // `stream` was opened after previous_stream and wait_start_stream, but a later stream or none was located:
  // it was replaced, or its publisher vanished. In the latter case it may still resume.
  virtual void on_stream_skipped(StreamId /*stream*/) {}
  // A relay has accepted the subscription. The first frame will have `first_sequence`. It is repeated, before
  // any frame, if that stream is never opened and another stream of the creator is live.
  virtual void on_subscribed(StreamId /*stream*/, SequenceNumber /*first_sequence*/) {}
  // Sequence numbers are contiguous, also across relay failures.
  virtual void on_frame(const OutputFrame& frame) = 0;
  // A relay sent `frame` although `expected` was the next sequence number on that connection: a duplicate,
  // a reordering or a gap. The frame is not passed to on_frame(); the subscription resumes from its cursor.
  virtual void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) = 0;
  // The last callback. `error` is empty if the stream ended and every frame was delivered. Otherwise it is,
  // for example, UNKNOWN_STREAM, NO_CAPACITY, STREAM_REPLACED or SLOW_SUBSCRIBER, after which a new
  // subscription can resume from the next sequence number.
  virtual void on_finished(const std::optional<wire::Error>& error) = 0;
};

// One stream's cursor. The destructor unsubscribes.
class Subscription {
 public:
  virtual ~Subscription() = default;
  // The newest known placement. Its stream_id is 0 until the stream is located.
  [[nodiscard]] virtual const wire::Placement& get_placement() const = 0;
  // Permits subscribing to this stream again after the token has expired. Empty until a relay has sent it.
  [[nodiscard]] virtual const std::string& get_stream_token() const = 0;
  // Streams with a higher ID have started after wait_start_time. 0 until a leader has answered a subscription
  // without previous_stream.
  [[nodiscard]] virtual StreamId get_wait_start_stream() const = 0;
};

class RelayPool;

// Receives any number of streams, with one connection to each relay that they use.
class Subscriber {
 public:
  // `get_token` returns tokens for the action "subscribe".
  Subscriber(Runtime& runtime, ControllerSession& controllers, TokenProvider get_token);
  // Every Subscription must be destroyed first.
  ~Subscriber();

  [[nodiscard]] std::unique_ptr<Subscription> subscribe(const SubscriptionOptions& options,
                                                        SubscriptionHandler& handler);
  // While disabled, no frame is delivered and the relays see backpressure. May be called from a callback.
  void set_reading_enabled(bool is_enabled);

 private:
  Runtime& runtime_;
  ControllerSession& controllers_;
  TokenProvider get_token_;
  std::unique_ptr<RelayPool> relays_;
};

}  // namespace privacy_relay
