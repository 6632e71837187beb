#include <gmock/gmock.h>

#include "protocol/registry.pb.h"
#include "support/recording_peer.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

using testing::HasSubstr;

TEST_F(RegistryTest, RelayUsesAWriteWhenItIsAcknowledged) {
  const SubscribingRelay& relay = add_relay({kAlice});
  EXPECT_EQ(relay.get_reference(kAlice), "");
  const TimePoint start_time = network.now();
  for (const std::string& reference : {make_reference("first"), make_reference("second"), std::string()}) {
    replace_face(0, kAlice, reference);
    EXPECT_EQ(relay.get_reference(kAlice), reference);
  }
  EXPECT_LT(network.now() - start_time, 20ms);
}

TEST_F(RegistryTest, OnlySubscribedRelaysReceiveAWrite) {
  const SubscribingRelay& subscribed = add_relay({kAlice});
  add_relay({kBob});
  add_relay({kAlice}).unsubscribe(kAlice);
  network.run_for(10ms);
  std::set<std::string> receivers;
  network.set_message_observer([&](const auto&, const SimulatedRuntime& receiver, const Message& message) {
    if (receiver.get_role() == Role::kRelay && message.type == MessageType::kFaceUpdate) {
      receivers.insert(receiver.get_name());
    }
  });
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_THAT(receivers, testing::ElementsAre(subscribed.node.get_name()));
}

// A message costs a controller about the same whatever its size, so these counts bound its CPU time.
TEST_F(RegistryTest, ControllerReceivesFewMessagesForEachRelayAndWrite) {
  add_relays(2, {kAlice});
  add_relays(18, {});
  std::size_t message_count = 0;
  network.set_message_observer([&](const auto&, const SimulatedRuntime& receiver, const Message&) {
    message_count += &receiver == &controllers[1].node ? 1 : 0;
  });
  network.run_for(10s);
  const std::size_t lease_message_count = std::exchange(message_count, 0);
  EXPECT_LE(lease_message_count, 10 * relays.size());
  for (int index = 0; index < 100; ++index) {
    const TimePoint start_time = network.now();
    replace_face(0, kAlice, make_reference(std::to_string(index)));
    network.run_until(start_time + 100ms);
  }
  // The batch, two FaceApplied and a confirmation from each other controller.
  EXPECT_LE(message_count - lease_message_count, 100 * 5 + 20);
}

TEST_F(RegistryTest, UnreachableRelayDelaysOnlyItsCreatorsUntilItsLeaseExpires) {
  SubscribingRelay& relay = add_relay({kAlice});
  network.set_isolated(relay.node, true);
  const TimePoint start_time = network.now();
  const PendingResult pending = start_write(0, {kAlice, make_reference("first"), {}, "request"});
  network.run_for(10ms);
  replace_face(0, kBob, make_reference("bob"));
  EXPECT_LT(network.now() - start_time, 20ms);
  EXPECT_EQ(wait_for_result(pending).status, FaceStatus::kOk);
  EXPECT_EQ(relay.get_reference(kAlice), "black");
  EXPECT_LT(network.now() - start_time, kLease + 100ms);
  network.heal_all();
  ASSERT_TRUE(network.run_until([&] { return relay.has_lease(); }));
  EXPECT_EQ(relay.get_reference(kAlice), make_reference("first"));
}

TEST_F(RegistryTest, ClosedConnectionDoesNotEndALease) {
  SubscribingRelay& relay = add_relay({kAlice});
  relay.node.reset_connections();
  network.run_for(5ms);
  network.set_isolated(relay.node, true);
  EXPECT_TRUE(relay.has_lease());
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_EQ(relay.get_reference(kAlice), "black");
}

TEST_F(RegistryTest, ReconnectingToAllControllersKeepsTheLease) {
  SubscribingRelay& relay = add_relay({kAlice});
  relay.node.reset_connections();
  EXPECT_FALSE(network.run_until([&] { return !relay.has_lease(); }, 3 * kLease));
}

TEST_F(RegistryTest, RelayThatRenewsButReceivesNothingDelaysAWriteByOneLease) {
  const SubscribingRelay& relay = add_relay({kAlice});
  for (const RegistryController& controller : controllers) {
    network.partition_one_way(controller.node, relay.node);
  }
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_EQ(relay.get_reference(kAlice), "black");
}

