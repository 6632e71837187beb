// Seeded runs with random faults. P4 and force-black are checked after every simulated event.
#include <random>

#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

constexpr std::uint64_t kCreatorCount = 4;
constexpr Duration kShortLease = 400ms;

class RandomFaultTest : public testing::TestWithParam<std::uint64_t>, public RegistryCluster {
 protected:
  RandomFaultTest()
      : RegistryCluster(GetParam(), {.lease = kShortLease, .max_outage = 3s, .max_idle_cache_bytes = 400}),
        random_(GetParam()) {}

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  CreatorId draw_creator() { return CreatorId{draw_index(kCreatorCount)}; }

  void start_random_write() {
    RegistryController& controller = controllers[draw_index(controllers.size())];
    if (!controller.registry) {
      return;
    }
    const CreatorId creator = draw_creator();
    const std::string id = std::to_string(random_());
    const FaceWrite write{creator, draw_index(4) == 0 ? "" : make_reference(id), seen_versions_[creator], id};
    controller.registry->write_face(write, [this, write](const FaceResult& result) {
      seen_versions_[write.creator] = std::max(seen_versions_[write.creator], result.version);
      if (result.status != FaceStatus::kOk) {
        return;
      }
      EXPECT_TRUE(acknowledged_references_.emplace(result.version, write.reference).second);
      EXPECT_TRUE(replaced_versions_.emplace(write.creator, write.expected_version).second);
      acknowledged_versions_[write.creator] = std::max(acknowledged_versions_[write.creator], result.version);
    });
  }

  void change_random_subscription() {
    SubscribingRelay& relay = relays[draw_index(relays.size())];
    if (!relay.is_alive() || !relay.node.is_running()) {
      return;
    }
    const CreatorId creator = draw_creator();
    relay.unsubscribe(creator);
    if (draw_index(4) != 0) {
      relay.subscribe(creator);
    }
  }

  void end_faults() {
    network.heal_all();
    backend.faults.is_unavailable = false;
    for (RegistryController& controller : controllers) {
      controller.is_store_reachable = true;
      controller.node.set_extra_latency({});
      if (!controller.registry) {
        controller.start();
      } else if (!controller.node.is_running()) {
        controller.node.resume();
      }
    }
    for (SubscribingRelay& relay : relays) {
      if (!relay.is_alive()) {
        relay.start();
      } else if (!relay.node.is_running()) {
        relay.node.resume();
      }
    }
  }

  void inject_random_fault() {
    RegistryController& controller = controllers[draw_index(controllers.size())];
    SubscribingRelay& subscriber = relays[draw_index(relays.size())];
    SimulatedRuntime& relay = subscriber.node;
    if (!controller.node.is_running() || !relay.is_running()) {
      end_faults();
      return;
    }
    const std::vector<std::function<void()>> faults = {
        [&] { controller.kill(); },
        [&] { restart_controller(controller.options.controller_index); },
        [&] { controller.node.pause(); },
        [&] { controller.node.set_extra_latency(60ms); },
        [&] { controller.is_store_reachable = false; },
        [&] { relay.pause(); },
        [&] { subscriber.kill(); },
        [&] {
          subscriber.kill();
          subscriber.start();
        },
        [&] { partition_from_controllers(subscriber); },
        [&] { partition_from_controllers(subscriber); },
        [&] { network.partition(relay, relays[draw_index(relays.size())].node); },
        [&] { relay.reset_connections(); },
        [&] { network.set_isolated(relay, true); },
        [&] { network.partition(controller.node, relay); },
        [&] { network.partition_one_way(controller.node, relay); },
        [&] { network.partition(controller.node, controllers[draw_index(controllers.size())].node); },
        [&] { backend.faults.is_unavailable = true; },
        [&] {
          backend.apply_transaction({.deletions = {{"registry/0/log/", "registry/0/log0"}}});
        },
        [&] { end_faults(); },
        [&] { end_faults(); }};
    faults[draw_index(faults.size())]();
  }

