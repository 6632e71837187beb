// Leases that a group of relays renews while the controllers cannot.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "controller/leases/group_selection.h"
#include "protocol/relay_identity.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kMaxWriteWait = 5s;
constexpr Duration kMaxOutage = 180s;

class LeaseGroupTest : public RegistryTest {
 protected:
  // Deletes Alice's face, with retries. Returns the time until the acknowledgment, when no relay may use it.
  Duration delete_face(Duration timeout = 10s) {
    const TimePoint start_time = network.now();
    FaceResult result;
    while (result.status != FaceStatus::kOk && network.now() < start_time + timeout) {
      result = execute_write(0, {kAlice, "", version_, "deletion"});
    }
    EXPECT_EQ(result.status, FaceStatus::kOk) << result.error;
    version_ = result.version;
    for (const SubscribingRelay& relay : relays) {
      EXPECT_THAT(relay.get_reference(kAlice), testing::AnyOf("", "black"));
    }
    return network.now() - start_time;
  }

  void start_relays(std::size_t count) {
    version_ = replace_face(0, kAlice, make_reference("alice"));
    add_relays(count, {kAlice});
  }

  // Returns the relays that are, or are not, members of the group.
  std::vector<SubscribingRelay*> list_relays(bool is_member) {
    EndpointsByIdentity endpoints;
    for (const SubscribingRelay& relay : relays) {
      endpoints.emplace(relay.options.endpoint.address(), &relay.options.endpoint);
    }
    const GroupMembers members = select_group_members(endpoints);
    std::vector<SubscribingRelay*> selected;
    for (SubscribingRelay& relay : relays) {
      if (std::ranges::binary_search(members, relay.options.endpoint.address()) == is_member) {
        selected.push_back(&relay);
      }
    }
    return selected;
  }

  FaceVersion version_{};
};

TEST_F(LeaseGroupTest, LeasesOutlastAnOutageInWhichTwoMembersCrash) {
  start_relays(8);
  kill_controllers();
  backend.faults.is_unavailable = true;
  ASSERT_TRUE(keeps_all_leases(30s));
  list_relays(true)[0]->kill();
  list_relays(true)[1]->kill();
  ASSERT_TRUE(keeps_all_leases(20s));
  start_controllers();
  ASSERT_TRUE(keeps_all_leases(10s));
  backend.faults.is_unavailable = false;
  const PendingResult pending = start_write(0, {kAlice, "", version_, "deletion"});
  ASSERT_TRUE(keeps_all_leases(kMaxWriteWait));
  ASSERT_TRUE(pending->has_value());
  EXPECT_TRUE(keeps_all_leases(10s));
  EXPECT_LT(delete_face(), 20ms);
}

TEST_F(LeaseGroupTest, WritesResumeWithinFiveSecondsOfARestartAlthoughARelayHasJustCrashed) {
  start_relays(8);
  kill_controllers();
  ASSERT_TRUE(keeps_all_leases(60s));
  list_relays(true)[0]->kill();
  start_controllers();
  EXPECT_LT(delete_face(), kMaxWriteWait);
  EXPECT_TRUE(keeps_all_leases(10s));
}

TEST_F(LeaseGroupTest, OutageLongerThanTheOuterBoundEndsEveryLease) {
  start_relays(3);
  kill_controllers();
  ASSERT_TRUE(keeps_all_leases(kMaxOutage - 4s));
  network.run_for(4s);
  EXPECT_TRUE(std::ranges::none_of(relays, &SubscribingRelay::has_lease));
}

TEST_F(LeaseGroupTest, RelayCutOffFromTheControllersKeepsItsLeaseUntilAWriteNeedsIt) {
  start_relays(8);
  SubscribingRelay& relay = *list_relays(false)[0];
  partition_from_controllers(relay);
  ASSERT_TRUE(keeps_all_leases(10s));
  replace_face(0, kBob, make_reference("bob"));
  ASSERT_TRUE(keeps_all_leases(10s));
  EXPECT_LT(delete_face(), kMaxWriteWait);
  EXPECT_EQ(std::ranges::count_if(relays, &SubscribingRelay::has_lease), relays.size() - 1);
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 10s));
}

