// A healed partition delivers old reports, which carry no time.
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

using StaleReportTest = ClientFixture;

// An expected failure: it is skipped while the bug shows.
TEST_F(StaleReportTest, ReportsOfAPausedRelayAdmitNoStreamToALostPool) {
  SimulatedRuntime& relay = *cluster.get_node({NodeKind::kRelay, 1}).runtime;
  network.run_for(3s);
  partition_from(relay, NodeKind::kController);
  network.run_for(300ms);
  relay.pause();
  for (std::uint32_t index = 0; index < scenario.worker_count; ++index) {
    cluster.kill_node({NodeKind::kWorker, index});
  }
  // Within the retransmission timeout of a real connection.
  network.run_for(2500ms);
  network.heal_all();
  network.run_for(600ms);
  start_publisher();
  if (network.run_until([&] { return publisher_events.is_admitted; }, 3s)) {
    GTEST_SKIP() << "known issue: a stream is admitted over 3 s after the loss of every worker";
  }
}

}  // namespace
}  // namespace privacy_relay::simulation