TEST_F(RegistryTest, PausedControllerDelaysNothing) {
  SubscribingRelay& relay = add_relay({kAlice});
  controllers[2].node.pause();
  const TimePoint start_time = network.now();
  relay.subscribe(kBob);
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_TRUE(network.run_until([&] { return relay.get_reference(kBob).empty(); }));
  EXPECT_LT(network.now() - start_time, 20ms);
  EXPECT_FALSE(network.run_until([&] { return !relay.has_lease(); }, 2 * kLease));
  controllers[1].node.pause();
  network.run_for(kLease);
  EXPECT_FALSE(relay.has_lease());
}

TEST_F(RegistryTest, RestartedControllerHonorsTheLongerLeaseThatItGrantedBefore) {
  SubscribingRelay& relay = add_relay({kAlice});
  network.set_isolated(relay.node, true);
  for (std::size_t index = 0; index < controllers.size(); ++index) {
    controllers[index].options.lease = kLease / 2;
    restart_controller(index);
  }
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_EQ(relay.get_reference(kAlice), "black");
}

TEST_F(RegistryTest, RestartedControllerGrantsNothingWithoutTheStore) {
  add_relay({kAlice});
  controllers[0].is_store_reachable = false;
  restart_controller(0);
  network.run_for(2s);
  EXPECT_EQ(get_status(0).leased_relay_count, 0);
  controllers[0].is_store_reachable = true;
  network.run_for(2s);
  EXPECT_EQ(get_status(0).leased_relay_count, 1);
}

TEST_F(RegistryTest, StoreOutageBlocksWritesButNotLeasesOrNewStandbys) {
  replace_face(0, kAlice, make_reference("first"));
  const SubscribingRelay& relay = add_relay({kAlice});
  SubscribingRelay& standby = add_relay();
  backend.faults.is_unavailable = true;
  EXPECT_FALSE(network.run_until([&] { return !relay.has_lease(); }, 3 * kLease));
  standby.subscribe(kAlice);
  network.run_for(100ms);
  EXPECT_EQ(standby.get_reference(kAlice), make_reference("first"));
  EXPECT_EQ(execute_write(0, {kBob, make_reference("bob"), {}, "request"}).status, FaceStatus::kUnavailable);
}

TEST_F(RegistryTest, FaceLoadedByOneControllerReachesRelaysDuringAnOutage) {
  SubscribingRelay& relay = add_relay();
  std::map<CreatorId, bool> is_loaded;
  controllers[0].registry->load_face(kAlice, [&](bool result) { is_loaded[kAlice] = result; });
  network.run_for(10ms);
  backend.faults.is_unavailable = true;
  controllers[0].registry->load_face(kBob, [&](bool result) { is_loaded[kBob] = result; });
  relay.subscribe(kAlice);
  network.run_for(100ms);
  EXPECT_EQ(relay.get_reference(kAlice), "");
  network.run_for(2s);
  EXPECT_EQ(is_loaded, (std::map<CreatorId, bool>{{kAlice, true}, {kBob, false}}));
}

TEST_F(RegistryTest, ControllerWithoutTheStoreFollowsItsPeers) {
  SubscribingRelay& relay = add_relay();
  controllers[2].is_store_reachable = false;
  controllers[1].kill();
  relay.subscribe(kAlice);
  replace_face(0, kAlice, make_reference("first"));
  EXPECT_FALSE(network.run_until([&] { return !relay.has_lease(); }, 2 * kLease));
  EXPECT_EQ(relay.get_reference(kAlice), make_reference("first"));
}

TEST_F(RegistryTest, ControllerThatMissedTheTrimmedLogReloadsItsFaces) {
  SubscribingRelay& relay = add_relay({kAlice});
  controllers[2].is_store_reachable = false;
  network.partition(controllers[2].node, controllers[0].node);
  network.partition(controllers[2].node, controllers[1].node);
  replace_face(0, kAlice, make_reference("first"));
  network.run_for(61s);
  controllers[2].is_store_reachable = true;
  network.run_for(3s);
  EXPECT_EQ(controllers[2].metrics.add_counter("registry_log_gaps_total", "").Value(), 1);
  network.heal_all();
  controllers[1].kill();
  replace_face(2, kAlice, "");
  EXPECT_EQ(relay.get_reference(kAlice), "");
}

