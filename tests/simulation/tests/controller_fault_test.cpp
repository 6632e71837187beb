// What publishers and subscribers see while controllers fail.
#include <gmock/gmock.h>

#include "simulation/tests/client_fixture.h"

namespace privacy_relay::simulation {
namespace {

// The parameter is the seed, which also shifts the fault against the relays' health reports.
class ControllerFaultTest : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  ControllerFaultTest() : ClientFixture(4, GetParam()) {}

  void open_stream() {
    start_publisher();
    ASSERT_TRUE(network.run_until([&] { return publisher_events.is_open; }));
  }

  void prevent_leadership() {
    cluster.get_store().faults.is_unavailable = true;
    cluster.kill_node(find_leader());
  }

  [[nodiscard]] wire::Placement get_leader_placement() const {
    const controller::Controller* leader = cluster.find_leader();
    const auto streams =
        leader != nullptr ? leader->list_streams({}, 1) : std::vector<controller::StreamSummary>();
    return streams.empty() ? wire::Placement{} : streams[0].assignment.placement();
  }

  SimulatedRuntime& get_relay_host(const wire::RelayEndpoint& relay) {
    const auto index = static_cast<std::uint32_t>(parse_node_index(relay.node_name()));
    return *cluster.get_node({NodeKind::kRelay, index}).runtime;
  }

  // Makes two leaders place the publisher's stream, and returns the first grant. Its relays are isolated,
  // and no response has reached the publisher.
  wire::Placement obtain_two_grants() {
    // A connection cannot be established through a one-way partition.
    for (std::size_t index = 0; index < bench::kControllerCount; ++index) {
      std::ignore = publisher_session.send_request(MessageType::kLocateRequest, wire::LocateRequest{}, 1s,
                                                   [](const auto&) {});
      publisher_session.rotate_controller();
    }
    // The first request goes to the leader itself, so that its response waits on that connection.
    for (std::size_t index = 0; index < find_leader().index; ++index) {
      publisher_session.rotate_controller();
    }
    network.run_for(10ms);
    for (const SimulatedNode& controller : cluster.get_nodes(NodeKind::kController)) {
      network.partition_one_way(*controller.runtime, publisher_host);
    }
    start_publisher();
    EXPECT_TRUE(network.run_until([&] { return get_leader_placement().stream_id() != 0; }));
    network.run_for(10ms);
    wire::Placement first_grant = get_leader_placement();
    network.set_isolated(get_relay_host(first_grant.primary()), true);
    network.set_isolated(get_relay_host(first_grant.standby()), true);
    cluster.get_node(find_leader()).runtime->pause();
    EXPECT_TRUE(
        network.run_until([&] { return get_leader_placement().generation() > first_grant.generation(); }));
    EXPECT_EQ(get_leader_placement().stream_id(), first_grant.stream_id());
    return first_grant;
  }

