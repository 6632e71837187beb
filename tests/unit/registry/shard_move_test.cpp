// Moves of shards, with one fault or condition at a time.
#include <gmock/gmock.h>

#include "client/api/direct_override_sender.h"
#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"
#include "protocol/stream_record.h"
#include "unit/registry/cell_fixture.h"

namespace privacy_relay::registry {
namespace {

using Outcome = controller::Overrides::Outcome;
using testing::HasSubstr;

class ShardMoveTest : public testing::Test, public CellDeployment {
 protected:
  ShardMoveTest() : CellDeployment(1, 2) {}

  void import_faces(std::uint64_t count) {
    std::uint64_t stored_count = 0;
    for (std::uint64_t id = 100; id < 100 + count; ++id) {
      source_.controllers[0].registry->write_face(
          {.creator = CreatorId{id},
           .reference = std::string(512, 'f'),
           .request_id = "i",
           .is_probably_new = true},
          [&](const FaceResult& result) { stored_count += result.status == FaceStatus::kOk ? 1 : 0; });
    }
    ASSERT_TRUE(network.run_until([&] { return stored_count == count; }));
  }

  [[nodiscard]] bool run_until_state(MovingCell& cell, ShardId shard, wire::ShardState state,
                                     Duration timeout = 5s) {
    return network.run_until(
        [&] { return cell.controllers[0].registry->find_shard_table()->get_state(shard) == state; }, timeout);
  }

  // No controller or relay knows of the freeze yet.
  [[nodiscard]] bool run_until_freeze_is_committed() {
    return network.run_until([&] { return source_.read_table().get_state(shard_) == wire::SHARD_FROZEN; });
  }

  MovingCell& source_ = cells[0];
  MovingCell& target_ = cells[1];
  const ShardId shard_ = get_shard(kAlice);
  const controller::Overrides::Entry alice_black_{wire::OVERRIDE_CREATOR_BLACK, "1"};
};

TEST_F(ShardMoveTest, RecordsMoveWithTheirVersionsAndTheOldCopyIsErased) {
  import_faces(3000);
  source_.controllers[0].registry->write_stream_record(
      {.creator = get_stream_record_id(kAlice), .reference = "s"}, [](const FaceResult&) {});
  const FaceWrite write{kAlice, make_reference("second"),
                        source_.replace_face(0, kAlice, make_reference("first")), "request"};
  const FaceVersion version = source_.execute_write(1, write).version;
  source_.replace_face(0, kBob, make_reference("deleted"));
  const FaceVersion deletion_version = source_.replace_face(0, kBob, "");
  const std::map<CreatorId, wire::FaceRecord> records = source_.read_records();
  std::vector<ShardId> shards(list_all_shards().begin(), list_all_shards().begin() + 700);
  shards.insert(shards.end(), {shard_, get_shard(kBob)});

  start_move(0, 1, shards);
  ASSERT_TRUE(run_until_idle());
  std::array copies = {source_.read_records(), target_.read_records()};
  EXPECT_EQ(copies[0].size() + copies[1].size(), records.size());
  for (const auto& [id, record] : records) {
    wire::FaceRecord& copy = copies.at(std::ranges::count(shards, get_record_shard(id)) > 0 ? 1 : 0)[id];
    copy.clear_revision();
    ASSERT_EQ(copy.SerializeAsString(), record.SerializeAsString()) << to_integer(id);
  }
  EXPECT_THAT(source_.execute_read(2, kAlice).error, HasSubstr("belongs to cell 1"));
  EXPECT_EQ(target_.execute_write(2, write).version, version);
  EXPECT_EQ(target_.execute_write(1, {kBob, make_reference("import"), FaceVersion{}, "old"}).version,
            deletion_version);
  EXPECT_GT(target_.execute_write(0, {kAlice, "", version, "next"}).version, deletion_version);
}

TEST_F(ShardMoveTest, OverridesMoveAndARepeatedRequestStillCannotUndoARemoval) {
  source_.add_relays(2, {});
  target_.add_relays(2, {});
  const controller::Overrides::Entry bob_black{wire::OVERRIDE_CREATOR_BLACK, "2"};
  ASSERT_EQ(source_.change_override(0, {.entry = alice_black_}), Outcome::kStored);
  ASSERT_EQ(source_.change_override(0, {.entry = bob_black, .direct_id = 7}), Outcome::kStored);
  ASSERT_EQ(source_.change_override(0, {.entry = bob_black, .is_present = false}), Outcome::kStored);
  ASSERT_EQ(source_.change_override(0, {{wire::OVERRIDE_RELAY_DRAIN, "relay"}}), Outcome::kStored);
  import_faces(50);
  const FaceVersion source_version{source_.controllers[0].registry->get_revision()};
  start_move(0, 1, {shard_, get_shard(kBob)});
  ASSERT_TRUE(run_until_idle());
  EXPECT_GT(target_.controllers[0].overrides->get_version(), source_version);
  EXPECT_EQ(target_.change_override(1, {.entry = bob_black, .direct_id = 7}), Outcome::kStored);
  EXPECT_THAT(target_.controllers[1].overrides->get_entries(), testing::ElementsAre(alice_black_));
  EXPECT_THAT(source_.controllers[1].overrides->get_entries(),
              testing::ElementsAre(testing::Pair(wire::OVERRIDE_RELAY_DRAIN, "relay")));
}

TEST_F(ShardMoveTest, TargetWaitsForTheLeaseOfARelayThatIsCutOff) {
  source_.add_relays(3, {kAlice});
  SubscribingRelay& relay = source_.relays[0];
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_freeze_is_committed());
  source_.partition_from_controllers(relay);
  EXPECT_FALSE(run_until_state(target_, shard_, wire::SHARD_SERVED, kShortLease / 2));
  EXPECT_TRUE(relay.has_lease() && !relay.get_overrides().is_foreign(kAlice));
  ASSERT_TRUE(run_until_state(target_, shard_, wire::SHARD_SERVED));
  EXPECT_FALSE(relay.has_lease());
}

TEST_F(ShardMoveTest, RelayThatHasFailedBeforeDelaysTheFreezeAndDoesNotExtendIt) {
  source_.add_relays(3, {kAlice});
  source_.relays[0].kill();
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_freeze_is_committed());
  EXPECT_TRUE(run_until_state(target_, shard_, wire::SHARD_SERVED, kShortLease / 4));
}

