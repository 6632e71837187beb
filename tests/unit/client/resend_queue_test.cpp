#include "client/stream/resend_queue.h"

#include <gtest/gtest.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

TEST(ResendQueueTest, EvictionOfUnacknowledgedFramesIsNoMeasurementOfTheUplink) {
  constexpr std::size_t kFrameBytes = 1000;
  SimulatedNetwork network;
  RecordingPeer publisher(network.add_node("publisher", Role::kClient));
  Connection& connection = *publisher.connect("relay:1", Role::kRelay).connection;
  ResendQueue queue(30.0 * kFrameBytes);
  const Buffer frame = Buffer::copy_from(to_bytes(std::string(kFrameBytes, 'a')));
  TimePoint now;
  queue.acknowledge(queue.append_frame(frame, now, &connection) + 1, now + 20ms);
  for (int index = 0; index < 1500; ++index) {
    now += 33ms;
    queue.set_is_offline(index >= 120);
    queue.append_frame(frame, now, &connection);
  }
  EXPECT_GT(queue.get_first_sequence(), SequenceNumber{121});
  EXPECT_EQ(queue.get_uplink().get_bytes_per_second(), std::nullopt);
  EXPECT_EQ(queue.get_uplink().get_base_latency(), 20ms);
}

}  // namespace
}  // namespace privacy_relay
