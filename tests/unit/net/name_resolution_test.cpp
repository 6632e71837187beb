#include <sys/socket.h>

#include <future>

#include "connection_fixture.h"
#include "foundation/http/http_client.h"
#include "foundation/http/http_server.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

class NameResolutionTest : public ConnectionTest {
 protected:
  void set_addresses(const std::vector<std::string>& addresses) {
    std::vector<SocketAddress> results;
    results.reserve(addresses.size());
    for (const std::string& address : addresses) {
      results.push_back(resolve_address(parse_address(address)));
    }
    client_loop_.get_core().resolver.set_lookup_function([results](const HostPort&) { return results; });
  }

  // Lookups block until the test ends, like those to a DNS server that does not answer.
  void block_lookups() {
    client_loop_.get_core().resolver.set_lookup_function(
        [end = test_end_.get_future().share()](const HostPort&) -> std::vector<SocketAddress> {
          end.wait();
          throw std::runtime_error("no answer");
        });
  }

  std::promise<void> test_end_;
};

TEST_F(NameResolutionTest, TriesTheNextAddressAfterARefusalAndAfterSilence) {
  // A listener with a full backlog drops connection requests.
  const std::string silent_address = reserve_loopback_address();
  const FileDescriptor silent_listener = create_listening_socket(silent_address);
  ASSERT_EQ(listen(silent_listener.get(), 0), 0);
  const FileDescriptor queued_connection = start_connecting(resolve_address(parse_address(silent_address)));
  // The listener queues a connection with its first segment.
  ASSERT_EQ(send(queued_connection.get(), "x", 1, 0), 1);

  set_addresses({reserve_loopback_address(), silent_address, address_});
  const RecordingConnection& outgoing = client_.connect("worker.test:1", Role::kWorker);
  ASSERT_TRUE(wait_until([&] { return outgoing.is_connected || outgoing.close_reason; }));
  EXPECT_TRUE(outgoing.is_connected) << outgoing.close_reason.value_or("");
}

TEST_F(NameResolutionTest, HttpCallsSurviveADnsOutage) {
  const std::string http_address = reserve_loopback_address();
  const HttpServer server(server_loop_, http_address);
  HttpClient client(client_loop_, Role::kWorker);
  const auto send_call = [&](const std::string& host, Duration timeout) {
    std::optional<HttpResult> result;
    client.send({.address = format_address({host, parse_address(http_address).port}),
                 .target = "/",
                 .timeout = timeout},
                [&](HttpResult value) { result = std::move(value); });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return result.value_or(HttpResult{});
  };
  set_addresses({http_address});
  EXPECT_EQ(send_call("known.test", 10s).response.status, 404);
  block_lookups();
  EXPECT_THAT(send_call("unknown.test", 1100ms).error, testing::HasSubstr("timed out"));
  EXPECT_EQ(send_call("known.test", 10s).response.status, 404);
}

}  // namespace
}  // namespace privacy_relay