TEST_F(ShardMoveTest, DirectOverrideThatOnlyTheRelaysHaveHoldsTheMoveAndArrivesWithIt) {
  source_.add_relays(1, {kAlice});
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_freeze_is_committed());
  source_.partition_from_controllers(source_.relays[0]);
  ASSERT_TRUE(run_until_state(source_, shard_, wire::SHARD_FROZEN));
  wire::DirectOverride request;
  request.set_id(9);
  request.set_creator_id(to_integer(kAlice));
  const DirectOverrideSender sender(network.add_node("admin", Role::kAdmin),
                                    {source_.relays[0].options.endpoint.address()}, request);
  ASSERT_TRUE(network.run_until([&] { return sender.is_complete(); }));
  // That outlasts its lease.
  EXPECT_FALSE(run_until_state(target_, shard_, wire::SHARD_SERVED, 45s));
  network.heal_all();
  ASSERT_TRUE(run_until_idle());
  EXPECT_THAT(target_.controllers[1].overrides->get_entries(), testing::ElementsAre(alice_black_));
}

TEST_F(ShardMoveTest, DirectOverrideThatTheTargetHasDiscardedBeforeTheMoveIsNotConfirmedAfterIt) {
  target_.add_relays(1, {});
  SubscribingRelay& relay = target_.relays[0];
  target_.partition_from_controllers(relay);
  relay.kill();
  relay.start();
  wire::DirectOverride request;
  request.set_id(9);
  request.set_creator_id(to_integer(kAlice));
  const DirectOverrideSender sender(network.add_node("admin", Role::kAdmin),
                                    {relay.options.endpoint.address()}, request);
  ASSERT_TRUE(network.run_until([&] { return relay.get_overrides().is_forced_black(kAlice); }));
  network.heal_all();
  ASSERT_TRUE(
      network.run_until([&] { return relay.has_lease() && !relay.get_overrides().is_forced_black(kAlice); }));
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_idle());
  EXPECT_FALSE(network.run_until([&] { return sender.is_complete(); }, 2s));

  // The command also sends that ID to the controllers, for which it is no repetition.
  EXPECT_EQ(target_.change_override(0, {.entry = alice_black_, .direct_id = 9}), Outcome::kStored);
  EXPECT_TRUE(relay.get_overrides().is_forced_black(kAlice));
  EXPECT_TRUE(network.run_until([&] { return sender.is_complete(); }, 2s));
}