TEST_F(LeaseGroupTest, FencedRelayHasTimeToHandItsStreamsOver) {
  start_relays(3);
  partition_from_controllers(relays[0]);
  ASSERT_TRUE(network.run_until([&] { return relays[0].is_lease_ending(); }));
  network.run_for(900ms);
  EXPECT_TRUE(relays[0].has_lease());
  EXPECT_FALSE(relays[1].is_lease_ending());
}

TEST_F(LeaseGroupTest, RestartedControllersAccountForARelayThatTheyHaveNeverSeen) {
  start_relays(8);
  partition_from_controllers(*list_relays(false)[0]);
  kill_controllers();
  ASSERT_TRUE(keeps_all_leases(10s));
  start_controllers();
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

TEST_F(LeaseGroupTest, WriteWaitsForTheOuterBoundIfAMajorityOfTheGroupIsCutOff) {
  start_relays(8);
  for (std::size_t index = 0; index < 3; ++index) {
    partition_from_controllers(*list_relays(true)[index]);
  }
  EXPECT_THAT(delete_face(kMaxOutage + 10s), testing::Gt(kMaxOutage - 1s));
}

TEST_F(LeaseGroupTest, RestartsOfTheControllersDoNotExtendTheWaitForALostGroup) {
  start_relays(8);
  const std::vector<SubscribingRelay*> members = list_relays(true);
  for (std::size_t index = 0; index < 3; ++index) {
    partition_from_controllers(*members[index]);
  }
  for (int count = 0; count < 2; ++count) {
    network.run_for(kMaxOutage / 3);
    kill_controllers();
    start_controllers();
  }
  EXPECT_THAT(delete_face(kMaxOutage + 10s),
              testing::AllOf(testing::Gt(kMaxOutage / 3 - 1s), testing::Lt(kMaxOutage * 2 / 3)));
}

TEST_F(LeaseGroupTest, RestartedControllersHonorTheLongerOuterBoundThatTheyGrantedBefore) {
  start_relays(3);
  partition_from_controllers(relays[0]);
  partition_from_controllers(relays[1]);
  kill_controllers();
  for (RegistryController& controller : controllers) {
    controller.options.max_outage = 10s;
  }
  start_controllers();
  EXPECT_THAT(delete_face(kMaxOutage + 10s), testing::Gt(kMaxOutage - 1s));
}

TEST_F(LeaseGroupTest, RestartedMemberRenewsNoLeaseThatWasFenced) {
  start_relays(8);
  SubscribingRelay& relay = *list_relays(false)[0];
  partition_from_controllers(relay);
  delete_face();
  for (SubscribingRelay* member : list_relays(true)) {
    member->kill();
    member->start();
  }
  kill_controllers();
  start_controllers();
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 10s));
}

TEST_F(LeaseGroupTest, RestartedMembersWaitForTheGrantsOfTheirEarlierProcesses) {
  start_relays(8);
  for (SubscribingRelay* member : list_relays(true)) {
    member->unsubscribe(kAlice);
  }
  partition_from_controllers(*list_relays(false)[0]);
  network.run_for(10s);
  for (SubscribingRelay* member : list_relays(true)) {
    member->kill();
    member->start();
  }
  delete_face();
}

