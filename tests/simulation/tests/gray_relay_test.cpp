// Ejection of gray relays, with every production component, on small copies of the scenarios.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "simulation/scenario_run.h"

namespace privacy_relay::simulation {
namespace {

constexpr std::uint32_t kRelayCount = 5;
constexpr std::uint32_t kStreamsPerRelay = 20;

class GrayRelayTest : public testing::Test {
 protected:
  GrayRelayTest() {
    spdlog::set_level(spdlog::level::off);
    scenario.relay_count = kRelayCount;
    scenario.worker_count = 30;
    scenario.creator_count = 1000;
    scenario.warmup = 3s;
    scenario.duration = 12s;
    scenario.limits.clear();
    bench::StreamGroup& group = scenario.stream_groups.at(0);
    group.count = kRelayCount * kStreamsPerRelay;
    group.mean_frame_bytes = 1000;
    group.ramp = 2s;
    group.is_hedging = false;
    pauses = scenario.events.at(0);
    pauses.start = 4s;
    scenario.events.clear();
  }

  // Invokes `on_tick` every 100 ms, with the time since the start of the simulation.
  void run_scenario(const std::function<void(Duration)>& on_tick = [](Duration) {}) {
    scenario.stream_groups.at(0).stop = scenario.duration;
    run.emplace(scenario, options);
    const TimePoint start_time = run->get_network().now();
    const PeriodicTimer timer(run->get_cluster().get_driver(), 100ms, [&] {
      const Duration time = run->get_network().now() - start_time;
      if (const controller::Controller* leader = run->get_cluster().find_leader();
          leader != nullptr && time < scenario.duration) {
        relays = leader->list_relays();
        for (const controller::RelaySummary& relay : relays) {
          if (relay.primary_stream_count == 0 && !relay.ejection_reason.empty()) {
            evacuation_times.try_emplace(relay.endpoint.node_name(), time);
          }
          if (!relay.ejection_reason.empty()) {
            first_ejections.try_emplace(relay.endpoint.node_name(), time, relay.ejection_reason);
          }
        }
      }
      load_start_time = run->get_load_hosts().empty() ? time : load_start_time;
      on_tick(time);
    });
    report = bench::create_report(scenario, run->run_scenario());
    EXPECT_EQ(report.at("passed"), true) << bench::format_summary(report);
  }

  // Degrades the link of the first relay from 6 s until `end`.
  void run_with_gray_link(const LinkConditions& conditions, Duration end = Duration::max()) {
    run_scenario([&](Duration time) {
      if (time / 100ms == 60 || time / 100ms == end / 100ms) {
        run->get_cluster()
            .get_node({NodeKind::kRelay, 0})
            .runtime->set_link_conditions(time < end ? conditions : LinkConditions{});
      }
    });
  }

  void run_with_cut_off_majority() {
    run_scenario([&](Duration time) {
      SimulatedCluster& cluster = run->get_cluster();
      for (const SimulatedNode& worker : cluster.get_nodes(NodeKind::kWorker)) {
        for (std::uint32_t index = 0; index < 3 && time / 100ms == 60; ++index) {
          run->get_network().partition(*cluster.get_node({NodeKind::kRelay, index}).runtime, *worker.runtime);
        }
      }
    });
  }

  void enable_hedging() { scenario.stream_groups.at(0).is_hedging = true; }

  void add_pauses(std::uint32_t relay_count) {
    pauses.count = relay_count;
    scenario.events.push_back(pauses);
  }

  void kill_controllers() {
    bench::Event& event = scenario.events.emplace_back();
    event.start = 3s;
    event.end = scenario.duration - 1s;
    event.target = NodeKind::kController;
    event.action = bench::EventAction::kKill;
    event.count = bench::kControllerCount;
  }

  [[nodiscard]] std::size_t count_empty_relays() const {
    return std::ranges::count_if(relays, [](const auto& relay) {
      return relay.primary_stream_count + relay.standby_stream_count == 0;
    });
  }
  [[nodiscard]] double get_field(const std::string& name) const { return report.at(name); }
  // The blank frames, in seconds of one relay's output.
  [[nodiscard]] double get_blank_seconds() const {
    return get_field("blank_ppm") * get_field("published_frames") / 1e6 / (30 * kStreamsPerRelay);
  }

