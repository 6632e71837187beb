// EtcdStore against three real members, with the in-memory store as the reference.
#include "store/client/etcd_store.h"

#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "app/cluster/cluster.h"
#include "store/supervisor/member_client.h"
#include "support/memory_store.h"
#include "support/temporary_directory.h"

namespace privacy_relay::store {
namespace {

class EtcdStoreTest : public testing::Test {
 protected:
  EtcdStoreTest() {
    cluster_.start_all_nodes();
    cluster_.wait_until_ready(60s);
  }

  StoreResult execute_transaction(const StoreTransaction& transaction) {
    std::optional<StoreResult> result;
    store_->execute(transaction, [&](StoreResult value) { result = std::move(value); });
    loop_.run_until([&] { return result.has_value(); });
    return *result;
  }

  StoreResult execute_with_retries(const StoreTransaction& transaction) {
    StoreResult result = execute_transaction(transaction);
    for (int attempt = 0; attempt < 10 && !result.error.empty(); ++attempt) {
      result = execute_transaction(transaction);
    }
    return result;
  }

  std::size_t find_leader_index() {
    store_supervisor::MemberClient client(loop_, config_.stores);
    for (std::size_t index = 0;; index = (index + 1) % config_.stores.size()) {
      if (client.get_etcd_status(index).value_or(EtcdStatus{}).is_leader()) {
        return index;
      }
    }
  }

  TemporaryDirectory directory_;
  // The controllers are on another host, so they are not started.
  Cluster cluster_{plan_cluster({.directory = directory_.get_path(),
                                 .relay_count = 0,
                                 .worker_count = 0,
                                 .hosts = {"127.0.0.1", "127.0.0.1"},
                                 .role_hosts = {{Role::kStore, {0}}, {Role::kController, {1}}}}),
                   0, BUILD_DIRECTORY "/bin/privacy-relay"};
  const Config& config_ = cluster_.get_plan().config;
  EventLoop loop_{config_.key_directory, Role::kController};
  Metrics metrics_;
  std::unique_ptr<Store> store_ = create_etcd_store(loop_, config_, metrics_);
};

auto flatten_result(const StoreResult& result) {
  std::vector<std::tuple<std::size_t, std::string, std::string, std::int64_t>> entries;
  for (std::size_t index = 0; index < result.ranges.size(); ++index) {
    for (const StoreEntry& entry : result.ranges[index]) {
      entries.emplace_back(index, entry.key, entry.value, entry.modification_revision);
    }
  }
  return std::tuple(result.error, result.conditions_held, result.revision, result.ranges.size(), entries);
}

TEST_F(EtcdStoreTest, MatchesTheInMemoryStore) {
  MemoryStoreBackend reference(loop_);
  std::mt19937 random(1);
  const auto draw_key = [&](char prefix) {
    return std::string{prefix, '\0', static_cast<char>(250 + random() % 5)};
  };
  for (int step = 0; step < 200; ++step) {
    StoreTransaction transaction{
        .reads = {{.begin_key = "a", .end_key = "c", .limit = static_cast<std::int64_t>(random() % 4)},
                  {.begin_key = draw_key('a'),
                   .revision = static_cast<std::int64_t>(random()) % reference.get_revision()}}};
    if (random() % 2 == 0) {
      transaction.conditions.push_back({draw_key('a'), random() % 2 == 0 ? 0 : reference.get_revision()});
    }
    const bool is_first_prefix_written = random() % 2 == 0;
    if (random() % 4 != 0) {
      transaction.puts.push_back(
          {draw_key(is_first_prefix_written ? 'a' : 'b'), std::string(random() % 3, '\xff')});
    }
    if (random() % 3 == 0) {
      transaction.deletions.push_back({draw_key(is_first_prefix_written ? 'b' : 'a')});
    }
    ASSERT_EQ(flatten_result(execute_transaction(transaction)),
              flatten_result(reference.apply_transaction(transaction)))
        << "step " << step;
  }
}

TEST_F(EtcdStoreTest, CarriesTheLargestTransaction) {
  StoreTransaction transaction;
  for (int index = 0; index < 4'096; ++index) {
    transaction.conditions.push_back({"key" + std::to_string(index), 0});
    transaction.puts.push_back({"key" + std::to_string(index), std::string(1'500, 'x')});
  }
  ASSERT_EQ(execute_with_retries(transaction).error, "");
  EXPECT_EQ(execute_with_retries({.reads = {{"k", "l"}}}).ranges.at(0).size(), 4'096);
  transaction.puts.push_back({"one too many", ""});
  EXPECT_THAT(execute_transaction(transaction).error, testing::HasSubstr("too many operations"));
}

TEST_F(EtcdStoreTest, WritesAndWatchesFollowTheLeader) {
  int notification_count = 0;
  store_->watch("key", [&] { ++notification_count; });
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    const std::size_t leader_index = find_leader_index();
    cluster_.signal_node(leader_index, signal_number);
    const TimePoint start_time = loop_.now();
    ASSERT_EQ(execute_with_retries({.puts = {{"other", "value"}}}).error, "");
    RecordProperty("failover_ms_signal_" + std::to_string(signal_number),
                   static_cast<int>((loop_.now() - start_time) / 1ms));
    // Consumes the notification for the new stream.
    loop_.run_until([] { return false; }, 300ms);
    notification_count = 0;
    ASSERT_EQ(execute_with_retries({.puts = {{"key", "value"}}}).error, "");
    EXPECT_TRUE(loop_.run_until([&] { return notification_count > 0; }, 10s));
    cluster_.signal_node(leader_index, SIGCONT);
    loop_.run_until([] { return false; }, 300ms);
  }
}

TEST_F(EtcdStoreTest, FailsWithoutAQuorum) {
  cluster_.kill_node(0);
  cluster_.kill_node(1);
  EXPECT_NE(execute_transaction({.puts = {{"key", "value"}}}).error, "");
}

}  // namespace
}  // namespace privacy_relay::store
