// Seeded runs in which shards move among three cells under random faults. Ownership, P4 and force-black are
// checked after every simulated event.
#include "client/api/direct_override_sender.h"
#include "controller/registry/store_format.h"
#include "unit/registry/cell_fixture.h"

namespace privacy_relay::registry {
namespace {

constexpr std::uint32_t kCellCount = 3;
constexpr std::uint64_t kCreatorCount = 6;

class RandomMoveTest : public testing::TestWithParam<std::uint64_t>, public CellDeployment {
 protected:
  RandomMoveTest() : CellDeployment(GetParam(), kCellCount) {
    for (MovingCell& cell : cells) {
      cell.add_relays(1 + draw_index(3), {});
      cell.backend.faults = {.timeout = 100ms,
                             .lost_reply_probability = 0.02,
                             .late_commit_probability = 0.02,
                             .max_late_commit_delay = 500ms,
                             .stale_read_probability = 0.3};
    }
    loss_probability = 0.02;
    late_probability = 0.05;
  }

  std::size_t draw_index(std::size_t count) { return random() % count; }
  template <typename Container>
  auto& draw_element(Container& container) {
    return container[draw_index(container.size())];
  }
  CreatorId draw_creator() { return CreatorId{draw_index(kCreatorCount)}; }

  // Mostly the cell that has last acknowledged a write, as a client would.
  std::size_t draw_cell(CreatorId creator) {
    return draw_index(2) == 0 ? draw_index(kCellCount) : last_cell_indices_[creator];
  }

  void start_random_write() {
    const CreatorId creator = draw_creator();
    const std::size_t cell_index = draw_cell(creator);
    RegistryController& controller = draw_element(cells[cell_index].controllers);
    if (!controller.registry) {
      return;
    }
    const std::string id = std::to_string(random());
    const FaceWrite write{creator, draw_index(4) == 0 ? "" : make_reference(id), seen_versions_[creator], id};
    controller.registry->write_face(write, [this, write, cell_index](const FaceResult& result) {
      seen_versions_[write.creator] = std::max(seen_versions_[write.creator], result.version);
      if (result.status != FaceStatus::kOk) {
        return;
      }
      EXPECT_GT(result.version, write.expected_version);
      EXPECT_TRUE(replaced_versions_.emplace(write.creator, write.expected_version).second);
      last_cell_indices_[write.creator] = cell_index;
      if (result.version > acknowledged_faces_[write.creator].first) {
        acknowledged_faces_[write.creator] = {result.version, write.reference};
      }
    });
  }

  // Returns another creator of one of the moving shards, so that the writes' creators stay visible.
  CreatorId take_unused_creator(CreatorId neighbor) {
    while (get_shard(CreatorId{++last_black_id_}) != get_shard(neighbor)) {
    }
    return CreatorId{last_black_id_};
  }

  void start_random_force_black() {
    const CreatorId neighbor = draw_creator();
    const CreatorId creator = take_unused_creator(neighbor);
    if (RegistryController& controller = draw_element(cells[draw_cell(neighbor)].controllers);
        controller.overrides) {
      controller.overrides->apply_change(
          {.entry = {wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator))}},
          [this, creator](controller::Overrides::Result result) {
            if (result.outcome == controller::Overrides::Outcome::kStored) {
              black_creators_.push_back(creator);
            }
          });
    }
  }

  // Replaces the previous command, which has then failed.
  void start_direct_force_black() {
    direct_creator_ = take_unused_creator(draw_creator());
    wire::DirectOverride request;
    request.set_id(to_integer(direct_creator_));
    request.set_creator_id(to_integer(direct_creator_));
    std::vector<std::string> seed_addresses;
    for (MovingCell& cell : cells) {
      seed_addresses.push_back(draw_element(cell.relays).options.endpoint.address());
    }
    direct_sender_.emplace(admin_, seed_addresses, request);
  }