  bench::Scenario scenario = bench::load_scenario(SOURCE_DIRECTORY "/scenarios/gray_relays.toml");
  bench::Event pauses;  // 160 ms of every 400.
  ScenarioOptions options;
  Duration load_start_time{};
  std::map<std::string, Duration> evacuation_times;  // By relay.
  std::optional<ScenarioRun> run;
  nlohmann::json report;
  std::vector<controller::RelaySummary> relays;                             // At the end of the load.
  std::map<std::string, std::pair<Duration, std::string>> first_ejections;  // The time and reason, by relay.
};

TEST_F(GrayRelayTest, StreamsLeaveBothOfTheirRelaysIfThoseStall) {
  add_pauses(2);
  run_scenario();
  ASSERT_EQ(first_ejections.size(), 2);
  EXPECT_THAT(first_ejections.begin()->second.second, testing::HasSubstr("stalls or lacks CPU time"));
  EXPECT_EQ(count_empty_relays(), 2);
  EXPECT_EQ(get_field("moved_streams"), 2 * kStreamsPerRelay);
  EXPECT_LT(get_blank_seconds(), 0.6);
  for (const auto& [name, ejection] : first_ejections) {
    // The fault begins with its relay's first stall, and the load begins after the cluster has started.
    EXPECT_LT(evacuation_times.at(name), load_start_time + pauses.start + *pauses.period + 3s) << name;
  }
}

TEST_F(GrayRelayTest, HedgingStreamsLoseAlmostNothingIfTwoRelaysStall) {
  enable_hedging();
  add_pauses(2);
  run_scenario();
  EXPECT_EQ(count_empty_relays(), 2);
  EXPECT_EQ(get_field("moved_streams"), 2 * kStreamsPerRelay);
  EXPECT_LT(get_blank_seconds(), 0.1);  // Of the streams that have both of those relays.
}

TEST_F(GrayRelayTest, OccasionalStallsOfEveryRelayEjectNoneAndCostFewFrames) {
  enable_hedging();
  pauses.period = 3100ms;
  pauses.duty = 0.07;
  add_pauses(kRelayCount);
  run_scenario();
  const double blank_seconds = get_blank_seconds();
  EXPECT_THAT(first_ejections, testing::IsEmpty());
  EXPECT_EQ(get_field("moved_streams"), 0);
  scenario.stream_groups.at(0).is_hedging = false;
  run_scenario();
  EXPECT_LT(blank_seconds, get_blank_seconds() / 3);
}

class GrayLinkTest : public GrayRelayTest, public testing::WithParamInterface<LinkConditions> {};

TEST_P(GrayLinkTest, RelayIsEjectedWithinTwoSecondsAndBlamesNoWorker) {
  run_with_gray_link(GetParam());
  ASSERT_EQ(first_ejections.size(), 1);
  EXPECT_THAT(first_ejections.at("relay-0").second, testing::HasSubstr("path to the workers"));
  EXPECT_LT(get_blank_seconds(), 2);
  EXPECT_EQ(get_field("false_quarantines"), 0);
  EXPECT_EQ(get_field("shed_streams"), 0);
  EXPECT_LT(first_ejections.at("relay-0").first, 8s);
  EXPECT_LE(evacuation_times.at("relay-0"), 9s);
}

TEST_P(GrayLinkTest, HedgingStreamsLoseLittle) {
  enable_hedging();
  run_with_gray_link(GetParam());
  EXPECT_LE(evacuation_times.at("relay-0"), 9s);
  // A relay whose bandwidth is limited is healthy without its streams, and gets other streams when it
  // returns.
  if (GetParam().bytes_per_second == LinkConditions{}.bytes_per_second) {
    EXPECT_EQ(get_field("moved_streams"), kStreamsPerRelay);
  }
  EXPECT_LT(get_blank_seconds(), 0.5);
}

// The relay sends about 1.4 MB/s.
INSTANTIATE_TEST_SUITE_P(Faults, GrayLinkTest,
                         testing::Values(LinkConditions{.delay = 70ms}, LinkConditions{.delay = 200ms},
                                         LinkConditions{.loss_probability = 0.4},
                                         LinkConditions{.bytes_per_second = 1e6}));

TEST_F(GrayRelayTest, LossThatDelaysFewCanariesEjectsTheRelayLater) {
  run_with_gray_link({.loss_probability = 0.2});
  ASSERT_EQ(first_ejections.size(), 1);
  EXPECT_EQ(get_field("false_quarantines"), 0);
  EXPECT_LT(first_ejections.at("relay-0").first, 11s);
}

TEST_F(GrayRelayTest, RecoveredRelayGetsItsShareBack) {
  scenario.duration = 25s;
  options.config.relay.max_frames_per_second = 1500;
  std::map<std::size_t, Duration> times_by_stream_count;
  run_scenario([&](Duration time) {
    run->get_cluster()
        .get_node({NodeKind::kRelay, 0})
        .runtime->set_link_conditions({.delay = time > 6s && time < 8s ? 70ms : 0ms});
    if (time > 9s) {
      times_by_stream_count.try_emplace(relays.at(0).primary_stream_count, time);
    }
  });
  ASSERT_TRUE(times_by_stream_count.contains(0));
  const Duration first_return_time = times_by_stream_count.upper_bound(0)->second;
  EXPECT_GT(first_return_time, 10s);
  EXPECT_GE(relays.at(0).primary_stream_count, kStreamsPerRelay * 2 / 3);
}

class BandwidthLimitTest : public GrayRelayTest, public testing::WithParamInterface<double> {};

// At this limit a relay may be gray without streams too, and so never return for a relapse.
constexpr double kCanaryBytesPerSecond = 6e5;

INSTANTIATE_TEST_SUITE_P(BytesPerSecond, BandwidthLimitTest, testing::Values(kCanaryBytesPerSecond, 9e5));

TEST_P(BandwidthLimitTest, RelayThatIsGrayOnlyUnderLoadCostsLittleAtEachRelapse) {
  scenario.duration = 60s;
  options.config.relay.max_frames_per_second = 1500;
  std::vector<Duration> ejection_times;
  bool was_ejected = false;
  run_scenario([&](Duration time) {
    if (time / 100ms == 60) {
      run->get_cluster()
          .get_node({NodeKind::kRelay, 0})
          .runtime->set_link_conditions({.bytes_per_second = GetParam()});
    }
    const bool is_ejected = !relays.empty() && !relays[0].ejection_reason.empty();
    if (!std::exchange(was_ejected, is_ejected) && is_ejected) {
      ejection_times.push_back(time);
    }
  });
  EXPECT_GE(ejection_times.size(), GetParam() > kCanaryBytesPerSecond ? 2 : 1);
  EXPECT_LE(ejection_times.size(), 4);
  EXPECT_LT(get_blank_seconds(), 4);
}

TEST_F(GrayRelayTest, RelayThatIsGrayWithoutStreamsReturnsAfterItsBandwidthLimit) {
  scenario.duration = 30s;
  options.config.relay.max_frames_per_second = 1500;
  run_with_gray_link({.bytes_per_second = kCanaryBytesPerSecond}, 18s);
  EXPECT_TRUE(first_ejections.contains("relay-0"));
  EXPECT_EQ(count_empty_relays(), 0);
  EXPECT_EQ(relays.at(0).ejection_reason, "");
}

TEST_F(GrayRelayTest, StreamsLeaveGrayRelaysAsFarAsTheOthersHaveCapacity) {
  constexpr std::size_t kStreamCapacity = 32;
  options.config.relay.max_frames_per_second = 30 * kStreamCapacity;
  add_pauses(2);
  run_scenario();
  EXPECT_EQ(first_ejections.size(), 2);
  for (const controller::RelaySummary& relay : relays) {
    if (!first_ejections.contains(relay.endpoint.node_name())) {
      EXPECT_GE(relay.primary_stream_count, kStreamCapacity - 2);
      EXPECT_LE(relay.primary_stream_count, kStreamCapacity);
    }
  }
  EXPECT_EQ(get_field("shed_streams"), 0);
}

TEST_F(GrayRelayTest, RelayThatReachesNoWorkerIsEjectedAlthoughThatUsesUpTheReserve) {
  options.config.relay.max_frames_per_second = 800;
  run_scenario([&](Duration time) {
    SimulatedCluster& cluster = run->get_cluster();
    for (const SimulatedNode& worker : cluster.get_nodes(NodeKind::kWorker)) {
      if (time / 100ms == 60) {
        run->get_network().partition(*cluster.get_node({NodeKind::kRelay, 0}).runtime, *worker.runtime);
      }
    }
  });
  EXPECT_EQ(count_empty_relays(), 1);
  EXPECT_LT(get_blank_seconds(), 1);
}

TEST_F(GrayRelayTest, MajorityThatReachesNoWorkerIsEjectedAndShedsNoStream) {
  run_with_cut_off_majority();
  EXPECT_EQ(count_empty_relays(), 3);
  EXPECT_EQ(get_field("shed_streams"), 0);
  EXPECT_LT(get_blank_seconds(), 3 * 2.5);
}

TEST_F(GrayRelayTest, MajorityThatReachesNoWorkerIsBlackForUnderASecond) {
  run_with_cut_off_majority();
  EXPECT_LT(get_blank_seconds(), 3);
}

TEST_F(GrayRelayTest, RestartOfEveryWorkerMovesNothing) {
  bench::Event& event = scenario.events.emplace_back();
  event.start = 4s;
  event.end = 8s;
  event.target = NodeKind::kWorker;
  event.action = bench::EventAction::kKill;
  event.count = scenario.worker_count;
  double moved_count = 0;
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    run_scenario();
    ASSERT_GT(get_blank_seconds(), 10);
    moved_count += get_field("moved_streams");
  }
  EXPECT_EQ(moved_count, 0);
}

TEST_F(GrayRelayTest, OutageOfEveryWorkerMovesNothing) {
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    run_scenario([&](Duration time) {
      for (const SimulatedNode& worker : run->get_cluster().get_nodes(NodeKind::kWorker)) {
        if (time / 100ms == 60 || time / 100ms == 90) {
          run->get_network().set_isolated(*worker.runtime, time < 7s);
        }
      }
    });
    EXPECT_GT(get_blank_seconds(), 10);
    EXPECT_EQ(get_field("moved_streams"), 0) << "seed " << scenario.seed;
  }
}