  // Delivers the response of the first leader, and expects that its grant carries a whole stream.
  void expect_stream_with_grant(NodeId first_leader, const wire::Placement& grant) {
    network.heal(*cluster.get_node(first_leader).runtime, publisher_host);
    ASSERT_TRUE(network.run_until([&] { return publisher->get_placement().stream_id() != 0; }));
    for (const SimulatedNode& controller : cluster.get_nodes(NodeKind::kController)) {
      network.heal(*controller.runtime, publisher_host);
    }
    network.run_for(3s);
    ASSERT_EQ(publisher_events.result, std::nullopt);
    EXPECT_EQ(publisher->get_placement().stream_id(), grant.stream_id());
    start_subscription();
    network.run_for(1s);  // Its first request may go to the paused controller.
    publish_frames(10);
    finish_stream();
    expect_every_frame();
    EXPECT_EQ(subscriber_events.verified_count, 10);
    EXPECT_EQ(get_leader_placement().stream_id(), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ControllerFaultTest, testing::Range(1, 7));

TEST_P(ControllerFaultTest, GrantThatTheNextLeaderHasReleasedAsADuplicateCarriesTheStream) {
  const NodeId first_leader = find_leader();
  const wire::Placement grant = obtain_two_grants();
  network.set_isolated(get_relay_host(grant.primary()), false);
  network.set_isolated(get_relay_host(grant.standby()), false);
  network.run_for(1s);
  expect_stream_with_grant(first_leader, grant);
}

TEST_P(ControllerFaultTest, DuplicateGrantWhoseRelaysAreLostCarriesTheStream) {
  const NodeId first_leader = find_leader();
  const wire::Placement grant = obtain_two_grants();
  get_relay_host(grant.primary()).kill();
  get_relay_host(grant.standby()).kill();
  expect_stream_with_grant(first_leader, grant);
}

TEST_P(ControllerFaultTest, LossAndReturnOfTwoControllersMoveNoStream) {
  // Relays that start at different times send their health reports at different times.
  for (std::uint32_t index = 0; index < scenario.relay_count; ++index) {
    cluster.restart_node({NodeKind::kRelay, index});
    network.run_for(525ms);
  }
  open_stream();
  start_subscription();
  publish_frames(90);
  network.run_for(GetParam() * 17ms);
  const wire::Placement placement = publisher->get_placement();
  const std::uint32_t remaining_index = (find_leader().index + GetParam() % 2) % bench::kControllerCount;
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    if (index != remaining_index) {
      cluster.kill_node({NodeKind::kController, index});
    }
  }
  publish_frames(40);
  // Frames are verified until the health updates are 1.5 s old.
  EXPECT_EQ(subscriber_events.verified_count, subscriber_events.frame_count);
  publish_frames(60);
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    if (index != remaining_index) {
      cluster.restart_node({NodeKind::kController, index});
    }
  }
  publish_frames(30);
  const std::size_t verified_count = subscriber_events.verified_count;
  publish_frames(90);
  EXPECT_EQ(subscriber_events.verified_count - verified_count, 90);
  EXPECT_EQ(publisher_events.move_count, 0);
  EXPECT_EQ(publisher->get_placement().primary().address(), placement.primary().address());
}

TEST_P(ControllerFaultTest, AbandonedRequestThatAPartitionHasDelayedDoesNotReplaceTheNewerStream) {
  SimulatedRuntime& old_host = cluster.add_host("old-publisher", Role::kClient);
  ControllerSession old_session(old_host, cluster.get_config().get_controller_addresses(), GetParam());
  // Establishes the connection that holds the request.
  std::ignore =
      old_session.send_request(MessageType::kLocateRequest, wire::LocateRequest{}, 1s, [](const auto&) {});
  network.run_for(10ms);
  partition_from(old_host, NodeKind::kController);
  PublisherEvents old_events;
  std::ignore =
      Publisher(old_host, old_session,
                {.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token}, old_events);
  open_stream();
  start_subscription();
  publish_frames(10);
  network.heal_all();
  publish_frames(400);
  finish_stream();
  expect_every_frame();
  EXPECT_EQ(subscriber_events.verified_count, published_count);
  EXPECT_FALSE(cluster.has_reservation(CreatorId{1}));
}

TEST_P(ControllerFaultTest, PublisherOpensASuccessorThatALateRequestHasReleased) {
  open_stream();
  publish_frames(10);
  SimulatedRuntime& host = cluster.add_host("new-publisher", Role::kClient);
  ControllerSession session(host, cluster.get_config().get_controller_addresses(), GetParam());
  partition_from(host, NodeKind::kRelay);
  const PublisherOptions options{.creator = CreatorId{1}, .bytes_per_second = 1e5, .get_token = get_token};
  PublisherEvents events;
  const Publisher successor(host, session, options, events);
  network.run_for(50ms);
  PublisherEvents abandoned_events;
  std::ignore = Publisher(host, session, options, abandoned_events);
  network.run_for(50ms);
  const std::uint64_t stream_id = successor.get_placement().stream_id();
  ASSERT_EQ(cluster.find_leader()->list_streams({}, 3).at(1).assignment.placement().stream_id(),
            stream_id + 1);
  network.heal_all();
  network.run_for(3s);
  const auto streams = cluster.find_leader()->list_streams({}, 3);
  ASSERT_EQ(streams.size(), 1);
  EXPECT_EQ(streams[0].assignment.placement().stream_id(), stream_id);
  EXPECT_TRUE(streams[0].is_active);
}

// The stream's relays reach two controllers, so they keep their leases, but they do not reach the leader.
class UnreachableRelaysTest : public ControllerFaultTest {
 protected:
  void SetUp() override {
    ControllerFaultTest::SetUp();
    open_stream();
    publish_frames(100);
    placement = publisher->get_placement();
  }

  void partition_relays_from(NodeId controller) {
    SimulatedRuntime& host = *cluster.get_node(controller).runtime;
    host.reset_connections();
    network.run_for(1ms);
    for (const wire::RelayEndpoint& relay : {placement.primary(), placement.standby()}) {
      network.partition(get_relay_host(relay), host);
    }
  }

  void elect_partitioned_leader() {
    const NodeId successor{NodeKind::kController, (find_leader().index + 1) % bench::kControllerCount};
    const NodeId follower{NodeKind::kController, (successor.index + 1) % bench::kControllerCount};
    partition_relays_from(successor);
    const std::array hosts{cluster.get_node(find_leader()).runtime, cluster.get_node(follower).runtime};
    std::ranges::for_each(hosts, &SimulatedRuntime::pause);
    publish_frames(60);
    std::ranges::for_each(hosts, &SimulatedRuntime::resume);
    publish_frames(100);
    ASSERT_EQ(find_leader().index, successor.index);
  }

