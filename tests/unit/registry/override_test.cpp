// Overrides under the lease, and force-black sent directly to relays.
#include <gmock/gmock.h>

#include "client/api/direct_override_sender.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

using Outcome = controller::Overrides::Outcome;

class OverrideTest : public RegistryTest {
 protected:
  [[nodiscard]] bool is_alice_visible() const {
    return std::ranges::any_of(relays,
                               [](const auto& relay) { return relay.get_usable_face(kAlice) != nullptr; });
  }

  [[nodiscard]] bool stays_black(Duration duration) {
    return !network.run_until([this] { return is_alice_visible(); }, duration);
  }

  std::unique_ptr<DirectOverrideSender> send_direct_override(const SubscribingRelay& seed) {
    wire::DirectOverride request;
    request.set_id(kDirectId);
    request.set_creator_id(to_integer(kAlice));
    return std::make_unique<DirectOverrideSender>(admin_, std::vector{seed.options.endpoint.address()},
                                                  request);
  }

  static constexpr std::uint64_t kDirectId = 77;
  const controller::Overrides::Entry alice_black_{wire::OVERRIDE_CREATOR_BLACK, "1"};
  SimulatedRuntime& admin_ = network.add_node("admin", Role::kAdmin);
};

TEST_F(OverrideTest, EveryRelayHasAChangeWhenItIsAcknowledged) {
  add_relays(3, {kAlice});
  for (const bool is_present : {true, false}) {
    EXPECT_EQ(change_override(0, {alice_black_, is_present}), Outcome::kStored);
    EXPECT_EQ(is_alice_visible(), !is_present);
    EXPECT_EQ(change_override(1, {{wire::OVERRIDE_WORKER_QUARANTINE, "worker-0"}, is_present}),
              Outcome::kStored);
    EXPECT_EQ(change_override(2, {{wire::OVERRIDE_RELAY_DRAIN, "relay-0"}, is_present}), Outcome::kStored);
    for (const SubscribingRelay& relay : relays) {
      EXPECT_EQ(relay.get_overrides().get_excluded_workers().contains("worker-0"), is_present);
      EXPECT_EQ(relay.get_overrides().is_relay_drained("relay-0"), is_present);
    }
  }
}

TEST_F(OverrideTest, ConcurrentChangesOnEveryControllerAllApplyWithinOneLeaseOfACrash) {
  add_relays(3, {});
  relays[0].kill();
  std::size_t stored_count = 0;
  for (std::size_t index = 0; index < 60; ++index) {
    controllers[index % 3].overrides->apply_change(
        {{wire::OVERRIDE_CREATOR_BLACK, std::to_string(index)}},
        [&](auto result) { stored_count += result.outcome == Outcome::kStored ? 1 : 0; });
  }
  network.run_for(100ms);
  EXPECT_EQ(controllers[0].overrides->get_entries().size(), 60);
  EXPECT_EQ(stored_count, 0);
  network.run_for(kLease);
  EXPECT_EQ(stored_count, 60);
}

TEST_F(OverrideTest, ForceBlackWaitsForARelayThatIsCutOffFromTheControllers) {
  add_relays(8, {kAlice});
  partition_from_controllers(relays[0]);
  ASSERT_EQ(change_override(0, {alice_black_}), Outcome::kStored);
  EXPECT_FALSE(is_alice_visible());
  network.heal_all();
  EXPECT_TRUE(stays_black(10s));
}

TEST_F(OverrideTest, QuarantineHoldsWhileControllersAndRelaysRestartWithoutTheStore) {
  add_relays(3, {});
  ASSERT_EQ(change_override(0, {{wire::OVERRIDE_WORKER_QUARANTINE, "worker-0"}}), Outcome::kStored);
  const auto can_dispatch = [this] {
    return std::ranges::any_of(relays, [](const SubscribingRelay& relay) {
      return relay.has_lease() && !relay.get_overrides().get_excluded_workers().contains("worker-0");
    });
  };
  backend.faults.is_unavailable = true;
  kill_controllers();
  start_controllers();
  relays[0].kill();
  relays[0].start();
  EXPECT_FALSE(network.run_until(can_dispatch, 10s));
  EXPECT_TRUE(relays[1].has_lease());
  EXPECT_EQ(change_override(0, {{wire::OVERRIDE_WORKER_QUARANTINE, "worker-0"}, false}),
            Outcome::kUnavailable);
  backend.faults.is_unavailable = false;
  EXPECT_FALSE(network.run_until(can_dispatch, 10s));
  EXPECT_TRUE(relays[0].has_lease());
}

