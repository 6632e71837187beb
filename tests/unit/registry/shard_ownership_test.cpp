// What a cell does for the creators of the shards that it has, and of those that it lacks.
#include <gmock/gmock.h>

#include "client/api/direct_override_sender.h"
#include "controller/shards/shard_writer.h"
#include "protocol/stream_record.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

using Outcome = controller::Overrides::Outcome;
using testing::HasSubstr;

constexpr std::array kCells = {CellId{0}, CellId{1}};

CreatorId find_creator(CellId cell) {
  std::uint64_t creator_id = 1;
  while (get_default_cell(get_shard(CreatorId{creator_id}), kCells) != cell) {
    ++creator_id;
  }
  return CreatorId{creator_id};
}

ShardMap make_hints(std::uint64_t epoch) {
  ShardMap hints;
  for (const ShardId shard : list_all_shards()) {
    hints.set_owner(shard, {get_default_cell(shard, kCells), epoch});
  }
  return hints;
}

class Cell : public RegistryCluster {
 public:
  explicit Cell(CellId cell, bool has_other_cells = true)
      : RegistryCluster(1, {.cell = cell, .has_other_cells = has_other_cells}) {}

  PendingResult start_merge(const ShardMap& hints, std::size_t controller_index = 0) {
    auto result = std::make_shared<std::optional<FaceResult>>();
    controller::update_shard_table(
        *controllers[controller_index].registry,
        [hints](ShardTable& table, wire::OverrideList&) {
          table.merge_hints(hints);
          return std::string();
        },
        [result](FaceResult value) { *result = std::move(value); });
    return result;
  }

  void merge_hints(const ShardMap& hints) {
    EXPECT_EQ(wait_for_result(start_merge(hints)).status, FaceStatus::kOk);
  }

  FaceResult register_face(CreatorId creator) {
    return execute_write(1, {.creator = creator, .reference = make_reference("face"), .request_id = "a"});
  }

  void restart_as(CellId cell, bool has_other_cells) {
    kill_controllers();
    for (RegistryController& controller : controllers) {
      controller.options.cell = cell;
      controller.options.has_other_cells = has_other_cells;
    }
    start_controllers();
    network.run_for(2 * kLease);
  }
};

TEST(ShardOwnershipTest, NewCellAmongOthersServesOnlyTheShardsThatItIsOffered) {
  for (const CellId id : kCells) {
    Cell cell(id);
    const CreatorId own = find_creator(id);
    const CreatorId foreign = find_creator(id == kCells[0] ? kCells[1] : kCells[0]);
    // A first write of another kind must not make the store look like that of a single cell.
    EXPECT_EQ(cell.change_override(0, {{wire::OVERRIDE_RELAY_DRAIN, "relay"}}), Outcome::kStored);
    EXPECT_THAT(cell.register_face(own).error, HasSubstr("knows no owner"));

    cell.merge_hints(make_hints(kOfferedEpoch));
    EXPECT_EQ(cell.register_face(own).status, FaceStatus::kOk);
    EXPECT_THAT(cell.register_face(foreign).error, HasSubstr("belongs to cell"));
    EXPECT_THAT(cell.execute_read(2, foreign).error, HasSubstr("belongs to cell"));
    for (const CreatorId creator : {own, foreign}) {
      EXPECT_EQ(
          cell.change_override(2, {{wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator))}}),
          creator == own ? Outcome::kStored : Outcome::kUnavailable);
      const auto result = std::make_shared<std::optional<FaceResult>>();
      cell.controllers[0].registry->write_stream_record(
          {.creator = get_stream_record_id(creator), .reference = "record"},
          [result](FaceResult value) { *result = std::move(value); });
      EXPECT_EQ(cell.wait_for_result(result).status,
                creator == own ? FaceStatus::kOk : FaceStatus::kUnavailable);
    }
  }
}

TEST(ShardOwnershipTest, CellThatHasLostItsStoreDoesNotAdoptItsShardsFromHints) {
  Cell cell(kCells[1]);
  cell.merge_hints(make_hints(kFirstOwnedEpoch));
  EXPECT_EQ(cell.register_face(find_creator(kCells[1])).status, FaceStatus::kUnavailable);
}

TEST(ShardOwnershipTest, ConfigurationAndHintsTakeNoShardFromAClusterWithData) {
  Cell cell(kCells[0], false);
  ASSERT_EQ(cell.register_face(kAlice).status, FaceStatus::kOk);
  cell.restart_as(kCells[0], true);
  cell.merge_hints(make_hints(kFirstOwnedEpoch + 1));
  EXPECT_EQ(cell.controllers[0].registry->find_shard_table()->list_shards(wire::SHARD_SERVED).size(),
            kShardCount);
}

TEST(ShardOwnershipTest, RemovingTheOtherCellsFromTheConfigurationGainsNoShard) {
  Cell cell(kCells[0]);
  cell.merge_hints(make_hints(kOfferedEpoch));
  cell.restart_as(kCells[0], false);
  EXPECT_EQ(cell.register_face(find_creator(kCells[0])).status, FaceStatus::kOk);
  EXPECT_EQ(cell.register_face(find_creator(kCells[1])).status, FaceStatus::kUnavailable);
}

TEST(ShardOwnershipTest, StoreOfAnotherCellRaisesTheAlarm) {
  Cell cell(kCells[0], false);
  ASSERT_EQ(cell.register_face(kAlice).status, FaceStatus::kOk);
  cell.restart_as(kCells[1], true);
  EXPECT_THAT(cell.execute_read(0, kAlice).error, HasSubstr("the store belongs to cell 0"));
}

TEST(ShardOwnershipTest, AssignmentThatCrossesAFirstWriteUnderTheOldConfigurationFails) {
  Cell cell(kCells[0], false);
  cell.controllers[0].options.has_other_cells = true;
  cell.restart_controller(0);
  cell.network.run_for(2 * kLease);
  cell.controllers[0].is_store_reachable = false;
  const auto assignment = cell.start_merge(make_hints(kOfferedEpoch));
  const CreatorId creator = find_creator(kCells[1]);
  ASSERT_EQ(cell.register_face(creator).status, FaceStatus::kOk);
  cell.controllers[0].is_store_reachable = true;
  EXPECT_EQ(cell.wait_for_result(assignment).status, FaceStatus::kUnavailable);
  cell.network.run_for(kLease);
  EXPECT_EQ(cell.execute_read(1, creator).reference, make_reference("face"));
}

TEST(ShardOwnershipTest, RelaysConfirmNoDirectOverrideForAnotherCellsCreator) {
  Cell cell(kCells[0]);
  cell.merge_hints(make_hints(kOfferedEpoch));
  cell.add_relays(2, {});
  cell.kill_controllers();
  SimulatedRuntime& admin = cell.network.add_node("admin", Role::kAdmin);
  for (const CellId owner : kCells) {
    const CreatorId creator = find_creator(owner);
    wire::DirectOverride request;
    request.set_id(to_integer(creator));
    request.set_creator_id(to_integer(creator));
    const DirectOverrideSender sender(admin, {cell.relays[0].options.endpoint.address()}, request);
    EXPECT_EQ(cell.network.run_until([&] { return sender.is_complete(); }, 2s), owner == kCells[0]);
    EXPECT_EQ(cell.relays[1].get_overrides().is_foreign(creator), owner != kCells[0]);
    EXPECT_EQ(cell.relays[1].get_overrides().is_forced_black(creator), owner == kCells[0]);
  }
}

}  // namespace
}  // namespace privacy_relay::registry