  // Forces a creator of its own to black, so that the writes' creators stay visible.
  void start_random_force_black() {
    const CreatorId creator{kCreatorCount + ++force_black_count_};
    if (RegistryController& controller = controllers[draw_index(controllers.size())]; controller.overrides) {
      controller.overrides->apply_change(
          {.entry = {wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator))}},
          [this, creator](controller::Overrides::Outcome outcome) {
            if (outcome == controller::Overrides::Outcome::kStored) {
              black_creators_.push_back(creator);
            }
          });
    }
  }

  [[nodiscard]] bool is_stale(const SubscribingRelay& relay) const {
    for (const auto& [creator, version] : acknowledged_versions_) {
      const FacePointer face = relay.get_usable_face(creator);
      if (face && (face->version < version ||
                   (face->version == version && face->reference != acknowledged_references_.at(version)))) {
        return true;
      }
    }
    return relay.has_lease() && !black_creators_.empty() &&
           !relay.get_overrides().is_forced_black(black_creators_.back());
  }

  // Only an acknowledgment or an event of its own can make a relay stale. A paused relay counts too: it may
  // resume and ingest a frame before it reads any message.
  bool has_stale_face() {
    const std::size_t acknowledgment_count = acknowledged_references_.size() + black_creators_.size();
    const bool has_new_acknowledgment =
        std::exchange(checked_count_, acknowledgment_count) != acknowledgment_count;
    return std::ranges::any_of(relays, [&](const SubscribingRelay& relay) {
      return (has_new_acknowledgment || network.get_active_node() == &relay.node) && is_stale(relay);
    });
  }

  std::mt19937_64 random_;
  std::size_t checked_count_ = 0;
  std::uint64_t force_black_count_ = 0;
  std::vector<CreatorId> black_creators_;
  std::map<CreatorId, FaceVersion> seen_versions_;
  std::map<CreatorId, FaceVersion> acknowledged_versions_;
  std::map<FaceVersion, std::string> acknowledged_references_;
  std::set<std::pair<CreatorId, FaceVersion>> replaced_versions_;
};

TEST_P(RandomFaultTest, NoRelayUsesAFaceOlderThanAnAcknowledgedWrite) {
  add_relays(2 + GetParam() % 6, {CreatorId{0}, CreatorId{1}});
  backend.faults = {.timeout = 100ms,
                    .lost_reply_probability = 0.02,
                    .late_commit_probability = 0.02,
                    .max_late_commit_delay = 500ms,
                    .stale_read_probability = 0.3};
  for (int step = 0; step < 1500; ++step) {
    start_random_write();
    if (draw_index(4) == 0) {
      change_random_subscription();
    }
    if (draw_index(20) == 0) {
      start_random_force_black();
    }
    if (draw_index(12) == 0) {
      inject_random_fault();
    }
    ASSERT_FALSE(network.run_until([this] { return has_stale_face(); }, draw_index(20'000) * 1us)) << step;
  }
  EXPECT_GT(acknowledged_references_.size(), 20);

  end_faults();
  backend.faults = {};
  ASSERT_FALSE(network.run_until([this] { return has_stale_face(); }, 5s));
  for (std::uint64_t index = 0; index < kCreatorCount; ++index) {
    const CreatorId creator{index};
    const FaceResult current = execute_read(index % 3, creator);
    EXPECT_GE(current.version, acknowledged_versions_[creator]);
    relays[0].subscribe(creator);
    EXPECT_EQ(execute_write(0, {creator, make_reference("last"), current.version, "last"}).status,
              FaceStatus::kOk);
    network.run_for(20ms);
    EXPECT_EQ(relays[0].get_reference(creator), make_reference("last"));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<std::uint64_t>(0, 40));

}  // namespace
}  // namespace privacy_relay::registry
