// One dispatcher and one stream in a cluster of real workers and controllers.
#pragma once

#include "unit/dispatch/worker_cluster.h"

namespace privacy_relay::dispatch {

class DispatchTest : public WorkerClusterTest, public OutcomeSink {
 protected:
  void start_cluster(std::size_t worker_count, VerifierKind kind = VerifierKind::kChecker,
                     std::size_t domain_count = 10) {
    config.verifier = kind;
    start_nodes(worker_count, domain_count);
    relay = std::make_unique<TestRelay>(relay_node, config, metrics);
    dispatcher = relay->dispatcher.get();
    network.run_for(1s);
    route = dispatcher->open_route(StreamId{1}, CreatorId{1}, 30, *this);
    route->set_face(std::make_shared<Face>(Face{CreatorId{1}, FaceVersion{1}, std::string(16, 'a')}));
    network.run_for(1s);
  }

  void submit_frame() {
    const std::uint64_t sequence = submitted_count++;
    route->submit_frame(SequenceNumber{sequence}, create_stranger_frame(sequence),
                        relay_node.now() + kFrameDeadline);
  }

  // Returns after every frame has an outcome.
  void stream_frames(std::size_t frame_count, Duration interval = 33ms) {
    for (std::size_t index = 0; index < frame_count; ++index) {
      submit_frame();
      network.run_for(interval);
    }
    network.run_for(kFrameDeadline);
    ASSERT_EQ(verified_count + black_reasons.size(), submitted_count);
  }

  [[nodiscard]] double count_suspensions() const {
    return metrics.add_counter("worker_suspensions_total", "").Value();
  }

  SimulatedRuntime& relay_node = network.add_node("relay", Role::kRelay);
  Metrics metrics;
  std::unique_ptr<TestRelay> relay;
  Dispatcher* dispatcher = nullptr;
  std::unique_ptr<Route> route;
  std::uint64_t submitted_count = 0;
  std::uint64_t verified_count = 0;
  FaceVersion last_face_version{};
  std::vector<BlackReason> black_reasons;

 private:
  void on_frame_verified(verify::VerifiedFrame frame, const std::string& /*worker_name*/) override {
    ++verified_count;
    last_face_version = frame.get_binding().face_version;
    EXPECT_EQ(to_string_view(frame.get_payload().view()).find("FACE"), std::string_view::npos);
  }

  void on_frame_failed(SequenceNumber /*sequence*/, BlackReason reason) override {
    black_reasons.push_back(reason);
  }
};

}  // namespace privacy_relay::dispatch
