// The subscriber against a scripted relay. tests/unit/relay tests it against real ones.
#include "client/stream/subscriber.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "protocol/client_messages.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;

class SubscriberTest : public testing::Test, protected SubscriptionHandler {
 protected:
  SubscriberTest() {
    relay.listen("relay:1");
    wire::Placement placement;
    placement.set_stream_id(9);
    placement.mutable_primary()->set_address("relay:1");
    subscription = subscriber.subscribe({CreatorId{1}, SequenceNumber{}, placement}, *this);
    accept_subscription();
  }

  wire::Subscribe accept_subscription() {
    network.run_for(250ms);
    RecordingConnection& client = relay.get_connections().back();
    wire::Subscribe request = client.get_protos<wire::Subscribe>(MessageType::kSubscribe).back();
    subscription_id = request.subscription_id();
    wire::SubscriptionUpdate update;
    update.set_subscription_id(subscription_id);
    update.set_next_sequence(request.first_sequence());
    send_proto(*client.connection, MessageType::kSubscriptionUpdate, update);
    return request;
  }

  void send_black_frames(std::uint64_t sequence, std::uint32_t frame_count = 1,
                         StreamId stream = StreamId{9}) {
    send_header(*relay.get_connections().back().connection, MessageType::kOutputFrame,
                OutputFrameHeader{.stream = stream,
                                  .sequence = SequenceNumber{sequence},
                                  .subscription_id = subscription_id,
                                  .frame_count = frame_count,
                                  .is_black = 1});
    network.run_for(1ms);
  }

  void on_frame(const OutputFrame& frame) override { delivered.push_back(to_integer(frame.sequence)); }
  void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override {
    violations.emplace_back(to_integer(frame.sequence), to_integer(expected));
  }
  void on_finished(const std::optional<wire::Error>& /*error*/) override {
    ADD_FAILURE() << "the subscription ended";
  }

  SimulatedNetwork network;
  RecordingPeer relay{network.add_node("relay", Role::kRelay)};
  SimulatedRuntime& runtime = network.add_node("client", Role::kClient);
  ControllerSession controllers{runtime, {"controller:1"}};
  Subscriber subscriber{runtime, controllers, [](CreatorId) { return "token"; }};
  std::unique_ptr<Subscription> subscription;
  std::uint32_t subscription_id = 0;
  std::vector<std::uint64_t> delivered;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> violations;
};

TEST_F(SubscriberTest, ReportsADuplicateAndResumesFromTheCursor) {
  send_black_frames(0, 2);
  send_black_frames(1);
  send_black_frames(2);  // Its subscription has been abandoned.
  EXPECT_EQ(accept_subscription().first_sequence(), 2);
  send_black_frames(2);
  EXPECT_THAT(delivered, ElementsAre(0, 1, 2));
  EXPECT_THAT(violations, ElementsAre(std::pair(1, 2)));
}

TEST_F(SubscriberTest, NewPlacementRepeatsARefusedWatchAtOnce) {
  RecordingPeer standby(network.add_node("standby", Role::kRelay));
  standby.listen("standby:1");
  const auto send_placement = [this](std::uint64_t generation) {
    wire::SubscriptionUpdate update;
    update.set_subscription_id(subscription_id);
    update.mutable_placement()->set_stream_id(9);
    update.mutable_placement()->set_generation(generation);
    update.mutable_placement()->mutable_primary()->set_address("relay:1");
    update.mutable_placement()->mutable_standby()->set_address("standby:1");
    send_proto(*relay.get_connections().back().connection, MessageType::kSubscriptionUpdate, update);
    network.run_for(10ms);
  };
  send_placement(1);
  // The standby has not received its assignment yet.
  RecordingConnection& client = standby.get_connections().back();
  wire::SubscriptionUpdate refusal;
  refusal.set_subscription_id(
      client.get_protos<wire::Subscribe>(MessageType::kSubscribe).at(0).subscription_id());
  refusal.mutable_error()->set_code(wire::UNKNOWN_STREAM);
  send_proto(*client.connection, MessageType::kSubscriptionUpdate, refusal);
  network.run_for(10ms);
  send_placement(2);
  EXPECT_EQ(client.get_protos<wire::Subscribe>(MessageType::kSubscribe).size(), 2);
}

TEST_F(SubscriberTest, ReportsAGapAnotherStreamAndAnInvalidCount) {
  send_black_frames(1);
  accept_subscription();
  send_black_frames(0, 1, StreamId{10});
  accept_subscription();
  send_black_frames(0, kMaxOutputRunFrames + 1);
  EXPECT_TRUE(delivered.empty());
  EXPECT_EQ(violations.size(), 3);
}

}  // namespace
}  // namespace privacy_relay
