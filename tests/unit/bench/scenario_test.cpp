#include "app/bench/scenario.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "app/bench/event_selector.h"
#include "app/bench/load_plan.h"
#include "app/bench/pause_schedule.h"
#include "app/bench/run/run_options.h"

namespace privacy_relay::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Scenario parse_tables(const std::string& tables) {
  return parse_scenario(
      "duration_s = 20\n[cluster]\nrelays = 4\nworkers = 12\nfailure_domains = 3\n" + tables, "test.toml");
}

std::string format_event(const std::string& keys) {
  return "[[events]]\ntarget = 'worker'\naction = 'kill'\n" + keys + "\n";
}

TEST(ScenarioTest, LoadThreadNeedsLessThanHalfACore) {
  constexpr double kCpuSecondsPerFrame = 68e-6;  // From journal/load-threads.md.
  const Scenario scenario = parse_tables("[[streams]]\ncount = 1500\nfps = 30\n");
  EXPECT_LT(1500 * 30 * kCpuSecondsPerFrame / get_load_thread_count(scenario, {}), 0.5);
}

TEST(ScenarioTest, LoadsEveryScenarioFile) {
  std::size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      EXPECT_GT(load_scenario(entry.path()).worker_count, 0) << entry.path();
      ++file_count;
    }
  }
  EXPECT_GE(file_count, 13);
}

TEST(ScenarioTest, ErrorsNameTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"relay = 1", "test.toml:6: unknown key \"cluster.relay\""},
      {"[workers]", "unknown key \"workers\""},
      {"[[streams]]\ncuont = 1", "unknown key \"streams[0].cuont\""},
      {"[[streams]]\nfps = 30", "streams[0].count is required"},
      {"[[streams]]\ncount = 1.5", "streams[0].count must be an integer"},
      {"[[streams]]\ncount = 1\nfps = nan", "streams[0].fps must be a number"},
      {"[[streams]]\ncount = 1\nmean_frame_bytes = 5e6", "streams[0].mean_frame_bytes gives keyframes"},
      {"[expect]\nmax_blank = 1", "unknown key \"expect.max_blank\""},
      {"verifier = 'none'", "must be one of: checker, witness"},
      {format_event("at_s = 1\ncount = 13"), "events[0].count exceeds the 12 nodes"},
      {format_event("at_s = 1\ncount = 1\nselect = 'leader'"), "events[0].select"},
      {format_event("at_s = 1\ncount = 1\nmode = 'echo'"), "events[0].mode requires action fault"},
      {format_event("at_s = 1\ncount = 1\nperiod_s = 1"),
       "events[0].period_s requires action fault or pause"},
      {format_event("at_s = 1\ncount = 1\nduty = 0.1"), "events[0].duty requires period_s"},
      {"[[streams", "test.toml:6"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_tables(test_case.first); },
                ThrowsMessage<std::runtime_error>(HasSubstr(test_case.second)));
  }
}

TEST(ScenarioTest, AcceptsByteOrderMarkAndCrlf) {
  EXPECT_EQ(parse_scenario("\xef\xbb\xbf"
                           "duration_s = 1.5\r\n[cluster]\r\nrelays = 1\r\nworkers = 2\r\n",
                           "test.toml")
                .duration,
            1500ms);
}

