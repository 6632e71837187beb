#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "simulation/scenario_run.h"

namespace privacy_relay::simulation {
namespace {

TEST(Cells, ShareTheStreamsAndWritesOfAScenario) {
  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/scale/six_cells.toml");
  scale_scenario(scenario, 0.002);
  scenario.relay_count = 2;
  scenario.worker_count = 4;
  ScenarioRun run(scenario, {.cell_count = 6});
  const nlohmann::json report = bench::create_report(scenario, run.run_scenario());
  EXPECT_TRUE(report.at("passed")) << bench::format_summary(report);
  // 500 streams in all.
  EXPECT_THAT(run.get_cell_summary(),
              testing::MatchesRegex("(cell [0-5]: [^\n]*, ([6-9]|10)[0-9] streams[^\n]*\n){6}"));
}

}  // namespace
}  // namespace privacy_relay::simulation
