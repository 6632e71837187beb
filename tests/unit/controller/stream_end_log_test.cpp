#include "controller/admission/stream_end_log.h"

#include <gtest/gtest.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

TEST(StreamEndLog, KeepsTheNewestEndsAndSendsThemOnEachConnection) {
  SimulatedNetwork network;
  const Metrics metrics;
  RecordingPeer peer(network.add_node("peer", Role::kController));
  peer.listen("peer:1");
  StreamEndLog log(network.add_node("controller", Role::kController), {"peer:1"}, metrics);
  wire::StreamEnd end;
  end.set_creator_id(7);
  for (std::uint64_t id = 1; id <= StreamEndLog::kMaxEndCount + 1; ++id) {
    end.set_stream_id(id);
    end.set_end_sequence(10 * id);
    log.add_end(end);
  }
  EXPECT_FALSE(log.add_end(end));
  EXPECT_EQ(log.find_end(StreamId{1}, CreatorId{7}), nullptr);
  EXPECT_EQ(log.find_end(StreamId{2}, CreatorId{8}), nullptr);
  EXPECT_EQ(log.find_end(StreamId{2}, CreatorId{7})->end_sequence, SequenceNumber{20});

  for (int round = 0; round < 2; ++round) {
    network.run_for(3s);
    RecordingConnection& connection = peer.get_connections().back();
    std::size_t end_count = 0;
    for (const auto& message : connection.get_protos<wire::StreamEnds>(MessageType::kStreamEnds)) {
      end_count += message.ends_size();
    }
    EXPECT_EQ(end_count, StreamEndLog::kMaxEndCount);
    connection.connection.reset();
  }
  EXPECT_EQ(peer.get_connections().size(), 2);
}

}  // namespace
}  // namespace privacy_relay