TEST(ScenarioTest, MeanFrameSizeIncludesKeyframes) {
  const StreamGroup group{.mean_frame_bytes = 12'500, .keyframe_interval = 60, .keyframe_ratio = 8};
  EXPECT_EQ(group.get_tile_count(false), 44);
  EXPECT_EQ(group.get_tile_count(true), 350);
  EXPECT_NEAR(group.get_bytes_per_second() / 30, 12'500, 128);
}

TEST(LoadPlanTest, ReplacementsAreContiguousAndUseNewCreatorsOfTheSameShard) {
  const LoadPlan plan = create_load_plan(parse_tables("[[streams]]\ncount = 50\nmean_session_s = 2"));
  std::set<std::uint32_t> creators;
  for (std::uint32_t stream_index = 0; stream_index < plan.streams.size(); ++stream_index) {
    Duration previous_stop = 0s;
    for (const PlannedSession& session : plan.streams[stream_index].sessions) {
      EXPECT_EQ(session.start, previous_stop);
      EXPECT_TRUE(creators.insert(session.creator_index).second);
      EXPECT_EQ(plan.shard_keys.at(session.creator_index), stream_index);
      previous_stop = session.stop;
    }
    EXPECT_EQ(previous_stop, 20s);
  }
  EXPECT_NEAR(static_cast<double>(creators.size()), 550, 70);
}

TEST(LoadPlanTest, WritesFollowTheRateAndSkew) {
  const LoadPlan plan = create_load_plan(
      parse_tables("[registry]\ncreators = 4\nwrites_per_s = 500\ndelete_fraction = 0.2\nzipf = 1"));
  ASSERT_EQ(plan.writes.size(), 10'000);
  EXPECT_NEAR(std::ranges::count(plan.writes, 0, &PlannedWrite::creator_index), 4800, 200);
  EXPECT_NEAR(std::ranges::count(plan.writes, true, &PlannedWrite::is_deletion), 2000, 200);
}

TEST(FrameScheduleTest, StalledFramesAreDueAtTheEndOfTheStall) {
  const StreamGroup group{.frames_per_second = 2, .stall_period = 4s, .stall_length = 1s};
  const PlannedSession session{.stop = 5s};
  const FrameSchedule schedule(group, session, 2s);
  std::vector<Duration> due_times;
  for (std::uint64_t sequence = 0; schedule.has_frame(sequence); ++sequence) {
    due_times.push_back(schedule.get_due_time(sequence));
  }
  EXPECT_THAT(due_times, ElementsAre(2s, 2500ms, 4s, 4s, 4s, 4500ms));
}

Scenario parse_periodic_pause(const std::string& target) {
  return parse_tables(
      "[[events]]\naction = 'pause'\nfraction = 1.0\nat_s = 2\nduration_s = 1.1\n"
      "period_s = 0.5\nduty = 0.25\ntarget = '" +
      target + "'");
}

TEST(PauseScheduleTest, ControllersPauseTogetherUntilTheEventEnds) {
  for (std::uint32_t node_index = 0; node_index < kControllerCount; ++node_index) {
    EXPECT_THAT(
        list_periodic_pauses(parse_periodic_pause("controller"), 0, node_index),
        ElementsAre(PauseInterval{2s, 2125ms}, PauseInterval{2500ms, 2625ms}, PauseInterval{3s, 3100ms}));
  }
}

TEST(PauseScheduleTest, EachWorkerHasItsOwnPhase) {
  const Scenario scenario = parse_periodic_pause("worker");
  std::set<Duration> phases;
  for (std::uint32_t node_index = 0; node_index < scenario.worker_count; ++node_index) {
    const std::vector<PauseInterval> pauses = list_periodic_pauses(scenario, 0, node_index);
    ASSERT_GE(pauses.size(), 2);
    EXPECT_GE(pauses[0].start, 2s);
    EXPECT_EQ(pauses[1].end - pauses[0].end, 500ms);
    EXPECT_EQ(pauses[1].end - pauses[1].start, 125ms);
    phases.insert(pauses[1].start);
  }
  EXPECT_EQ(phases.size(), scenario.worker_count);
}

TEST(EventSelectorTest, OverlappingEventsSelectDisjointTargets) {
  const Scenario scenario = parse_tables(
      format_event("at_s = 1\nduration_s = 2\ncount = 2\nselect = 'busiest'") +
      format_event("at_s = 2\ncount = 2\nselect = 'busiest'") + format_event("at_s = 2\nfraction = 1.0") +
      format_event("at_s = 3\ncount = 2\nselect = 'busiest'") + format_event("at_s = 4\ncount = 9"));
  const std::vector<double> scores = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  EventSelector selector(scenario);
  EXPECT_THAT(selector.select_targets(0, scores), ElementsAre(11, 10));
  EXPECT_THAT(selector.select_targets(1, scores), ElementsAre(9, 8));
  EXPECT_EQ(selector.select_targets(2, {}).size(), 12);
  EXPECT_THAT(selector.select_targets(3, scores), ElementsAre(11, 10));
  EXPECT_THAT([&] { selector.select_targets(4, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("leave 8")));
}

TEST(EventSelectorTest, SameRelaySelectsTheBusiestRelaysWorkersAndThenThoseOfTheNext) {
  const Scenario scenario = parse_tables(format_event("at_s = 1\ncount = 4\nselect = 'same_relay'"));
  const std::vector<double> scores = score_workers_by_relay(
      {5, 9, 7}, {{{0, 900}}, {{1, 10}, {2, 30}, {5, 0}}, {{2, 1}, {3, 200}, {4, 500}}},
      scenario.worker_count);
  EXPECT_THAT(EventSelector(scenario).select_targets(0, scores), ElementsAre(2, 1, 4, 3));
}

TEST(EventSelectorTest, SameDomainSelectsOneDomainWithEnoughFreeNodes) {
  Scenario scenario = parse_tables(format_event("at_s = 1\ncount = 2") +
                                   format_event("at_s = 2\ncount = 4\nselect = 'same_domain'"));
  for (scenario.seed = 0; scenario.seed < 20; ++scenario.seed) {
    EventSelector selector(scenario);
    selector.select_targets(0, {});
    std::set<std::uint32_t> domains;
    for (const std::uint32_t node_index : selector.select_targets(1, {})) {
      domains.insert(scenario.get_failure_domain(node_index));
    }
    EXPECT_EQ(domains.size(), 1);
  }
}

}  // namespace
}  // namespace privacy_relay::bench
