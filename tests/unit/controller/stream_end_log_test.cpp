#include "controller/admission/stream_end_log.h"

#include <gtest/gtest.h>

#include "support/memory_store.h"
#include "support/simulated_network.h"

namespace privacy_relay::controller {
namespace {

constexpr CreatorId kCreator{7};

class StreamEndLogTest : public testing::Test {
 protected:
  struct Node {
    Node(StreamEndLogTest& test, const std::string& name)
        : runtime(test.network.add_node(name, Role::kController)),
          client(test.store.create_client(runtime)),
          log(runtime, *client, {[this] { return is_leader; }, [](StreamId) {}}, metrics) {}

    bool is_leader = true;
    Metrics metrics;
    SimulatedRuntime& runtime;
    std::unique_ptr<store::Store> client;
    StreamEndLog log;
  };

  static wire::StreamEnd create_end(std::uint64_t id) {
    wire::StreamEnd end;
    end.set_stream_id(id);
    end.set_creator_id(to_integer(kCreator));
    end.set_end_sequence(10 * id);
    return end;
  }

  void add_ends(Node& node, std::uint64_t first_id, std::uint64_t last_id) {
    for (std::uint64_t id = first_id; id <= last_id; ++id) {
      node.log.add_end(create_end(id), [this](const wire::StreamEnd&) { ++stored_count; });
    }
  }

  // Counts the ends of that range which a newly started controller reads from the store.
  std::size_t count_restored_ends(std::uint64_t first_id, std::uint64_t last_id) {
    Node& reader = nodes.emplace_back(*this, "reader-" + std::to_string(nodes.size()));
    network.run_for(2s);
    std::size_t count = 0;
    for (std::uint64_t id = first_id; id <= last_id; ++id) {
      const StreamEndLog::Entry* entry = reader.log.find_end(StreamId{id}, kCreator);
      count += entry != nullptr && entry->end_sequence == SequenceNumber{10 * id} ? 1 : 0;
    }
    return count;
  }

  SimulatedNetwork network;
  MemoryStoreBackend store{network.add_node("store", Role::kStore)};
  std::deque<Node> nodes;
  Node& leader = nodes.emplace_back(*this, "leader");
  std::size_t stored_count = 0;
};

TEST_F(StreamEndLogTest, ConfirmsAnEndOnlyOnceTheStoreHoldsIt) {
  network.run_for(1s);
  store.faults.is_unavailable = true;
  add_ends(leader, 1, 1);
  add_ends(leader, 1, 1);
  network.run_for(10s);
  EXPECT_EQ(stored_count, 0);
  EXPECT_EQ(leader.log.find_end(StreamId{1}, CreatorId{8}), nullptr);
  store.faults.is_unavailable = false;
  network.run_for(2s);
  add_ends(leader, 1, 1);
  EXPECT_EQ(stored_count, 3);
  EXPECT_EQ(count_restored_ends(1, 1), 1);
}

TEST_F(StreamEndLogTest, RestoresEveryOpenedStreamThatMayHaveAFrame) {
  for (const std::uint64_t id : {9, 3, 5}) {
    leader.log.add_replacement(StreamId{id}, kCreator);
  }
  leader.log.add_replacement(StreamId{10}, CreatorId{8});
  wire::StreamEnd empty_end = create_end(5);
  empty_end.set_end_sequence(0);
  leader.log.add_end(empty_end, [](const wire::StreamEnd&) {});
  network.run_for(1s);
  const StreamEndLog& log = nodes.emplace_back(*this, "reader").log;
  network.run_for(1s);
  EXPECT_EQ(log.get_replacement(kCreator), StreamId{9});
  EXPECT_EQ(log.get_replacement(CreatorId{9}), StreamId{});
  EXPECT_EQ(log.find_next_opened_stream(kCreator, StreamId{1}), StreamId{3});
  EXPECT_EQ(log.find_next_opened_stream(kCreator, StreamId{3}), StreamId{9});
  EXPECT_EQ(log.find_next_opened_stream(kCreator, StreamId{9}), StreamId{});
}

TEST_F(StreamEndLogTest, FortyThousandEndsTakeFortyWrites) {
  const std::int64_t revision = store.get_revision();
  add_ends(leader, 1, 40'000);
  network.run_for(2200ms);
  EXPECT_EQ(stored_count, 40'000);
  EXPECT_EQ(store.get_revision() - revision, 40);
}

TEST_F(StreamEndLogTest, TwoLeadersOnAFaultyStoreLoseNoConfirmedEnd) {
  Node& other_leader = nodes.emplace_back(*this, "other-leader");
  store.faults = {
      .lost_reply_probability = 0.1, .late_commit_probability = 0.1, .stale_read_probability = 0.3};
  for (std::uint64_t id = 1; id <= 400; ++id) {
    add_ends(id % 2 == 0 ? leader : other_leader, id, id);
    network.run_for(100ms);
  }
  store.faults = {};
  network.run_for(5s);
  EXPECT_EQ(stored_count, 400);
  EXPECT_EQ(count_restored_ends(1, 400), 400);
}

TEST_F(StreamEndLogTest, StoreAndMemoryKeepOnlyTheNewestEnds) {
  constexpr std::uint64_t kCount = StreamEndLog::kMaxEndCount;
  add_ends(leader, 1, kCount);
  network.run_for(11s);
  add_ends(leader, kCount + 1, kCount + 3000);
  network.run_for(1s);
  EXPECT_FALSE(leader.log.contains(StreamId{3000}));
  EXPECT_EQ(store.apply_transaction({.reads = {{"controller/", "controller0"}}}).ranges.at(0).size(), 201);
  EXPECT_EQ(count_restored_ends(3001, kCount + 3000), kCount);
}

TEST_F(StreamEndLogTest, ReadsTheKeyOfRelease020) {
  // Stream 1 of creator 7 with 10 frames.
  const std::string value("\x0a\x14\x09\x01\0\0\0\0\0\0\0\x11\x07\0\0\0\0\0\0\0\x18\x0a", 22);
  store.apply_transaction({.puts = {{"controller/stream-ends", value}}});
  add_ends(leader, 2, 2);
  network.run_for(1s);
  EXPECT_EQ(count_restored_ends(1, 2), 2);
}

TEST_F(StreamEndLogTest, ContinuesAfterTheStoreIsRestoredFromABackup) {
  add_ends(leader, 1, 1);
  network.run_for(1s);
  const std::int64_t backup_revision = store.get_revision();
  add_ends(leader, 2, 2);
  network.run_for(1s);
  store.roll_back(backup_revision);
  add_ends(leader, 3, 3);
  network.run_for(1s);
  EXPECT_EQ(count_restored_ends(3, 3), 1);
}

}  // namespace
}  // namespace privacy_relay::controller
