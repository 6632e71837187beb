// A controller whose previous process had another disk, and may therefore still run.
#include <gmock/gmock.h>

#include "registry/store_format.h"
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