TEST_F(ShardMoveTest, ShardsStayServedUntilTheTargetHasRoomForTheirStreams) {
  source_.stream_counts.at(to_integer(shard_)) = 300;
  target_.room_stream_count = 299;
  start_move(0, 1, {shard_, get_shard(kBob)});
  network.run_for(100s);
  EXPECT_TRUE(target_.read_table().is_served(kBob));
  EXPECT_THAT(source_.find_service(0)->get_progress().value().wait, HasSubstr("no room"));
  const FaceVersion version = source_.replace_face(2, kAlice, make_reference("face"));
  target_.room_stream_count = 300;
  source_.east_stream_counts.at(to_integer(shard_)) = 1;
  EXPECT_FALSE(run_until_idle(2s));
  target_.east_room_stream_count = 1;
  ASSERT_TRUE(run_until_idle());
  EXPECT_EQ(target_.execute_read(0, kAlice).version, version);
}

TEST_F(ShardMoveTest, NextLeaderContinuesWithoutCopyingAgain) {
  import_faces(2000);
  start_move(0, 1, list_all_shards());
  ASSERT_TRUE(run_until_state(source_, ShardId{100}, wire::SHARD_FROZEN));
  source_.controllers[0].kill();
  source_.leads = {false, true, false};
  transferred_byte_count = 0;
  ASSERT_TRUE(run_until_idle());
  EXPECT_EQ(target_.read_records().size(), 2000);
  EXPECT_LT(transferred_byte_count, 100 * 512);
}

TEST_F(ShardMoveTest, DeletionThatTheTrimmedLogLacksIsFoundByANewScan) {
  source_.replace_face(0, kAlice, make_reference("face"));
  source_.stream_counts.fill(1);
  target_.room_stream_count = 0;
  start_move(0, 1, {shard_});
  network.run_for(1s);
  ASSERT_EQ(target_.read_records().size(), 1);
  source_.leads = {};
  network.run_for(1s);
  const FaceVersion version = source_.replace_face(0, kAlice, "");
  network.run_for(1s);
  source_.backend.apply_transaction({.deletions = {{get_log_key(0), get_log_key(UINT64_MAX)}}});
  source_.leads = {true};
  target_.room_stream_count = 1;
  ASSERT_TRUE(run_until_idle());
  EXPECT_EQ(target_.execute_read(0, kAlice).version, version);
}

TEST_F(ShardMoveTest, CancelledMoveLeavesNoCopyAndFrozenShardsStillArrive) {
  import_faces(1000);
  start_move(0, 1, list_all_shards());
  ASSERT_TRUE(run_until_state(source_, ShardId{0}, wire::SHARD_FROZEN));
  are_cells_connected = false;
  submit_change(0, 2, controller::create_move_cancellation());
  network.run_for(1s);
  const std::vector<ShardId> frozen_shards = source_.read_table().list_shards(wire::SHARD_FROZEN);
  ASSERT_FALSE(frozen_shards.empty());
  network.run_for(2s);
  EXPECT_THAT(source_.get_status(1).waits, testing::Contains(HasSubstr("a move has stalled")));
  are_cells_connected = true;
  ASSERT_TRUE(run_until_idle(70s));
  EXPECT_EQ(target_.read_table().list_shards(wire::SHARD_SERVED), frozen_shards);
  EXPECT_EQ(source_.read_table().list_shards(wire::SHARD_SERVED).size(), kShardCount - frozen_shards.size());
  EXPECT_EQ(source_.read_records().size() + target_.read_records().size(), 1000);
}

TEST_F(ShardMoveTest, MovesInOppositeDirectionsTakeTurns) {
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_idle());
  are_cells_connected = false;
  start_move(0, 1, {get_shard(kBob)});
  start_move(1, 0, {shard_});
  are_cells_connected = true;
  const auto is_receiving = [](MovingCell& cell) { return cell.read_table().get_moves().has_incoming(); };
  EXPECT_FALSE(network.run_until([&] { return std::ranges::all_of(cells, is_receiving); }, 3s));
  ASSERT_TRUE(run_until_idle());
  EXPECT_TRUE(source_.read_table().is_served(kAlice) && target_.read_table().is_served(kBob));
}