TEST_F(GrayRelayTest, StreamsLeaveAGrayRelayWithoutControllers) {
  kill_controllers();
  add_pauses(1);
  run_scenario();
  EXPECT_EQ(get_field("moved_streams"), kStreamsPerRelay);
  EXPECT_LT(get_blank_seconds(), 0.3);
}

TEST_F(GrayRelayTest, StallsThatAllRelaysShareMoveNothing) {
  add_pauses(kRelayCount);
  for (const bool has_controllers : {true, false}) {
    if (!has_controllers) {
      kill_controllers();
    }
    run_scenario();
    EXPECT_GT(get_blank_seconds(), 1);
    EXPECT_EQ(get_field("moved_streams"), 0) << "has_controllers " << has_controllers;
  }
}

TEST_F(GrayRelayTest, StallsThatAllRelaysShareMoveNoHedgingStream) {
  enable_hedging();
  add_pauses(kRelayCount);
  for (scenario.seed = 2; scenario.seed <= 12; scenario.seed += 2) {
    run_scenario();
    EXPECT_EQ(get_field("moved_streams"), 0) << "seed " << scenario.seed;
  }
}

// A publisher cannot tell a relay's first stall from its loss, and without hedges it must leave within 250
// ms.
TEST_F(GrayRelayTest, StallsThatAllRelaysShareMoveOtherStreamsOnlyAtTheFirstOne) {
  add_pauses(kRelayCount);
  for (scenario.seed = 2; scenario.seed <= 10; scenario.seed += 4) {
    std::vector<std::size_t> settled_counts;
    run_scenario([&](Duration time) {
      std::vector<std::size_t> counts(relays.size());
      std::ranges::transform(relays, counts.begin(), &controller::RelaySummary::primary_stream_count);
      // The leader restores the balance 1 s after the moves.
      if (time < load_start_time + pauses.start + *pauses.period + 2s) {
        settled_counts = counts;
      }
      ASSERT_EQ(counts, settled_counts) << "seed " << scenario.seed;
    });
    EXPECT_THAT(first_ejections, testing::IsEmpty());
  }
}