  // The command repeats its request to the controllers too.
  void repeat_force_black() {
    RegistryController& controller = draw_element(draw_element(cells).controllers);
    if (direct_sender_ && controller.overrides) {
      controller.overrides->apply_change(
          {.entry = {wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(direct_creator_))},
           .direct_id = to_integer(direct_creator_)},
          [this, creator = direct_creator_](controller::Overrides::Result result) {
            if (result.outcome == controller::Overrides::Outcome::kStored) {
              black_creators_.push_back(creator);
            }
          });
    }
  }

  void start_random_move() {
    const std::size_t source_index = draw_index(kCellCount);
    const ShardTable table = cells[source_index].read_table();
    std::vector<ShardId> shards;
    for (std::uint64_t id = 0; id < kCreatorCount; ++id) {
      if (table.is_served(CreatorId{id}) && draw_index(4) != 0) {
        shards.push_back(get_shard(CreatorId{id}));
      }
    }
    // With that many streams, each shard is a group.
    cells[source_index].stream_counts.fill(draw_index(2) * 200);
    const auto target = static_cast<CellId>((source_index + 1 + draw_index(kCellCount - 1)) % kCellCount);
    submit_change(source_index, draw_index(3),
                  draw_index(30) == 0 ? controller::create_move_cancellation()
                                      : controller::create_move_start(target, shards, random()));
  }

  // A relay of any cell may be given any stream.
  void change_random_subscription() {
    SubscribingRelay& relay = draw_element(draw_element(cells).relays);
    if (relay.is_alive() && relay.node.is_running()) {
      const CreatorId creator = draw_creator();
      relay.unsubscribe(creator);
      relay.subscribe(creator);
    }
  }

  void end_faults() {
    network.heal_all();
    are_cells_connected = true;
    const auto revive = [](auto& process, bool is_alive) {
      if (!is_alive) {
        process.start();
      } else if (!process.node.is_running()) {
        process.node.resume();
      }
    };
    for (MovingCell& cell : cells) {
      cell.backend.faults.is_unavailable = false;
      for (RegistryController& controller : cell.controllers) {
        controller.is_store_reachable = true;
        controller.node.set_extra_latency({});
        revive(controller, controller.registry != nullptr);
      }
      for (SubscribingRelay& relay : cell.relays) {
        revive(relay, relay.is_alive());
      }
    }
  }

  void inject_random_fault() {
    MovingCell& cell = draw_element(cells);
    RegistryController& controller = draw_element(cell.controllers);
    SubscribingRelay& relay = draw_element(cell.relays);
    if (!controller.node.is_running() || !relay.node.is_running()) {
      end_faults();
      return;
    }
    const std::vector<std::function<void()>> faults = {
        [&] { controller.kill(); },
        [&] { cell.restart_controller(controller.options.controller_index); },
        [&] { controller.node.pause(); },
        [&] { controller.node.set_extra_latency(60ms); },
        [&] { controller.is_store_reachable = false; },
        [&] {
          cell.leads = {draw_index(2) == 0, draw_index(2) == 0, draw_index(4) == 0};
        },
        [&] {
          cell.leads = {draw_index(2) == 0, true, false};
        },
        [&] { relay.node.pause(); },
        [&] { relay.kill(); },
        [&] {
          // It accepts direct overrides of any creator until it has its record.
          cell.partition_from_controllers(relay);
          relay.kill();
          relay.start();
        },
        [&] { cell.partition_from_controllers(relay); },
        [&] { network.partition(controller.node, relay.node); },
        [&] { network.partition(controller.node, draw_element(cell.controllers).node); },
        [&] { are_cells_connected = false; },
        [&] { cell.backend.faults.is_unavailable = true; },
        [&] {
          cell.backend.apply_transaction({.deletions = {{get_log_key(0), get_log_key(UINT64_MAX)}}});
        },
        [&] { end_faults(); },
        [&] { end_faults(); },
        [&] { end_faults(); },
        [&] { end_faults(); }};
    draw_element(faults)();
  }

  // A paused relay counts too: it may resume and ingest a frame before it reads any message.
  [[nodiscard]] static bool can_show(const SubscribingRelay& relay, CreatorId creator) {
    return relay.has_lease() && !relay.get_overrides().is_foreign(creator);
  }

  [[nodiscard]] std::string find_violation(CreatorId creator) {
    std::size_t serving_count = 0;
    for (const MovingCell& cell : cells) {
      bool is_serving = false;
      for (const SubscribingRelay& relay : cell.relays) {
        const FacePointer face = can_show(relay, creator) ? relay.get_usable_face(creator) : nullptr;
        const auto& [version, reference] = acknowledged_faces_[creator];
        if (face && (face->version < version || (face->version == version && face->reference != reference))) {
          return relay.node.get_name() + " uses an outdated face";
        }
        is_serving = is_serving || can_show(relay, creator);
      }
      serving_count += is_serving ? 1 : 0;
    }
    return serving_count > 1 ? "two cells can show the creator" : "";
  }

  bool has_violation() {
    if (direct_sender_ && direct_sender_->is_complete()) {
      direct_sender_.reset();
      black_creators_.push_back(direct_creator_);
    }
    // Only an acknowledgment or a relay's own event can change the outcome.
    const std::size_t acknowledgment_count = replaced_versions_.size() + black_creators_.size();
    if (std::exchange(checked_count_, acknowledgment_count) == acknowledgment_count &&
        (network.get_active_node() == nullptr || network.get_active_node()->get_role() != Role::kRelay)) {
      return false;
    }
    for (std::uint64_t id = 0; id < kCreatorCount && violation_.empty(); ++id) {
      violation_ = find_violation(CreatorId{id});
    }
    for (const MovingCell& cell : cells) {
      for (const SubscribingRelay& relay : cell.relays) {
        if (relay.has_lease() && std::ranges::any_of(black_creators_, [&](CreatorId creator) {
              return !relay.get_overrides().is_foreign(creator) &&
                     !relay.get_overrides().is_forced_black(creator);
            })) {
          violation_ = relay.node.get_name() + " lacks a force-black";
        }
      }
    }
    return !violation_.empty();
  }

  // Returns the number of moves of the creator's shard.
  std::uint64_t check_final_state(CreatorId creator) {
    std::vector<std::uint64_t> epochs;
    for (MovingCell& cell : cells) {
      const ShardTable table = cell.read_table();
      if (!table.is_served(creator)) {
        EXPECT_FALSE(cell.read_records().contains(creator));
        continue;
      }
      epochs.push_back(table.get_owner(get_shard(creator)).epoch);
      const FaceResult current = cell.execute_read(draw_index(3), creator);
      EXPECT_GE(current.version, std::max(acknowledged_faces_[creator].first, seen_versions_[creator]));
      EXPECT_EQ(cell.execute_write(0, {creator, make_reference("last"), current.version, "last"}).status,
                FaceStatus::kOk);
    }
    EXPECT_EQ(epochs.size(), 1);
    return epochs.empty() ? 0 : epochs[0] - kFirstOwnedEpoch;
  }

  SimulatedRuntime& admin_ = network.add_node("admin", Role::kAdmin);
  std::optional<DirectOverrideSender> direct_sender_;
  CreatorId direct_creator_{};
  std::uint64_t last_black_id_ = kCreatorCount;
  std::vector<CreatorId> black_creators_;
  std::map<CreatorId, std::size_t> last_cell_indices_;
  std::map<CreatorId, FaceVersion> seen_versions_;
  std::map<CreatorId, std::pair<FaceVersion, std::string>> acknowledged_faces_;
  std::set<std::pair<CreatorId, FaceVersion>> replaced_versions_;
  std::size_t checked_count_ = 0;
  std::string violation_;
};

