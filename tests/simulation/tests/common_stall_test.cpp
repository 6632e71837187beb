// A stall that many relays share moves no stream, and one relay's failure still does.
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class CommonStallTest : public ClientFixture {
 protected:
  CommonStallTest() : ClientFixture(4) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClientFixture::SetUp());
    start_publisher();
    network.run_for(3s);
    publish_frames(10);
  }

  void stall_relay(std::uint32_t index, std::size_t frame_count) {
    SimulatedRuntime& host = *cluster.get_node({NodeKind::kRelay, index}).runtime;
    host.pause();
    publish_frames(frame_count);
    host.resume();
    publish_frames(10);
  }

  void stall_primary(std::size_t frame_count) {
    stall_relay(parse_node_index(publisher->get_placement().primary().node_name()), frame_count);
  }

  void stall_relays_briefly() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      stall_relay(index, 4);
    }
    publish_frames(30);
  }
};

TEST_F(CommonStallTest, PublisherWaitsOutAStallButLeavesAFailedRelay) {
  stall_relays_briefly();
  stall_primary(21);
  EXPECT_EQ(publisher_events.move_count, 0);
  stall_primary(40);
  EXPECT_EQ(publisher_events.move_count, 1);
}

TEST_F(CommonStallTest, PublisherMovesPromptlyAgainOnceTheHostsAreQuiet) {
  stall_relays_briefly();
  network.run_for(62s);
  publish_frames(10);
  stall_primary(10);
  EXPECT_EQ(publisher_events.move_count, 1);
}

}  // namespace
}  // namespace privacy_relay::simulation
