// When new relays may join although every earlier one is lost, perhaps with a direct override.
#include <gmock/gmock.h>

#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

class LostRelayTest : public RegistryTest {
 protected:
  LostRelayTest() { add_relays(3, {}); }

  const SubscribingRelay& replace_relays() {
    std::ranges::for_each(relays, &SubscribingRelay::kill);
    return start_relay({}, make_directory_options("new-relay"));
  }

  void expect_wait_for_administrator(const SubscribingRelay& relay) {
    EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 400s));
    EXPECT_THAT(get_status(0).waits, testing::Contains(testing::HasSubstr("forget-relays")));
    forget_lost_relays();
    EXPECT_TRUE(network.run_until([&] { return relay.has_lease(); }, 5s));
    EXPECT_FALSE(controllers[0].registry->forget_lost_relays());
    network.run_for(10s);
    EXPECT_THAT(get_status(2).waits, testing::IsEmpty());
  }
};

// A partition that resets connections looks the same.
TEST_F(LostRelayTest, CrashThatTheControllersSawNeedsAnAdministrator) {
  expect_wait_for_administrator(replace_relays());
}

TEST_F(LostRelayTest, ControllerWithAnEmptyRosterDoesNotOverruleTheOthers) {
  for (SubscribingRelay& relay : relays) {
    relay.leave_cluster(network);
  }
  network.run_for(2s);
  controllers[2].kill();
  std::ranges::for_each(relays, &SubscribingRelay::start);
  network.run_for(10s);
  controllers[0].kill();
  controllers[1].kill();
  const SubscribingRelay& relay = replace_relays();
  start_controllers();
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 400s));
}

// An expected failure, as is tests/regressions/leases/restart_repeats_wait_for_lost_relays.py.
TEST_F(LostRelayTest, RestartsNeitherShortenNorRepeatTheWaitOfWrites) {
  std::ranges::for_each(relays, &SubscribingRelay::kill);
  for (int count = 0; count < 3; ++count) {
    network.run_for(55s);
    kill_controllers();
    start_controllers();
  }
  EXPECT_FALSE(network.run_until([&] { return get_status(0).is_ready && get_status(0).waits.empty(); }, 14s));
  ASSERT_FALSE(network.run_until([&] { return get_status(0).waits.empty(); }, 30s))
      << "make this an ordinary test, and remove its known issue";
  ASSERT_TRUE(network.run_until([&] { return get_status(0).waits.empty(); }, 150s));
  GTEST_SKIP() << "known issue: the wait does not end within 30 s";
}

TEST_F(LostRelayTest, ReturningControllerLearnsOfDeparturesButNotOfCrashes) {
  for (const bool is_crash : {false, true}) {
    controllers[2].kill();
    for (int count = 0; count < 3; ++count) {
      add_relay();
      network.run_for(10s);
      SubscribingRelay& oldest_relay = relays[relays.size() - 4];
      is_crash ? oldest_relay.kill() : oldest_relay.leave_cluster(network);
      network.run_for(10s);
    }
    controllers[2].start();
    network.run_for(6s);
    EXPECT_EQ(get_status(2).waits.empty(), !is_crash);
  }
}

TEST_F(LostRelayTest, LossWithoutControllersNeedsAnAdministrator) {
  kill_controllers();
  const SubscribingRelay& relay = replace_relays();
  start_controllers();
  expect_wait_for_administrator(relay);
}

TEST_F(LostRelayTest, LossInAPartitionNeedsAnAdministrator) {
  for (const SubscribingRelay& relay : relays) {
    partition_from_controllers(relay);
  }
  network.run_for(10s);
  expect_wait_for_administrator(replace_relays());
}

TEST_F(LostRelayTest, LossDuringAPauseOfTheControllersNeedsAnAdministrator) {
  for (const RegistryController& controller : controllers) {
    controller.node.pause();
  }
  network.run_for(10s);
  const SubscribingRelay& relay = replace_relays();
  for (const RegistryController& controller : controllers) {
    controller.node.resume();
  }
  expect_wait_for_administrator(relay);
}

}  // namespace
}  // namespace privacy_relay::registry