TEST_P(RandomMoveTest, OneCellServesEachCreatorWithEveryAcknowledgedChange) {
  const std::vector<std::pair<std::size_t, std::function<void()>>> actions = {
      {1, [this] { start_random_write(); }},        {2, [this] { change_random_subscription(); }},
      {8, [this] { start_random_move(); }},         {20, [this] { inject_random_fault(); }},
      {60, [this] { start_random_force_black(); }}, {60, [this] { start_direct_force_black(); }},
      {10, [this] { repeat_force_black(); }}};
  for (int step = 0; step < 1000; ++step) {
    for (const auto& [period, run_action] : actions) {
      if (draw_index(period) == 0) {
        run_action();
      }
    }
    ASSERT_FALSE(network.run_until([this] { return has_violation(); }, draw_index(30'000) * 1us))
        << step << ": " << violation_;
  }

  end_faults();
  loss_probability = late_probability = 0;
  for (MovingCell& cell : cells) {
    cell.backend.faults = {};
    cell.leads = {true};
  }
  ASSERT_TRUE(run_until_idle(150s));
  network.run_for(3s);
  ASSERT_TRUE(run_until_idle(150s));
  checked_count_ = 0;
  ASSERT_FALSE(has_violation()) << violation_;
  std::uint64_t move_count = 0;
  for (std::uint64_t id = 0; id < kCreatorCount; ++id) {
    move_count += check_final_state(CreatorId{id});
  }
  EXPECT_GT(move_count, 0);
  EXPECT_GT(replaced_versions_.size(), 20);
  RecordProperty("move_count", static_cast<int>(move_count));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMoveTest, testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace privacy_relay::registry
