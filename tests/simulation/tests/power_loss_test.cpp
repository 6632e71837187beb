// Hosts that lose power close no connection.
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

class PowerLossTest : public ClientFixture {
 protected:
  // Returns the time until the leader lists every worker as healthy again.
  Duration restart_nodes(const std::vector<NodeKind>& kinds, void (SimulatedCluster::*stop_node)(NodeId)) {
    for (const auto action : {stop_node, &SimulatedCluster::restart_node}) {
      for (const NodeKind kind : kinds) {
        for (std::uint32_t index = 0; index < scenario.get_node_count(kind); ++index) {
          (cluster.*action)({kind, index});
        }
      }
    }
    const TimePoint start_time = network.now();
    EXPECT_TRUE(network.run_until([&] { return cluster.is_ready(); }, 25s));
    return network.now() - start_time;
  }
};

TEST_F(PowerLossTest, WorkersReturnPromptlyToKilledControllers) {
  EXPECT_LT(restart_nodes({NodeKind::kController, NodeKind::kRelay}, &SimulatedCluster::kill_node), 5s);
}

TEST_F(PowerLossTest, WorkersReturnPromptlyToRebootedControllers) {
  EXPECT_LT(restart_nodes({NodeKind::kController, NodeKind::kRelay}, &SimulatedCluster::lose_host), 5s);
}

TEST_F(PowerLossTest, WorkersWhoseRelaysKeepRunningReturnPromptly) {
  EXPECT_LT(restart_nodes({NodeKind::kController}, &SimulatedCluster::lose_host), 5s);
}

}  // namespace
}  // namespace privacy_relay::simulation
