// Live streams whose shards move between two simulated cells, with the clients' checks of P1, P2 and P4.
#include <gtest/gtest.h>

#include "controller/shards/shard_service.h"
#include "simulation/cpu_costs.h"
#include "simulation/fault_schedule.h"
#include "simulation/simulated_creator.h"
#include "simulation/succession_checker.h"

namespace privacy_relay::simulation {
namespace {

constexpr std::uint32_t kCreatorCount = 8;
constexpr double kFramesPerSecond = 20;
constexpr Duration kFaultPhaseDuration = 25s;

bench::Scenario create_scenario(std::uint64_t seed) {
  bench::Scenario scenario{.seed = seed};
  scenario.relay_count = 3;
  scenario.worker_count = 6;
  scenario.failure_domain_count = 3;
  scenario.worker.slot_count = 4;
  scenario.worker.service_median = 10ms;
  scenario.worker.service_p99 = 20ms;
  return scenario;
}

class MovingStreamTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    faces_.add_cell(cells_[1]);
    succession_checker_.observe_cell(cells_[1]);
    cells_[0].connect_cell(cells_[1]);
    cells_[1].connect_cell(cells_[0]);
    network_.set_send_interceptor([this](const auto&, const auto&, Message& message) {
      succession_checker_.observe_message(message);
      return true;
    });
    const bench::StreamGroup group{.frames_per_second = kFramesPerSecond, .mean_frame_bytes = 1024};
    for (std::uint32_t index = 0; index < kCreatorCount; ++index) {
      creators_.emplace_back(context_, faces_, scenario_.seed, index, group);
    }
    ASSERT_TRUE(faces_.register_creators(network_, scenario_, kCreatorCount));
    ASSERT_TRUE(cells_[0].start_data_plane() && cells_[1].start_data_plane());
    for (SimulatedCreator& creator : creators_) {
      creator.set_publishing(true);
      succession_checker_.follow_creator(creator.get_environment().creator);
    }
  }

  void TearDown() override { network_.set_send_interceptor({}); }

  // It moves the first creator that the cell serves, and each further one with the probability `share`.
  void start_move(std::size_t source_index, double share) {
    const SimulatedNode& node =
        cells_.at(source_index).get_node({NodeKind::kController, random_.generate_below(3)});
    const ShardTable* table = node.controller && node.runtime->is_running()
                                  ? node.controller->get_registry().find_shard_table()
                                  : nullptr;
    std::vector<ShardId> shards;
    for (SimulatedCreator& creator : creators_) {
      const ShardId shard = get_shard(creator.get_environment().creator);
      if (table != nullptr && table->is_served(shard) &&
          (shards.empty() || random_.generate_fraction() < share)) {
        shards.push_back(shard);
      }
    }
    if (!shards.empty()) {
      controller::update_shard_table(
          node.controller->get_registry(),
          controller::create_move_start(static_cast<CellId>(1 - source_index), shards,
                                        controller::generate_move_id(*node.runtime)),
          [](const FaceResult&) {});
    }
  }

  std::uint64_t count_moves() {
    const ShardMap& map =
        *cells_[0].get_node({NodeKind::kController, 0}).controller->get_registry().find_shard_map();
    std::uint64_t count = 0;
    for (SimulatedCreator& creator : creators_) {
      count += map.get_owner(creator.get_environment().creator).epoch - kFirstOwnedEpoch;
    }
    return count;
  }

  [[nodiscard]] testing::AssertionResult wait_for_creators(
      const std::function<bool(SimulatedCreator&)>& condition, Duration timeout) {
    for (const TimePoint deadline = network_.now() + timeout; network_.now() < deadline;
         network_.run_for(100ms)) {
      if (std::ranges::all_of(creators_, condition)) {
        return testing::AssertionSuccess();
      }
    }
    return testing::AssertionFailure()
           << std::ranges::find_if_not(creators_, condition)->format_state() << "; "
           << cells_[0].format_state() << "; " << cells_[1].format_state();
  }

  [[nodiscard]] testing::AssertionResult wait_until_visible(Duration timeout) {
    return wait_for_creators(
        [this](SimulatedCreator& creator) {
          return creator.is_live() && !creator.is_impaired_since(network_.now() - 2s);
        },
        timeout);
  }

