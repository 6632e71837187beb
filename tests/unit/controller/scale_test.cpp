// Prints the leader's CPU time at full scale, without sockets and TLS. It takes minutes, so it is disabled:
//   controller_test --gtest_also_run_disabled_tests --gtest_filter='*Scale*'
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "foundation/base/system_clock.h"
#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

// Runs the network, and sums the CPU time of the events that the host processes.
void measure_phase(ControlPlane& plane, const SimulatedRuntime& host, const std::string& name,
                   Duration duration) {
  Duration total{};
  Duration longest{};
  Duration previous = read_clock(CLOCK_THREAD_CPUTIME_ID);
  std::uint64_t callback_count = host.get_callback_count();
  const auto record_event = [&] {
    const Duration now = read_clock(CLOCK_THREAD_CPUTIME_ID);
    const Duration elapsed = now - std::exchange(previous, now);
    if (std::exchange(callback_count, host.get_callback_count()) != host.get_callback_count()) {
      total += elapsed;
      longest = std::max(longest, elapsed);
    }
    return false;
  };
  std::ignore = plane.network.run_until(record_event, duration);
  fmt::print("{}: {:.0f} ms of CPU in {:g} s, longest callback {:.1f} ms\n", name, 1e3 * to_seconds(total),
             to_seconds(duration), 1e3 * to_seconds(longest));
}

TEST(DISABLED_Scale, EveningPeak) {
  constexpr std::size_t kStreamCount = 40'000;
  ControlPlane plane(
      {.relay_count = 200, .worker_count = 3000, .domain_count = 20, .relay_frames_per_second = 15'000});
  const std::size_t leader = plane.wait_for_leader();
  const SimulatedRuntime& host = *plane.controller_hosts[leader];

  for (std::size_t index = 0; index < plane.workers.size(); ++index) {
    plane.workers[index]->runtime.kill();
    plane.start_worker(index);
  }
  measure_phase(plane, host, "3,000 workers restart together", 1s);
  EXPECT_EQ(plane.get_leader_status().healthy_worker_count, 3000);
  while (plane.get_leader_status().stream_count < kStreamCount - 2000) {
    ASSERT_EQ(plane.admit_streams(9500).size(), 9500);
  }
  measure_phase(plane, host, "steady state", 1s);

  RecordingPeer peer(plane.network.add_node("other-client", Role::kClient));
  RecordingConnection& client = peer.connect(plane.get_addresses()[leader], Role::kController);
  for (std::uint64_t index = 0; index < 2000; ++index) {
    send_proto(*client.connection, MessageType::kAdmitRequest, plane.create_admit_request(1'000'000 + index));
  }
  measure_phase(plane, host, "2,000 admissions", 1s);
  EXPECT_EQ(plane.get_leader_status().stream_count, kStreamCount);

  for (std::size_t index = 0; index < 300; ++index) {
    plane.workers[index]->observed_state = wire::WORKER_QUARANTINED;
  }
  measure_phase(plane, host, "300 verdicts", 1s);
  EXPECT_EQ(plane.get_leader_status().quarantined_worker_count, 300);

  for (std::size_t index = 0; index < plane.relays.size(); index += 20) {
    plane.relays[index]->runtime.kill();
  }
  measure_phase(plane, host, "a domain of 10 relays fails", 1s);

  const std::size_t next_leader = (leader + 1) % ControlPlane::kControllerCount;
  plane.kill_controller((leader + 2) % ControlPlane::kControllerCount);
  plane.controllers[leader]->resign_leadership([] {});
  measure_phase(plane, *plane.controller_hosts[next_leader], "a new leader rebuilds", 1s);
  EXPECT_EQ(plane.get_leader_status().stream_count, kStreamCount);
}

TEST(DISABLED_Scale, EveryStreamEnds) {
  // Few workers and a low frame rate, because the scripted relays' cost grows with the workers.
  ControlPlane plane({.relay_count = 200, .worker_count = 20, .domain_count = 20});
  const std::size_t leader = plane.wait_for_leader();
  for (std::uint64_t first_creator = 0; first_creator < 40'000; first_creator += 5000) {
    std::vector<wire::AdmitRequest> requests;
    for (std::uint64_t index = 1; index <= 5000; ++index) {
      requests.push_back(plane.create_admit_request(first_creator + index, 0.01));
    }
    plane.send_requests(leader, MessageType::kAdmitRequest, requests);
  }
  ASSERT_EQ(plane.get_leader_status().stream_count, 40'000);
  measure_phase(plane, *plane.controller_hosts[leader], "steady state", 100ms);
  for (const auto& relay : plane.relays) {
    for (auto& [stream_id, status] : relay->streams) {
      relay->send_end(status.assignment().placement(), 1);
      relay->set_stream_state(stream_id, wire::STREAM_ENDED, 1);
    }
  }
  measure_phase(plane, *plane.controller_hosts[leader], "every stream ends", 3s);
  EXPECT_EQ(plane.wait_for_leader(), leader);
  EXPECT_EQ(plane.get_leader_status().stream_count, 0);
}

}  // namespace
}  // namespace privacy_relay::controller
