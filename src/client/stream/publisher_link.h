#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/stream/resend_queue.h"
#include "client/stream/silence_detector.h"
#include "protocol/client.pb.h"
#include "protocol/hedging.h"

namespace privacy_relay {

// A publisher's connection to its current relay: one epoch at a time, and whether that relay answers.
class PublisherLink : private ConnectionHandler {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Precedes on_acknowledgment() if the relay has sent a VerifiedAcknowledgment.
    virtual void on_verified_acknowledgment(const VerifiedAcknowledgmentHeader& header,
                                            TimePoint arrival_time) = 0;
    virtual void on_acknowledgment(SequenceNumber next_sequence) = 0;
    // `is_first` is true for the update that accepts the epoch.
    virtual void on_update(const wire::PublishUpdate& update, bool is_first) = 0;
    virtual void on_pong(const wire::Pong& pong, TimePoint arrival_time) = 0;
    // Follows each of the above.
    virtual void on_answer() = 0;
    virtual void on_fatal_error(const wire::Error& error) = 0;
    // `open_failure` is set if the relay had not accepted the epoch, unless the previous cause was the same.
    virtual void on_disconnected(const std::optional<std::string>& open_failure) = 0;
  };

  PublisherLink(Runtime& runtime, ResendQueue& frames, Delegate& delegate)
      : runtime_(runtime), frames_(frames), delegate_(delegate) {}

  // Leaves the current relay, sends `open`, which must have get_next_epoch(), and resends the frames.
  void open_epoch(wire::RelayEndpoint relay, std::unique_ptr<Connection> connection,
                  const wire::PublishOpen& open);
  // Returns true if that moves get_deadline() earlier.
  bool send_frame(Buffer frame, TimePoint now);
  // These three do nothing without a connection.
  void send_pending_frames();
  void send_probe(std::uint32_t probe_number);
  void send_end();
  // Pings if that is due, and resets a connection whose queue is too long. `idle_period` is the time between
  // pings while nothing else is sent.
  void check_connection(TimePoint now, Duration idle_period);
  // Closes the connections, and starts again from epoch 0.
  void reset();

  [[nodiscard]] bool is_connected() const { return connection_ != nullptr; }
  [[nodiscard]] bool is_open() const { return phase_ == Phase::kOpen; }
  [[nodiscard]] bool is_responsive() const { return is_connected() && get_silence() < Duration{}; }
  // Negative until the relay counts as silent.
  [[nodiscard]] Duration get_silence() const { return silence_.get_silence(runtime_.now()); }
  // When check_connection() is due, or the relay becomes silent.
  [[nodiscard]] TimePoint get_deadline(Duration idle_period) const {
    return silence_.get_deadline(idle_period);
  }
  [[nodiscard]] const wire::RelayEndpoint& get_relay() const { return relay_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] Epoch get_next_epoch() const { return Epoch{to_integer(epoch_) + 1}; }
  [[nodiscard]] wire::Redirect get_redirect() const { return redirect_; }

 private:
  // kDisconnected ──▶ kOpening ──▶ kOpen, and from both to either of the first two.
  enum class Phase : std::uint8_t { kDisconnected, kOpening, kOpen };

  void on_message(Connection& connection, const Message& message) override;
  void on_closed(Connection& connection, const std::string& reason) override;
  // Returns false if the message is an error or malformed.
  [[nodiscard]] bool handle_message(const Message& message);
  void handle_acknowledgment(SequenceNumber next_sequence);
  // Closing alone would keep sending the queue.
  void discard_output_after(Duration timeout);
  void disconnect();

  Runtime& runtime_;
  ResendQueue& frames_;
  Delegate& delegate_;
  Phase phase_ = Phase::kDisconnected;
  wire::RelayEndpoint relay_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Connection> previous_connection_;  // Until its relay closes it.
  Epoch epoch_{};
  wire::Redirect redirect_ = wire::REDIRECT_NONE;
  SilenceDetector silence_;
  std::string open_failure_;
};

}  // namespace privacy_relay
