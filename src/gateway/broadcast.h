#pragma once

#include "client/stream/publisher.h"
#include "gateway/gateway_context.h"
#include "gateway/output_stage.h"

namespace privacy_relay::gateway {

struct BroadcastOptions {
  CreatorId creator{};
  MaskingPolicy policy = MaskingPolicy::kCreatorOnly;
  std::string input_url;
  std::string output_url;
};

// Asks whether the cluster would admit a Broadcast of `creator`.
[[nodiscard]] wire::AdmitRequest create_admission_probe(const GatewayContext& context, CreatorId creator);

// One connection of a phone, from its admission to its end:
//   InputStage ─▶ Publisher ─▶ relay ─▶ Subscription ─▶ MaskGate ─▶ OutputStage
class Broadcast {
 public:
  enum class Phase : std::uint8_t {
    kAdmitting,
    kAdmitted,    // A relay has accepted the stream, which waits for start_output() and start_media().
    kReading,     // The decoder has no picture yet.
    kConfirming,  // Pictures are discarded until confirm_input().
    kLive,
    kEnding,  // The input has ended, or the broadcast has failed or was refused.
    kEnded,   // The destructor does not block.
  };

  // `on_phase_change` must not destroy the broadcast.
  Broadcast(GatewayContext& context, BroadcastOptions options, std::function<void()> on_phase_change);
  Broadcast(const Broadcast&) = delete;
  Broadcast& operator=(const Broadcast&) = delete;
  ~Broadcast();

  // Continues `previous`, or starts an encoder if that is null or has ended. Requires Phase::kAdmitted.
  void start_output(std::unique_ptr<OutputStage> previous);
  // Returns null after a failure. Frames that are still in flight are discarded.
  [[nodiscard]] std::unique_ptr<OutputStage> release_output();
  // Starts the decoder, with `input_descriptor` as its standard input unless that is -1. Requires
  // Phase::kAdmitted, and that the input's URL can be read.
  void start_media(int input_descriptor);
  // Declares that the decoder reads the admitted connection, and not another phone with another policy.
  // Requires Phase::kConfirming.
  void confirm_input() { enter_phase(Phase::kLive); }
  // Completes the frames in flight, and ends the stream. `failure` is empty for a normal end.
  void end(const std::string& failure);

  [[nodiscard]] Phase get_phase() const { return phase_; }
  // The first cause that end() has received.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  [[nodiscard]] bool was_overloaded_since(TimePoint time) const {
    return input_ && input_->get_overload_time() > time;
  }
  [[nodiscard]] StreamId get_stream() const { return stream_; }

 private:
  class PublisherEvents;
  class SubscriptionEvents;

  // Returns a callback for another thread, which runs `method` on the loop while this object exists.
  template <typename Argument>
  [[nodiscard]] std::function<void(Argument)> bind_to_loop(void (Broadcast::*method)(Argument));
  void handle_open();
  void publish_frame(PreparedFrame frame);
  void handle_answer(const OutputFrame& frame);
  void handle_input_end(std::string failure);
  void handle_output_end(std::string failure);
  void handle_stall();
  // Passes the resolved and the expired frames to the encoder, and completes the end.
  void advance_output();
  void enter_phase(Phase phase);

  GatewayContext& context_;
  BroadcastOptions options_;
  std::function<void()> on_phase_change_;
  Phase phase_ = Phase::kAdmitting;
  std::string failure_;
  StreamId stream_{};
  bool has_published_ = false;
  std::optional<BlackReason> black_reason_;  // Of the latest answer.
  std::shared_ptr<Broadcast*> self_ = std::make_shared<Broadcast*>(this);
  std::optional<MaskGate> gate_;
  std::unique_ptr<Timer> deadline_timer_;
  std::unique_ptr<Timer> stall_timer_;  // For a codec process that neither works nor exits.
  std::unique_ptr<PublisherEvents> publisher_events_;
  std::unique_ptr<SubscriptionEvents> subscription_events_;
  // Each of these is null once it has ended.
  std::unique_ptr<Publisher> publisher_;
  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<InputStage> input_;
  std::unique_ptr<OutputStage> output_;
};

}  // namespace privacy_relay::gateway
