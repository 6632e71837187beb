// Stalls and shortages, with the production relays, workers and controllers.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "app/bench/report.h"
#include "protocol/client_messages.h"
#include "protocol/codec.h"
#include "simulation/scenario_run.h"

namespace privacy_relay::simulation {
namespace {

using bench::EventAction;

constexpr Duration kFaultTime = 7s;
// Streams have different phases, so each change of the cutoff can separate their counts by one frame.
constexpr int kMaxOrderError = 10;

// 15 workers serve about 290 streams.
class OverloadScenario : public testing::Test {
 protected:
  OverloadScenario() { spdlog::set_level(spdlog::level::off); }

  void load_scenario(const std::string& name, double scale) {
    scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/" + name + ".toml");
    scale_scenario(scenario, scale);
    scenario.stream_groups.at(0).mean_frame_bytes = 600;
  }

  void add_event(NodeKind target, EventAction action, std::uint32_t count, Duration start,
                 Duration duration) {
    bench::Event& event = scenario.events.emplace_back();
    event.target = target;
    event.action = action;
    event.count = count;
    event.start = start;
    event.end = start + duration;
  }

  // Records the streams' frames in the window, whose times count from the start of the load.
  void run_scenario(Duration window_start = {}, Duration window_end = {}) {
    ScenarioRun run(scenario, options);
    std::optional<TimePoint> start_time;
    run.get_network().set_send_interceptor(
        [&](const SimulatedRuntime& /*sender*/, const SimulatedRuntime& /*receiver*/, Message& message) {
          const auto header = parse_header<OutputFrameHeader>(message);
          if (message.type == MessageType::kOutputFrame && header) {
            const TimePoint now = run.get_network().now();
            const Duration time = now - start_time.emplace(start_time.value_or(now));
            if (time >= window_start && time < window_end) {
              (header->is_black != 0 ? black_streams : visible_streams).insert(header->stream);
              const bool is_shed = header->is_black != 0 && header->black_reason == BlackReason::kShed;
              shed_frame_counts[header->stream] += is_shed ? 1 : 0;
            }
          }
          return true;
        });
    report = bench::create_report(scenario, run.run_scenario());
    run.get_network().set_send_interceptor({});
    EXPECT_EQ(report.at("passed"), true) << bench::format_summary(report);
  }

  // The streams that were visible although an older one was black, in the same window.
  [[nodiscard]] std::ptrdiff_t count_inversions() const {
    return std::distance(visible_streams.upper_bound(*black_streams.begin()), visible_streams.end());
  }

  // The most by which a stream has more shed frames in the window than a newer one.
  [[nodiscard]] int measure_order_error() const {
    int max_count = 0;
    int error = 0;
    for (const auto& [id, count] : shed_frame_counts) {
      max_count = std::max(max_count, count);
      error = std::max(error, max_count - count);
    }
    return error;
  }

  void slow_workers(Duration delay) {
    add_event(NodeKind::kWorker, EventAction::kFault, scenario.worker_count, kFaultTime, 10s);
    scenario.events.back().mode = "slow";
    scenario.events.back().delay = delay;
  }

