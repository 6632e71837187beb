#include <sys/resource.h>

#include <fstream>

#include "connection_fixture.h"
#include "foundation/net/socket.h"
#include "foundation/net/tls_session.h"
#include "foundation/security/keys.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;
using HandshakeTest = ConnectionTest;

TEST_F(HandshakeTest, RefusesServerWithAnotherRoleBeforeSendingData) {
  RecordingConnection& outgoing = relay_.connect(address_, Role::kController);
  outgoing.connection->send(MessageType::kPing, {}, {});
  ASSERT_TRUE(wait_until([&] { return outgoing.close_reason.has_value(); }));
  EXPECT_THAT(*outgoing.close_reason, HasSubstr("expected role"));
  run_for(20ms);
  EXPECT_TRUE(server_.get_connections().empty());
}

TEST_F(HandshakeTest, RefusesCertificatesOfAnotherCluster) {
  const TemporaryDirectory directory;
  generate_keys(directory.get_path());
  EventLoop foreign_client_loop(directory.get_path(), Role::kClient);
  // This relay trusts the server, but its own certificate is from the other cluster.
  std::ofstream(directory.get_path() / "ca.crt", std::ios::app)
      << std::ifstream(get_shared_key_directory() / "ca.crt").rdbuf();
  EventLoop foreign_relay_loop(directory.get_path(), Role::kRelay);

  for (EventLoop* loop : {&foreign_client_loop, &foreign_relay_loop}) {
    RecordingPeer peer(*loop);
    const RecordingConnection& outgoing = peer.connect(address_, Role::kWorker);
    ASSERT_TRUE(
        wait_until([&] { return loop->run_until([&] { return outgoing.close_reason.has_value(); }, 1ms); }));
    EXPECT_THAT(*outgoing.close_reason, HasSubstr("TLS"));
  }
  EXPECT_TRUE(server_.get_connections().empty());
}

TEST_F(HandshakeTest, SilentPeersCannotExcludeANewConnection) {
  raise_descriptor_limit();
  std::vector<FileDescriptor> silent_sockets(1100);
  for (FileDescriptor& socket : silent_sockets) {
    socket = start_connecting(resolve_address(parse_address(address_)));
  }
  open_connection(relay_);
  EXPECT_LE(server_metrics_.add_gauge("connections", "").Value(), 1025);
}

// Each 1,024 connections in the kernel's backlog must not add another eviction delay.
TEST_F(HandshakeTest, BacklogOfSilentPeersDelaysANewConnectionOnlyOnce) {
  raise_descriptor_limit();
  std::vector<FileDescriptor> silent_sockets(3500);
  for (FileDescriptor& socket : silent_sockets) {
    socket = start_connecting(resolve_address(parse_address(address_)));
  }
  const RecordingConnection& connection = relay_.connect(address_, Role::kWorker);
  EXPECT_TRUE(wait_until([&] { return connection.is_connected; }, 8s));
}

TEST_F(HandshakeTest, ClientThatHasClosedGetsNoServerHello) {
  TlsSession session(
      TlsContext(get_shared_key_directory(), Role::kClient).create_client_session(Role::kWorker));
  std::vector<std::uint8_t> storage(1U << 14U);
  OutputCursor hello{storage};
  ByteView no_input;
  ASSERT_EQ(session.continue_handshake(no_input, hello), TlsStatus::kNeedsInput);
  const FileDescriptor socket = start_connecting(resolve_address(parse_address(address_)));
  while (send(socket.get(), storage.data(), hello.size, MSG_NOSIGNAL) < 0) {
    ASSERT_EQ(errno, EAGAIN);
  }
  shutdown(socket.get(), SHUT_WR);
  ssize_t received_count = -1;
  ASSERT_TRUE(wait_until([&] {
    received_count = std::max(received_count, recv(socket.get(), storage.data(), storage.size(), 0));
    return has_peer_closed(socket);
  }));
  EXPECT_LE(received_count, 0);
}

TEST_F(HandshakeTest, AcceptedConnectionMovesToAnotherLoopWithItsFirstMessage) {
  const std::string address = reserve_loopback_address();
  RecordingConnection adopted;
  const std::unique_ptr<Listener> listener =
      server_loop_.listen(address, [&](std::unique_ptr<Connection> accepted) {
        client_loop_.adopt_connection(std::move(accepted), [&](std::unique_ptr<Connection> connection) {
          adopted.connection = std::move(connection);
          adopted.connection->set_handler(adopted);
        });
      });
  const RecordingConnection& outgoing = relay_.connect(address, Role::kWorker);
  outgoing.connection->send(MessageType::kPing, {}, make_random_payload(100'000, 1));
  ASSERT_TRUE(wait_until([&] { return !adopted.messages.empty(); }));
  EXPECT_TRUE(std::ranges::equal(adopted.messages[0].body.view(), make_random_payload(100'000, 1).view()));
  EXPECT_EQ(adopted.connection->get_peer_role(), Role::kRelay);
  adopted.connection->send(MessageType::kPong, {}, {});
  EXPECT_TRUE(wait_until([&] { return !outgoing.messages.empty(); }));
  EXPECT_EQ(server_metrics_.add_gauge("connections", "").Value(), 0);
}

TEST_F(HandshakeTest, AcceptsAgainAfterDescriptorExhaustion) {
  const auto established = open_connection(relay_);
  const RecordingConnection& waiting = client_.connect(address_, Role::kWorker);
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{.rlim_cur = 3, .rlim_max = original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const RecordingConnection& failed = relay_.connect(address_, Role::kWorker);
  established.first->connection->send(MessageType::kPing, {}, {});
  const bool has_progressed = wait_until([&] {
    return failed.close_reason && !established.second->messages.empty() &&
           server_metrics_.add_counter("accept_failures_total", "").Value() > 0;
  });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  ASSERT_TRUE(has_progressed);
  EXPECT_THAT(*failed.close_reason, HasSubstr("Too many open files"));
  EXPECT_TRUE(wait_until([&] { return waiting.is_connected; }));
}

TEST_F(HandshakeTest, NamesAnAddressThatIsInUse) {
  EXPECT_THAT([&] { relay_.listen(address_); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr(address_)));
}

}  // namespace
}  // namespace privacy_relay
