// Real relays and clients on a simulated network, with a fake leader and fake workers.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "client/stream/publisher.h"
#include "client/stream/subscriber.h"
#include "support/fake_relay_backend.h"
#include "support/permissive_authorizer.h"
#include "support/simulated_network.h"
#include "unit/relay/fake_leader.h"

namespace privacy_relay::relay {

inline constexpr Duration kFramePeriod = 33'333us;

struct RelayHost {
  SimulatedRuntime& runtime;
  std::string address;
  FakeBackendState backend;
  Metrics metrics;
  std::unique_ptr<Relay> relay;

  [[nodiscard]] double get_counter(const std::string& name) const {
    return metrics.add_counter(name, "").Value();
  }
};

class RelayCluster {
 public:
  static constexpr const char* kLeaderAddress = "controller:1";

  // Returns when the relays are ready. New streams have relay 0 as primary and relay 1 as standby.
  explicit RelayCluster(std::uint64_t seed = 1, const RelayConfig& relay_config = {},
                        audit::Sink* audit_sink = nullptr);

  // Starts a new process on the relay's host.
  void start_relay(RelayHost& node);

  SimulatedNetwork network;
  PermissiveAuthorizer authorizer;
  FakeLeader leader;
  RelayOptions options;
  std::deque<RelayHost> relays;
  // For new publishers.
  bool is_hedging = true;
  bool uses_substreams = false;
};

// Publishes create_test_input(sequence) periodically from its own host, once the stream is open.
class TestPublisher : private PublisherHandler {
 public:
  // With `host`, it runs on that publisher's host and shares its connections.
  explicit TestPublisher(RelayCluster& cluster, std::uint64_t creator = 1,
                         Dimensions frame_dimensions = {2, 2}, TestPublisher* host = nullptr);

  void publish_frames(std::size_t frame_count);
  void finish();

  SimulatedRuntime& runtime;
  Dimensions dimensions;
  Duration frame_period = kFramePeriod;
  bool is_paused = false;
  std::vector<TimePoint> publish_times;
  std::vector<std::string> moves;  // Relay addresses.
  bool is_finished = false;
  std::optional<wire::Error> error;
  ControllerSession controllers;
  SharedConnections shared_connections{runtime};
  std::optional<Publisher> publisher;

 private:
  void on_opened() override { timer_->arm_at(runtime.now() + frame_period); }
  void on_moved(const wire::RelayEndpoint& relay, Epoch /*epoch*/) override {
    moves.push_back(relay.address());
  }
  void on_finished(const std::optional<wire::Error>& result) override;

  std::unique_ptr<Timer> timer_;
};

// Records one stream on its own host, and fails the test on a wrong, repeated or skipped frame.
class TestSubscriber : private SubscriptionHandler {
 public:
  TestSubscriber(RelayCluster& cluster, const SubscriptionOptions& options,
                 const std::string& token = "token");
  // From the first frame.
  TestSubscriber(RelayCluster& cluster, const TestPublisher& source);

  [[nodiscard]] std::size_t count_black_frames() const;
  // Black frames, and frames that arrived more than 150 ms after `source` published them.
  [[nodiscard]] std::size_t count_blank_frames(const TestPublisher& source) const;

  SimulatedRuntime& runtime;
  std::vector<OutputFrame> frames;
  std::vector<TimePoint> arrival_times;
  bool is_finished = false;
  std::optional<wire::Error> error;
  ControllerSession controllers;
  Subscriber subscriber;

 private:
  void on_subscribed(StreamId /*stream*/, SequenceNumber first_sequence) override {
    next_sequence_ = first_sequence;
  }
  void on_frame(const OutputFrame& frame) override;
  void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override;
  void on_finished(const std::optional<wire::Error>& result) override;

  SequenceNumber next_sequence_{};
  std::unique_ptr<Subscription> subscription_;
};

}  // namespace privacy_relay::relay
