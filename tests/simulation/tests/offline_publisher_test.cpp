// A publisher that is offline for most of a minute resumes its stream, and its viewers are still there.
#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

// The parameter is the outage in seconds.
class OfflinePublisherTest : public ClientFixture, public testing::WithParamInterface<int> {};

TEST_P(OfflinePublisherTest, ResumesAndItsViewerGetsEveryFrame) {
  start_publisher();
  network.run_for(1s);
  start_subscription();
  publish_frames(10);
  partition_from(publisher_host, NodeKind::kRelay);
  partition_from(publisher_host, NodeKind::kController);
  publish_frames(GetParam() * 30);
  EXPECT_EQ(cluster.find_leader()->get_status().stream_count, 0);
  EXPECT_FALSE(subscriber_events.result);
  network.heal_all();
  publish_frames(150);
  const std::size_t verified_count = subscriber_events.verified_count;
  publish_frames(30);
  finish_stream();
  expect_every_frame();
  EXPECT_GE(subscriber_events.verified_count, verified_count + 30);
}

INSTANTIATE_TEST_SUITE_P(Seconds, OfflinePublisherTest, testing::Values(30, 45, 58));

}  // namespace
}  // namespace privacy_relay::simulation
