#include "protocol/relay_links.h"

#include <gmock/gmock.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

using testing::ElementsAre;

struct LinkedRelay : RelayLinks::Observer {
  LinkedRelay(SimulatedNetwork& network, const std::string& address)
      : node(network.add_node(address, Role::kRelay)),
        links(node, address),
        listener(node.listen(address, [this](std::unique_ptr<Connection> connection) {
          ++accepted_count;
          links.add_connection(std::move(connection));
        })) {
    links.add_observer(*this);
  }

  void send(const std::string& address) { links.send(address, MessageType::kError, wire::Error()); }
  void on_relay_message(const std::string& sender_address, const Message& /*message*/) override {
    senders.push_back(sender_address);
  }

  SimulatedRuntime& node;
  RelayLinks links;
  std::unique_ptr<Listener> listener;
  std::vector<std::string> senders;
  int accepted_count = 0;
};

class RelayLinksTest : public testing::Test {
 protected:
  SimulatedNetwork network;
  LinkedRelay first{network, "first:1"};
  LinkedRelay second{network, "second:1"};
};

TEST_F(RelayLinksTest, RepliesUseTheSameConnection) {
  first.send("second:1");
  network.run_for(10ms);
  second.send("first:1");
  network.run_for(10ms);
  EXPECT_THAT(second.senders, ElementsAre("first:1"));
  EXPECT_THAT(first.senders, ElementsAre("second:1"));
  EXPECT_EQ(first.accepted_count + second.accepted_count, 1);
}

TEST_F(RelayLinksTest, ConnectsAgainAfterAPartitionAndAfterTheIdleTimeout) {
  network.partition(first.node, second.node);
  first.send("second:1");
  network.run_for(3s);
  network.heal_all();
  for (const int expected_count : {1, 2}) {
    first.send("second:1");
    network.run_for(31s);
    EXPECT_EQ(second.senders.size(), expected_count);
    EXPECT_EQ(second.accepted_count, expected_count);
  }
}

TEST_F(RelayLinksTest, ClosesAConnectionWithoutAnIdentity) {
  RecordingPeer peer(network.add_node("other", Role::kRelay));
  RecordingConnection& link = peer.connect("first:1", Role::kRelay);
  send_proto(*link.connection, MessageType::kError, wire::Error());
  network.run_for(10ms);
  EXPECT_TRUE(link.close_reason);
  EXPECT_TRUE(first.senders.empty());
}

}  // namespace
}  // namespace privacy_relay