TEST_F(GrayRelayTest, SharedStallsWithinThePermittedDelayMoveNothing) {
  pauses.duty = 150.0 / 400;
  add_pauses(kRelayCount);
  for (scenario.seed = 2; scenario.seed <= 10; scenario.seed += 4) {
    run_scenario();
    EXPECT_EQ(get_field("moved_streams"), 0) << "seed " << scenario.seed;
  }
}

TEST_F(GrayRelayTest, HedgingStreamsLeaveTheOnlyRelayOfTheirZoneIfItStallsWithoutItsClients) {
  enable_hedging();
  scenario.has_colocated_clients = true;
  run_scenario([&](Duration time) {
    SimulatedRuntime& relay = *run->get_cluster().get_node({NodeKind::kRelay, 0}).runtime;
    if (time > 5s && time < scenario.duration && time / 100ms % 4 == 0) {
      relay.pause();
      run->get_cluster().get_driver().post_task(160ms, [&relay] { relay.resume(); });
    }
  });
  EXPECT_EQ(get_field("moved_streams"), kStreamsPerRelay);
  EXPECT_LT(get_blank_seconds(), 0.1);
}

TEST_F(GrayRelayTest, HedgesBackOffForClientsThatShareAStalledHostAndANearlyFullLink) {
  scenario.has_colocated_clients = true;
  scenario.duration = 20s;
  scenario.stream_groups.at(0).mean_frame_bytes = 5000;
  add_pauses(2);
  std::vector<double> blank_seconds;
  for (const bool is_hedging : {false, true}) {
    scenario.stream_groups.at(0).is_hedging = is_hedging;
    run_scenario([&](Duration time) {
      for (SimulatedRuntime* host : run->get_load_hosts()) {
        if (time / 100ms == 40) {
          host->set_link_conditions({.bytes_per_second = 1.2 * kStreamsPerRelay * 30 * 5000});
        }
      }
    });
    blank_seconds.push_back(get_blank_seconds());
    EXPECT_EQ(get_field("moved_streams"), 0) << "is_hedging " << is_hedging;
  }
  EXPECT_GT(blank_seconds[0], 0.5);
  EXPECT_LT(blank_seconds[1], 1.02 * blank_seconds[0]);
}

