#include "controller/admission/stream_end_backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/memory_store.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StreamEndBackupTest : public testing::Test {
 protected:
  StreamEndBackupTest() { restart_backup(); }

  void restart_backup() {
    restored_ids.clear();
    store = backend.create_client(runtime);
    const StreamEndBackup::Callbacks callbacks{
        .is_leader = [this] { return is_leader; },
        .on_restored = [this](const wire::StreamEnd& end) { restored_ids.push_back(end.stream_id()); }};
    backup = std::make_unique<StreamEndBackup>(runtime, *store, callbacks, metrics);
  }

  void add_end(std::uint64_t stream_id) {
    wire::StreamEnd end;
    end.set_stream_id(stream_id);
    backup->add_end(end);
  }

  // Leaves time for a write first.
  std::vector<std::uint64_t> restore_ids() {
    network.run_for(3s);
    restart_backup();
    network.run_for(100ms);
    return restored_ids;
  }

  SimulatedNetwork network;
  SimulatedRuntime& runtime = network.add_node("controller", Role::kController);
  MemoryStoreBackend backend{runtime};
  Metrics metrics;
  std::unique_ptr<Store> store;
  std::unique_ptr<StreamEndBackup> backup;
  bool is_leader = true;
  std::vector<std::uint64_t> restored_ids;
};

TEST_F(StreamEndBackupTest, KeepsTheNewestEndsOnceAndLimitsItsWrites) {
  const std::int64_t initial_revision = backend.get_revision();
  for (std::uint64_t stream_id = 1; stream_id <= StreamEndBackup::kMaxEndCount + 10; ++stream_id) {
    add_end(stream_id);
    add_end(stream_id);
    network.run_for(1ms);
  }
  const std::vector<std::uint64_t> ids = restore_ids();
  ASSERT_EQ(ids.size(), StreamEndBackup::kMaxEndCount);
  EXPECT_EQ(ids.front(), 11);
  EXPECT_EQ(ids.back(), StreamEndBackup::kMaxEndCount + 10);
  EXPECT_LE(backend.get_revision() - initial_revision, 5);
}

TEST_F(StreamEndBackupTest, FollowerWritesOnlyAfterItsElection) {
  is_leader = false;
  add_end(1);
  EXPECT_THAT(restore_ids(), IsEmpty());
  add_end(2);
  network.run_for(3s);
  is_leader = true;
  EXPECT_THAT(restore_ids(), ElementsAre(2));
}

TEST_F(StreamEndBackupTest, RetriesAfterAnOutageAndKeepsTheStoredEnds) {
  network.run_for(1s);
  backend.faults.is_unavailable = true;
  add_end(1);
  network.run_for(3s);
  backend.faults.is_unavailable = false;
  network.run_for(3s);

  backend.faults.is_unavailable = true;
  restart_backup();
  add_end(2);
  network.run_for(3s);
  backend.faults.is_unavailable = false;
  EXPECT_THAT(restore_ids(), ElementsAre(1, 2));
}

TEST_F(StreamEndBackupTest, ReplacesAnInvalidValue) {
  backend.apply_transaction({.puts = {{StreamEndBackup::kStoreKey, "\xff"}}});
  EXPECT_THAT(restore_ids(), IsEmpty());
  add_end(1);
  EXPECT_THAT(restore_ids(), ElementsAre(1));
}

}  // namespace
}  // namespace privacy_relay