TEST_F(OverrideTest, OverridesOfRelease020AreInForceAndCanBeChanged) {
  kill_controllers();
  // An OverrideList with OVERRIDE_CREATOR_BLACK for "1" and OVERRIDE_WORKER_QUARANTINE for "w".
  backend.apply_transaction(
      {.puts = {{"controller/overrides", "\x0a\x05\x08\x01\x12\x01\x31\x0a\x05\x08\x02\x12\x01w"}}});
  start_controllers();
  SubscribingRelay& relay = add_relay();
  relay.subscribe(kAlice);
  EXPECT_TRUE(stays_black(kLease));
  ASSERT_EQ(change_override(0, {alice_black_, false}), Outcome::kStored);
  kill_controllers();
  start_controllers();
  const SubscribingRelay& new_relay = add_relay({kAlice});
  relay.kill();
  EXPECT_TRUE(is_alice_visible());
  EXPECT_TRUE(new_relay.get_overrides().get_excluded_workers().contains("w"));
}

TEST_F(OverrideTest, DelayedRemovalDoesNotUndoALaterOverride) {
  add_relays(2, {kAlice});
  ASSERT_EQ(change_override(0, {alice_black_}), Outcome::kStored);
  const controller::Overrides::Change removal{alice_black_, false, controllers[0].overrides->get_version()};
  ASSERT_EQ(change_override(0, removal), Outcome::kStored);
  ASSERT_EQ(change_override(0, {alice_black_}), Outcome::kStored);
  EXPECT_EQ(change_override(1, removal), Outcome::kConflict);
  EXPECT_FALSE(is_alice_visible());
}

TEST_F(OverrideTest, DirectOverrideReachesEveryRelayFromAnyOneAndIsStoredLater) {
  add_relays(12, {kAlice});
  kill_controllers();
  network.run_for(10s);
  const auto sender = send_direct_override(relays[7]);
  ASSERT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
  EXPECT_EQ(sender->count_confirmations(), relays.size());
  EXPECT_FALSE(is_alice_visible());

  start_controllers();
  relays[0].kill();
  relays[0].start();
  relays[0].subscribe(kAlice);
  EXPECT_TRUE(stays_black(10s));
  EXPECT_TRUE(relays[0].has_lease());
  EXPECT_TRUE(controllers[2].registry->get_direct_overrides().get_creators_by_id().empty());
  EXPECT_TRUE(controllers[2].overrides->get_entries().contains(alice_black_));

  ASSERT_EQ(change_override(1, {alice_black_, false}), Outcome::kStored);
  ASSERT_EQ(change_override(2, {.entry = alice_black_, .direct_id = kDirectId}), Outcome::kStored);
  network.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(
      relays, [](const auto& relay) { return relay.get_usable_face(kAlice) != nullptr; }));
}

TEST_F(OverrideTest, DirectOverrideWorksWithOneRelay) {
  add_relays(1, {kAlice});
  kill_controllers();
  const auto sender = send_direct_override(relays[0]);
  EXPECT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
  EXPECT_FALSE(is_alice_visible());
}

TEST_F(OverrideTest, RelaysPassADirectOverrideOnToOneThatTheAdministratorCannotReach) {
  add_relays(8, {kAlice});
  kill_controllers();
  network.partition(admin_, relays[3].node);
  const auto sender = send_direct_override(relays[0]);
  EXPECT_TRUE(network.run_until([&] { return !is_alice_visible(); }, 1s));
  EXPECT_TRUE(keeps_all_leases(5s));
  EXPECT_FALSE(sender->is_complete());
  EXPECT_THAT(sender->describe_failures(), testing::StartsWith("\n  relay relay-3:1: "));
}

