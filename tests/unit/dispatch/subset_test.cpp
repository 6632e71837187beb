// Which workers a relay uses, and how that follows load, failures and membership.
#include "relay/dispatch/worker_subset.h"
#include "unit/dispatch/relay_group_fixture.h"

namespace privacy_relay::dispatch {
namespace {

using Entries = google::protobuf::RepeatedPtrField<wire::DirectoryEntry>;

Entries create_entries(std::size_t relay_count, std::size_t worker_count,
                       const std::function<std::size_t(std::size_t)>& get_domain) {
  Entries entries;
  for (std::size_t index = 0; index < relay_count; ++index) {
    entries.Add()->set_relay_address("relay-" + std::to_string(index));
  }
  for (std::size_t index = 0; index < worker_count; ++index) {
    wire::WorkerHello& hello = *entries.Add()->mutable_worker();
    hello.set_name("worker-" + std::to_string(index));
    hello.set_incarnation(index);
    hello.set_failure_domain(std::to_string(get_domain(index)));
  }
  return entries;
}

// The subset of a relay with 200 streams of 30 frames/s, on workers with 8 slots.
std::set<std::size_t> select_target_subset(std::size_t relay_index, const Entries& entries,
                                           double service_seconds = 0.0141) {
  WorkerDirectory directory("relay-" + std::to_string(relay_index), 1,
                            [](std::uint64_t) { return WorkerHealth::State::kNew; });
  directory.apply_entries(0, entries, {});
  SubsetSize size;
  size.record_load(1000s, {1000.0 * 200 * 30 / 8, service_seconds, directory.get_workers_per_relay()});
  std::set<std::size_t> subset;
  select_subset(directory, size, [&](const WorkerDirectory::Candidate& candidate) {
    return subset.insert(candidate.worker->hello.incarnation()).second;
  });
  return subset;
}

std::size_t get_one_of_20_domains(std::size_t worker_index) {
  return worker_index % 20;
}

TEST(SubsetSelection, RanksAfterChangesOfTheRelaysEqualThoseOfANewDirectory) {
  const auto list_ranks = [](const WorkerDirectory& directory) {
    std::vector<std::pair<std::uint64_t, std::uint32_t>> ranks;
    for (const WorkerDirectory::Candidate& candidate : directory.get_candidates()) {
      ranks.emplace_back(candidate.worker->hello.incarnation(), candidate.rank);
    }
    return ranks;
  };
  const auto get_state = [](std::uint64_t) { return WorkerHealth::State::kNew; };
  WorkerDirectory directory("relay-0", 1, get_state);
  directory.record_connection(0, {});
  for (const std::size_t relay_count : {200, 201, 150, 40, 300, 5, 120}) {
    const Entries listed = create_entries(relay_count, 3000, get_one_of_20_domains);
    Entries changes = listed;
    for (std::size_t index = relay_count; index < 300; ++index) {
      wire::DirectoryEntry& removal = *changes.Add();
      removal.set_relay_address("relay-" + std::to_string(index));
      removal.set_is_removed(true);
    }
    directory.apply_entries(0, changes, TimePoint(1min));
    WorkerDirectory expected("relay-0", 1, get_state);
    expected.apply_entries(0, listed, {});
    EXPECT_EQ(list_ranks(directory), list_ranks(expected)) << relay_count;
  }
}

TEST(SubsetSelection, IsBalancedAndSpreadAtTheTarget) {
  const Entries entries = create_entries(200, 3000, get_one_of_20_domains);
  std::vector<int> user_counts(3000);
  for (std::size_t relay_index = 0; relay_index < 200; ++relay_index) {
    const std::set<std::size_t> subset = select_target_subset(relay_index, entries);
    EXPECT_EQ(subset.size(), 42);
    std::array<int, 20> domain_counts{};
    for (const std::size_t worker_index : subset) {
      ++user_counts[worker_index];
      ++domain_counts[get_one_of_20_domains(worker_index)];
    }
    EXPECT_LE(std::ranges::max(domain_counts), 6);
  }
  EXPECT_GE(std::ranges::min(user_counts), 1);
  EXPECT_LE(std::ranges::max(user_counts), 5);
  EXPECT_GT(std::ranges::count_if(user_counts, [](int count) { return count >= 2 && count <= 4; }), 2900);
}

TEST(SubsetSelection, HasTheSameSizeWithTenTimesThePool) {
  EXPECT_EQ(select_target_subset(0, create_entries(2000, 30'000, get_one_of_20_domains)).size(), 42);
}

TEST(SubsetSelection, DoesNotGrowWithTheRoundTripOfABusyNetwork) {
  EXPECT_EQ(select_target_subset(0, create_entries(200, 3000, get_one_of_20_domains), 0.028).size(), 45);
}

TEST(SubsetSelection, DoesNotGrowWhileCongestionMultipliesTheRoundTrip) {
  SubsetSize size;
  for (int second = 0; second < 60; ++second) {
    size.record_load(1s, {200.0 * 30 / 8, second < 20 ? 0.014 : 0.14, 15});
  }
  EXPECT_EQ(size.get_member_count(), 45);
}

TEST(SubsetSelection, MembershipChangesMoveFewWorkers) {
  const Entries before = create_entries(200, 3000, get_one_of_20_domains);
  const Entries after = create_entries(199, 3015, get_one_of_20_domains);
  std::size_t moved_count = 0;
  for (std::size_t relay_index = 0; relay_index < 50; ++relay_index) {
    const std::set<std::size_t> subset = select_target_subset(relay_index, before);
    moved_count += std::ranges::count_if(select_target_subset(relay_index, after),
                                         [&](std::size_t index) { return !subset.contains(index); });
  }
  EXPECT_LT(moved_count, 50);
}

TEST(SubsetSelection, ContainsASecondDomainHoweverSmall) {
  const Entries entries = create_entries(200, 3000, [](std::size_t index) { return index == 7 ? 1 : 0; });
  for (std::size_t relay_index = 0; relay_index < 10; ++relay_index) {
    const std::set<std::size_t> subset = select_target_subset(relay_index, entries);
    EXPECT_TRUE(subset.contains(7));
    EXPECT_EQ(subset.size(), 42);
  }
}

using SubsetTest = RelayGroupTest;

TEST_F(SubsetTest, SmallPoolIsUsedWhole) {
  start_cluster(3, 30, 2);
  for (const std::set<std::size_t>& subset : observe_subsets()) {
    EXPECT_EQ(subset.size(), 30);
  }
  EXPECT_EQ(relays[0].dispatcher->get_pool_size().slot_count, 30 * 8);
}

TEST_F(SubsetTest, GrowsWithLoadAndShrinksAfterIt) {
  start_cluster(8, 120);
  kill_controllers();
  start_streams(0, 600);
  network.run_for(4s);
  EXPECT_GT(observe_subset(0).size(), 50);
  EXPECT_EQ(observe_subset(1).size(), 30);
  stop_streams();
  network.run_for(160s);
  EXPECT_EQ(observe_subset(0).size(), 30);
}

TEST_F(SubsetTest, PoolSizeDoesNotFallWhileNewMembersConnect) {
  start_cluster(4, 60);
  network.run_for(10s);
  const std::set<std::size_t> subset = observe_subset(0);
  relays[3].node.kill();
  EXPECT_FALSE(
      network.run_until([&] { return relays[0].dispatcher->get_pool_size().worker_count < 60; }, 2s));
  EXPECT_NE(observe_subset(0), subset);
}

TEST_F(SubsetTest, NewWorkerIsNoCapacityBeforeItPassesACanary) {
  start_cluster(1, 6);
  add_worker("domain");
  workers[6].worker->set_fault({.mode = worker::FaultMode::kStall});
  EXPECT_FALSE(
      network.run_until([&] { return relays[0].dispatcher->get_pool_size().worker_count != 6; }, 3s));
}

TEST_F(SubsetTest, IsReplacedWithoutControllersAndRestoredAfterTheFault) {
  start_cluster(8, 120);
  const std::set<std::size_t> subset = observe_subset(0);
  start_streams(0, 20);
  kill_controllers();
  network.run_for(1s);
  for (const std::size_t index : subset) {
    workers[index].worker->set_fault({.mode = worker::FaultMode::kEcho});
  }
  network.run_for(500ms);
  black_count = 0;
  network.run_for(2s);
  EXPECT_EQ(relays[0].get_gauge("healthy_workers"), 30);

  for (const std::size_t index : subset) {
    workers[index].worker->set_fault({});
  }
  network.run_for(13s);
  EXPECT_EQ(observe_subset(0), subset);
  EXPECT_EQ(black_count, 0);
}

TEST_F(SubsetTest, TwoSubsetsThatStallAtOnceAreReplaced) {
  start_cluster(12, 180);
  const auto subsets = observe_subsets();
  kill_controllers();
  for (const std::size_t relay_index : {0, 1}) {
    start_streams(relay_index, 40);
  }
  network.run_for(1s);
  for (const std::size_t relay_index : {0, 1}) {
    for (const std::size_t index : subsets[relay_index]) {
      workers[index].worker->set_fault({.mode = worker::FaultMode::kStall});
    }
  }
  network.run_for(1s);
  black_count = 0;
  // A third of the replacements have stalled too, and each takes three canary timeouts to be replaced in
  // turn.
  network.run_for(4s);
  EXPECT_EQ(black_count, 0);
  for (const TestRelay& relay : relays) {
    EXPECT_EQ(relay.get_gauge("healthy_workers"), 30);
  }
}

TEST_F(SubsetTest, FindsTheLastWorkingWorkersWithinTheConnectionLimit) {
  start_cluster(6, 300);
  for (std::size_t index = 10; index < workers.size(); ++index) {
    workers[index].worker->set_fault({.mode = worker::FaultMode::kEcho});
  }
  EXPECT_FALSE(network.run_until([&] { return relays[0].get_gauge("worker_connections") > 120; }, 4s));
  EXPECT_EQ(relays[0].get_gauge("healthy_workers"), 10);
}

TEST_F(SubsetTest, TriesDroppedWorkersAgain) {
  start_cluster(2, 130);
  for (const TestWorker& worker : workers) {
    worker.worker->set_fault({.mode = worker::FaultMode::kEcho});
  }
  network.run_for(3s);
  std::set<std::size_t> subset = observe_subset(0);
  subset.merge(observe_subset(0));
  ASSERT_EQ(subset.size(), 120);
  for (std::size_t index = 0; index < workers.size(); ++index) {
    if (!subset.contains(index)) {
      workers[index].worker->set_fault({});
    }
  }
  network.run_for(10s);
  EXPECT_EQ(relays[0].get_gauge("healthy_workers"), 10);
}

TEST_F(SubsetTest, ControllersThatRestartWithoutWorkersDoNotShrinkThePool) {
  start_cluster(8, 120);
  const std::set<std::size_t> subset = observe_subset(0);
  kill_controllers();
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    for (const TestWorker& worker : workers) {
      network.partition(*controllers[index].node, *worker.node);
    }
    start_controller(index);
  }
  network.run_for(5s);
  ASSERT_EQ(controllers[0].controller->get_status().worker_count, 0);
  EXPECT_EQ(relays[0].dispatcher->get_pool_size().worker_count, 120);
  network.run_for(15s);
  EXPECT_EQ(relays[0].dispatcher->get_pool_size().worker_count, 120);
  EXPECT_EQ(observe_subset(0), subset);
}

TEST_F(SubsetTest, WorkerThatDiedDuringAnOutageIsForgotten) {
  start_cluster(1, 6);
  kill_controllers();
  workers[0].node->kill();
  network.run_for(100ms);
  EXPECT_EQ(relays[0].dispatcher->get_pool_size().worker_count, 5);
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    start_controller(index);
  }
  network.run_for(12s);
  bool has_connection_attempt = false;
  workers[0].worker.reset();
  workers[0].node->restart();
  const auto listener = workers[0].node->listen(workers[0].hello.address(),
                                                [&](auto /*connection*/) { has_connection_attempt = true; });
  network.run_for(3s);
  EXPECT_FALSE(has_connection_attempt);
}

TEST_F(SubsetTest, DrainedWorkerCostsNoFrameWithOrWithoutControllers) {
  start_cluster(2, 6);
  start_streams(0, 10);
  for (const std::size_t index : {0, 1}) {
    network.run_for(1s);
    workers[index].worker->start_drain([] {});
    network.run_for(1s);
    const std::uint64_t frame_count = count_real_frames(index);
    network.run_for(3s);
    EXPECT_EQ(count_real_frames(index), frame_count);
    kill_controllers();
  }
  EXPECT_EQ(black_count, 0);
  EXPECT_EQ(count_all_quarantines(relays[0]), 0);
}

}  // namespace
}  // namespace privacy_relay::dispatch