TEST_F(LeaseGroupTest, GroupAndRosterChangeOnlyOnceTheStoreHasThem) {
  start_relays(4);
  const prometheus::Gauge& member_count = controllers[0].metrics.add_gauge("registry_group_members", "");
  backend.faults.is_unavailable = true;
  relays[0].kill();
  relays[1].kill();
  const SubscribingRelay& new_relay = start_relay({}, make_directory_options("relay-4"));
  network.run_for(2 * kLease);
  EXPECT_EQ(member_count.Value(), 4);
  EXPECT_FALSE(new_relay.has_lease());
  EXPECT_THAT(get_status(0).waits, testing::ElementsAre("1 new relays wait until the store has them"));
  backend.faults.is_unavailable = false;
  network.run_for(kLease);
  EXPECT_EQ(member_count.Value(), 3);
  EXPECT_TRUE(new_relay.has_lease());
}

TEST_F(LeaseGroupTest, RelaysRestartWithoutTheStore) {
  start_relays(3);
  backend.faults.is_unavailable = true;
  relays[0].kill();
  relays[1].leave_cluster(network);
  network.run_for(30s);
  relays[0].start();
  relays[1].start();
  EXPECT_TRUE(network.run_until([this] { return relays[0].has_lease() && relays[1].has_lease(); }, 100ms));
}

TEST_F(LeaseGroupTest, RelayAtTheAddressOfACutOffMemberCannotAnswerItsFence) {
  start_relays(3);
  for (const std::size_t index : {0, 1}) {
    partition_from_controllers(relays[index]);
    network.partition(relays[index].node, relays[2].node);
  }
  network.run_for(6s);
  add_relay({}, make_directory_options("relay-1", 2));
  EXPECT_THAT(get_status(0).waits, testing::ElementsAre(testing::HasSubstr("relay-0:1, relay-1:1")));
  EXPECT_GT(delete_face(kMaxOutage), kMaxOutage - 10s);
  network.run_for(kLease);
  EXPECT_THAT(get_status(0).waits, testing::IsEmpty());
}

TEST_F(LeaseGroupTest, RelayAtTheAddressOfACutOffHolderDoesNotHideItsGrants) {
  start_relays(8);
  const SubscribingRelay& relay = *list_relays(false)[0];
  partition_from_controllers(relay);
  network.run_for(10s);
  add_relay({}, make_directory_options(relay.node.get_name(), 2));
  EXPECT_LT(delete_face(), kMaxWriteWait);
  EXPECT_FALSE(network.run_until([&] { return relay.has_lease(); }, 10s));
}

TEST_F(LeaseGroupTest, NoWriteWaitsForRelaysThatHaveLeft) {
  start_relays(6);
  for (SubscribingRelay* member : list_relays(true)) {
    member->leave_cluster(network);
  }
  EXPECT_LT(delete_face(), 20ms);
  EXPECT_THAT(get_status(0).waits, testing::IsEmpty());
}

