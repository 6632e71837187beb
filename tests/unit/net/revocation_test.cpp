#include <fstream>

#include "connection_fixture.h"
#include "foundation/http/http_client.h"
#include "foundation/http/http_server.h"
#include "foundation/security/keys.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// A relay, and a worker with a certificate of its own.
class RevocationTest : public testing::Test {
 protected:
  RevocationTest() {
    generate_keys(keys_);
    export_node_keys(keys_, Role::kWorker, "worker-1", {}, worker_keys_);
    relay_context_ = std::make_shared<TlsContext>(keys_, Role::kRelay);
    relay_loop_.emplace(relay_context_);
    worker_loop_.emplace(worker_keys_, Role::kWorker);
  }

  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done) {
    const TimePoint end = read_boot_clock() + 20s;
    while (!is_done() && read_boot_clock() < end) {
      relay_loop_->run_until(is_done, 100us);
      worker_loop_->run_until(is_done, 100us);
    }
    return is_done();
  }

  HttpResult send_call(HttpClient& client) {
    std::optional<HttpResult> result;
    client.send({.address = address_, .target = "/role"},
                [&](HttpResult value) { result = std::move(value); });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return result.value_or(HttpResult{});
  }

  void revoke_worker() {
    revoke_node(keys_, "worker-1");
    relay_context_->reload();
  }

  TemporaryDirectory directory_;
  fs::path keys_ = directory_.get_path() / "keys";
  fs::path worker_keys_ = directory_.get_path() / "worker";
  std::string address_ = reserve_loopback_address();
  std::shared_ptr<TlsContext> relay_context_;
  std::optional<EventLoop> relay_loop_;
  std::optional<EventLoop> worker_loop_;
};

TEST_F(RevocationTest, ARevokedPeerIsDisconnectedInBothDirectionsAndCannotReturn) {
  RecordingPeer relay(*relay_loop_);
  RecordingPeer worker(*worker_loop_);
  const std::string relay_address = reserve_loopback_address();
  worker.listen(address_);
  relay.listen(relay_address);
  const RecordingConnection& outgoing = relay.connect(address_, Role::kWorker);
  const RecordingConnection& other_relay = relay.connect(relay_address, Role::kRelay);
  const RecordingConnection& incoming = worker.connect(relay_address, Role::kRelay);
  ASSERT_TRUE(wait_until([&] { return outgoing.is_connected && relay.get_connections().size() == 4; }));

  revoke_worker();
  ASSERT_TRUE(wait_until([&] { return outgoing.close_reason && incoming.close_reason; }));
  EXPECT_THAT(outgoing.close_reason.value_or(""), HasSubstr("revoked"));
  const RecordingConnection& next_outgoing = relay.connect(address_, Role::kWorker);
  const RecordingConnection& next_incoming = worker.connect(relay_address, Role::kRelay);
  ASSERT_TRUE(wait_until([&] { return next_outgoing.close_reason && next_incoming.close_reason; }));
  EXPECT_FALSE(next_outgoing.is_connected);
  EXPECT_EQ(relay.get_connections().size(), 5);
  EXPECT_FALSE(other_relay.close_reason);
}

TEST_F(RevocationTest, APeerOfARemovedAuthorityIsDisconnected) {
  RecordingPeer relay(*relay_loop_);
  RecordingPeer worker(*worker_loop_);
  worker.listen(address_);
  const RecordingConnection& outgoing = relay.connect(address_, Role::kWorker);
  ASSERT_TRUE(wait_until([&] { return outgoing.is_connected; }));
  export_keys(get_shared_key_directory(), Role::kRelay, keys_);
  relay_context_->reload();
  ASSERT_TRUE(wait_until([&] { return outgoing.close_reason.has_value(); }));
  EXPECT_THAT(outgoing.close_reason.value_or(""), HasSubstr("no longer valid"));
}

TEST_F(RevocationTest, AnHttpClientDoesNotReuseItsConnectionToARevokedServer) {
  const HttpServer server(*worker_loop_, address_);
  HttpClient client(*relay_loop_, Role::kWorker);
  EXPECT_EQ(send_call(client).response.status, 404);
  revoke_worker();
  EXPECT_THAT(send_call(client).error, HasSubstr("certificate"));
}

TEST_F(RevocationTest, AnHttpServerGivesNoRoleToARevokedOrUnrelatedCertificate) {
  HttpServer server(*relay_loop_, address_);
  server.add_route("GET", "/role", [](const HttpRequest& request) {
    return HttpResponse{.body = std::string(get_role_name(request.peer_role))};
  });
  {
    HttpClient client(*worker_loop_, Role::kRelay);
    EXPECT_EQ(send_call(client).response.body, "worker");
    revoke_worker();
    EXPECT_EQ(send_call(client).response.body, "client");
  }
  export_keys(get_shared_key_directory(), Role::kWorker, worker_keys_);
  std::ofstream(worker_keys_ / "ca.crt", std::ios::app) << std::ifstream(keys_ / "node-ca.crt").rdbuf();
  worker_loop_.emplace(worker_keys_, Role::kWorker);
  HttpClient client(*worker_loop_, Role::kRelay);
  EXPECT_EQ(send_call(client).response.body, "client");
}

}  // namespace
}  // namespace privacy_relay
