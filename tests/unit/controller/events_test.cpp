#include <gmock/gmock.h>

#include <fstream>

#include "controller/api/backend/stream_monitor.h"
#include "controller/events/webhook_message.h"
#include "controller/registry/store_format.h"
#include "protocol/stream_report.pb.h"
#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

using events::Event;
using testing::ElementsAre;

class EventsTest : public testing::Test {
 protected:
  void start_cluster(std::uint32_t max_queue_size = 1000, std::uint64_t seed = 1) {
    plane.emplace(ControlPlaneOptions{.seed = seed,
                                      .events = {.max_queue_size = max_queue_size, .max_batch_size = 7},
                                      .receive_events = [this](const std::vector<Event>& batch) {
                                        if (is_receiver_up) {
                                          std::ranges::copy(batch, std::back_inserter(received));
                                        }
                                        return is_receiver_up;
                                      }});
  }

  [[nodiscard]] std::set<std::uint64_t> list_streams(Event::Type type) const {
    std::set<std::uint64_t> ids;
    for (const Event& event : received) {
      if (event.type() == type) {
        ids.insert(event.stream_id());
      }
    }
    return ids;
  }

  void end_stream(const wire::Placement& placement) {
    plane->get_relay(placement.primary()).send_end(placement, 9);
  }

  void restart_controllers() {
    for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
      plane->kill_controller(index);
    }
    for (std::size_t index = 0; index < ControlPlane::kControllerCount; ++index) {
      plane->start_controller(index);
    }
  }

  std::size_t count_outbox_entries() {
    return plane->store
        .apply_transaction({.reads = {{registry::get_outbox_key(0), registry::get_outbox_key(UINT64_MAX)}}})
        .ranges[0]
        .size();
  }

  bool is_receiver_up = true;
  std::vector<Event> received;
  std::optional<ControlPlane> plane;
};

TEST_F(EventsTest, EachStartAndEndArrivesOnceInOrderAndLeavesTheStore) {
  start_cluster();
  const wire::Placement first = plane->send_admit_request(plane->create_admit_request(7)).placement();
  plane->open_stream(first);
  const wire::Placement second = plane->send_admit_request(plane->create_admit_request(7)).placement();
  plane->open_stream(second);
  plane->network.run_for(1s);
  end_stream(second);
  plane->network.run_for(15s);
  std::vector<std::tuple<Event::Type, std::uint64_t, std::string>> summary;
  for (const Event& event : received) {
    summary.emplace_back(event.type(), event.stream_id(), event.reason());
  }
  ASSERT_THAT(summary, ElementsAre(std::tuple(Event::STARTED, first.stream_id(), ""),
                                   std::tuple(Event::ENDED, first.stream_id(), "replaced"),
                                   std::tuple(Event::STARTED, second.stream_id(), ""),
                                   std::tuple(Event::ENDED, second.stream_id(), "ended")));
  EXPECT_EQ(received.back().count(), 9);
  EXPECT_EQ(count_outbox_entries(), 0);
}

TEST_F(EventsTest, NoStartOrEndIsLostToFailoversAnUnreliableStoreAndADeadReceiver) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    received.clear();
    start_cluster(1000, seed);
    plane->store.faults.stale_read_probability = 0.3;
    std::set<std::uint64_t> granted_ids;
    for (int round = 0; round < 6; ++round) {
      is_receiver_up = round % 3 == 0;
      ASSERT_TRUE(plane->wait_until([&] { return plane->get_leader_status().is_admitting; }, 20s));
      for (const wire::PlacementResponse& grant : plane->admit_streams(10)) {
        granted_ids.insert(grant.placement().stream_id());
        end_stream(grant.placement());
      }
      plane->network.run_for(round * seed * 20ms);
      if (const std::size_t leader = plane->wait_for_leader(); round == 4) {
        restart_controllers();
      } else {
        plane->kill_controller(leader);
        plane->start_controller(leader);
      }
      plane->network.run_for(6s);
    }
    is_receiver_up = true;
    ASSERT_GE(granted_ids.size(), 50);
    // A scripted relay does not repeat an end, so some streams must expire.
    EXPECT_TRUE(plane->wait_until(
        [&] { return std::ranges::includes(list_streams(Event::ENDED), granted_ids); }, 100s));
    EXPECT_TRUE(std::ranges::includes(list_streams(Event::STARTED), granted_ids));
    EXPECT_TRUE(list_streams(Event::DROPPED).empty());
  }
}

