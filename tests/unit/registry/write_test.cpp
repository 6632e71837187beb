#include <gmock/gmock.h>

#include "controller/registry/store_format.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST_F(RegistryTest, EveryControllerReadsTheLatestWrite) {
  EXPECT_EQ(execute_read(1, kAlice).version, FaceVersion{0});
  const FaceVersion registered = replace_face(0, kAlice, make_reference("first"));
  EXPECT_EQ(execute_read(1, kAlice).reference, make_reference("first"));
  const FaceVersion deleted = replace_face(2, kAlice, "");
  EXPECT_GT(deleted, registered);
  const FaceResult tombstone = execute_read(0, kAlice);
  EXPECT_EQ(tombstone.status, FaceStatus::kOk);
  EXPECT_EQ(tombstone.version, deleted);
  EXPECT_EQ(tombstone.reference, "");
}

TEST_F(RegistryTest, ControllerWithStaleCacheReadsAndWritesTheLatestVersion) {
  replace_face(2, kAlice, make_reference("first"));
  network.set_isolated(controllers[2].node, true);
  replace_face(0, kAlice, make_reference("second"));
  EXPECT_EQ(execute_read(2, kAlice).reference, make_reference("second"));
  const FaceVersion version = replace_face(0, kAlice, make_reference("third"));
  const PendingResult pending = start_write(2, {kAlice, "", version, "delete"});
  network.run_for(100ms);
  network.heal_all();
  EXPECT_EQ(wait_for_result(pending).status, FaceStatus::kOk);
}

TEST_F(RegistryTest, WrongExpectedVersionIsAConflict) {
  const FaceVersion version = replace_face(0, kAlice, make_reference("first"));
  for (const FaceVersion expected : {FaceVersion{0}, FaceVersion{99}}) {
    const FaceResult result = execute_write(1, {kAlice, make_reference("second"), expected, "other"});
    EXPECT_EQ(result.status, FaceStatus::kConflict);
    EXPECT_EQ(result.version, version);
  }
  EXPECT_EQ(execute_read(0, kAlice).reference, make_reference("first"));
}

TEST_F(RegistryTest, ConflictOnAControllerWithAStaleCacheNamesTheCurrentVersion) {
  replace_face(2, kAlice, make_reference("first"));
  network.set_isolated(controllers[2].node, true);
  const FaceVersion version = replace_face(0, kAlice, make_reference("second"));
  const FaceResult result = execute_write(2, {kAlice, make_reference("third"), FaceVersion{0}, "other"});
  EXPECT_EQ(result.status, FaceStatus::kConflict);
  EXPECT_EQ(result.version, version);
}

TEST_F(RegistryTest, WriteDelayedInPausedControllerCannotUndoLaterWrite) {
  const FaceVersion version = replace_face(0, kAlice, make_reference("first"));
  controllers[0].node.pause();
  const PendingResult delayed = start_write(0, {kAlice, make_reference("delayed"), version, "delayed"});
  replace_face(1, kAlice, "");
  network.run_for(1s);
  controllers[0].node.resume();
  EXPECT_EQ(wait_for_result(delayed).status, FaceStatus::kConflict);
  EXPECT_EQ(execute_read(2, kAlice).reference, "");
}

TEST_F(RegistryTest, RetryIsAppliedOnceEvenAfterLaterWrites) {
  const FaceWrite write{kAlice, make_reference("first"), FaceVersion{0}, "request"};
  const FaceVersion version = execute_write(0, write).version;
  ASSERT_EQ(execute_write(0, {kAlice, "", version, "delete"}).status, FaceStatus::kOk);
  const FaceResult retry = execute_write(1, write);
  EXPECT_EQ(retry.status, FaceStatus::kOk);
  EXPECT_EQ(retry.version, version);
  EXPECT_EQ(execute_read(1, kAlice).reference, "");
}

TEST_F(RegistryTest, ReusedRequestIdWithOtherContentIsNotAcknowledged) {
  ASSERT_EQ(execute_write(0, {kAlice, make_reference("first"), {}, "request"}).status, FaceStatus::kOk);
  EXPECT_EQ(execute_write(0, {kAlice, "", {}, "request"}).status, FaceStatus::kConflict);
}

TEST_F(RegistryTest, DeletionsWithCounterRequestIdsAreNotMistakenForRetries) {
  for (const int step : {1, 2, 3}) {
    const CreatorId creator{static_cast<std::uint64_t>(step)};
    FaceVersion version{};
    for (int counter = 0; counter < 600; counter += step) {
      const FaceResult result = execute_write(0, {creator, "", version, std::to_string(counter)});
      ASSERT_GT(result.version, version) << "request_id " << counter;
      version = result.version;
    }
  }
}

