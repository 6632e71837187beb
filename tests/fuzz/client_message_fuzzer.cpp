// Sends a sequence of client messages on four connections to a relay that has one stream. Whatever the
// clients do, a subscriber must see contiguous numbers and only the processed frame or black.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdlib>

#include "protocol/admission.pb.h"
#include "protocol/client.pb.h"
#include "protocol/client_messages.h"
#include "protocol/substreams.h"
#include "support/fake_relay_backend.h"
#include "support/permissive_authorizer.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kStreamId = 1;
constexpr const char* kRelayAddress = "relay:1";

std::uint64_t consume_sequence(FuzzedDataProvider& input) {
  return input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : input.ConsumeIntegral<std::uint64_t>();
}

void send_assignment(Connection& connection, std::uint64_t generation) {
  wire::AssignStream request;
  wire::Assignment& assignment = *request.mutable_assignment();
  assignment.set_frames_per_second(1);
  assignment.set_bytes_per_second(2000);
  assignment.mutable_placement()->set_stream_id(kStreamId);
  assignment.mutable_placement()->set_generation(generation);
  assignment.mutable_placement()->mutable_primary()->set_address(kRelayAddress);
  send_proto(connection, MessageType::kAssignStream, request);
}

void send_subscribe(Connection& connection, std::uint32_t subscription_id, std::uint64_t first_sequence) {
  wire::Subscribe request;
  request.set_subscription_id(subscription_id);
  request.set_stream_id(kStreamId);
  request.set_first_sequence(first_sequence);
  send_proto(connection, MessageType::kSubscribe, request);
}

// Well-formed messages reach the stream's state machine far more often than random bytes would.
void send_next_message(FuzzedDataProvider& input, Connection& client, Connection& leader) {
  switch (input.ConsumeIntegralInRange(0, 6)) {
    case 0: {
      wire::PublishOpen open;
      open.set_stream_id(kStreamId);
      open.set_epoch(input.ConsumeIntegral<std::uint8_t>());
      open.set_first_sequence(consume_sequence(input));
      open.set_is_ended(input.ConsumeBool());
      return send_proto(client, MessageType::kPublishOpen, open);
    }
    case 1: {
      const InputFrameHeader header{SequenceNumber{consume_sequence(input)},
                                    input.ConsumeIntegral<std::uint8_t>() * 1000U};
      return send_header(client, MessageType::kInputFrame, header,
                         create_test_input(to_integer(header.sequence)));
    }
    case 2: {
      wire::PublishEnd end;
      end.set_end_sequence(consume_sequence(input));
      return send_proto(client, MessageType::kPublishEnd, end);
    }
    case 3: {
      const auto subscription_id = input.ConsumeIntegral<std::uint8_t>();
      return send_subscribe(client, subscription_id, consume_sequence(input));
    }
    case 4:
      return send_assignment(leader, input.ConsumeIntegral<std::uint8_t>());
    case 5: {
      wire::ReleaseStream release;
      release.set_stream_id(kStreamId);
      release.set_reason(static_cast<wire::ReleaseReason>(input.ConsumeIntegralInRange(0, 2)));
      return send_proto(leader, MessageType::kReleaseStream, release);
    }
    default: {
      const auto type = static_cast<MessageType>(input.ConsumeIntegralInRange(0x0100, 0x0124));
      return client.send(type, to_bytes(input.ConsumeRandomLengthString(512)), {});
    }
  }
}

// May open or close the substream first.
class FuzzedSubstream final : public Substream {
 public:
  FuzzedSubstream(Connection& connection, std::uint32_t id, FuzzedDataProvider& input)
      : connection_(connection), id_(id) {
    if (input.ConsumeBool()) {
      send_header(connection, static_cast<MessageType>(input.ConsumeIntegralInRange(0x0121, 0x0124)),
                  SubstreamControlHeader{id});
    }
  }

  void send(MessageType type, ByteView head, const Buffer& payload) override {
    send_on_substream(connection_, id_, type, head, payload);
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }
  [[nodiscard]] Role get_peer_role() const override { return Role::kRelay; }
  [[nodiscard]] const std::string& get_peer_address() const override {
    return connection_.get_peer_address();
  }

 private:
  Connection& connection_;
  std::uint32_t id_;
};

void check_output(const RecordingConnection& subscriber) {
  SequenceNumber expected_sequence{};
  for (const Message& message : subscriber.get_messages(MessageType::kOutputFrame)) {
    const OutputFrameHeader header = parse_header<OutputFrameHeader>(message).value();
    const Buffer expected = header.is_black != 0 ? Buffer{} : create_test_output(to_integer(header.sequence));
    if (header.sequence != expected_sequence ||
        to_string_view(message.body.view().subspan(sizeof(header))) != to_string_view(expected.view())) {
      std::abort();
    }
    expected_sequence = header.sequence + header.frame_count;
  }
}

void run_clients(FuzzedDataProvider& input) {
  SimulatedNetwork network;
  RecordingPeer controller(network.add_node("controller", Role::kController));
  controller.listen("controller:1");
  SimulatedRuntime& runtime = network.add_node("relay", Role::kRelay);
  relay::RelayOptions options{.listen_address = kRelayAddress, .controller_addresses = {"controller:1"}};
  options.endpoint.set_address(kRelayAddress);
  FakeBackendState backend;
  const PermissiveAuthorizer authorizer;
  const relay::Relay relay(runtime, options, create_fake_backend(runtime, backend), authorizer, Metrics());
  network.run_for(5ms);
  Connection& leader = *controller.get_connections().at(0).connection;
  send_assignment(leader, 1);

  RecordingPeer clients(network.add_node("client", Role::kClient));
  const RecordingConnection& subscriber = clients.connect(kRelayAddress, Role::kRelay);
  send_subscribe(*subscriber.connection, 1, 0);
  std::array<RecordingConnection*, 4> connections{};
  for (int step = 0; step < 200 && input.remaining_bytes() > 0; ++step) {
    RecordingConnection*& client = connections.at(input.ConsumeIntegralInRange(0, 3));
    if (client == nullptr || client->close_reason) {
      client = &clients.connect(kRelayAddress, Role::kRelay);
    }
    if (const auto substream_id = input.ConsumeIntegralInRange<std::uint32_t>(0, 5); substream_id >= 3) {
      FuzzedSubstream substream(*client->connection, substream_id, input);
      send_next_message(input, substream, leader);
    } else {
      send_next_message(input, *client->connection, leader);
    }
    network.run_for(input.PickValueInArray<Duration>({0ms, 1ms, 1ms, 30ms, 200ms, 3s}));
  }
  network.run_for(200ms);
  check_output(subscriber);
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  privacy_relay::run_clients(input);
  return 0;
}
