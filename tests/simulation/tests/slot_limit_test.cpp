#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "simulation/scenario_run.h"

namespace privacy_relay::simulation {
namespace {

// Offers as many streams as the whole pool could serve, after its workers have set each of `core_limits`.
nlohmann::json run_with_core_limits(const std::vector<double>& core_limits) {
  spdlog::set_level(spdlog::level::off);
  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
  scenario.duration = 12s;
  scenario.worker.slot_count = 4;
  scenario.creator_count = 1000;
  scenario.events.clear();
  scenario.limits.clear();
  bench::StreamGroup& group = scenario.stream_groups.at(0);
  group.count = static_cast<std::uint32_t>(get_pool_capacity(scenario, create_uniform_layout(scenario)) /
                                           group.frames_per_second);
  group.mean_frame_bytes = 1000;
  group.start = 4s;
  group.ramp = 4s;
  group.stop = scenario.duration;
  ScenarioRun run(scenario, {});
  for (std::size_t index = 0; index < core_limits.size(); ++index) {
    run.get_cluster().get_driver().post_task(1s * (index + 1), [&run, limit = core_limits[index]] {
      for (const SimulatedNode& node : run.get_cluster().get_nodes(NodeKind::kWorker)) {
        node.worker->limit_cores(limit);
      }
    });
  }
  return bench::create_report(scenario, run.run_scenario());
}

TEST(SlotLimit, AdmissionFollowsAChangeOfTheWorkersSlots) {
  const double full_count = run_with_core_limits({}).at("admitted_streams");
  const nlohmann::json limited = run_with_core_limits({2});
  EXPECT_NEAR(limited.at("admitted_streams").get<double>() / full_count, 0.45, 0.1);
  EXPECT_EQ(limited.at("blank_ppm"), 0);
  EXPECT_NEAR(run_with_core_limits({2, 100}).at("admitted_streams").get<double>() / full_count, 1, 0.1);
}

TEST(SlotLimit, QuotaBelowOneCoreLowersAdmission) {
  const double whole_core_count = run_with_core_limits({1}).at("admitted_streams");
  const nlohmann::json limited = run_with_core_limits({0.6});
  EXPECT_NEAR(limited.at("admitted_streams").get<double>() / whole_core_count, 0.5, 0.15);
  EXPECT_EQ(limited.at("blank_ppm"), 0) << bench::format_summary(limited);
}

}  // namespace
}  // namespace privacy_relay::simulation