TEST_F(RegistryTest, WriteIsAcknowledgedOnceAfterALostStoreReply) {
  ASSERT_EQ(execute_read(0, kAlice).status, FaceStatus::kOk);
  backend.faults.lost_reply_probability = 1;
  const PendingResult pending = start_write(0, {kAlice, make_reference("first"), {}, "request"});
  network.run_for(20ms);
  backend.faults.lost_reply_probability = 0;
  EXPECT_EQ(wait_for_result(pending).status, FaceStatus::kOk);
  EXPECT_EQ(get_status(0).revision, 1);
}

TEST_F(RegistryTest, ConcurrentWritesShareBatches) {
  std::vector<PendingResult> results;
  for (std::uint64_t creator = 0; creator < 300; ++creator) {
    results.push_back(start_write(creator % 3, {CreatorId{creator}, make_reference("face"), {}, "request"}));
  }
  std::set<FaceVersion> versions;
  for (const PendingResult& pending : results) {
    versions.insert(wait_for_result(pending).version);
  }
  EXPECT_EQ(versions.size(), 300);
  EXPECT_LE(read_store_entries("registry/0/log/").size(), 9);
}

TEST_F(RegistryTest, WritesAreForwardedToTheLatestWriterUntilItFails) {
  const auto get_batch_count = [this](std::size_t index) {
    return controllers[index].metrics.add_counter("registry_batches_total", "").Value();
  };
  for (const std::size_t index : {1, 0, 2}) {
    replace_face(index, kAlice, make_reference(std::to_string(index)));
  }
  EXPECT_EQ(get_batch_count(1), 3);
  controllers[1].node.pause();
  const TimePoint start_time = network.now();
  replace_face(2, kAlice, "");
  replace_face(0, kAlice, make_reference("last"));
  EXPECT_EQ(get_batch_count(2), 2);
  EXPECT_LT(network.now() - start_time, 250ms);
  controllers[1].node.resume();
  network.run_for(1s);
  EXPECT_EQ(execute_read(1, kAlice).reference, make_reference("last"));
}

TEST_F(RegistryTest, ImportDoesNotOverwriteAnUncachedRecord) {
  replace_face(0, kAlice, "");
  restart_controller(0);
  const PendingResult existing = start_write(0, {kAlice, make_reference("imported"), {}, "import", true});
  const PendingResult added = start_write(0, {kBob, make_reference("imported"), {}, "import", true});
  EXPECT_EQ(wait_for_result(existing).status, FaceStatus::kConflict);
  EXPECT_EQ(wait_for_result(added).status, FaceStatus::kOk);
  EXPECT_EQ(execute_read(1, kAlice).reference, "");
}

TEST_F(RegistryTest, InvalidWritesNameTheLimit) {
  const std::vector<std::pair<FaceWrite, std::string>> cases = {
      {{kAlice, "short"}, "5 bytes"},
      {{kAlice, std::string(kMaxReferenceBytes + 1, 'x')}, "16385 bytes"},
      {{CreatorId{kCanaryIdBit}, make_reference("face")}, "2^63"},
      {{kAlice, make_reference("face"), {}, std::string(kMaxRequestIdBytes + 1, 'x')}, "request_id"}};
  for (const auto& [write, expected_error] : cases) {
    const FaceResult result = execute_write(0, write);
    EXPECT_EQ(result.status, FaceStatus::kInvalid);
    EXPECT_THAT(result.error, HasSubstr(expected_error));
  }
  EXPECT_EQ(get_status(0).revision, 0);
}

TEST_F(RegistryTest, StoreHoldsNoPlaintextAndTheLogIsTrimmed) {
  replace_face(0, kAlice, make_reference("secret"));
  ASSERT_EQ(read_store_entries("registry/0/log/").size(), 1);
  for (const store::StoreEntry& entry : read_store_entries("registry/")) {
    EXPECT_THAT(entry.value, Not(HasSubstr("secret"))) << entry.key;
  }
  network.run_for(61s);
  EXPECT_TRUE(read_store_entries("registry/0/log/").empty());
  restart_controller(1);
  EXPECT_EQ(execute_read(1, kAlice).reference, make_reference("secret"));
}

