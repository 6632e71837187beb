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
    EXPECT_TRUE(controllers[0].registry->forget_lost_relays());
    EXPECT_TRUE(network.run_until([&] { return relay.has_lease(); }, 5s));
    EXPECT_FALSE(controllers[0].registry->forget_lost_relays());
  }
};

TEST_F(LostRelayTest, CrashThatTheControllersSawNeedsNoAdministrator) {
  controllers[2].kill();
  const SubscribingRelay& relay = replace_relays();
  controllers[2].start();
  EXPECT_TRUE(network.run_until([&] { return relay.has_lease(); }, 190s));
  network.run_for(10s);
  EXPECT_THAT(get_status(2).waits, testing::IsEmpty());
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
