#include "app/bench/report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "app/bench/egress_recorder.h"
#include "app/bench/quarantine_counter.h"

namespace privacy_relay::bench {
namespace {

using testing::ElementsAre;

Scenario parse_limits(const std::string& limits) {
  return parse_scenario(
      "duration_s = 3\nwarmup_s = 1\n[cluster]\nrelays = 1\nworkers = 1\n[expect]\n" + limits, "test.toml");
}

// 30 frames at 10 frames/s. Of the 20 after the warm-up, one is late, one black and one missing, in a row.
PartialReport record_stream() {
  const StreamGroup group{.frames_per_second = 10};
  const PlannedSession session{.stop = 3s};
  const FrameSchedule schedule(group, session, 0s);
  LoadStatistics statistics{.admitted_streams = 1};
  EgressRecorder recorder(schedule, 10, 1s, statistics);
  for (std::uint64_t sequence = 0; sequence < 30; ++sequence) {
    const bool is_black = sequence < 5 || sequence == 16;
    if (sequence != 17) {
      recorder.record_frame(sequence, is_black ? std::optional(BlackReason::kDeadline) : std::nullopt,
                            schedule.get_due_time(sequence) + (sequence == 15 ? 151ms : 20ms));
    }
  }
  PartialReport report;
  report.add_load_statistics(statistics);
  return report;
}

TEST(ReportTest, CountsLateBlackAndMissingFramesAfterTheWarmup) {
  const nlohmann::json report = create_report(parse_limits(""), record_stream());
  EXPECT_EQ(report["published_frames"], 20);
  EXPECT_EQ(report["blank_ppm"], 150'000);
  EXPECT_EQ(report["max_blank_run_ms"], 300);
  EXPECT_EQ(report["blank_by_cause"], (nlohmann::json{{"deadline", 1}, {"late", 1}, {"missing", 1}}));
  EXPECT_NEAR(report["p50_delay_ms"], 20, 0.2);
  EXPECT_NEAR(report["p99_delay_ms"], 151, 1.2);
  EXPECT_EQ(report["passed"], true);
}

TEST(ReportTest, EveryLimitCanFail) {
  PartialReport measurements = record_stream();
  measurements.sums[kWorkerFramesSum] = 30;
  measurements.maxima[kFalseQuarantinesPrefix + std::string("worker-0")] = 1;
  measurements.sums[kQuarantineSamplesSum] = 1;
  measurements.sums["streams/moved/count"] = 3;
  measurements.sums["streams/shed/count"] = 4;
  measurements.sums["refused_streams"] = 2;
  measurements.maxima[kQuarantineMaximum] = 40;
  measurements.maxima[kReadmissionMaximum] = 50;
  const std::vector<std::tuple<std::string, double, double>> passing_and_failing_values = {
      {"max_blank_ppm", 150'000, 149'999}, {"max_blank_run_ms", 300, 299},
      {"max_p99_delay_ms", 153, 150},      {"max_dispatches_per_frame", 1.5, 1.49},
      {"max_quarantine_ms", 40, 39},       {"max_readmission_ms", 50, 49},
      {"max_false_quarantines", 1, 0},     {"min_admitted_streams", 1, 2},
      {"min_refused_streams", 2, 3},       {"max_refused_streams", 2, 1},
      {"min_acknowledged_writes", 0, 1},   {"max_moved_streams", 3, 2},
      {"max_shed_streams", 4, 3}};
  for (const auto& [key, passing_value, failing_value] : passing_and_failing_values) {
    EXPECT_EQ(create_report(parse_limits(key + "=" + std::to_string(passing_value)), measurements)["passed"],
              true)
        << key;
    EXPECT_EQ(create_report(parse_limits(key + "=" + std::to_string(failing_value)), measurements)["passed"],
              false)
        << key;
  }
}

TEST(ReportTest, EveryViolationFailsTheRun) {
  for (const auto field :
       {&Violations::wrong_frames, &Violations::duplicate_frames, &Violations::reordered_frames,
        &Violations::missing_frames, &Violations::stale_reference_frames, &Violations::lost_writes,
        &Violations::unreadable_creators, &Violations::overdue_frames}) {
    LoadStatistics statistics;
    statistics.violations.*field = 1;
    PartialReport measurements;
    measurements.add_load_statistics(statistics);
    EXPECT_THAT(format_summary(create_report(parse_limits(""), measurements)),
                testing::EndsWith("is 1, expected 0\nFAILED\n"));
  }
}

TEST(ReportTest, MergesSerializedReports) {
  PartialReport other = record_stream();
  other.failures.emplace_back("relay-0 exited");
  PartialReport merged = record_stream();
  merged.merge_report(nlohmann::json(other).get<PartialReport>());
  const nlohmann::json report = create_report(parse_limits(""), merged);
  EXPECT_EQ(report["published_frames"], 40);
  EXPECT_EQ(report["blank_ppm"], 150'000);
  EXPECT_EQ(report["max_blank_run_ms"], 300);
  EXPECT_EQ(report["timeline"]["blank_frames"]["deadline"][0], 2);
  EXPECT_THAT(report["failures"].get<std::vector<std::string>>(), ElementsAre("relay-0 exited"));
}

TEST(ReportTest, CountsAQuarantineOnceUnlessAnEventTouchedTheWorker) {
  PartialReport measurements;
  QuarantineCounter counter(measurements);
  counter.record_sample("relay-0", "worker-0", 1, /*is_measured=*/false);
  counter.record_sample("relay-0", "worker-0", 3, /*is_measured=*/true);
  counter.record_sample("relay-1", "worker-0", 1, /*is_measured=*/true);
  counter.record_sample("relay-1", "worker-1", 1, /*is_measured=*/true);
  counter.exclude_worker("worker-1");
  counter.record_sample("relay-1", "worker-1", 5, /*is_measured=*/true);
  EXPECT_EQ(create_report(parse_limits(""), measurements)["false_quarantines"], 3);
  EXPECT_EQ(create_report(parse_limits("max_false_quarantines = 0"), {})["passed"], false);
}

TEST(HistogramTest, QuantileIsAnUpperBoundWithinOnePercent) {
  for (Duration duration = 200us; duration < 100s; duration += duration / 7) {
    Histogram histogram;
    histogram.record_duration(duration);
    EXPECT_GE(histogram.get_quantile_ms(0.5), to_seconds(duration) * 1000);
    EXPECT_LE(histogram.get_quantile_ms(0.5), to_seconds(duration) * 1010);
  }
}

}  // namespace
}  // namespace privacy_relay::bench
