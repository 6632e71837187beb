// The relay's lease rules against scripted controllers, which can delay and omit single messages.
#include "protocol/registry.pb.h"
#include "support/recording_peer.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {
namespace {

class FaceDirectoryTest : public testing::Test {
 protected:
  FaceDirectoryTest() {
    for (const std::string& address : addresses_) {
      controllers_.emplace_back(network_.add_node(address, Role::kController)).listen(address);
    }
    network_.run_for(10ms);
    wire::FaceUpdate no_overrides;
    no_overrides.set_creator_id(to_integer(kOverridesRecordId));
    no_overrides.set_subscription_id(list_subscriptions(0).at(0).subscription_id());
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      send_message(index, MessageType::kFaceUpdate, no_overrides);
    }
  }

  RecordingConnection& get_session(std::size_t index) { return controllers_[index].get_connections().back(); }

  // The first one is for the overrides.
  std::vector<wire::FaceSubscribe> list_subscriptions(std::size_t index) {
    return get_session(index).get_protos<wire::FaceSubscribe>(MessageType::kFaceSubscribe);
  }

  void send_message(std::size_t index, MessageType type, const google::protobuf::MessageLite& proto) {
    send_proto(*get_session(index).connection, type, proto);
    network_.run_for(1ms);
  }

  wire::LeaseGrant make_grant(std::size_t index, Duration duration) {
    wire::LeaseGrant grant;
    grant.set_request_time(
        get_session(index).get_protos<wire::LeaseRequest>(MessageType::kLeaseRequest).back().request_time());
    grant.set_duration_ms(duration / 1ms);
    return grant;
  }

  void grant_lease(std::size_t index, Duration duration = kLease) {
    send_message(index, MessageType::kLeaseGrant, make_grant(index, duration));
  }

  // Answers the subscription at `subscription_index` of the current session with Alice's face.
  void send_face(std::size_t index, std::uint64_t version, std::size_t subscription_index = 0) {
    network_.run_for(1ms);
    wire::FaceUpdate update;
    update.set_creator_id(to_integer(kAlice));
    update.set_subscription_id(list_subscriptions(index).at(subscription_index + 1).subscription_id());
    update.set_version(version);
    update.set_reference("version " + std::to_string(version));
    send_message(index, MessageType::kFaceUpdate, update);
  }

  // Controllers 0 and 1 cover Alice's face. The lease of controller 1 lasts one second.
  void start_using_face() {
    relay_.subscribe(kAlice);
    grant_lease(0);
    grant_lease(1, 1s);
    send_face(0, 1);
    send_face(1, 1);
    ASSERT_EQ(relay_.get_reference(kAlice), "version 1");
  }

  SimulatedNetwork network_;
  std::vector<std::string> addresses_ = {"controller-0:1", "controller-1:1", "controller-2:1"};
  std::deque<RecordingPeer> controllers_;
  SubscribingRelay relay_{network_.add_node("relay", Role::kRelay), addresses_,
                          make_directory_options("relay")};
};

TEST_F(FaceDirectoryTest, UsesTheHighestVersionOfAMajority) {
  relay_.subscribe(kAlice);
  grant_lease(0);
  grant_lease(1);
  send_face(0, 2);
  EXPECT_EQ(relay_.get_reference(kAlice), "black");
  send_face(1, 1);
  EXPECT_EQ(relay_.get_reference(kAlice), "version 2");
}

TEST_F(FaceDirectoryTest, LeaseIsTimedFromTheRequest) {
  const wire::LeaseGrant grant = make_grant(0, kLease);
  network_.run_for(kLease - 1s);
  send_message(0, MessageType::kLeaseGrant, grant);
  grant_lease(1);
  EXPECT_TRUE(relay_.has_lease());
  network_.run_for(1s);
  EXPECT_FALSE(relay_.has_lease());
}

TEST_F(FaceDirectoryTest, LeaseDoesNotCountUntilItsControllerCoversEveryFace) {
  start_using_face();
  grant_lease(2);
  network_.run_for(1s);
  EXPECT_FALSE(relay_.has_lease());
  send_face(2, 2);
  EXPECT_EQ(relay_.get_reference(kAlice), "version 2");
}

TEST_F(FaceDirectoryTest, LeaseOfAClosedSessionDoesNotCoverALaterFace) {
  grant_lease(1, 1s);
  grant_lease(2);
  get_session(2).connection.reset();
  network_.run_for(1ms);
  start_using_face();
  network_.run_for(1s);
  EXPECT_FALSE(relay_.has_lease());
}

TEST_F(FaceDirectoryTest, AnswerToAnEarlierSubscriptionIsIgnored) {
  start_using_face();
  relay_.unsubscribe(kAlice);
  relay_.subscribe(kAlice);
  send_face(0, 2);
  send_face(1, 2);
  EXPECT_EQ(relay_.get_reference(kAlice), "black");
  send_face(0, 3, 1);
  send_face(1, 3, 1);
  EXPECT_EQ(relay_.get_reference(kAlice), "version 3");
}

TEST_F(FaceDirectoryTest, MalformedUpdateEndsTheSession) {
  start_using_face();
  get_session(1).connection->send(MessageType::kFaceUpdate, to_bytes("\xff"), {});
  grant_lease(1);
  network_.run_for(1s);
  EXPECT_FALSE(relay_.has_lease());
  EXPECT_EQ(controllers_[1].get_connections().size(), 2);
}

}  // namespace
}  // namespace privacy_relay::registry