TEST_F(LeaseGroupTest, RestartedControllersKnowWhichRelaysHaveLeft) {
  start_relays(3);
  for (SubscribingRelay& relay : relays) {
    relay.leave_cluster(network);
  }
  kill_controllers();
  start_controllers();
  add_relay({kAlice});
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

TEST_F(LeaseGroupTest, NothingWaitsForRelaysThatRestartWithTheirDisksAtOtherAddresses) {
  start_relays(3);
  kill_controllers();
  std::ranges::for_each(relays, &SubscribingRelay::kill);
  for (std::size_t index = 0; index < 3; ++index) {
    directory::FaceDirectoryOptions options = make_directory_options(fmt::format("relay-{}", relays.size()));
    options.state_file =
        std::make_shared<MemoryStateFile>(options.endpoint.address(), 2, relays[index].get_identity());
    start_relay({kAlice}, options);
  }
  start_controllers();
  EXPECT_TRUE(network.run_until([this] { return relays.back().has_lease(); }, 1s));
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

TEST_F(LeaseGroupTest, WriteWaitsForTheGrantsOfMembersThatHaveLeft) {
  start_relays(8);
  partition_from_controllers(*list_relays(false)[0]);
  network.run_for(10s);
  for (SubscribingRelay* member : list_relays(true)) {
    member->leave_cluster(network);
    member->start();
  }
  EXPECT_LT(delete_face(), kMaxWriteWait);
  EXPECT_FALSE(network.run_until([this] { return list_relays(false)[0]->has_lease(); }, 10s));
}

TEST_F(LeaseGroupTest, WriteWaitsOneLeaseForACrashAfterAQuickRollingReplacement) {
  start_relays(6);
  for (std::size_t index = 0; index < 6; ++index) {
    add_relay({kAlice});
    relays[index].leave_cluster(network);
  }
  relays.back().kill();
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

class DomainLossTest : public LeaseGroupTest, public testing::WithParamInterface<std::string> {};

// The parameter has each relay's domain.
TEST_P(DomainLossTest, WriteWaitsOneLeaseForTheLargestDomain) {
  version_ = replace_face(0, kAlice, make_reference("alice"));
  for (const char domain : GetParam()) {
    directory::FaceDirectoryOptions options = make_directory_options(fmt::format("relay-{}", relays.size()));
    options.endpoint.set_failure_domain({domain});
    add_relay({kAlice}, options);
  }
  network.run_for(2 * kLease);
  for (SubscribingRelay& relay : relays) {
    if (relay.options.endpoint.failure_domain() == "a") {
      relay.kill();
    }
  }
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

INSTANTIATE_TEST_SUITE_P(Domains, DomainLossTest,
                         testing::Values("baa", "baaaa", "bbaaa", "bcaaa", "bcdaaaa"));

TEST_F(LeaseGroupTest, GroupFollowsARollingReplacementOfEveryRelay) {
  start_relays(3);
  for (std::size_t index = 0; index < 3; ++index) {
    relays[index].kill();
    add_relay({kAlice});
    ASSERT_TRUE(keeps_all_leases(2s));
  }
  EXPECT_LT(delete_face(), kMaxWriteWait);
  network.run_for(kLease);
  kill_controllers();
  ASSERT_TRUE(keeps_all_leases(60s));
  start_controllers();
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

// The held messages arrive first: requests that are too old for a useful grant, and fences.
TEST_F(LeaseGroupTest, HealingOfAPartitionOfAllRelaysEndsNoLease) {
  start_relays(8);
  for (const SubscribingRelay& relay : relays) {
    partition_from_controllers(relay);
  }
  ASSERT_TRUE(keeps_all_leases(5s));
  const PendingResult pending = start_write(0, {kAlice, "", version_, "deletion"});
  ASSERT_TRUE(keeps_all_leases(20s));
  for (const bool is_member : {true, false}) {
    for (const SubscribingRelay* relay : list_relays(is_member)) {
      for (const RegistryController& controller : controllers) {
        network.heal(controller.node, relay->node);
      }
    }
    ASSERT_TRUE(keeps_all_leases(is_member ? 2800ms : 10s));
  }
  EXPECT_LT(delete_face(), 20ms);
}

TEST_F(LeaseGroupTest, ControllersThatResumeBrieflyFenceNobody) {
  start_relays(8);
  for (int round = 0; round < 5; ++round) {
    for (RegistryController& controller : controllers) {
      controller.node.pause();
    }
    ASSERT_TRUE(keeps_all_leases(2 * kLease));
    for (RegistryController& controller : controllers) {
      controller.node.resume();
    }
    ASSERT_TRUE(keeps_all_leases(200us));
  }
  kill_controllers();
  EXPECT_TRUE(keeps_all_leases(30s));
}

TEST_F(LeaseGroupTest, ControllersThatCrashAgainSoonAfterARestartEndNoLease) {
  start_relays(8);
  for (const Duration uptime : {100ms, 700ms, 1300ms, 2000ms}) {
    kill_controllers();
    ASSERT_TRUE(keeps_all_leases(10s));
    start_controllers();
    ASSERT_TRUE(keeps_all_leases(uptime));
  }
  kill_controllers();
  EXPECT_TRUE(keeps_all_leases(10s));
}

TEST_F(LeaseGroupTest, NewDeploymentDoesNotWaitForTheStoppedRelaysOfTheLastOne) {
  start_relays(3);
  kill_controllers();
  std::ranges::for_each(relays, &SubscribingRelay::kill);
  for (RegistryController& controller : controllers) {
    controller.options.deployment_id = "second";
  }
  start_controllers();
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

TEST_F(LeaseGroupTest, RestartWaitsOnlyForTheLeaseOfTheLastRun) {
  for (const Duration lease : {Duration(20s), kLease, kLease}) {
    network.run_for(21s);
    kill_controllers();
    for (RegistryController& controller : controllers) {
      controller.options.lease = lease;
    }
    start_controllers();
  }
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

class SmallClusterTest : public LeaseGroupTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(SmallClusterTest, WriteWaitsOneLeaseForACrashedRelay) {
  start_relays(GetParam());
  relays[0].kill();
  EXPECT_LT(delete_face(), kLease + 100ms);
}

TEST_P(SmallClusterTest, WriteWaitsUnderFiveSecondsForARelayCutOffFromTheControllers) {
  start_relays(GetParam());
  partition_from_controllers(relays[0]);
  EXPECT_LT(delete_face(), kMaxWriteWait);
}

TEST_P(SmallClusterTest, OutageNeedsTwoRelaysAndAThirdToSurviveACrash) {
  start_relays(GetParam());
  kill_controllers();
  ASSERT_EQ(keeps_all_leases(20s), GetParam() >= 2);
  relays[0].kill();
  EXPECT_EQ(keeps_all_leases(20s), GetParam() != 2);
}

INSTANTIATE_TEST_SUITE_P(RelayCounts, SmallClusterTest, testing::Values(1, 2, 3, 4, 5));

// Selects from `domain_count` domains with ten processes of two threads each.
std::multiset<char> select_domains(int domain_count) {
  std::deque<wire::RelayEndpoint> relays;
  EndpointsByIdentity endpoints;
  for (int index = 0; index < 20 * domain_count; ++index) {
    wire::RelayEndpoint& relay = relays.emplace_back();
    relay.set_failure_domain(std::to_string(index / 20));
    relay.set_node_name(fmt::format("{}-{}", index / 20, index / 2));
    relay.set_address(fmt::format("{}:{}", relay.node_name(), index % 2));
    endpoints.emplace(relay.address(), &relay);
  }
  const GroupMembers members = select_group_members(endpoints);
  // The identities determine the order of the candidates, which must not affect the selected processes.
  std::deque<std::string> identities;
  EndpointsByIdentity reversed_endpoints;
  for (const auto& [address, endpoint] : endpoints) {
    identities.push_back(format_relay_identity(endpoints.size() - identities.size(), endpoint->address()));
    reversed_endpoints.emplace(identities.back(), endpoint);
  }
  const auto list_processes = [](const EndpointsByIdentity& candidates) {
    std::set<std::string> names;
    for (const std::string& member : select_group_members(candidates)) {
      names.insert(candidates.at(member)->node_name());
    }
    return names;
  };
  EXPECT_EQ(list_processes(reversed_endpoints), list_processes(endpoints));
  std::set<std::string> processes;
  std::multiset<char> domains;
  for (const std::string& member : members) {
    EXPECT_TRUE(processes.insert(member.substr(0, member.find(':'))).second);
    domains.insert(member.front());
  }
  return domains;
}

TEST(GroupSelection, SpreadsMembersOverProcessesAndDomains) {
  EXPECT_EQ(select_domains(1).size(), 5);
  EXPECT_THAT(select_domains(2), testing::ElementsAre('0', '0', '1', '1'));
  EXPECT_THAT(select_domains(5), testing::ElementsAre('0', '1', '2', '3', '4'));
}

}  // namespace
}  // namespace privacy_relay::registry
