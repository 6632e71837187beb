#include "support/simulated_processor.h"

#include <gmock/gmock.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

class SimulatedProcessorTest : public testing::Test {
 protected:
  SimulatedProcessorTest() {
    server_peer.listen("relay:1");
    network.run_for(100ms);
  }

  void send_messages(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index) {
      send_header(*client.connection, MessageType::kPing, index);
    }
  }
  [[nodiscard]] std::size_t count_messages() { return server_peer.get_connections().at(0).messages.size(); }

  SimulatedNetwork network{1, {.latency_jitter = {}, .cpu_costs = {.message = 1ms}}};
  SimulatedRuntime& server = network.add_node("relay", Role::kRelay);
  RecordingPeer client_peer{network.add_node("client", Role::kClient)};
  RecordingPeer server_peer{server};
  RecordingConnection& client = client_peer.connect("relay:1", Role::kRelay);
};

TEST_F(SimulatedProcessorTest, BacklogIsHandledAtTheRateOfItsCost) {
  const Duration idle_time = server.get_idle_time();
  send_messages(100);
  network.run_for(50ms);
  EXPECT_EQ(count_messages(), 50);
  network.run_for(150ms);
  EXPECT_EQ(count_messages(), 100);
  EXPECT_EQ(server.get_processor().get_cpu_time(), 100ms);
  EXPECT_EQ(server.get_idle_time() - idle_time, 100ms);
}

TEST_F(SimulatedProcessorTest, DueTimerRunsAfterTheMessagesThatWereReady) {
  std::size_t message_count_at_expiry = 0;
  server.post_task(5ms, [&] { message_count_at_expiry = count_messages(); });
  send_messages(20);
  network.run_for(1s);
  EXPECT_EQ(message_count_at_expiry, 20);
}

TEST_F(SimulatedProcessorTest, SlowdownAndStolenTimeReduceTheRate) {
  server.get_processor().set_slowdown(2);
  server.get_processor().set_stolen_fraction(0.5);
  send_messages(10'000);
  network.run_for(20s);
  EXPECT_NEAR(static_cast<double>(count_messages()), 5000, 500);
}

}  // namespace
}  // namespace privacy_relay
