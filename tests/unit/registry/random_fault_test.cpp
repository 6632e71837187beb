// Seeded runs with random faults. P4 and force-black are checked after every simulated event.
#include <random>

#include "client/api/direct_override_sender.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

constexpr std::uint64_t kCreatorCount = 4;
constexpr std::size_t kMaxRelayCount = 9;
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
          [this, creator](controller::Overrides::Result result) {
            if (result.outcome == controller::Overrides::Outcome::kStored) {
              black_creators_.push_back(creator);
            }
          });
    }
  }

  // Replaces the previous command, which has then failed. The new one can reach only some relays.
  void start_direct_force_black() {
    direct_creator_ = CreatorId{kCreatorCount + ++force_black_count_};
    wire::DirectOverride request;
    request.set_id(random_());
    request.set_creator_id(to_integer(direct_creator_));
    std::vector<std::string> seed_addresses;
    for (const SubscribingRelay& relay : relays) {
      seed_addresses.push_back(relay.node.get_name() + ":1");
    }
    network.partition(admin_, relays[draw_index(relays.size())].node);
    direct_sender_ = std::make_unique<DirectOverrideSender>(admin_, seed_addresses, request);
  }

  void change_random_relay() {
    SubscribingRelay& relay = relays[draw_index(relays.size())];
    if (relay.node.is_running() && draw_index(2) == 0) {
      relay.leave_cluster(network);
    } else if (relays.size() < kMaxRelayCount) {
      const std::string name =
          draw_index(2) == 0 ? relay.node.get_name() : "relay-" + std::to_string(relays.size());
      start_relay({draw_creator()}, make_directory_options(name, random_()));
    }
  }

  // Splits the controllers and the relays into two sides, of which one has the store.
  void split_cluster() {
    std::array<std::vector<SimulatedRuntime*>, 2> sides;
    sides.at(draw_index(2)).push_back(&admin_);
    for (RegistryController& controller : controllers) {
      controller.is_store_reachable = draw_index(4) != 0;
      sides.at(controller.is_store_reachable ? 0 : 1).push_back(&controller.node);
    }
    for (SubscribingRelay& relay : relays) {
      sides.at(draw_index(2)).push_back(&relay.node);
    }
    for (SimulatedRuntime* first : sides[0]) {
      for (SimulatedRuntime* second : sides[1]) {
        network.partition(*first, *second);
      }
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
    if (network.get_active_node() == &admin_ && direct_sender_ && direct_sender_->is_complete()) {
      direct_sender_.reset();
      black_creators_.push_back(direct_creator_);
    }
    const std::size_t acknowledgment_count = acknowledged_references_.size() + black_creators_.size();
    const bool has_new_acknowledgment =
        std::exchange(checked_count_, acknowledgment_count) != acknowledgment_count;
    return std::ranges::any_of(relays, [&](const SubscribingRelay& relay) {
      return (has_new_acknowledgment || network.get_active_node() == &relay.node) && is_stale(relay);
    });
  }

  std::mt19937_64 random_;
  SimulatedRuntime& admin_ = network.add_node("admin", Role::kAdmin);
  std::unique_ptr<DirectOverrideSender> direct_sender_;
  CreatorId direct_creator_{};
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

TEST_P(RandomFaultTest, NoRelayLacksADirectOverrideOrAWriteWhileRelaysJoinAndLeave) {
  add_relays(1 + GetParam() % 5, {CreatorId{0}, CreatorId{1}});
  const std::vector<std::function<void()>> actions = {[this] { change_random_relay(); },
                                                      [this] { inject_random_fault(); },
                                                      [this] { split_cluster(); },
                                                      [this] { end_faults(); },
                                                      [this] { start_direct_force_black(); },
                                                      [this] { start_direct_force_black(); },
                                                      [this] { start_random_write(); },
                                                      [this] { change_random_subscription(); }};
  for (int round = 0; round < 12; ++round) {
    // The faults of a round last for less than max_outage, after which a controller would start a new roster.
    for (int step = 0; step < 10; ++step) {
      actions[draw_index(actions.size())]();
      ASSERT_FALSE(network.run_until([this] { return has_stale_face(); }, draw_index(300) * 1ms)) << round;
    }
    end_faults();
    ASSERT_FALSE(network.run_until([this] { return has_stale_face(); }, 1500ms)) << round;
  }
  start_direct_force_black();
  network.heal_all();
  ASSERT_FALSE(network.run_until([this] { return has_stale_face(); }, 2s));
  EXPECT_FALSE(direct_sender_) << direct_sender_->describe_failures();
  EXPECT_TRUE(std::ranges::all_of(relays, &SubscribingRelay::has_lease));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<std::uint64_t>(0, 40));

}  // namespace
}  // namespace privacy_relay::registry