TEST_F(OverrideTest, DirectOverrideDoesNotSucceedWhileARelayRunsWithTheControllersBehindAPartition) {
  add_relays(8, {kAlice});
  network.partition(admin_, relays[0].node);
  for (std::size_t index = 1; index < relays.size(); ++index) {
    partition_from_controllers(relays[index]);
    network.partition(relays[index].node, relays[0].node);
  }
  network.run_for(20s);
  const auto sender = send_direct_override(relays[1]);
  EXPECT_FALSE(network.run_until([&] { return sender->is_complete(); }, 20s));
  EXPECT_TRUE(is_alice_visible());
}

TEST_F(OverrideTest, RelayWithoutAListOfRelaysCannotConfirmADirectOverrideAlone) {
  add_relays(3, {kAlice});
  kill_controllers();
  relays[0].kill();
  relays[0].start();
  const auto sender = send_direct_override(relays[0]);
  EXPECT_FALSE(network.run_until([&] { return sender->is_complete(); }, 1s));
  EXPECT_THAT(sender->describe_failures(), testing::HasSubstr("no list of the other relays"));
}

TEST_F(OverrideTest, DirectOverrideOutlastsARestartOfEveryNode) {
  SubscribingRelay& relay = add_relay({kAlice});
  network.run_for(kLease);
  kill_controllers();
  const auto sender = send_direct_override(relay);
  ASSERT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
  relay.kill();
  relay.start();
  relay.subscribe(kAlice);
  start_controllers();
  EXPECT_TRUE(stays_black(10s));
  EXPECT_TRUE(relay.has_lease());
  EXPECT_TRUE(controllers[0].overrides->get_entries().contains(alice_black_));
}

TEST_F(OverrideTest, DirectOverrideDoesNotSucceedWhileCutOffRelaysRenewEachOther) {
  add_relays(3, {kAlice});
  for (const std::size_t index : {0, 1}) {
    partition_from_controllers(relays[index]);
    network.partition(relays[index].node, relays[2].node);
    network.partition(relays[index].node, admin_);
  }
  network.run_for(10s);
  const auto sender = send_direct_override(relays[2]);
  ASSERT_TRUE(network.run_until([&] { return sender->is_complete(); }, 180s));
  EXPECT_FALSE(is_alice_visible());
}

TEST_F(OverrideTest, DirectOverrideDoesNotSucceedWithTheRosterOfOneController) {
  add_relays(5, {kAlice});
  network.partition(relays[0].node, admin_);
  network.partition(relays[0].node, controllers[0].node);
  for (std::size_t index = 1; index < relays.size(); ++index) {
    network.partition(relays[index].node, relays[0].node);
    network.partition(relays[index].node, controllers[1].node);
    network.partition(relays[index].node, controllers[2].node);
  }
  network.run_for(20s);
  controllers[0].is_store_reachable = false;
  const auto sender = send_direct_override(relays[1]);
  EXPECT_FALSE(network.run_until([&] { return sender->is_complete(); }, 20s));
  EXPECT_TRUE(is_alice_visible());
}

TEST_F(OverrideTest, OutdatedRosterOfOneControllerDoesNotDelayADirectOverride) {
  add_relays(4, {kAlice});
  controllers[0].kill();
  relays[0].leave_cluster(network);
  network.run_for(1s);
  controllers[1].kill();
  controllers[2].kill();
  const auto sender = send_direct_override(relays[1]);
  EXPECT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
}

TEST_F(OverrideTest, RelayThatMissedADirectOverrideJoinsOnlyThroughOneThatHasIt) {
  add_relays(3, {kAlice});
  relays[0].kill();
  network.run_for(10s);
  kill_controllers();
  auto sender = send_direct_override(relays[1]);
  ASSERT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
  sender.reset();
  relays[1].kill();
  relays[2].kill();
  start_controllers();
  relays[0].start();
  relays[0].subscribe(kAlice);
  EXPECT_TRUE(stays_black(170s));
  EXPECT_THAT(get_status(0).waits, testing::Contains(testing::HasSubstr("none of the 2 earlier ones")));
  relays[1].start();
  EXPECT_TRUE(stays_black(10s));
  EXPECT_TRUE(relays[0].has_lease());
}

TEST_F(OverrideTest, NewRelayJoinsAfterTheLongestOutageIfEveryEarlierOneIsLost) {
  add_relays(2, {});
  std::ranges::for_each(relays, &SubscribingRelay::kill);
  const SubscribingRelay& relay = start_relay({}, make_directory_options("relay-2"));
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 1s));
  forget_lost_relays();
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 178s));
  EXPECT_TRUE(network.run_until([&] { return relay.has_lease(); }, 3s));
}