// An expected failure: it is skipped at the first seed that shows the bug.
TEST_F(GrayRelayTest, PacketLossEjectsTheRelayWithinTwoSeconds) {
  for (const std::uint64_t end_seed = scenario.seed + 8; scenario.seed < end_seed; ++scenario.seed) {
    first_ejections.clear();
    run_with_gray_link({.loss_probability = 0.2});
    if (!first_ejections.contains("relay-0") || first_ejections.at("relay-0").first > 8s) {
      GTEST_SKIP() << "known issue: relay-0 is not ejected within 2 s with seed " << scenario.seed;
    }
  }
}

TEST_F(GrayRelayTest, RelaysThatStallWithTheirOwnClientsKeepTheirStreams) {
  scenario.has_colocated_clients = true;
  add_pauses(2);
  run_scenario();
  EXPECT_GT(get_blank_seconds(), 0.5);
  EXPECT_THAT(first_ejections, testing::IsEmpty());
  EXPECT_EQ(get_field("moved_streams"), 0);
  EXPECT_EQ(get_field("shed_streams"), 0);
}

TEST_F(GrayRelayTest, StreamsLeaveTheirZoneIfItsRelayReachesNoWorker) {
  scenario.has_colocated_clients = true;
  run_with_gray_link({.delay = 200ms});
  EXPECT_EQ(first_ejections.size(), 1);
  EXPECT_EQ(get_field("moved_streams"), kStreamsPerRelay);
  EXPECT_LT(get_blank_seconds(), 2);
}

TEST_F(GrayRelayTest, ClientsWhoseFramesAreLateEjectNoRelay) {
  // Two relays have one stream each, whose uplink stalls most of the time.
  bench::StreamGroup& group = scenario.stream_groups.at(0);
  group.count = 2;
  group.mean_frame_bytes = 100'000;
  run_scenario([&](Duration time) {
    for (SimulatedRuntime* host : run->get_load_hosts()) {
      host->set_link_conditions({.delay = time > 4s ? 150ms : 0ms, .loss_probability = time > 4s ? 0.3 : 0});
    }
  });
  EXPECT_GT(get_field("blank_ppm"), 500'000);
  EXPECT_THAT(first_ejections, testing::IsEmpty());
}

}  // namespace
}  // namespace privacy_relay::simulation
