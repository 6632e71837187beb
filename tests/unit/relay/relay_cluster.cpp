#include "unit/relay/relay_cluster.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "content/frame/frame.h"

namespace privacy_relay::relay {

RelayCluster::RelayCluster(std::uint64_t seed, const RelayConfig& relay_config, audit::Sink* audit_sink)
    : network(seed),
      leader(network.add_node("controller", Role::kController), kLeaderAddress),
      options{.controller_addresses = {kLeaderAddress}, .config = relay_config, .audit_sink = audit_sink} {
  spdlog::set_level(spdlog::level::warn);
  for (int index = 0; index < 4; ++index) {
    const std::string name = fmt::format("relay-{}", index);
    start_relay(
        relays.emplace_back(RelayHost{network.add_node(name, Role::kRelay, 1000s * index), name + ":1"}));
  }
  network.run_for(100ms);
}

void RelayCluster::start_relay(RelayHost& node) {
  if (node.relay) {
    node.relay.reset();
    node.runtime.restart();
  }
  options.listen_address = node.address;
  options.endpoint.set_address(node.address);
  node.relay = std::make_unique<Relay>(node.runtime, options, create_fake_backend(node.runtime, node.backend),
                                       authorizer, node.metrics);
}

TestPublisher::TestPublisher(RelayCluster& cluster, std::uint64_t creator, Dimensions frame_dimensions,
                             TestPublisher* host)
    : runtime(host != nullptr ? host->runtime : cluster.network.add_node("publisher", Role::kClient)),
      dimensions(frame_dimensions),
      controllers(runtime, {RelayCluster::kLeaderAddress}),
      timer_(runtime.create_timer([this] {
        timer_->arm_at(runtime.now() + frame_period);
        publish_frames(is_paused ? 0 : 1);
      })) {
  publisher.emplace(
      runtime, controllers,
      PublisherOptions{.creator = CreatorId{creator},
                       .bytes_per_second = 30.0 * static_cast<double>(get_frame_bytes(dimensions)),
                       .get_token = [](CreatorId) { return "token"; },
                       .is_hedging = cluster.is_hedging,
                       .shared_connections = host != nullptr           ? &host->shared_connections
                                             : cluster.uses_substreams ? &shared_connections
                                                                       : nullptr},
      static_cast<PublisherHandler&>(*this));
  cluster.network.run_for(5ms);
}

void TestPublisher::publish_frames(std::size_t frame_count) {
  for (std::size_t index = 0; index < frame_count && publisher; ++index) {
    publisher->publish_frame(create_test_input(publish_times.size(), dimensions));
    publish_times.push_back(runtime.now());
  }
}

void TestPublisher::finish() {
  is_paused = true;
  publisher.value().finish();
}

void TestPublisher::on_finished(const std::optional<wire::Error>& result) {
  is_finished = true;
  error = result;
  publisher.reset();
}

TestSubscriber::TestSubscriber(RelayCluster& cluster, const SubscriptionOptions& options,
                               const std::string& token)
    : runtime(cluster.network.add_node("subscriber", Role::kClient)),
      controllers(runtime, {RelayCluster::kLeaderAddress}),
      subscriber(runtime, controllers, [token](CreatorId) { return token; }),
      subscription_(subscriber.subscribe(options, *this)) {}

TestSubscriber::TestSubscriber(RelayCluster& cluster, const TestPublisher& source)
    : TestSubscriber(cluster, {.creator = CreatorId{source.publisher.value().get_placement().creator_id()},
                               .first_sequence = SequenceNumber{},
                               .placement = source.publisher.value().get_placement()}) {}

void TestSubscriber::on_frame(const OutputFrame& frame) {
  EXPECT_EQ(frame.sequence, next_sequence_);
  next_sequence_ = frame.sequence + 1;
  const Buffer expected =
      frame.black_reason ? Buffer{} : create_test_output(to_integer(frame.sequence), frame.dimensions);
  EXPECT_TRUE(to_string_view(frame.payload.view()) == to_string_view(expected.view()))
      << "frame " << to_integer(frame.sequence) << " is neither black nor the expected output";
  frames.push_back(frame);
  arrival_times.push_back(runtime.now());
}

void TestSubscriber::on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) {
  ADD_FAILURE() << "received frame " << to_integer(frame.sequence) << ", expected " << to_integer(expected);
}

void TestSubscriber::on_finished(const std::optional<wire::Error>& result) {
  is_finished = true;
  error = result;
  subscription_.reset();
}

std::size_t TestSubscriber::count_black_frames() const {
  return std::count_if(frames.begin(), frames.end(),
                       [](const OutputFrame& frame) { return frame.black_reason.has_value(); });
}

std::size_t TestSubscriber::count_blank_frames(const TestPublisher& source) const {
  std::size_t blank_count = 0;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const Duration delay = arrival_times[index] - source.publish_times.at(to_integer(frames[index].sequence));
    blank_count += frames[index].black_reason || delay > 150ms ? 1 : 0;
  }
  return blank_count;
}

}  // namespace privacy_relay::relay