TEST_F(RegistryTest, RecordCopiedToAnotherCreatorIsRejected) {
  replace_face(0, kAlice, make_reference("alice"));
  backend.apply_transaction(
      {.puts = {{get_record_key(kBob), read_store_entries("registry/0/face/")[0].value}}});
  EXPECT_EQ(execute_read(0, kBob).status, FaceStatus::kUnavailable);
  EXPECT_THAT(execute_read(0, kBob).error, HasSubstr("creator 2 cannot be decrypted"));
  EXPECT_THAT(get_status(0).waits, testing::Contains(HasSubstr("creator 2 cannot be decrypted")));
  replace_face(0, CreatorId{3}, make_reference("unaffected"));
}

TEST_F(RegistryTest, WrongFaceKeyOrFormatVersionRaisesTheAlarm) {
  replace_face(0, kAlice, make_reference("first"));
  controllers[1].options.face_key = "another key";
  restart_controller(1);
  EXPECT_THAT(execute_read(1, kAlice).error, HasSubstr("face key"));
  EXPECT_FALSE(get_status(1).is_ready);

  wire::StoredHead head;
  head.set_format_version(kStoredFormatVersion + 1);
  backend.apply_transaction({.puts = {{get_head_key(), head.SerializeAsString()}}});
  EXPECT_THAT(execute_read(0, kAlice).error, HasSubstr("format version 2"));
}

TEST(RegistryCacheTest, EvictedFacesAreReadAgain) {
  RegistryCluster cluster(1, {.max_idle_cache_bytes = 2000});
  for (std::uint64_t creator = 0; creator < 50; ++creator) {
    cluster.replace_face(0, CreatorId{creator}, make_reference(std::to_string(creator)));
  }
  cluster.network.run_for(100ms);
  EXPECT_LE(cluster.controllers[0].metrics.add_gauge("registry_cached_faces", "").Value(), 6);
  EXPECT_EQ(cluster.execute_read(0, CreatorId{7}).reference, make_reference("7"));
}

TEST_F(RegistryTest, StaleConflictNeedsNoStoreUnlessTheControllerIsBehindTheClient) {
  const FaceVersion version = replace_face(0, kAlice, make_reference("first"));
  backend.faults.is_unavailable = true;
  FaceWrite write{.creator = kAlice, .request_id = "request", .allows_stale_conflict = true};
  const FaceResult result = execute_write(0, write);
  EXPECT_EQ(result.status, FaceStatus::kConflict);
  EXPECT_EQ(result.version, version);
  write.expected_version = FaceVersion{to_integer(version) + 1};
  EXPECT_EQ(execute_write(0, write).status, FaceStatus::kUnavailable);
}

TEST_F(RegistryTest, RequestsOfOneCreatorCannotFillTheQueue) {
  std::size_t refusal_count = 0;
  const auto count_refusal = [&](const FaceResult& result) {
    refusal_count += result.error == "64 requests for creator 1 are already waiting" ? 1 : 0;
  };
  for (int index = 0; index < 10'000; ++index) {
    controllers[0].registry->write_face({kAlice, "", {}, std::to_string(index)}, count_refusal);
    controllers[0].registry->read_face(kAlice, count_refusal);
  }
  std::optional<bool> is_loaded;
  controllers[0].registry->load_face(kAlice, [&](bool result) { is_loaded = result; });
  replace_face(0, kBob, make_reference("bob"));
  EXPECT_EQ(refusal_count, 2 * (10'000 - 64));
  EXPECT_EQ(is_loaded, true);
  network.run_for(1s);
  EXPECT_EQ(execute_read(0, kAlice).status, FaceStatus::kOk);
}

TEST_F(RegistryTest, FullQueueRefusesNoOverrideOrLoad) {
  replace_face(0, kAlice, make_reference("alice"));
  for (std::uint64_t index = 0; index < 16'384; ++index) {
    std::ignore = start_write(0, {CreatorId{100 + index}, make_reference("face"), FaceVersion{}, "id"});
  }
  const PendingResult refused = start_write(0, {kBob, make_reference("bob"), FaceVersion{}, "id"});
  bool is_loaded = false;
  controllers[0].registry->load_face(kAlice, [&](bool result) { is_loaded = result; });
  EXPECT_EQ(change_override(0, {{wire::OVERRIDE_CREATOR_BLACK, "1"}}),
            controller::Overrides::Outcome::kStored);
  EXPECT_TRUE(is_loaded);
  EXPECT_EQ(wait_for_result(refused).status, FaceStatus::kUnavailable);
}

}  // namespace
}  // namespace privacy_relay::registry
