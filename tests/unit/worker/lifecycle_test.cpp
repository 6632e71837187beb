#include "worker_fixture.h"

namespace privacy_relay::worker {
namespace {

TEST_F(WorkerTest, RegistersWithTheController) {
  options.advertised_address = "public:2";
  start_worker();
  ASSERT_TRUE(worker->is_ready());
  const auto hello =
      controller.get_connections().back().get_protos<wire::WorkerHello>(MessageType::kWorkerHello).at(0);
  EXPECT_EQ(hello.name(), "worker-0");
  EXPECT_EQ(hello.address(), "public:2");
  EXPECT_EQ(hello.failure_domain(), "rack-0");
  EXPECT_EQ(hello.incarnation(), relay->get_greeting().incarnation);
  EXPECT_EQ(hello.transform_version(), to_integer(options.transform.get_version()));
  EXPECT_EQ(hello.slot_count(), 1U);
}

TEST_F(WorkerTest, CountsTheSlotTimeOfFramesAndFaceLoads) {
  start_worker();
  for (int index = 0; index < 3; ++index) {
    measure_attempt();
  }
  EXPECT_EQ(worker->get_statistics().busy_slot_time, 50ms);
}

TEST_F(WorkerTest, AcceptsOnlyRelays) {
  start_worker();
  for (const Role role : {Role::kClient, Role::kWorker, Role::kController, Role::kStore, Role::kAdmin}) {
    RecordingPeer peer(network.add_node("peer", role));
    const RecordingConnection& connection = peer.connect(kWorkerAddress, Role::kWorker);
    network.run_for(10ms);
    ASSERT_EQ(connection.messages.size(), 1U);
    EXPECT_EQ(connection.get_protos<wire::Error>(MessageType::kError).at(0).code(), wire::UNAUTHORIZED);
    EXPECT_TRUE(connection.close_reason);
  }
}

TEST_F(WorkerTest, ClosesOnlyTheConnectionThatSentInvalidInput) {
  start_worker();
  const std::string oversized_face(sizeof(FaceKey) + 4097, 'x');
  for (const auto& [type, body, code] : {std::tuple{MessageType::kLoadFace, oversized_face, wire::OVERSIZED},
                                         {MessageType::kLoadFace, "", wire::MALFORMED},
                                         {MessageType::kCancel, "1234567", wire::MALFORMED},
                                         {MessageType::kResult, oversized_face, wire::MALFORMED}}) {
    const auto other_relay = connect_relay();
    other_relay->get_connection().send(type, to_bytes(body), {});
    EXPECT_EQ(parse_proto<wire::Error>(other_relay->receive_message(MessageType::kError))->code(), code);
    EXPECT_EQ(measure_attempt(), 10ms);
  }
}

TEST_F(WorkerTest, DrainServesAttemptsInFlightAndThenRefuses) {
  options.config.service_median = 100ms;
  start_worker();
  bool is_drained = false;
  worker->start_drain([&] { is_drained = true; });
  network.run_for(1ms);
  EXPECT_FALSE(worker->is_ready());
  EXPECT_TRUE(get_last_heartbeat().is_draining());

  network.run_for(740ms);
  const std::uint64_t accepted_id = dispatch();
  network.run_for(20ms);
  expect_result(dispatch(), ResultStatus::kDraining);
  expect_result(accepted_id);
  EXPECT_FALSE(is_drained);
  EXPECT_TRUE(network.run_until([&] { return is_drained; }, 50ms));
}

TEST_F(WorkerTest, SendsAdditionalHeartbeatsOnlyAfterARelayBecomesSilent) {
  start_worker();
  const std::unique_ptr<WorkerProbe> second_relay = connect_relay();
  // Returns the number of heartbeats during 4 s, in which each of `active_relays` sends every 0.5 s.
  const auto count_heartbeats = [&](const std::vector<WorkerProbe*>& active_relays) {
    const std::size_t initial_count = controller.get_connections().back().messages.size();
    for (int index = 0; index < 8; ++index) {
      for (WorkerProbe* active_relay : active_relays) {
        active_relay->load_face(face);
      }
      network.run_for(500ms);
    }
    return controller.get_connections().back().messages.size() - initial_count;
  };
  EXPECT_EQ(count_heartbeats({relay.get(), second_relay.get()}), 0);
  EXPECT_EQ(count_heartbeats({relay.get()}), 1);
  EXPECT_EQ(count_heartbeats({relay.get()}), 0);
  EXPECT_EQ(count_heartbeats({}), 2);
}

TEST_F(WorkerTest, DrainEndsDespiteAStalledSlot) {
  start_worker();
  worker->set_fault({.mode = FaultMode::kStall});
  dispatch();
  bool is_drained = false;
  worker->start_drain([&] { is_drained = true; });
  EXPECT_TRUE(network.run_until([&] { return is_drained; }, 2s));
}

TEST_F(WorkerTest, RecordsRealFramesAroundTheEndOfAFault) {
  start_worker();
  worker->set_fault({.mode = FaultMode::kEcho});
  const TimePoint last_time_before_clear = network.now();
  measure_attempt();
  const Face real_face = std::exchange(face, create_face(kCanaryIdBit | 1));
  relay->load_face(face);
  worker->set_fault({});
  measure_attempt();
  face = real_face;
  const TimePoint first_time_after_clear = network.now();
  measure_attempt();
  measure_attempt();

  const WorkerStatistics statistics = worker->get_statistics();
  EXPECT_EQ(statistics.real_frame_count, 3U);
  EXPECT_EQ(statistics.canary_count, 1U);
  EXPECT_EQ(statistics.reference_load_count, 1U);
  EXPECT_EQ(statistics.last_real_frame_time_before_clear, last_time_before_clear);
  EXPECT_EQ(statistics.first_real_frame_time_after_clear, first_time_after_clear);
  EXPECT_EQ(statistics.last_real_frame_time, first_time_after_clear + 10ms);
}

}  // namespace
}  // namespace privacy_relay::worker
