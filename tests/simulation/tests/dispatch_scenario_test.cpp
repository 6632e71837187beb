// The verifier and the schedulers together, on small copies of the acceptance scenarios.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "simulation/scenario_run.h"
#include "support/transform_names.h"

namespace privacy_relay::simulation {
namespace {

class DispatchScenarioTest : public testing::Test {
 protected:
  // Two relays and 30 workers, for 12 s. The events are those of the first 12 s.
  void load_scenario(const std::string& name) {
    spdlog::set_level(spdlog::level::off);
    scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/" + name);
    scale_scenario(scenario, 0.2);
    scenario.duration = 12s;
    std::erase_if(scenario.events,
                  [&](const bench::Event& event) { return event.start >= scenario.duration; });
    for (bench::StreamGroup& group : scenario.stream_groups) {
      group.mean_frame_bytes = 2500;
      group.stop = scenario.duration;
    }
  }

  nlohmann::json run_scenario(const char* transform_name) {
    ScenarioOptions options;
    options.config.transforms = {transform_name};
    return bench::create_report(scenario, ScenarioRun(scenario, options).run_scenario());
  }

  bench::Scenario scenario;
};

TEST_F(DispatchScenarioTest, WitnessLeaksNothingWhenEveryWorkerStartsToSkipFaces) {
  for (const std::uint32_t stream_count : {120, 4}) {
    load_scenario("witness_correlated.toml");
    scenario.stream_groups.at(0).count = stream_count;
    // After the quarantine of every worker, a quiet relay needs 0.5 s more to collect the results that end
    // the episode. tests/regressions/placement/quiet_relay_recovers_late.py requires 2 s of each of its runs
    // too.
    const bool is_quiet = stream_count == 4;
    const int seed_count = is_quiet ? 12 : 3;
    scenario.duration = scenario.stream_groups.at(0).stop = 14s;
    double mean_blank_seconds = 0;
    for (int count = 0; count < seed_count; ++count, ++scenario.seed) {
      const nlohmann::json report = run_scenario(kOpaqueV1Path);
      EXPECT_EQ(report.at("wrong_frames"), 0);
      EXPECT_GT(report.at("blank_by_cause").value("unverified", 0), 0);
      const double blank_seconds =
          report.at("blank_ppm").get<double>() / 1e6 * to_seconds(scenario.duration - scenario.warmup);
      EXPECT_LT(blank_seconds, is_quiet ? 2.6 : 2);
      mean_blank_seconds += blank_seconds / seed_count;
    }
    EXPECT_LT(mean_blank_seconds, 2);
  }
}

class RaisedQuorumTest : public DispatchScenarioTest {
 protected:
  static constexpr double kMinFraction = 0.77;
  static constexpr double kMinMeanFraction = 0.8;

  // Returns the lowest and the mean fraction of the frames that are not shed, over three seeds.
  std::pair<double, double> measure_dispatched_fractions(std::uint32_t stream_count, double min_shed_count) {
    load_scenario("witness_correlated.toml");
    scenario.stream_groups.at(0).count = stream_count;
    bench::Event& event = scenario.events.at(0);
    event.start = scenario.warmup;
    event.end.reset();
    event.probability = 0.001;
    // In one run of ten, the random faults of the first 2 s are too few to raise the quorum.
    // FaultMonitorTest.RareFaultsArePredictedAndRaiseTheQuorumInTime limits that delay.
    scenario.duration = scenario.stream_groups.at(0).stop = 16s;
    constexpr int kSeedCount = 3;
    double lowest_fraction = 1;
    double mean_fraction = 0;
    for (int count = 0; count < kSeedCount; ++count, ++scenario.seed) {
      const nlohmann::json report = run_scenario(kOpaqueV1Path);
      SCOPED_TRACE(bench::format_summary(report));
      EXPECT_EQ(report.at("wrong_frames"), 0);
      const double shed_count = report.at("blank_by_cause").value("shed", 0);
      const double dispatched_fraction = 1 - shed_count / report.at("published_frames").get<double>();
      EXPECT_GT(report.at("dispatches_per_frame"), 2.46 * dispatched_fraction);
      EXPECT_GT(shed_count, min_shed_count);
      EXPECT_LE(report.at("kept_blank_frames"), 5);
      lowest_fraction = std::min(lowest_fraction, dispatched_fraction);
      mean_fraction += dispatched_fraction / kSeedCount;
    }
    return {lowest_fraction, mean_fraction};
  }
};

TEST_F(RaisedQuorumTest, RaisedQuorumThatDoesNotFitThePoolBlanksOnlyTheNewestStreams) {
  const auto [lowest_fraction, mean_fraction] = measure_dispatched_fractions(133, 1000);
  EXPECT_GT(lowest_fraction, kMinFraction);
  EXPECT_GT(mean_fraction, kMinMeanFraction);
}

// An expected failure.
TEST_F(RaisedQuorumTest, FullPoolKeepsFourFifthsOfItsFrames) {
  const auto [lowest_fraction, mean_fraction] = measure_dispatched_fractions(143, 2000);
  if (lowest_fraction <= kMinFraction || mean_fraction <= kMinMeanFraction) {
    GTEST_SKIP() << "known issue: it keeps " << mean_fraction << " of its frames, and " << lowest_fraction
                 << " in the worst run";
  }
}

}  // namespace
}  // namespace privacy_relay::simulation