TEST_F(RegistryTest, StoreRollbackIsRefusedAndDoesNotRestoreADeletedFace) {
  replace_face(0, kAlice, make_reference("first"));
  const std::int64_t backup_revision = backend.get_revision();
  replace_face(0, kAlice, "");
  SubscribingRelay& relay = add_relay({kAlice});
  backend.roll_back(backup_revision);
  EXPECT_THAT(execute_write(0, {kBob, make_reference("bob"), {}, "request"}).error, HasSubstr("revision 2"));
  EXPECT_FALSE(network.run_until([&] { return !relay.get_reference(kAlice).empty(); }, 2 * kLease));

  // Now only the relay remembers the deletion.
  for (RegistryController& controller : controllers) {
    controller.kill();
  }
  for (RegistryController& controller : controllers) {
    controller.start();
  }
  relay.unsubscribe(kAlice);
  relay.subscribe(kAlice);
  EXPECT_FALSE(network.run_until([&] { return relay.get_usable_face(kAlice) != nullptr; }, 2 * kLease));
  EXPECT_THAT(get_status(1).alarm, HasSubstr("revision 2"));
  EXPECT_EQ(execute_read(1, kAlice).status, FaceStatus::kUnavailable);
}

TEST_F(RegistryTest, ControllerRestartedFromARolledBackStoreReusesNoRevision) {
  replace_face(0, kAlice, make_reference("first"));
  const std::int64_t backup_revision = backend.get_revision();
  replace_face(0, kAlice, "");
  backend.roll_back(backup_revision);
  network.partition(controllers[0].node, controllers[1].node);
  network.partition(controllers[0].node, controllers[2].node);
  restart_controller(0);
  const PendingResult pending = start_write(0, {kBob, make_reference("bob"), {}, "request"});
  network.run_for(500ms);
  network.heal_all();
  EXPECT_THAT(wait_for_result(pending).error, HasSubstr("revision 2"));
  EXPECT_EQ(read_store_entries("registry/0/face/").size(), 1);
}

TEST_F(RegistryTest, RevisionThatOnlyARelayRemembersIsNotReused) {
  replace_face(0, kAlice, make_reference("first"));
  const std::int64_t backup_revision = backend.get_revision();
  replace_face(0, kAlice, "");
  SubscribingRelay& relay = add_relay({kAlice});
  relay.node.pause();
  for (RegistryController& controller : controllers) {
    controller.kill();
  }
  backend.roll_back(backup_revision);
  for (RegistryController& controller : controllers) {
    controller.start();
  }
  const PendingResult pending = start_write(0, {kBob, make_reference("bob"), {}, "request"});
  network.run_for(2s);
  relay.node.resume();
  EXPECT_THAT(wait_for_result(pending).error, HasSubstr("revision 2"));
  EXPECT_EQ(read_store_entries("registry/0/face/").size(), 1);
}

TEST_F(RegistryTest, ConfirmationOfALostRevisionDoesNotAcknowledgeAnotherWrite) {
  replace_face(2, kAlice, make_reference("first"));
  network.run_for(300ms);
  const std::int64_t backup_revision = backend.get_revision();
  network.set_isolated(controllers[2].node, true);
  replace_face(0, kAlice, "");
  backend.roll_back(backup_revision);
  // Controllers 0 and 1 cannot detect the rollback, and controller 2 has never seen revision 2.
  controllers[0].is_store_reachable = false;
  controllers[1].is_store_reachable = false;
  const PendingResult pending = start_write(2, {kBob, make_reference("bob"), {}, "request"});
  network.run_for(100ms);
  network.heal_all();
  EXPECT_EQ(wait_for_result(pending).status, FaceStatus::kUnavailable);
}

TEST_F(RegistryTest, RelayRevealsAnotherHistoryThatHasPassedItsRevision) {
  replace_face(0, kAlice, make_reference("first"));
  const std::int64_t backup_revision = backend.get_revision();
  replace_face(0, kAlice, "");
  SubscribingRelay& relay = add_relay({kAlice});
  relay.node.pause();
  kill_controllers();
  backend.roll_back(backup_revision);
  start_controllers();
  replace_face(0, kBob, make_reference("first"));
  replace_face(0, kBob, make_reference("second"));
  relay.node.resume();
  network.run_for(kLease);
  for (std::size_t index = 0; index < controllers.size(); ++index) {
    EXPECT_THAT(execute_read(index, kAlice).error, HasSubstr("lacks revision 2 of history"));
  }
}

store::StoreTransaction copy_store_content(RegistryCluster& cluster) {
  store::StoreTransaction content;
  for (const char* prefix : {"controller/", "registry/"}) {
    for (const store::StoreEntry& entry : cluster.read_store_entries(prefix)) {
      content.puts.push_back({entry.key, entry.value});
    }
  }
  return content;
}

