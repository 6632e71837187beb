#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "app/conformance/worker_probe.h"
#include "content/transform/known_frame.h"
#include "protocol/health.pb.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"
#include "worker/worker.h"

namespace privacy_relay::worker {

// A worker with a constant service time, a recording controller, and one relay connection.
class WorkerTest : public testing::Test {
 protected:
  static constexpr const char* kWorkerAddress = "worker:1";

  WorkerTest() { controller.listen("controller:1"); }

  void start_worker() {
    worker.emplace(worker_node, options, metrics);
    relay = connect_relay();
    relay->load_face(face);
  }

  std::unique_ptr<WorkerProbe> connect_relay() {
    const auto run_until = [this](const std::function<bool()>& is_done, Duration timeout) {
      return network.run_until(is_done, timeout);
    };
    return std::make_unique<WorkerProbe>(relay_node, run_until, kWorkerAddress);
  }

  [[nodiscard]] Face create_face(std::uint64_t creator) const {
    return {CreatorId{creator}, FaceVersion{1}, options.transform.create_reference(creator)};
  }

  // Sends a new frame of `face` and returns its attempt ID.
  std::uint64_t dispatch(Duration remaining_time = kFrameDeadline, std::uint32_t flags = 0) {
    frame = create_known_frame(options.transform, {4, 3}, face.reference, relay_node.generate_random());
    header = relay->create_header(face, frame.input, remaining_time);
    header.flags |= flags;
    relay->send_attempt(header, frame.input);
    return header.attempt_id;
  }

  // Expects the next result to have these values, and returns its header.
  ResultHeader expect_result(std::uint64_t attempt_id, ResultStatus status = ResultStatus::kOk) {
    const ResultHeader result = relay->receive_result().header;
    EXPECT_EQ(result.attempt_id, attempt_id);
    EXPECT_EQ(result.status, status);
    return result;
  }

  // Returns the time from dispatch to result.
  Duration measure_attempt() {
    const TimePoint start_time = network.now();
    expect_result(dispatch());
    return network.now() - start_time;
  }

  wire::WorkerHeartbeat get_last_heartbeat() {
    return controller.get_connections()
        .back()
        .get_protos<wire::WorkerHeartbeat>(MessageType::kWorkerHeartbeat)
        .back();
  }

  SimulatedNetwork network{1, {.latency = 0us, .latency_jitter = 0us}};
  SimulatedRuntime& relay_node = network.add_node("relay", Role::kRelay);
  SimulatedRuntime& worker_node = network.add_node("worker", Role::kWorker);
  RecordingPeer controller{network.add_node("controller", Role::kController)};
  Metrics metrics;
  WorkerOptions options{.name = "worker-0",
                        .listen_address = kWorkerAddress,
                        .failure_domain = "rack-0",
                        .controller_addresses = {"controller:1"},
                        .config = {.slot_count = 1, .service_median = 10ms, .reference_load = 20ms}};
  std::optional<Worker> worker;
  std::unique_ptr<WorkerProbe> relay;
  Face face = create_face(1);
  KnownFrame frame;       // Of the last dispatch().
  DispatchHeader header;  // Of the last dispatch().
};

}  // namespace privacy_relay::worker
