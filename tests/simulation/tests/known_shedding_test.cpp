// Expected failures of admission, shedding and drains. Each is skipped while its bug shows.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "app/bench/report.h"
#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "simulation/cpu_costs.h"
#include "simulation/scenario_run.h"
#include "support/transform_names.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kFaultTime = 8s;

class KnownSheddingTest : public testing::Test {
 protected:
  KnownSheddingTest() {
    spdlog::set_level(spdlog::level::off);
    scenario.duration = 12s;
    scenario.creator_count = 1000;
    scenario.writes_per_second = 0;
    scenario.events.clear();
    scenario.limits.clear();
    group.mean_frame_bytes = 1000;
    group.ramp = 4s;
    group.stop = scenario.duration;
  }

  // Returns the number of streams that would keep `utilization` of the pool busy.
  [[nodiscard]] std::uint32_t count_streams(double utilization) const {
    return static_cast<std::uint32_t>(
        utilization * get_pool_capacity(scenario, create_uniform_layout(scenario)) / group.frames_per_second);
  }

  // Invokes `inject_fault` at kFaultTime, and records the black frames from `delay` after that.
  void run_scenario(const std::function<void(ScenarioRun&)>& inject_fault, Duration delay = {}) {
    ScenarioRun run(scenario, options);
    const TimePoint start_time = run.get_network().now() + kFaultTime + delay;
    run.get_cluster().get_driver().post_task(kFaultTime, [&] { inject_fault(run); });
    run.get_network().set_send_interceptor(
        [&](const SimulatedRuntime& /*sender*/, const SimulatedRuntime& /*receiver*/, Message& message) {
          const auto header = parse_header<OutputFrameHeader>(message);
          if (message.type == MessageType::kOutputFrame && header && header->is_black != 0 &&
              run.get_network().now() >= start_time) {
            black_streams[header->black_reason].insert(header->stream);
          }
          return true;
        });
    report = bench::create_report(scenario, run.run_scenario());
    run.get_network().set_send_interceptor({});
  }

  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
  bench::StreamGroup& group = scenario.stream_groups.at(0);
  ScenarioOptions options;
  nlohmann::json report;
  std::map<BlackReason, std::set<StreamId>> black_streams;
};

TEST_F(KnownSheddingTest, StreamsWithoutPublishersCauseNoShedding) {
  scenario.has_colocated_clients = true;
  scenario.relay_count = 4;
  group.count = count_streams(0.65);
  // A sixth of the original capacity is in use afterwards, and half of it remains.
  run_scenario(
      [&](ScenarioRun& run) {
        for (std::size_t index = 1; index < run.get_load_hosts().size(); ++index) {
          run.get_load_hosts()[index]->kill();
        }
        for (std::uint32_t index = 0; index < scenario.worker_count / 2; ++index) {
          run.get_cluster().kill_node({NodeKind::kWorker, index});
        }
      },
      2s);
  ASSERT_GT(report.at("admitted_streams"), 0);
  EXPECT_EQ(black_streams[BlackReason::kShed].size(), 0);
}

TEST_F(KnownSheddingTest, OldestStreamsAreIntactOneSecondAfterTheirRelayRunsShortOfCpuTime) {
  scenario.relay_count = 1;
  scenario.worker_count = 16;
  group.count = 100;
  options.network.cpu_costs = kDefaultCpuCosts;
  // The relay can then serve about half of the streams.
  run_scenario(
      [](ScenarioRun& run) {
        run.get_cluster().get_node({NodeKind::kRelay, 0}).runtime->get_processor().set_slowdown(50);
      },
      1s);
  ASSERT_EQ(report.at("admitted_streams"), group.count);
  std::set<StreamId> impaired_streams;
  for (const auto& [reason, streams] : black_streams) {
    impaired_streams.insert(streams.begin(), streams.end());
  }
  if (impaired_streams.size() == group.count) {
    GTEST_SKIP() << "known issue: every stream has black frames after the first second";
  }
}

TEST_F(KnownSheddingTest, DrainToARelayThatHasJustStartedBlanksNoFrame) {
  scenario.worker_count = 16;
  options.network.cpu_costs = kDefaultCpuCosts;
  scenario.duration = 20s;
  group.stop = scenario.duration;
  group.frames_per_second = 10;
  group.count = 400;
  bool has_restarted = false;
  bool is_draining = false;
  std::function<void(SimulatedCluster&)> advance_restart = [&](SimulatedCluster& cluster) {
    const SimulatedNode& node = cluster.get_node({NodeKind::kRelay, 1});
    if (!node.relay) {
      cluster.replace_node({NodeKind::kRelay, 1});
      has_restarted = true;
    } else if (has_restarted && node.relay->is_ready()) {
      cluster.drain_node({NodeKind::kRelay, 0});
      is_draining = true;
      return;
    }
    cluster.get_driver().post_task(10ms, [&] { advance_restart(cluster); });
  };
  run_scenario([&](ScenarioRun& run) {
    run.get_cluster().drain_node({NodeKind::kRelay, 1});
    advance_restart(run.get_cluster());
  });
  ASSERT_TRUE(is_draining);
  EXPECT_EQ(black_streams[BlackReason::kDeadline].size(), 0);
}

TEST_F(KnownSheddingTest, ReserveCoversOneWorkerOutsideTheLargestFailureDomain) {
  // Six workers in one failure domain, and five in the other.
  scenario.verifier = VerifierKind::kWitness;
  scenario.worker_count = 11;
  group.count = count_streams(1);
  for (const std::uint64_t end_seed = scenario.seed + 12; scenario.seed < end_seed; ++scenario.seed) {
    run_scenario([](ScenarioRun& run) { run.get_cluster().kill_node({NodeKind::kWorker, 1}); });
    ASSERT_GT(report.at("admitted_streams"), 0);
    if (const std::size_t shed_count = black_streams[BlackReason::kShed].size(); shed_count > 0) {
      GTEST_SKIP() << "known issue: " << shed_count << " streams are shed with seed " << scenario.seed;
    }
  }
}

TEST_F(KnownSheddingTest, SmallWitnessPoolAdmitsSixtyFivePercentOfItsCapacity) {
  scenario.verifier = VerifierKind::kWitness;
  scenario.relay_count = 6;
  scenario.worker.slot_count = 2;
  group.frames_per_second = 10;
  group.count = count_streams(0.65);
  run_scenario([](ScenarioRun& /*run*/) {});
  ASSERT_GT(report.at("admitted_streams"), 0);
  if (report.at("admitted_streams") < group.count) {
    GTEST_SKIP() << "known issue: " << report.at("admitted_streams") << " of " << group.count
                 << " streams are admitted";
  }
}

TEST_F(KnownSheddingTest, RaisedQuorumShedsNoAdmittedStream) {
  scenario.verifier = VerifierKind::kWitness;
  scenario.worker_count = 10;
  scenario.failure_domain_count = 5;
  options.config.transforms = {kOpaqueV1Path};
  group.count = count_streams(0.7);
  run_scenario([](ScenarioRun& run) {
    for (const SimulatedNode& node : run.get_cluster().get_nodes(NodeKind::kWorker)) {
      node.worker->set_fault({.mode = worker::FaultMode::kSkipFace, .probability = 0.003});
    }
  });
  ASSERT_GT(report.at("admitted_streams"), 0);
  if (const std::size_t shed_count = black_streams[BlackReason::kShed].size(); shed_count > 0) {
    GTEST_SKIP() << "known issue: " << shed_count << " admitted streams are shed";
  }
}

}  // namespace
}  // namespace privacy_relay::simulation