  void finish_streams() {
    for (SimulatedCreator& creator : creators_) {
      creator.set_publishing(false);
    }
    ASSERT_TRUE(wait_for_creators(&SimulatedCreator::is_idle, 200s));
    std::ranges::for_each(creators_, &SimulatedCreator::check_registration);
    ASSERT_TRUE(wait_for_creators(&SimulatedCreator::is_idle, 30s));
    EXPECT_EQ(violations_.format_violations(), "");
  }

  bench::Random random_ = bench::Random({GetParam()});
  bench::Scenario scenario_ = create_scenario(GetParam());
  SimulatedNetwork network_{GetParam(), {.latency = 500us, .cpu_costs = kDefaultCpuCosts}};
  std::array<SimulatedCluster, 2> cells_ = {
      SimulatedCluster(network_, scenario_, create_cell_config({}, CellId{0}, 2)),
      SimulatedCluster(network_, scenario_, create_cell_config({}, CellId{1}, 2))};
  SimulatedFaceClient faces_{cells_[0]};
  ViolationLog violations_;
  SuccessionChecker succession_checker_{cells_[0], violations_};
  ClientContext context_{network_, cells_[0], random_, violations_, [](TimePoint) {}};
  std::list<SimulatedCreator> creators_;
};

TEST_P(MovingStreamTest, EachMoveBetweenHealthyCellsCostsLessThanHalfASecond) {
  context_.is_steady = true;
  ASSERT_TRUE(wait_until_visible(30s));
  // The second move needs no election, so it meets a leader that has stopped waiting for earlier terms'
  // streams.
  for (const auto& [source_index, share, delay] :
       {std::tuple(0, 0.0, 0s), std::tuple(0, 1.0, 65s), std::tuple(1, 1.0, 0s)}) {
    network_.run_for(delay);
    const FrameCounts earlier_counts = context_.frame_counts;
    const std::uint64_t earlier_move_count = count_moves();
    start_move(source_index, share);
    ASSERT_TRUE(network_.run_until([&] { return count_moves() > earlier_move_count; }, 3s));
    const std::uint64_t move_count = count_moves() - earlier_move_count;
    network_.run_for(1s);
    ASSERT_TRUE(wait_until_visible(3s));
    EXPECT_LT(context_.frame_counts.blank - earlier_counts.blank, move_count * kFramesPerSecond / 2);
  }
  finish_streams();
}

TEST_P(MovingStreamTest, MovesUnderRandomFaultsKeepEveryPromise) {
  SimulatedRuntime& driver = cells_[0].get_driver();
  for (SimulatedCluster& cell : cells_) {
    const std::vector<SimulatedRuntime*> clients = {&creators_.front().get_environment().publisher_host,
                                                    &creators_.back().get_environment().subscriber_host};
    for (const ScheduledFault& fault :
         generate_fault_schedule(random_, cell, {clients.at(&cell - cells_.data())}, kFaultPhaseDuration)) {
      // After the loss of its relays' disks, a cell waits for an administrator.
      if (fault.action != FaultAction::kReuseAddress && fault.action != FaultAction::kReplace) {
        driver.post_task(fault.start, [this, &driver, &cell, fault] {
          apply_fault(fault, true, network_, cell);
          driver.post_task(fault.duration,
                           [this, &cell, fault] { apply_fault(fault, false, network_, cell); });
        });
      }
    }
  }
  {
    const PeriodicTimer move_timer(driver, 700ms, [this] { start_move(random_.generate_below(2), 0.5); });
    const PeriodicTimer write_timer(driver, 50ms, [this] {
      std::next(creators_.begin(), random_.generate_below(kCreatorCount))->write_face();
    });
    network_.run_for(kFaultPhaseDuration + 1s);
  }
  context_.is_steady = true;
  ASSERT_TRUE(wait_until_visible(200s));
  finish_streams();
  EXPECT_GT(count_moves(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovingStreamTest, testing::Range<std::uint64_t>(1, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace privacy_relay::simulation
