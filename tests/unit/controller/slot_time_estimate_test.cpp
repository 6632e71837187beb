#include "controller/health/slot_time_estimate.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

constexpr double kClaimedSeconds = 0.01;

// The worker completes 200 frames/s and claims 10 ms for each, which would keep 2 slots busy.
double estimate_slot_seconds(Duration canary_latency, std::uint32_t busy_slot_count,
                             std::uint64_t loading_slot_count = 0) {
  SlotTimeEstimate estimate;
  wire::WorkerHeartbeat heartbeat;
  wire::Evidence evidence;
  evidence.set_service_microseconds(to_wire_microseconds(canary_latency));
  evidence.set_busy_slot_count(busy_slot_count);
  TimePoint now;
  for (int count = 0; count < 8; ++count) {
    now += 250ms;
    heartbeat.set_completed_frame_count(heartbeat.completed_frame_count() + 50);
    heartbeat.set_service_microseconds(heartbeat.service_microseconds() + 500'000);
    heartbeat.set_face_load_microseconds(heartbeat.face_load_microseconds() + loading_slot_count * 250'000);
    estimate.record_heartbeat(now, heartbeat);
    estimate.record_canary(now, evidence);
  }
  EXPECT_NEAR(estimate.get_mean_seconds(now), kClaimedSeconds, 1e-9);
  return estimate.get_checked_seconds(now, kClaimedSeconds);
}

TEST(SlotTimeEstimate, CanariesRevealAWorkerThatIsSlowerThanItClaims) {
  EXPECT_NEAR(estimate_slot_seconds(31ms, 6), 0.03, 1e-9);
}

TEST(SlotTimeEstimate, NetworkLatencyIsNotSlotTime) {
  EXPECT_EQ(estimate_slot_seconds(31ms, 2), kClaimedSeconds);
}

TEST(SlotTimeEstimate, FaceLoadsOnADistantWorkerAreNotSlotTime) {
  EXPECT_EQ(estimate_slot_seconds(31ms, 6, 4), kClaimedSeconds);
}

TEST(SlotTimeEstimate, FaceLoadsAreNotSlotTime) {
  EXPECT_EQ(estimate_slot_seconds(11ms, 8), kClaimedSeconds);
}

}  // namespace
}  // namespace privacy_relay