TEST_F(EventsTest, StreamThatNoLaterLeaderHearsOfStillEnds) {
  start_cluster();
  const wire::Placement placement = plane->admit_streams(1).at(0).placement();
  plane->network.run_for(15s);
  ASSERT_EQ(count_outbox_entries(), 0);
  restart_controllers();
  for (const auto& relay : plane->relays) {
    relay->streams.clear();
  }
  EXPECT_TRUE(plane->wait_until([&] { return received.back().type() == Event::ENDED; }, 100s));
  EXPECT_EQ(received.back().stream_id(), placement.stream_id());
  EXPECT_EQ(received.back().reason(), "expired");
}

TEST_F(EventsTest, FullQueueDropsItsOldestEventsAndTheNextLeaderReportsThem) {
  start_cluster(10);
  is_receiver_up = false;
  std::uint64_t last_id = 0;
  for (int count = 0; count < 30; ++count) {
    last_id = plane->admit_streams(1).at(0).placement().stream_id();
  }
  plane->network.run_for(15s);
  EXPECT_EQ(count_outbox_entries(), 10);
  restart_controllers();
  is_receiver_up = true;
  plane->network.run_for(15s);
  ASSERT_EQ(received.size(), 11);
  EXPECT_EQ(received.front().type(), Event::DROPPED);
  EXPECT_EQ(received.front().count(), 20);
  EXPECT_EQ(received.back().stream_id(), last_id);
}

class StreamMonitorTest : public testing::Test {
 protected:
  // Each call is one second of one relay.
  void add_frames(const std::string& relay, const StreamCounters& frames) {
    wire::StreamReports list;
    list.add_reports()->set_stream_id(1);
    write_counters(totals[relay] += frames, *list.mutable_reports(0));
    monitor.add_reports(relay, list.SerializeAsString());
  }

  static StreamCounters create_black_frames(BlackReason reason) {
    StreamCounters counters;
    counters.black_counts.at(to_integer(reason)) = 30;
    return counters;
  }

  SimulatedNetwork network;
  std::vector<std::string> changes;
  std::map<std::string, StreamCounters> totals;
  StreamMonitor monitor{network.add_node("controller", Role::kController), [this](const Event& event) {
                          changes.push_back(Event::Type_Name(event.type()) + event.reason());
                        }};
};

TEST_F(StreamMonitorTest, BlackStreamRecoversOnAnotherRelayAndBothCount) {
  for (int count = 0; count < 3; ++count) {
    add_frames("first", create_black_frames(BlackReason::kDeadline));
    add_frames("second", {.hedged_count = 30});
  }
  EXPECT_THAT(changes, ElementsAre());
  for (int count = 0; count < 3; ++count) {
    add_frames("first", create_black_frames(BlackReason::kShed));
    add_frames("second", {});
  }
  add_frames("second", {.verified_count = 30});
  EXPECT_THAT(changes, ElementsAre("BLACKshed", "RECOVERED"));
  EXPECT_EQ(monitor.find_counters(CreatorId{0}, StreamId{1}), totals["first"] += totals["second"]);
  EXPECT_FALSE(monitor.find_counters(CreatorId{1}, StreamId{1}));
}

TEST_F(StreamMonitorTest, CreatorIsReportedAfterFiveHiddenSeconds) {
  for (int second = 1; second <= 9; ++second) {
    add_frames("relay", {.verified_count = 30, .creator_hidden_count = second == 5 ? 29U : 30U});
  }
  EXPECT_THAT(changes, ElementsAre());
  for (const std::uint64_t hidden_count : {30, 30, 20, 10}) {
    add_frames("relay", {.verified_count = 30, .creator_hidden_count = hidden_count});
  }
  EXPECT_THAT(changes, ElementsAre("CREATOR_HIDDEN", "CREATOR_VISIBLE"));
}

TEST(WebhookMessageTest, SecretFileHasOnlyKeysOfTheStandardsLength) {
  const std::string path = testing::TempDir() + std::to_string(getpid()) + ".secret";
  const std::string line = "whsec_" + std::string(32, 'A');
  std::ofstream(path) << "\xEF\xBB\xBF" << line << "\r\n" << line << "AAAA\n";
  EXPECT_THAT(events::load_webhook_keys(path), ElementsAre(std::string(24, '\0'), std::string(27, '\0')));
  for (const std::string& content : {std::string(), line.substr(6), line.substr(0, 34), line + "!"}) {
    std::ofstream(path) << content;
    EXPECT_THROW(std::ignore = events::load_webhook_keys(path), std::runtime_error) << content;
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace privacy_relay::controller
