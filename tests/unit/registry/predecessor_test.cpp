// A controller whose previous process had another disk, and may therefore still run.
#include <gmock/gmock.h>

#include "controller/registry/store_format.h"
#include "protocol/codec.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kMaxOutage = 180s;

// Leaves controllers 0 and 1 running without the store, beside the first `relay_count` relays. The other
// nodes reach their successors at the same addresses.
void replace_behind_partition(RegistryCluster& cluster, std::size_t relay_count) {
  std::vector<const SimulatedRuntime*> cut_off_nodes;
  for (std::size_t index = 0; index < relay_count; ++index) {
    cut_off_nodes.push_back(&cluster.relays[index].node);
  }
  for (const std::size_t index : {0, 1}) {
    cluster.controllers[index].is_store_reachable = false;
    cut_off_nodes.push_back(&cluster.controllers[index].node);
    RegistryOptions options = cluster.controllers[index].options;
    ++options.disk_id;
    cluster.network.release_address(cluster.addresses[index]);
    cluster.controllers.emplace_back(
        cluster.network.add_node("successor-" + std::to_string(index), Role::kController), cluster.backend,
        options);
  }
  for (const SimulatedRuntime* node : cut_off_nodes) {
    for (std::size_t index = 2; index < cluster.controllers.size(); ++index) {
      cluster.network.partition(*node, cluster.controllers[index].node);
    }
    for (std::size_t index = relay_count; index < cluster.relays.size(); ++index) {
      cluster.network.partition(*node, cluster.relays[index].node);
    }
  }
  // The simulated network does not reset connections when their address moves to another host.
  cluster.restart_controller(2);
  for (std::size_t index = relay_count; index < cluster.relays.size(); ++index) {
    cluster.relays[index].kill();
    cluster.relays[index].start();
  }
}

class PredecessorTest : public testing::Test, public RegistryCluster {
 protected:
  PredecessorTest() : RegistryCluster(1, {.disk_id = 1}) { add_relays(3, {kAlice}); }

  void replace_disk(std::size_t index) {
    ++controllers[index].options.disk_id;
    restart_controller(index);
  }

  // Passes every LeaseGrant through `change_grant`, with the index of its sender.
  void intercept_grants(const std::function<void(std::size_t, wire::LeaseGrant&)>& change_grant) {
    network.set_send_interceptor(
        [change_grant](const auto& /*sender*/, const auto& /*receiver*/, Message& message) {
          if (message.type == MessageType::kLeaseGrant) {
            wire::LeaseGrant grant = parse_proto<wire::LeaseGrant>(message).value();
            change_grant(grant.delegation().controller_index(), grant);
            message.body = serialize_proto(grant);
          }
          return true;
        });
  }

  // Replaces controller 0, and returns the process_id of its predecessor.
  std::uint64_t replace_first_controller() {
    wire::StoredLeaseGroups record;
    record.ParseFromString(read_store_entries(get_groups_key(0)).at(0).value);
    replace_disk(0);
    EXPECT_TRUE(confirms_within(3 * kLease));
    return record.process_id();
  }

  // Returns whether relay 0 gets a lease from controller 1 and from a controller 0 with `process_id`.
  bool gets_lease_after_restart(std::uint64_t process_id, bool has_replaced_ids_from_peer) {
    controllers[2].kill();
    relays[0].kill();
    intercept_grants([=](std::size_t index, wire::LeaseGrant& grant) {
      if (index == 0) {
        grant.set_process_id(process_id);
      }
      if (index == 0 || !has_replaced_ids_from_peer) {
        grant.clear_replaced_process_ids();
      }
    });
    relays[0].start();
    return network.run_until([this] { return relays[0].has_lease(); }, 2 * kLease);
  }

  bool confirms_within(Duration timeout) {
    return network.run_until([this] { return get_status(0).waits.empty(); }, timeout);
  }
};

TEST_F(PredecessorTest, WaitsOneLeaseIfEveryRelayConnects) {
  controllers[1].kill();
  replace_disk(0);
  EXPECT_TRUE(confirms_within(kLease + 2s));
}

TEST_F(PredecessorTest, DoesNotWaitForARelayThatTheOthersHaveRemoved) {
  relays[0].kill();
  replace_disk(0);
  EXPECT_TRUE(confirms_within(3 * kLease));
}

TEST_F(PredecessorTest, RestartWithTheSameDiskDoesNotWait) {
  controllers[1].kill();
  relays[0].kill();
  restart_controller(0);
  EXPECT_TRUE(confirms_within(kLease + 2s));
}

TEST_F(PredecessorTest, WaitsForRelaysThatMayExtendTheHorizon) {
  controllers[1].kill();
  relays[0].kill();
  relays[1].kill();
  replace_disk(0);
  EXPECT_FALSE(confirms_within(600s));
  restart_controller(0);
  EXPECT_FALSE(confirms_within(20s));
  EXPECT_THAT(get_status(0).waits, testing::Contains(testing::HasSubstr("--replaces controller-0:1")));
  controllers[0].options.replaced_address = addresses[0];
  restart_controller(0);
  EXPECT_TRUE(confirms_within(kLease + 2s));
}

TEST_F(PredecessorTest, TwoReplacedControllersBothWaitForASilentRelay) {
  relays[0].kill();
  replace_disk(0);
  replace_disk(1);
  EXPECT_FALSE(confirms_within(kMaxOutage));
  relays[0].start();
  EXPECT_TRUE(confirms_within(kLease + 2s));
}

