#include "relay/stream/egress.h"

#include <gtest/gtest.h>

#include "content/verify/create_verifiers.h"
#include "support/fake_relay_backend.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay::relay {
namespace {

verify::VerifiedFrame create_verified_frame(std::uint64_t stream, std::uint64_t sequence) {
  const auto verifier = std::move(verify::create_verifiers(VerifierKind::kChecker, {"stand-in"}).front());
  verify::Verification verification = verifier->prepare_frame(
      StreamId{stream}, SequenceNumber{sequence}, create_test_input(sequence), std::make_shared<Face>(), 0);
  return verifier->verify_result(verification, {verification.binding, create_test_output(sequence)})
      .frame.value();
}

TEST(Egress, SendsBlackInPlaceOfAFrameThatIsBoundToAnotherSlot) {
  SimulatedNetwork network;
  SimulatedRuntime& runtime = network.add_node("sender", Role::kRelay);
  RecordingPeer receiver(network.add_node("receiver", Role::kClient));
  receiver.listen("receiver:1");
  RecordingPeer sender(runtime);
  RelayMetrics metrics{Metrics()};
  Egress egress(metrics, *sender.connect("receiver:1", Role::kClient).connection);

  OutputWindow window;
  std::uint64_t sequence = 0;
  for (const verify::VerifiedFrame& frame :
       {create_verified_frame(7, 0), create_verified_frame(8, 1), create_verified_frame(7, 3)}) {
    ASSERT_TRUE(window.append_slot({.sequence = SequenceNumber{sequence++}, .output = frame}));
    ASSERT_NE(window.emit_head_slot({}), nullptr);
  }
  EgressCursor cursor{.stream = StreamId{7}, .next_sequence = SequenceNumber{0}};
  egress.send_frames(cursor, window);
  network.run_for(100ms);

  const std::vector<Message>& messages = receiver.get_connections().at(0).messages;
  ASSERT_EQ(messages.size(), 3U);
  for (std::size_t index = 0; index < messages.size(); ++index) {
    EXPECT_EQ(parse_header<OutputFrameHeader>(messages[index]).value().is_black, index == 0 ? 0 : 1);
    EXPECT_EQ(messages[index].body.size() > sizeof(OutputFrameHeader), index == 0);
  }
}

}  // namespace
}  // namespace privacy_relay::relay
