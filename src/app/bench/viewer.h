#pragma once

#include <memory>
#include <optional>

#include "app/bench/load_context.h"
#include "app/bench/load_plan.h"

namespace privacy_relay::bench {

// Watches one stream on its own connections and checks each frame. After an error it rejoins the stream at
// the newest frame.
class Viewer : private SubscriptionHandler {
 public:
  // The stream that is watched. It must outlive the Viewer.
  class Source {
   public:
    virtual ~Source() = default;
    [[nodiscard]] virtual const PlantedStream& get_planted_stream() const = 0;
    [[nodiscard]] virtual const wire::Placement& get_placement() const = 0;
    // Requires a published frame.
    [[nodiscard]] virtual Duration get_due_time(std::uint64_t sequence) const = 0;
  };

  // With `read_interval`, the viewer is slow: it reads one frame per interval.
  Viewer(LoadContext& context, const Source& source, std::optional<Duration> read_interval);

 private:
  void handle_timer();
  void on_subscribed(StreamId stream, SequenceNumber first_sequence) override;
  void on_frame(const OutputFrame& frame) override;
  void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override;
  void on_finished(const std::optional<wire::Error>& error) override;

  LoadContext& context_;
  const Source& source_;
  std::optional<Duration> read_interval_;
  std::uint64_t& frame_count_;
  std::uint64_t& blank_frame_count_;
  std::shared_ptr<ControllerSession> controllers_;
  Subscriber subscriber_;
  std::unique_ptr<Subscription> subscription_;
  std::optional<OutputChecker> checker_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace privacy_relay::bench