  bench::Scenario scenario = bench::parse_scenario(R"(
      duration_s = 18
      warmup_s = 5
      cluster = {relays = 5, workers = 15, failure_domains = 3}
      worker = {slots = 8, service_median_ms = 13, service_p99_ms = 26, reference_load_ms = 20}
      registry = {creators = 1000}
      streams = [{count = 200, ramp_s = 4, mean_frame_bytes = 600}])",
                                                   "overload");
  ScenarioOptions options;
  nlohmann::json report;
  std::set<StreamId> black_streams;
  std::set<StreamId> visible_streams;
  std::map<StreamId, int> shed_frame_counts;
};

TEST_F(OverloadScenario, SharedWorkerStallsShedNothing) {
  load_scenario("shared_worker_stalls", 0.2);
  run_scenario();
}

TEST_F(OverloadScenario, FullPoolSurvivesTheLossOfATenth) {
  load_scenario("full_pool", 0.3);
  scenario.events.back().count = 1;  // With the other three, a tenth of the workers.
  scenario.duration = scenario.stream_groups.at(0).stop = 26s;
  run_scenario();
}

TEST_F(OverloadScenario, ReserveOfAThirdCoversTheLossOfAZone) {
  options.config.admission.reserve = 1.0 / 3;
  scenario.stream_groups.at(0).count = 290;
  add_event(NodeKind::kWorker, EventAction::kKill, 5, kFaultTime + 2s, 8s);
  run_scenario();
  EXPECT_NEAR(report.at("admitted_streams"), 0.62 * 290, 8);
  EXPECT_EQ(report.at("shed_streams"), 0);
}

TEST_F(OverloadScenario, LongStallOfAllWorkersCostsNothingAfterItsEnd) {
  add_event(NodeKind::kWorker, EventAction::kPause, 15, kFaultTime, 500ms);
  run_scenario(kFaultTime + 800ms, scenario.duration);
  EXPECT_EQ(visible_streams.size(), 200);
  EXPECT_EQ(black_streams.size(), 0);
}

TEST_F(OverloadScenario, WorkersThatReturnFromTheQuarantineOfAStallShedNothing) {
  scenario.worker_count = 30;
  scenario.stream_groups.at(0).count = 480;
  scenario.duration = scenario.stream_groups.at(0).stop = 12s;
  scenario.warmup = kFaultTime + 1s;
  add_event(NodeKind::kWorker, EventAction::kPause, 30, scenario.warmup, 1200ms);
  run_scenario();
  EXPECT_GT(report.at("blank_ppm"), 0);
  // If the affinity sets followed the order of their return, every stream would load a face.
  EXPECT_LT(report.at("reference_loads"), 480 / 2);
  EXPECT_EQ(report.at("shed_streams"), 0);
}

TEST_F(OverloadScenario, ShortageBlanksTheClustersNewestStreamsInProportion) {
  add_event(NodeKind::kWorker, EventAction::kKill, 7, kFaultTime, 10s);
  run_scenario(kFaultTime + 8s, kFaultTime + 9s);
  // 8 workers serve 155 streams.
  ASSERT_NEAR(black_streams.size(), 52, 7);
  EXPECT_LE(count_inversions(), 8);
  EXPECT_LE(measure_order_error(), kMaxOrderError);
  EXPECT_EQ(report.at("kept_blank_frames"), 0);
  EXPECT_EQ(report.at("moved_streams"), 0);
}

TEST_F(OverloadScenario, SlowdownBlanksTheClustersNewestStreamsOnEveryRelay) {
  slow_workers(27ms);
  run_scenario(kFaultTime + 2s, kFaultTime + 10s);
  ASSERT_GT(shed_frame_counts.rbegin()->second, 200);
  EXPECT_LE(measure_order_error(), 2 * kMaxOrderError);
  EXPECT_EQ(report.at("moved_streams"), 0);
}

TEST_F(OverloadScenario, SmallPoolShedsInOrder) {
  scenario.worker.slot_count = 2;
  scenario.stream_groups.at(0).count = 45;
  slow_workers(28ms);
  run_scenario(kFaultTime + 2s, kFaultTime + 10s);
  ASSERT_GT(shed_frame_counts.rbegin()->second, 200);
  EXPECT_LE(measure_order_error(), 2 * kMaxOrderError);
  EXPECT_EQ(report.at("moved_streams"), 0);
}

TEST_F(OverloadScenario, StallsOfEveryCoreShedNothingWhileTheLoadFits) {
  options.core_stalls = {.share = 0.2, .min_ms = 10, .max_ms = 100, .core_count = 8};
  run_scenario();
  EXPECT_GT(report.at("blank_ppm"), 0);
  EXPECT_EQ(report.at("shed_streams"), 0);
}

TEST_F(OverloadScenario, ShortageWithoutControllersBlanksNearlyTheSameStreams) {
  add_event(NodeKind::kController, EventAction::kKill, 3, kFaultTime - 1s, 11s);
  add_event(NodeKind::kWorker, EventAction::kKill, 7, kFaultTime, 10s);
  run_scenario(kFaultTime + 8s, kFaultTime + 9s);
  ASSERT_NEAR(black_streams.size(), 55, 10);
  EXPECT_LE(count_inversions(), 20);
  EXPECT_EQ(report.at("kept_blank_frames"), 0);
}

}  // namespace
}  // namespace privacy_relay::simulation