TEST_F(RegistryTest, AlarmLastsUntilTheRepairedStoreIsReplayed) {
  constexpr std::uint64_t kWriteCount = 20;
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    replace_face(0, kAlice, make_reference(std::to_string(index)));
  }
  const store::StoreTransaction real_content = copy_store_content(*this);
  backend.roll_back(1);
  network.set_isolated(controllers[0].node, true);
  restart_controller(0);
  ASSERT_TRUE(network.run_until([&] { return get_status(0).is_ready; }, kLease));
  network.heal_all();
  ASSERT_TRUE(network.run_until([&] { return !get_status(0).alarm.empty(); }, 2 * kLease));
  backend.apply_transaction(real_content);
  ASSERT_TRUE(network.run_until([&] { return get_status(0).alarm.empty(); }, kLease));
  EXPECT_EQ(get_status(0).revision, kWriteCount);
}

TEST_F(RegistryTest, ControllersThatLoadedAnEmptyStoreFenceTheLeasesOfTheRealOne) {
  replace_face(0, kAlice, make_reference("first"));
  add_relays(5, {kAlice});
  const store::StoreTransaction real_content = copy_store_content(*this);
  kill_controllers();
  partition_from_controllers(relays[0]);
  backend.roll_back(1);
  start_controllers();
  network.run_for(2 * kLease);
  ASSERT_THAT(get_status(0).alarm, HasSubstr("revision 1"));
  ASSERT_EQ(relays[0].get_reference(kAlice), make_reference("first"));

  backend.apply_transaction(real_content);
  network.run_for(500ms);
  replace_face(0, kAlice, "");
  EXPECT_EQ(relays[0].get_reference(kAlice), "black");
  network.heal_all();
  network.run_for(3 * kLease);
  kill_controllers();
  EXPECT_TRUE(keeps_all_leases(3 * kLease));
}

TEST_F(RegistryTest, AnotherControllerCountNeedsANewDeploymentId) {
  controllers[0].options.controller_addresses.resize(1);
  restart_controller(0);
  network.run_for(2 * kLease);
  EXPECT_THAT(get_status(0).alarm, HasSubstr("has 1 controllers, but the cluster has 3"));
  EXPECT_EQ(execute_write(0, {kBob, make_reference("bob"), {}, "request"}).status, FaceStatus::kUnavailable);
  kill_controllers();
  controllers[0].options.deployment_id = "second";
  controllers[0].start();
  replace_face(0, kAlice, make_reference("first"));
}

TEST_F(RegistryTest, ControllerAtAnotherAddressMustNameTheOneThatItReplaces) {
  controllers[1].kill();
  for (const std::size_t index : {0, 2}) {
    controllers[index].options.controller_addresses[0] = "controller-0:2";
    restart_controller(index);
  }
  network.run_for(2 * kLease);
  EXPECT_THAT(get_status(0).alarm, HasSubstr("--replaces controller-0:1"));
  EXPECT_EQ(execute_write(2, {kBob, make_reference("bob"), {}, "request"}).status, FaceStatus::kUnavailable);
  for (const char* replaced_address : {"controller-0:1", ""}) {
    controllers[0].options.replaced_address = replaced_address;
    restart_controller(0);
    replace_face(0, kAlice, make_reference(replaced_address));
  }
}

TEST_F(RegistryTest, RelayThatKnowsTooFewControllersGetsNoLease) {
  SubscribingRelay relay(network.add_node("relay-9", Role::kRelay), {addresses[0]},
                         make_directory_options("relay-9"));
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 2 * kLease));
  EXPECT_TRUE(add_relay().has_lease());
}

TEST_F(RegistryTest, MessagesFromOtherRolesAreRejected) {
  replace_face(0, kAlice, make_reference("first"));
  wire::FaceSubscribe subscription;
  subscription.set_creator_id(to_integer(kAlice));
  wire::RecordRequest record_request;
  record_request.add_creator_ids(to_integer(kAlice));
  for (const Role role : {Role::kClient, Role::kWorker, Role::kAdmin, Role::kRelay}) {
    RecordingPeer peer(network.add_node("peer-" + std::to_string(to_integer(role)), role));
    RecordingConnection& recording = peer.connect(addresses[0], Role::kController);
    send_proto(*recording.connection, MessageType::kRecordRequest, record_request);
    if (role == Role::kRelay) {
      recording.connection->send(MessageType::kFaceSubscribe, to_bytes("\xff"), {});
    } else {
      send_proto(*recording.connection, MessageType::kFaceSubscribe, subscription);
    }
    network.run_for(100ms);
    const auto errors = recording.get_protos<wire::Error>(MessageType::kError);
    ASSERT_EQ(recording.messages.size(), 2);
    ASSERT_EQ(errors.size(), 2);
    EXPECT_EQ(errors[0].code(), role == Role::kRelay ? wire::MALFORMED : wire::UNAUTHORIZED);
  }
}

}  // namespace
}  // namespace privacy_relay::registry
