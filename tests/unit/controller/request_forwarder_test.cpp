#include "controller/admission/request_forwarder.h"

#include <gtest/gtest.h>

#include "unit/controller/control_plane.h"

namespace privacy_relay::controller {
namespace {

TEST(RequestForwarder, ForwardsRequestsUntilItLosesTheLeader) {
  ControlPlane plane;
  const std::size_t leader = plane.wait_for_leader();
  const auto send_to_follower = [&](std::uint64_t creator) {
    return plane
        .send_requests((leader + 1) % ControlPlane::kControllerCount, MessageType::kAdmitRequest,
                       std::vector{plane.create_admit_request(creator)})
        .at(0);
  };
  EXPECT_EQ(send_to_follower(1).placement().creator_id(), 1);
  EXPECT_EQ(plane.get_leader_status().stream_count, 1);
  plane.kill_controller(leader);
  EXPECT_EQ(send_to_follower(2).error().code(), wire::NOT_LEADER);
}

TEST(RequestForwarder, LeaderRefusesARequestThatWasDelayedAfterTheFollower) {
  ControlPlane plane;
  const std::size_t leader = plane.wait_for_leader();
  plane.network.set_send_interceptor([](const SimulatedRuntime&, const SimulatedRuntime&, Message& message) {
    if (message.type == MessageType::kForwardedRequest) {
      ForwardHeader header = parse_header<ForwardHeader>(message).value();
      header.leader_time -= kMaxForwardedAge;
      std::memcpy(message.body.mutable_view().data(), &header, sizeof(header));
    }
    return true;
  });
  const auto responses =
      plane.send_requests((leader + 1) % ControlPlane::kControllerCount, MessageType::kAdmitRequest,
                          std::vector{plane.create_admit_request(1)});
  EXPECT_EQ(responses.at(0).error().code(), wire::NOT_LEADER);
  EXPECT_EQ(plane.get_leader_status().stream_count, 0);
}

}  // namespace
}  // namespace privacy_relay::controller