  // Asks the leader or, with `controller_offset`, a follower.
  wire::PlacementResponse locate_stream(std::uint64_t stream_id, std::size_t controller_offset = 0) {
    wire::LocateRequest request;
    request.set_creator_id(placement.creator_id());
    request.set_stream_id(stream_id);
    wire::PlacementResponse result;
    const std::size_t index = (find_leader().index + controller_offset) % bench::kControllerCount;
    ControllerSession session(cluster.get_driver(), {cluster.get_config().get_controller_addresses()[index]});
    const auto pending_request = session.send_request(MessageType::kLocateRequest, request, 1s,
                                                      [&](const auto& response) { result = response; });
    network.run_for(1100ms);
    return result;
  }

  wire::Placement placement;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UnreachableRelaysTest, testing::Values(1, 2));

TEST_P(UnreachableRelaysTest, NewLeaderDoesNotDenyTheStream) {
  elect_partitioned_leader();
  EXPECT_EQ(locate_stream(0).error().code(), wire::UNAVAILABLE);
  EXPECT_EQ(locate_stream(0, 1).placement().stream_id(), placement.stream_id());
  publish_frames(2000);
  EXPECT_EQ(locate_stream(placement.stream_id()).error().code(), wire::UNAVAILABLE);
  network.heal_all();
  publish_frames(150);
  EXPECT_EQ(locate_stream(0).placement().stream_id(), placement.stream_id());
  finish_stream();
}

TEST_P(UnreachableRelaysTest, UnopenedGrantOfANewLeaderDoesNotReplaceTheStream) {
  elect_partitioned_leader();
  publish_frames(2000);
  wire::AdmitRequest request;
  request.set_creator_id(placement.creator_id());
  request.set_frames_per_second(30);
  request.set_bytes_per_second(1e5);
  bool is_granted = false;
  const auto pending_request =
      subscriber_session.send_request(MessageType::kAdmitRequest, request, 1s,
                                      [&](const auto& response) { is_granted = response.has_placement(); });
  publish_frames(30);
  ASSERT_TRUE(is_granted);
  EXPECT_EQ(locate_stream(placement.stream_id()).error().code(), wire::UNAVAILABLE);
}

TEST_P(UnreachableRelaysTest, NewLeaderDeniesTheStreamOnceTheLeasesHaveEndedAndItCannotResume) {
  elect_partitioned_leader();
  publisher.reset();
  for (const wire::RelayEndpoint& relay : {placement.primary(), placement.standby()}) {
    EXPECT_EQ(locate_stream(0).error().code(), wire::UNAVAILABLE);
    get_relay_host(relay).kill();
    network.run_for(10s);
  }
  const std::uint64_t creator_id = placement.creator_id();
  placement.set_creator_id(creator_id + 1);
  EXPECT_EQ(locate_stream(0).error().code(), wire::UNKNOWN_STREAM);
  placement.set_creator_id(creator_id);
  EXPECT_EQ(locate_stream(0).error().code(), wire::UNAVAILABLE);
  network.run_for(35s);
  EXPECT_EQ(locate_stream(0).error().code(), wire::UNKNOWN_STREAM);
}

TEST_P(UnreachableRelaysTest, LeaderThatAdmittedTheStreamKeepsIt) {
  const NodeId leader = find_leader();
  partition_relays_from(leader);
  publish_frames(600);
  ASSERT_EQ(find_leader().index, leader.index);
  ASSERT_EQ(cluster.find_leader()->get_status().relay_count, 2);
  ASSERT_EQ(publisher_events.move_count, 0);
  EXPECT_EQ(locate_stream(0).placement().stream_id(), placement.stream_id());
}

class LeaderlessSubscriptionTest : public ControllerFaultTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderlessSubscriptionTest, testing::Values(1));

TEST_P(LeaderlessSubscriptionTest, StartsWhenALeaderIsElected) {
  open_stream();
  prevent_leadership();
  start_subscription();
  network.run_for(45s);
  EXPECT_EQ(subscriber_events.retry_count, 4);
  cluster.get_store().faults.is_unavailable = false;
  network.run_for(6s);
  publish_frames(10);
  finish_stream();
  expect_every_frame();
  EXPECT_EQ(subscriber_events.verified_count, 10);
}

TEST_P(ControllerFaultTest, SubscriptionStartsDuringAnElection) {
  open_stream();
  publish_frames(30);
  cluster.kill_node(find_leader());
  subscription = subscriber.subscribe({.creator = CreatorId{1}}, subscriber_events);
  publish_frames(20);
  ASSERT_EQ(cluster.find_leader(), nullptr);
  EXPECT_GE(subscriber_events.verified_count, 17);
  EXPECT_EQ(subscriber_events.verified_count, subscriber_events.frame_count);
}

TEST_P(LeaderlessSubscriptionTest, FailsAfterAMinute) {
  prevent_leadership();
  start_subscription();
  network.run_for(59s);
  EXPECT_EQ(subscriber_events.result, std::nullopt);
  network.run_for(2s);
  EXPECT_THAT(subscriber_events.result, testing::Optional(testing::HasSubstr("no leading controller")));
}

}  // namespace
}  // namespace privacy_relay::simulation
