// A controller whose previous process had another disk, and may therefore still run.
#include <gmock/gmock.h>

#include "controller/registry/store_format.h"
#include "protocol/codec.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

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

TEST_F(PredecessorTest, WaitsForARelayThatMayHaveAMajority) {
  controllers[1].kill();
  relays[0].kill();
  replace_disk(0);
  EXPECT_FALSE(confirms_within(200s));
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
  EXPECT_FALSE(confirms_within(200s));
  relays[0].start();
  EXPECT_TRUE(confirms_within(kLease + 2s));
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