TEST_F(ShardMoveTest, ShardKeepsTheRestoreOfItsEarlierCellAndEscapesThatOfItsNewOne) {
  for (const std::uint64_t index : {0, 1}) {
    wire::RestoreList list;
    list.add_restores()->set_first_stream_id(100 * (index + 1));
    cells[index].backend.apply_transaction({.puts = {{get_restores_key(), list.SerializeAsString()}}});
  }
  network.run_for(2s);
  start_move(0, 1, {shard_});
  ASSERT_TRUE(run_until_idle());
  EXPECT_EQ(target_.controllers[2].registry->get_last_restore(shard_).first_stream_id(), 100);
  EXPECT_EQ(target_.controllers[2].registry->get_last_restore(get_shard(kBob)).first_stream_id(), 200);
}

// The test is the source's leader.
class ShardTransferTest : public ShardMoveTest {
 protected:
  wire::TransferResponse send_request(wire::TransferRequest request, std::uint64_t token) {
    request.set_target_cell_id(1);
    request.set_token(token);
    std::optional<std::string> body;
    EXPECT_TRUE(target_.find_service(0)->handle_transfer(
        cipher_.encrypt_value(controller::kTransferRequestLabel, request.SerializeAsString()),
        [&body](std::string response) { body = std::move(response); }));
    EXPECT_TRUE(network.run_until([&body] { return body.has_value(); }));
    return decode_value<wire::TransferResponse>(cipher_, controller::kTransferResponseLabel, body.value())
        .value();
  }

  void add_shard(google::protobuf::RepeatedPtrField<wire::MovingShard>& shards) const {
    shards.Add()->set_shard_id(to_integer(shard_));
    shards[0].set_epoch(kFirstOwnedEpoch);
  }

  std::uint64_t open_transfer() {
    wire::TransferRequest request;
    add_shard(*request.mutable_open()->mutable_shards());
    return send_request(request, 0).move().token();
  }

  std::string import_face(std::uint64_t version, std::uint64_t token) {
    wire::TransferRequest request;
    wire::FaceRecord& record = *request.mutable_import()->add_records();
    record.set_creator_id(to_integer(kAlice));
    record.set_version(version);
    return send_request(request, token).error();
  }

  std::string activate_shard(std::uint64_t token) {
    wire::TransferRequest request;
    add_shard(*request.mutable_activation()->mutable_shards());
    return send_request(request, token).error();
  }

  RecordCipher cipher_{source_.controllers[0].node, source_.controllers[0].options.face_key};
};

TEST_F(ShardTransferTest, DelayedRequestsOfAnEarlierOpeningAreRefused) {
  const std::uint64_t earlier_token = open_transfer();
  const std::uint64_t token = open_transfer();
  EXPECT_EQ(import_face(20, token), "");
  EXPECT_THAT(import_face(10, earlier_token), HasSubstr("opened again"));
  EXPECT_THAT(activate_shard(earlier_token), HasSubstr("opened again"));
  EXPECT_EQ(activate_shard(token), "");
  EXPECT_THAT(import_face(10, token), HasSubstr("opened again"));
  EXPECT_EQ(open_transfer(), 0);
  EXPECT_EQ(target_.execute_read(1, kAlice).version, FaceVersion{20});
}

TEST_F(ShardTransferTest, ImportFailsWhileAMajorityOfControllersLacksIt) {
  const std::uint64_t token = open_transfer();
  target_.controllers[1].node.pause();
  EXPECT_EQ(import_face(10, token), "");
  target_.controllers[2].node.pause();
  EXPECT_THAT(import_face(20, token), HasSubstr("not stored and confirmed"));
}

TEST_F(ShardTransferTest, RequestWithoutTheFaceKeyIsRefused) {
  wire::TransferRequest request;
  request.set_target_cell_id(1);
  request.mutable_open()->add_shards()->set_epoch(kFirstOwnedEpoch);
  EXPECT_FALSE(
      target_.find_service(0)->handle_transfer(request.SerializeAsString(), [](const auto&) { FAIL(); }));
}

}  // namespace
}  // namespace privacy_relay::registry