TEST_F(OverrideTest, RelayThatJoinsAfterTheLongestOutageCanBeFencedWithinOneLease) {
  add_relays(3, {});
  std::ranges::for_each(relays, &SubscribingRelay::kill);
  SubscribingRelay& relay = start_relay({kAlice}, make_directory_options("relay-3"));
  network.run_for(1s);
  forget_lost_relays();
  ASSERT_TRUE(network.run_until([&] { return relay.has_lease(); }, 181s));
  network.run_for(kLease);
  relay.kill();
  EXPECT_EQ(change_override(0, {alice_black_, true}), Outcome::kStored);
}

TEST_F(OverrideTest, RelayJoinsWithADirectOverrideThatTheRegistryCannotCommit) {
  add_relays(3, {});
  kill_controllers();
  // The restarted controllers cannot fence their group, so they commit no write.
  relays[0].kill();
  relays[1].kill();
  start_controllers();
  auto sender = send_direct_override(relays[2]);
  network.run_for(kLease);
  sender.reset();
  SubscribingRelay& relay = start_relay({kAlice}, make_directory_options("relay-3"));
  ASSERT_TRUE(network.run_until([&] { return relay.has_lease(); }, 1s));
  EXPECT_TRUE(stays_black(kLease));

  // Only the stored rosters have the override now.
  kill_controllers();
  relays[2].kill();
  relay.kill();
  relay.options.state_file =
      std::make_shared<MemoryStateFile>("relay-3:1", relay.options.state_file->get_initial_state().disk_id());
  start_controllers();
  relay.start();
  relay.subscribe(kAlice);
  EXPECT_TRUE(stays_black(10s));
  EXPECT_TRUE(relay.has_lease());
}

TEST_F(OverrideTest, RelayThatNeverHadALeaseDoesNotDelayADirectOverride) {
  add_relays(3, {kAlice});
  backend.faults.is_unavailable = true;
  SubscribingRelay& relay = start_relay({}, make_directory_options("relay-3"));
  network.run_for(100ms);
  relay.kill();
  backend.faults.is_unavailable = false;
  network.run_for(3 * kLease);
  const auto sender = send_direct_override(relays[0]);
  EXPECT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms)) << sender->describe_failures();
}

TEST_F(OverrideTest, DirectOverrideNamesARelayThatHasRestartedAndOneWithAFullDisk) {
  add_relays(5, {kAlice});
  kill_controllers();
  relays[1].kill();
  relays[1].start();
  dynamic_cast<MemoryStateFile&>(*relays[2].options.state_file).is_full = true;
  const auto sender = send_direct_override(relays[0]);
  EXPECT_FALSE(network.run_until([&] { return sender->is_complete(); }, 1s));
  EXPECT_FALSE(is_alice_visible());
  EXPECT_THAT(sender->describe_failures(),
              testing::MatchesRegex("\n  relay relay-1:1: applied, .* since its start .*"
                                    "\n  relay relay-2:1: applied, but it cannot write its state directory"));
}

TEST_F(OverrideTest, DirectOverrideHoldsOnARestartedRelayThatReachesOnlyLaggingControllers) {
  add_relays(2, {kAlice});
  for (const std::size_t index : {1, 2}) {
    controllers[index].is_store_reachable = false;
    network.partition(controllers[index].node, controllers[0].node);
    for (const SubscribingRelay& relay : relays) {
      network.partition(controllers[index].node, relay.node);
    }
  }
  auto sender = send_direct_override(relays[0]);
  ASSERT_TRUE(network.run_until([&] { return sender->is_complete(); }, 100ms));
  sender.reset();
  network.run_for(10s);
  ASSERT_TRUE(controllers[0].registry->get_direct_overrides().get_creators_by_id().empty());
  relays[0].kill();
  network.partition(controllers[0].node, relays[0].node);
  network.heal(controllers[1].node, relays[0].node);
  network.heal(controllers[2].node, relays[0].node);
  relays[0].start();
  relays[0].subscribe(kAlice);
  EXPECT_TRUE(stays_black(10s));
  EXPECT_TRUE(relays[0].has_lease());
}

}  // namespace
}  // namespace privacy_relay::registry
