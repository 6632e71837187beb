// P5 with the production dispatcher and workers, on pools for which one fixed utilization limit is wrong.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "app/bench/metric_samples.h"
#include "app/bench/report.h"
#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "simulation/scenario_run.h"
#include "support/transform_names.h"

namespace privacy_relay::simulation {
namespace {

// Loads scenarios/extra/`name`.toml with small frames, which are faster to simulate.
bench::Scenario load_extra_scenario(const std::string& name) {
  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/extra/" + name + ".toml");
  for (bench::StreamGroup& group : scenario.stream_groups) {
    group.mean_frame_bytes = 600;
  }
  return scenario;
}

nlohmann::json expect_scenario_passes(const bench::Scenario& scenario, const NetworkOptions& network = {}) {
  spdlog::set_level(spdlog::level::off);
  nlohmann::json report =
      bench::create_report(scenario, ScenarioRun(scenario, {.network = network}).run_scenario());
  EXPECT_EQ(report.at("passed"), true) << bench::format_summary(report);
  return report;
}

TEST(AdmissionScenario, FewSlowSlots) {
  expect_scenario_passes(load_extra_scenario("few_slots_surge"));
}

TEST(AdmissionScenario, SlowFaceLoads) {
  expect_scenario_passes(load_extra_scenario("slow_face_loads_surge"));
}

TEST(AdmissionScenario, SurgeWhoseFramesArriveInBatchesLeavesTheReserve) {
  expect_scenario_passes(load_extra_scenario("batched_surge"));
}

TEST(AdmissionScenario, DistantWorkers) {
  bench::Scenario scenario = load_extra_scenario("slow_face_loads_surge");
  scenario.worker.reference_load = 20ms;
  scenario.limits = {};
  const nlohmann::json report = expect_scenario_passes(scenario, {.latency = 12ms, .latency_jitter = 6ms});
  EXPECT_LT(report.at("blank_ppm"), 100) << bench::format_summary(report);
  EXPECT_GT(report.at("admitted_streams"), 180);
}

TEST(AdmissionScenario, KeptStreamsStayIntactAndShedOnesRecover) {
  bench::Scenario scenario = load_extra_scenario("capacity_loss_small");
  scale_scenario(scenario, 0.4);
  EXPECT_GT(expect_scenario_passes(scenario).at("shed_recovery_ms"), 0);
}

TEST(AdmissionScenario, RelaysShedTheirNewestStreamsWithoutControllers) {
  bench::Scenario scenario = load_extra_scenario("capacity_loss_without_controllers");
  scale_scenario(scenario, 0.2);
  const nlohmann::json report = expect_scenario_passes(scenario);
  EXPECT_GT(report.at("streams").at("kept").at("count"), 100);
  EXPECT_LT(report.at("kept_blank_frames"), 15 * report.at("streams").at("kept").at("count").get<int>());
}

TEST(AdmissionScenario, HiddenSlowdownCostsKeptStreamsUnderHalfASecond) {
  bench::Scenario scenario = load_extra_scenario("hidden_slowdown");
  scale_scenario(scenario, 0.4);
  const nlohmann::json report = expect_scenario_passes(scenario);
  EXPECT_LT(report.at("kept_blank_frames"), 15 * report.at("streams").at("kept").at("count").get<int>());
}

TEST(AdmissionScenario, RaisedQuorumRefusesNewStreams) {
  spdlog::set_level(spdlog::level::off);
  const bench::Scenario scenario =
      bench::load_scenario(SOURCE_DIRECTORY "/tests/simulation/tests/raised_quorum.toml");
  ScenarioOptions options;
  options.config.transforms = {kOpaqueV1Path};
  const nlohmann::json report = bench::create_report(scenario, ScenarioRun(scenario, options).run_scenario());
  EXPECT_EQ(report.at("admitted_streams"), scenario.stream_groups.at(0).count)
      << bench::format_summary(report);
}

TEST(AdmissionScenario, GaugeCountsTheStreamsThatAreShedForARaisedQuorum) {
  spdlog::set_level(spdlog::level::off);
  bench::Scenario scenario =
      bench::load_scenario(SOURCE_DIRECTORY "/tests/simulation/tests/raised_quorum.toml");
  scenario.stream_groups.at(0).count = 100;
  ScenarioOptions options;
  options.config.transforms = {kOpaqueV1Path};
  ScenarioRun run(scenario, options);
  // Each sample compares the gauge with the streams that had a shed frame since the previous one.
  std::set<StreamId> shed_streams;
  run.get_network().set_send_interceptor(
      [&](const SimulatedRuntime& /*sender*/, const SimulatedRuntime& /*receiver*/, Message& message) {
        const auto header = parse_header<OutputFrameHeader>(message);
        if (message.type == MessageType::kOutputFrame && header && header->is_black != 0 &&
            header->black_reason == BlackReason::kShed) {
          shed_streams.insert(header->stream);
        }
        return true;
      });
  double observed_sum = 0;
  double gauge_sum = 0;
  const PeriodicTimer sample_timer(run.get_network().add_node("monitor", Role::kClient), 100ms, [&] {
    observed_sum += static_cast<double>(std::exchange(shed_streams, {}).size());
    for (const bench::MetricSample& sample : bench::parse_metric_samples(run.get_metrics().serialize())) {
      gauge_sum += sample.name == "shed_streams" ? sample.value : 0;
    }
  });
  std::ignore = run.run_scenario();
  run.get_network().set_send_interceptor({});
  EXPECT_GT(observed_sum, 100);
  EXPECT_NEAR(gauge_sum, observed_sum, 0.2 * observed_sum);
}

}  // namespace
}  // namespace privacy_relay::simulation
