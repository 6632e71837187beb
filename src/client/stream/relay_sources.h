#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/stream/relay_pool.h"

namespace privacy_relay {

// One stream's subscriptions on its relays. The current relay sends the frames, and the others are watched
// for a higher epoch and for hedged frames.
class RelaySources {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    [[nodiscard]] virtual wire::Subscribe create_subscribe_request(bool is_watch) = 0;
    virtual void on_update(const wire::SubscriptionUpdate& update, bool is_from_current) = 0;
    // Returns false for a protocol violation, which ends the subscription on that relay.
    [[nodiscard]] virtual bool on_output(const OutputFrameHeader& header, const Message& message,
                                         bool is_from_current) = 0;
    // The current relay has ended the subscription with `error`.
    virtual void on_refusal(const wire::Error& error) = 0;
    // update_placement() and follow_highest_epoch() are due.
    virtual void on_source_change() = 0;
  };

  RelaySources(Runtime& runtime, RelayPool& relays, Delegate& delegate);
  ~RelaySources();

  // These two return when they must be called again.
  // Subscribes to the relays of `placement`, and leaves those that are no longer needed.
  [[nodiscard]] TimePoint update_placement(const wire::Placement& placement, TimePoint now);
  // Requires has_current(). `cursor` is the next frame that the subscription needs.
  [[nodiscard]] TimePoint follow_highest_epoch(std::optional<SequenceNumber> cursor,
                                               std::optional<SequenceNumber> end_sequence, TimePoint now);
  // The publisher may have left the current relay and returned while this subscriber still read from it. The
  // frames in between are then on the other relay. Returns true if that has become the current one.
  [[nodiscard]] bool switch_to_skipped_epoch(SequenceNumber cursor);
  // Lets the next update_placement() repeat the failed subscriptions without their delay.
  void cancel_retry_delays();
  void check_liveness_early();
  void record_frame(TimePoint now) { progress_time_ = now; }
  void clear();

  [[nodiscard]] bool has_current() const { return current_ != nullptr; }
  // True if a watched relay may send hedged frames.
  [[nodiscard]] bool has_usable_watch() const;
  // Another relay has a higher epoch, and the current one still has frames to deliver.
  [[nodiscard]] bool awaits_handover() const { return awaits_handover_; }
  // Of the last frame or change of the current relay.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  // These require has_current().
  // True if the current relay is lost, silent or without its publisher.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool have_all_failed() const;
  [[nodiscard]] const wire::SubscriptionUpdate& get_current_status() const;
  [[nodiscard]] std::string describe_stall() const;

  // How long the previous relay may take for each frame below the new epoch's first. It emits every frame
  // that it has within the frame deadline.
  static constexpr Duration kHandoverTimeout = kFrameDeadline + 110ms;

 private:
  class Source;

  void subscribe_source(Source& source);
  [[nodiscard]] Source* select_next_source(std::optional<SequenceNumber> cursor) const;

  Runtime& runtime_;
  RelayPool& relays_;
  Delegate& delegate_;
  std::map<std::string, std::unique_ptr<Source>> sources_;  // By address.
  Source* current_ = nullptr;
  bool awaits_handover_ = false;
  std::uint32_t last_read_epoch_ = 0;  // The highest that switch_to_skipped_epoch() need not try.
  TimePoint progress_time_;
};

}  // namespace privacy_relay
