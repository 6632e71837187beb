// One publishing session and its subscribers, with the checks of P1, P2 and P4 on their output.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "app/bench/output_checker.h"
#include "client/stream/publisher.h"
#include "client/stream/subscriber.h"
#include "simulation/simulated_cluster.h"
#include "simulation/violation_log.h"

namespace privacy_relay::simulation {

struct FrameCounts {
  std::uint64_t verified = 0;
  std::uint64_t blank = 0;  // Black or late.
};

// What all clients of one run share.
struct ClientContext {
  SimulatedNetwork& network;
  SimulatedCluster& cluster;
  bench::Random& random;
  ViolationLog& violations;
  // Invoked when a stream that adds load is admitted, with the time of its request.
  std::function<void(TimePoint)> on_admitted;
  // In the liveness phase, clients neither stall, crash nor end their streams.
  bool is_steady = false;
  // Set while no relay may join, which lasts longer than a publisher's timeout.
  bool is_join_blocked = false;
  FrameCounts frame_counts;
};

// The hosts and the face of one creator.
struct CreatorEnvironment {
  CreatorId creator{};
  bench::CreatorHistory history;
  bench::StreamGroup group;
  SimulatedRuntime& publisher_host;
  SimulatedRuntime& subscriber_host;
  // True from an admission until the cluster confirms that stream's end. A stream that replaces such a
  // reservation adds no load, so it is admitted whatever the capacity.
  bool may_hold_reservation = false;
  std::optional<TimePoint> forced_time;  // Set from the success of force-black until the undo starts.
  bool may_be_forced = false;            // While it is set, a forced frame does not count as blank.
};

class CheckedStream : private PublisherHandler {
 public:
  // Requests admission.
  CheckedStream(ClientContext& context, CreatorEnvironment& environment);
  ~CheckedStream() override;

  // Ends the stream. Every subscriber must then receive every frame.
  void finish_stream();
  // The creator goes live again, so the cluster may end this stream at any frame.
  void expect_replacement() { is_complete_output_required_ = false; }
  // Destroys the publisher without ending the stream.
  void abandon_stream();

  // True while the stream is admitted, has not been ended in any way, and has had recent output.
  [[nodiscard]] bool is_live() const;
  // True from the admission until the stream is ended in any way.
  [[nodiscard]] bool is_admitted() const;
  // True if the stream is live and its first subscriber has received no blank frame since `time`.
  [[nodiscard]] bool is_visible_since(TimePoint time) const { return is_live() && last_blank_time_ < time; }
  [[nodiscard]] bool is_replacement_expected() const { return !is_complete_output_required_; }
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  // True once the publisher and every subscriber have finished.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] std::string format_state() const;

 private:
  class Receiver;

  void on_admitted(const wire::Placement& placement) override;
  void on_readmitted(const wire::Placement& placement) override;
  void on_opened() override;
  void on_moved(const wire::RelayEndpoint& relay, Epoch epoch) override;
  void on_finished(const std::optional<wire::Error>& error) override;
  void publish_due_frames();
  void record_violation(Property property, const std::string& description);

  ClientContext& context_;
  CreatorEnvironment& environment_;
  bench::PlantedStream planted_stream_;
  std::vector<TimePoint> publish_times_;
  wire::Placement placement_;
  TimePoint request_time_;
  TimePoint last_activity_time_;
  TimePoint last_blank_time_;
  std::string_view last_blank_reason_;
  TimePoint next_capture_time_;  // On the publisher's clock.
  bool is_abandoned_ = false;
  bool is_finish_requested_ = false;
  bool is_complete_output_required_ = true;
  ControllerSession controllers_;
  SharedConnections shared_connections_{environment_.publisher_host};
  std::unique_ptr<Publisher> publisher_;  // Null once it has finished or is abandoned.
  std::unique_ptr<Timer> frame_timer_;
  std::list<Receiver> receivers_;
};

}  // namespace privacy_relay::simulation
