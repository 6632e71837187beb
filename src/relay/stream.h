#pragma once

#include <functional>
#include <optional>
#include <set>

#include "relay/fanout.h"
#include "relay/frame_pipeline.h"

namespace privacy_relay {

// A stream's view of its publisher's connection.
class PublisherPort {
 public:
  virtual ~PublisherPort() = default;
  virtual void send_publish_update(const wire::PublishUpdate& update) = 0;
  // The stream has already detached the publisher and does not use this port again.
  virtual void evict_publisher(const wire::Error& error) = 0;
};

// The lifecycle of one stream on one relay, as its primary or its standby.
//
// A stream is closed when it ends or the leader releases it. It then remains for a few seconds, so that
// subscribers can fetch its last frames and the publisher can report the end to the standby.
class Stream : private FramePipeline::Delegate {
 public:
  // `on_status_change` runs when get_status() changes by itself or because of the publisher.
  Stream(RelayContext& context, const wire::Assignment& assignment,
         std::function<void(const Stream&)> on_status_change);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  // Disconnects the publisher and fails the remaining subscriptions.
  ~Stream() override;

  void assign(const wire::Assignment& assignment);
  // Asks the current publisher to move to the standby.
  void hand_over();
  void release(const wire::ReleaseStream& release);

  // These three return an error that ends the publisher's connection, or nullopt.
  [[nodiscard]] std::optional<wire::Error> open_publisher(PublisherPort& publisher,
                                                          const wire::PublishOpen& open);
  [[nodiscard]] std::optional<wire::Error> ingest_frame(const InputFrameHeader& header, Buffer input,
                                                        TimePoint now);
  [[nodiscard]] std::optional<wire::Error> end_publishing(SequenceNumber end_sequence);
  // `has_moved` is true if the publisher said that it continues on another relay.
  void detach_publisher(bool has_moved);
  // Repeats the relay's state to the publisher, after RelayContext::redirect has changed.
  void update_publisher();
  // The controller has recorded the end. The publisher is told when `majority_size` controllers have.
  void confirm_end_record(std::size_t controller_index, std::size_t majority_size);
  void set_shed_for_cpu(bool is_shed);

  void sweep(TimePoint now);
  // Adds the objects that ingest_frame() accesses.
  void list_working_set(WorkingSet& working_set) const;

  [[nodiscard]] wire::StreamStatus get_status() const;
  [[nodiscard]] const wire::Assignment& get_assignment() const { return assignment_; }
  [[nodiscard]] wire::StreamState get_state() const { return state_; }
  [[nodiscard]] SequenceNumber get_emitted_end() const { return pipeline_.get_window().get_emitted_end(); }
  [[nodiscard]] bool is_released() const { return is_released_; }
  [[nodiscard]] bool has_publisher() const { return publisher_ != nullptr; }
  [[nodiscard]] bool can_open() const;
  [[nodiscard]] Fanout& get_fanout() { return fanout_; }
  // True if no client and no placement depends on this relay for the stream.
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] bool can_destroy() const;

 private:
  [[nodiscard]] bool is_closed() const { return is_released_ || state_ == wire::STREAM_ENDED; }
  [[nodiscard]] bool is_primary() const;
  [[nodiscard]] wire::Error make_stream_error(wire::ErrorCode code, const std::string& description) const;
  // Accepts that no frame below `sequence` will arrive, unless the gap is implausibly large.
  [[nodiscard]] std::optional<wire::Error> skip_to(SequenceNumber sequence);
  void set_state(wire::StreamState state);
  void evict_publisher(wire::ErrorCode code, const std::string& description);
  void complete_end();
  void abandon();
  void on_output() override;
  void list_output_working_set(WorkingSet& working_set) const override;
  void update_subscriptions();

  RelayContext& context_;
  wire::Assignment assignment_;
  std::function<void(const Stream&)> on_status_change_;
  FramePipeline pipeline_;
  Fanout fanout_;

  wire::StreamState state_ = wire::STREAM_RESERVED;
  bool is_released_ = false;
  Duration released_duration_{};  // While the publisher has not left.
  Duration closed_duration_{};

  PublisherPort* publisher_ = nullptr;
  Epoch epoch_{};
  SequenceNumber epoch_first_sequence_{};
  bool is_handing_over_ = false;
  bool is_superseded_ = false;
  Duration absence_duration_{};
  Duration stale_epoch_duration_{};  // While the publisher's epoch is below the assignment's.
  TimePoint first_open_time_;

  std::uint64_t skipped_count_ = 0;
  std::optional<SequenceNumber> end_sequence_;
  bool is_end_confirmed_ = false;
  std::set<std::size_t> end_recorders_;  // Controller indices.
  bool is_end_recorded_ = false;
  bool is_replaced_ = false;
};

}  // namespace privacy_relay