TEST_F(PredecessorTest, WritesResumeAfterTwoControllersAndARelayLoseTheirDisks) {
  relays[0].kill();
  replace_disk(0);
  replace_disk(1);
  EXPECT_TRUE(confirms_within(kMaxOutage + 4 * kLease));
  EXPECT_EQ(execute_write(2, {.creator = kAlice, .request_id = "a"}).status, FaceStatus::kOk);
}

TEST_F(PredecessorTest, RestartOrAThirdDiskKeepsTheHorizonOfThePredecessor) {
  relays[0].kill();
  replace_disk(0);
  replace_disk(1);
  network.run_for(20s);
  restart_controller(1);
  replace_disk(0);
  EXPECT_FALSE(confirms_within(kMaxOutage));
  EXPECT_TRUE(confirms_within(4 * kLease));
}

TEST_F(PredecessorTest, PredecessorOfAnEarlierReleaseHasNoHorizon) {
  controllers[0].kill();
  controllers[1].kill();
  relays[0].kill();
  network.run_for(1s);
  wire::StoredLeaseGroups record;
  record.ParseFromString(read_store_entries(get_groups_key(0)).at(0).value);
  record.clear_horizon_rule();
  std::ignore = backend.apply_transaction({.puts = {{get_groups_key(0), record.SerializeAsString()}}});
  ++controllers[0].options.disk_id;
  controllers[0].start();
  EXPECT_FALSE(confirms_within(600s));
}

TEST_F(PredecessorTest, NoWriteIsAcknowledgedWhileTwoPredecessorsServeARelay) {
  for (const std::size_t cut_off_count : {1, 2}) {
    RegistryCluster cluster(1, {.disk_id = 1});
    const std::string reference = make_reference("alice");
    cluster.add_relays(3, {kAlice});
    const FaceVersion version = cluster.replace_face(2, kAlice, reference);
    replace_behind_partition(cluster, cut_off_count);
    bool has_shown_face = false;
    FaceResult result;
    const TimePoint start_time = cluster.network.now();
    while (result.status != FaceStatus::kOk && cluster.network.now() < start_time + 3 * kMaxOutage) {
      has_shown_face |= cluster.network.now() > start_time + kMaxOutage - 2 * kLease &&
                        cluster.relays[0].get_reference(kAlice) == reference;
      result = cluster.execute_write(2, {.creator = kAlice, .expected_version = version, .request_id = "a"});
    }
    EXPECT_TRUE(has_shown_face);
    EXPECT_EQ(result.status == FaceStatus::kOk, cut_off_count == 1);
    EXPECT_EQ(cluster.relays[0].get_reference(kAlice), cut_off_count == 1 ? "black" : reference);
  }
}

TEST_F(PredecessorTest, HalfOfTheRelaysOrTheStoreExtendTheHorizon) {
  add_relays(1, {kAlice});
  const auto set_store_reachable = [this](bool is_reachable) {
    for (RegistryController& controller : controllers) {
      controller.is_store_reachable = is_reachable;
    }
  };
  set_store_reachable(false);
  relays[0].kill();
  relays[1].kill();
  EXPECT_TRUE(keeps_all_leases(3 * kMaxOutage));
  relays[2].kill();
  EXPECT_TRUE(keeps_all_leases(kMaxOutage));
  network.run_for(3 * kLease);
  EXPECT_FALSE(relays[3].has_lease());
  EXPECT_THAT(get_status(0).waits, testing::Contains(testing::HasSubstr("until it reaches the store")));
  set_store_reachable(true);
  EXPECT_TRUE(network.run_until([this] { return relays[3].has_lease(); }, kLease));
  EXPECT_TRUE(keeps_all_leases(3 * kMaxOutage));
}

TEST_F(PredecessorTest, RestartedRelayStillRefusesTheReplacedProcess) {
  const std::uint64_t process_id = replace_first_controller();
  EXPECT_FALSE(gets_lease_after_restart(process_id, false));
  EXPECT_TRUE(gets_lease_after_restart(process_id + 1, false));
}

TEST_F(PredecessorTest, RelayThatMissedTheSuccessorLearnsOfItFromAnotherController) {
  relays[0].kill();
  const std::uint64_t process_id = replace_first_controller();
  EXPECT_FALSE(gets_lease_after_restart(process_id, true));
  EXPECT_TRUE(gets_lease_after_restart(process_id + 1, true));
}

TEST_F(PredecessorTest, WaitsUntilEveryRelayKnowsOfTheReplacement) {
  intercept_grants(
      [](std::size_t /*index*/, wire::LeaseGrant& grant) { grant.clear_replaced_process_ids(); });
  replace_disk(0);
  EXPECT_FALSE(confirms_within(5 * kLease));
  network.set_send_interceptor({});
  EXPECT_TRUE(confirms_within(kLease));
}

TEST_F(PredecessorTest, ReplacedProcessStopsWhenItReachesTheStore) {
  wire::StoredLeaseGroups record;
  record.set_start_count(100);
  record.set_disk_id(2);
  std::ignore = backend.apply_transaction({.puts = {{get_groups_key(0), record.SerializeAsString()}}});
  network.run_for(kLease + 2s);
  EXPECT_THAT(get_status(0).alarm, testing::HasSubstr("has replaced this controller"));
  EXPECT_EQ(get_status(0).leased_relay_count, 0);
}

}  // namespace
}  // namespace privacy_relay::registry
