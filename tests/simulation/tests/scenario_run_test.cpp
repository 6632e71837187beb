#include "simulation/scenario_run.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "app/bench/report.h"

namespace privacy_relay::simulation {
namespace {

nlohmann::json simulate_scenario(const bench::Scenario& scenario) {
  spdlog::set_level(spdlog::level::off);
  return bench::create_report(scenario, ScenarioRun(scenario, {}).run_scenario());
}

TEST(ScenarioRunTest, SmokeScenarioPasses) {
  const nlohmann::json report =
      simulate_scenario(bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml"));
  EXPECT_EQ(report.at("passed"), true) << bench::format_summary(report);
  EXPECT_GT(report.at("published_frames"), 0);
}

TEST(ScenarioRunTest, SplitsTheDelayOfLateFramesByLeg) {
  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
  scenario.events.clear();
  scenario.worker.service_median = scenario.worker.service_p99 = 50ms;
  scenario.worker.slot_count *= 8;
  // A frame crosses the network twice between the relay and its worker, and twice as a client's message.
  const nlohmann::json report =
      bench::create_report(scenario, ScenarioRun(scenario, {.network = {.latency = 30ms}}).run_scenario());
  ASSERT_GT(report.at("blank_by_cause").value("late", 0), 1000) << bench::format_summary(report);
  const nlohmann::json& legs = report.at("late_frame_mean_ms");
  EXPECT_NEAR(legs.at("relay_and_worker"), 110, 8);
  EXPECT_NEAR(legs.at("client_network"), 60, 2);
  EXPECT_NEAR(legs.at("generator").get<double>() + legs.at("viewer").get<double>(), 0, 1);
}

TEST(ScenarioRunTest, LosingEveryWorkerExceedsBlankLimit) {
  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/smoke.toml");
  scenario.events = {{.start = scenario.warmup, .count = scenario.worker_count, .targets_all = true}};
  const nlohmann::json report = simulate_scenario(scenario);
  EXPECT_EQ(report.at("passed"), false);
  EXPECT_GT(report.at("blank_ppm"), 900'000);
  EXPECT_EQ(report.at("missing_frames"), 0);
}

}  // namespace
}  // namespace privacy_relay::simulation
