#pragma once

#include <array>
#include <list>
#include <memory>
#include <optional>

#include "app/bench/egress_recorder.h"
#include "app/bench/load_context.h"
#include "app/bench/viewer.h"
#include "client/stream/publisher.h"

namespace privacy_relay::bench {

// One publishing session with its egress subscription and viewers. The constructor requests admission.
// Frames are published on schedule, whatever happens to earlier ones.
class StreamSession : private PublisherHandler, private Viewer::Source {
 public:
  StreamSession(LoadContext& context, Subscriber& egress, const PlannedStream& stream,
                const PlannedSession& session);

  // True once the session is in the statistics; it can then be destroyed.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool is_refused() const { return is_finished_ && !is_admitted_; }

 private:
  // A separate class because both handler interfaces declare on_finished().
  class EgressHandler : public SubscriptionHandler {
   public:
    explicit EgressHandler(StreamSession& session) : session_(session) {}
    void on_frame(const OutputFrame& frame) override;
    void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override;
    void on_finished(const std::optional<wire::Error>& error) override;

   private:
    StreamSession& session_;
  };

  void on_admitted(const wire::Placement& placement) override;
  void on_readmitted(const wire::Placement& placement) override;
  void on_opened() override;
  void on_moved(const wire::RelayEndpoint& relay, Epoch epoch) override;
  void on_finished(const std::optional<wire::Error>& error) override;

  [[nodiscard]] const PlantedStream& get_planted_stream() const override { return planted_stream_; }
  [[nodiscard]] const wire::Placement& get_placement() const override { return publisher_.get_placement(); }
  [[nodiscard]] Duration get_due_time(std::uint64_t sequence) const override {
    return schedule_->get_due_time(sequence);
  }

  void record_primary(const wire::RelayEndpoint& relay);
  void subscribe_egress();
  void start_viewers();
  void publish_due_frames();
  void record_start(Duration time);
  void record_late_frame(const OutputFrame& frame);
  void finish_when_complete();
  void record_results();

  LoadContext& context_;
  std::shared_ptr<ControllerSession> controllers_;
  Subscriber& egress_;
  const PlannedStream& stream_;
  const PlannedSession& session_;
  const StreamGroup& group_;

  PlantedStream planted_stream_;
  OutputChecker checker_;
  // Both exist from the first frame on.
  std::optional<FrameSchedule> schedule_;
  std::optional<EgressRecorder> recorder_;

  // The generator's lag on recent frames, by sequence number modulo the size.
  std::array<float, 128> lag_seconds_{};

  bool is_admitted_ = false;
  bool has_verified_frame_ = false;
  bool has_moved_ = false;
  bool is_primary_local_ = false;  // The primary relay runs on the host of this load.
  bool has_stopped_ = false;
  Duration overdue_time_ = Duration::max();
  bool is_publisher_finished_ = false;
  bool is_egress_finished_ = false;
  bool is_finished_ = false;

  Publisher publisher_;
  EgressHandler egress_handler_{*this};
  std::unique_ptr<Subscription> egress_subscription_;
  std::list<Viewer> viewers_;
  std::unique_ptr<Timer> frame_timer_;
  std::unique_ptr<Timer> resubscribe_timer_;
  std::unique_ptr<Timer> finish_timer_;
};

}  // namespace privacy_relay::bench
