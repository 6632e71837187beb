// Several relays that stream frames to one pool, with control over the canary results that each one sees.
#pragma once

#include <set>

#include "unit/dispatch/worker_cluster.h"

namespace privacy_relay::dispatch {

class RelayGroupTest : public WorkerClusterTest, public OutcomeSink {
 protected:
  using Path = std::pair<std::size_t, std::size_t>;  // The indexes of a relay and a worker.

  void start_cluster(std::size_t relay_count, std::size_t worker_count, std::size_t domain_count = 10) {
    start_nodes(worker_count, domain_count);
    for (std::size_t index = 0; index < relay_count; ++index) {
      SimulatedRuntime& node = network.add_node("relay-" + std::to_string(index), Role::kRelay, index * 100s);
      relays.emplace_back(node, config, Metrics());
    }
    network.set_send_interceptor([this](const auto& sender, const auto& receiver, Message& message) {
      return intercept_message(sender, receiver, message);
    });
    network.run_for(1500ms);
  }

  // Each stream has its own creator.
  void start_streams(std::size_t relay_index, std::size_t stream_count, Duration frame_interval = 33ms) {
    TestRelay& relay = relays[relay_index];
    for (std::size_t count = 0; count < stream_count; ++count) {
      const CreatorId creator{routes_.size() + 1};
      Route& route = *routes_.emplace_back(relay.dispatcher->open_route(
          StreamId{routes_.size() + 1}, creator, 1 / to_seconds(frame_interval), *this));
      route.set_face(std::make_shared<Face>(Face{creator, FaceVersion{1}, std::string(16, 'a')}));
      frame_timers_.emplace_back(relay.node, frame_interval + count * 7us, [this, &relay, &route] {
        route.submit_frame(SequenceNumber{++last_sequence_}, frame_, relay.node.now() + kFrameDeadline);
      });
    }
  }

  void stop_streams() { frame_timers_.clear(); }

  // The workers that have received a canary of the relay during the next second.
  std::set<std::size_t> observe_subset(std::size_t relay_index) { return observe_subsets()[relay_index]; }
  std::vector<std::set<std::size_t>> observe_subsets() {
    canary_paths_.clear();
    network.run_for(1s);
    std::vector<std::set<std::size_t>> subsets(relays.size());
    for (const auto& [relay_index, worker_index] : canary_paths_) {
      subsets[relay_index].insert(worker_index);
    }
    return subsets;
  }

  // Returns when the relay has received one wrong canary result from the worker.
  void fail_one_canary(Path path) {
    bool has_failed = false;
    should_corrupt_canary = [&](Path other) { return other == path && !std::exchange(has_failed, true); };
    ASSERT_TRUE(network.run_until([&] { return has_failed; }));
    should_corrupt_canary = nullptr;
    network.run_for(1ms);
  }

  void partition_relays_from_each_other() {
    for (const TestRelay& first : relays) {
      for (const TestRelay& second : relays) {
        network.partition_one_way(first.node, second.node);
      }
    }
  }

  void kill_controllers() {
    for (std::size_t index = 0; index < kControllerCount; ++index) {
      kill_controller(index);
    }
  }

  std::deque<TestRelay> relays;
  std::function<bool(Path)> should_corrupt_canary;
  std::function<bool(Path)> should_drop_result;
  bool should_drop_peer_reports = false;
  bool should_drop_verdicts_to_workers = false;
  std::map<MessageType, std::uint64_t> message_counts;
  std::uint64_t verified_count = 0;
  std::uint64_t black_count = 0;

 private:
  void on_frame_verified(verify::VerifiedFrame /*frame*/, const std::string& /*worker_name*/) override {
    ++verified_count;
  }
  void on_frame_failed(SequenceNumber /*sequence*/, BlackReason /*reason*/) override { ++black_count; }

  [[nodiscard]] Path get_path(const SimulatedRuntime& relay, const SimulatedRuntime& worker) const {
    return {relay.get_index() - relays[0].node.get_index(),
            std::stoul(worker.get_name().substr(sizeof("worker")))};
  }

  bool intercept_message(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, Message& message) {
    ++message_counts[message.type];
    if (message.type == MessageType::kDispatch &&
        is_canary_id(parse_header<DispatchHeader>(message).value().binding.stream)) {
      canary_paths_.insert(get_path(sender, receiver));
    }
    if (message.type == MessageType::kCancel && should_drop_verdicts_to_workers) {
      return parse_header<CancelHeader>(message).value().attempt_id != kVerdictAttemptId;
    }
    if (message.type != MessageType::kResult) {
      return !should_drop_peer_reports || message.type != MessageType::kPeerReport;
    }
    if (should_corrupt_canary && is_canary_id(parse_header<ResultHeader>(message).value().binding.stream) &&
        should_corrupt_canary(get_path(receiver, sender))) {
      message.body = Buffer::copy_from(message.body.view().first(sizeof(ResultHeader)));
    }
    return !should_drop_result || !should_drop_result(get_path(receiver, sender));
  }

  Buffer frame_ = create_stranger_frame(0);
  std::uint64_t last_sequence_ = 0;
  std::set<Path> canary_paths_;
  std::vector<std::unique_ptr<Route>> routes_;
  std::deque<PeriodicTimer> frame_timers_;
};

}  // namespace privacy_relay::dispatch
