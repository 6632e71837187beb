#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <thread>

#include "foundation/http/http_client.h"
#include "foundation/http/http_server.h"
#include "foundation/net/socket.h"
#include "foundation/security/keys.h"
#include "support/loopback.h"
#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;

// The client and the server share a loop, so both have the controller certificate.
class HttpTest : public testing::Test {
 protected:
  HttpTest() {
    server_->add_route("PUT", "/items/{name}", [this](const HttpRequest& request) {
      requests_.push_back(request);
      return HttpResponse{
          .status = 201, .body = request.body, .headers = {{"x-name", request.path_parameters.at("name")}}};
    });
    server_->add_deferred_route("GET", "/deferred", [this](const HttpRequest&, const HttpReply& reply) {
      replies_.push_back(reply);
    });
  }

  HttpClient::CallId start_call(HttpCall call) {
    call.address = address_;
    result_.reset();
    return client_->send(std::move(call), [this](HttpResult result) { result_ = std::move(result); });
  }

  HttpResult wait_for_result() {
    loop_.run_until([this] { return result_.has_value(); }, 20s);
    return result_.value();
  }

  HttpResult send(HttpCall call) {
    start_call(std::move(call));
    return wait_for_result();
  }

  HttpClient::CallId start_deferred_call() {
    const std::size_t reply_count = replies_.size();
    const auto call_id = start_call({.target = "/deferred"});
    EXPECT_TRUE(loop_.run_until([&] { return replies_.size() > reply_count; }, 20s));
    return call_id;
  }

  std::string address_ = reserve_loopback_address();
  EventLoop loop_{get_shared_key_directory(), Role::kController};
  std::vector<HttpRequest> requests_;
  std::vector<HttpReply> replies_;
  std::optional<HttpResult> result_;
  std::optional<HttpServer> server_{std::in_place, loop_, address_};
  std::optional<HttpClient> client_{std::in_place, loop_, Role::kController};
};

// libcurl repeats a request whose reused connection closes without a response.
TEST_F(HttpTest, RepeatsOnlyAReadAfterItsReusedConnectionCloses) {
  for (const std::string method : {"GET", "PUT", "POST", "DELETE"}) {
    server_->add_deferred_route(method, "/closing", [this](const HttpRequest&, const HttpReply& reply) {
      replies_.push_back(reply);
    });
    ASSERT_EQ(send({.target = "/unknown"}).response.status, 404);
    replies_.clear();
    start_call({.method = method, .target = "/closing"});
    ASSERT_TRUE(loop_.run_until([this] { return !replies_.empty(); }, 20s));
    server_.emplace(loop_, address_);
    const HttpResult result = wait_for_result();
    if (method == "GET") {
      EXPECT_EQ(result.response.status, 404) << result.error;
    } else {
      EXPECT_THAT(result.error, HasSubstr("closed without a response")) << method;
    }
  }
}

TEST_F(HttpTest, CarriesEveryPartOfARequestAndResponse) {
  const std::string body("binary\0\xff", 8);
  const HttpResult result = send(
      {.method = "PUT", .target = "/items/a%2Fb?x=1+2&flag&y=%26", .body = body, .bearer_token = "secret"});
  EXPECT_EQ(result.response.status, 201) << result.error;
  EXPECT_EQ(result.response.body, body);
  EXPECT_EQ(result.response.headers.at("x-name"), "a/b");
  EXPECT_EQ(requests_.at(0).query_parameters,
            (std::map<std::string, std::string>{{"x", "1 2"}, {"flag", ""}, {"y", "&"}}));
  EXPECT_EQ(requests_.at(0).get_bearer_token(), "secret");
  EXPECT_EQ(requests_.at(0).peer_role, Role::kController);
}

TEST_F(HttpTest, AnswersInvalidRequestsWithTheirStatus) {
  server_->add_route("GET", "/throws",
                     [](const HttpRequest&) -> HttpResponse { throw std::runtime_error("detail"); });
  EXPECT_EQ(send({.target = "/absent"}).response.status, 404);
  EXPECT_EQ(send({.target = "/items/1"}).response.headers.at("allow"), "PUT");
  server_->add_route("GET", "/private",
                     [](const HttpRequest&) { return make_error_response(401, "no token"); });
  EXPECT_THAT(send({.target = "/private"}).response.headers.at("www-authenticate"), HasSubstr("Bearer"));
  EXPECT_EQ(send({.target = "/throws"}).response.status, 500);
  EXPECT_EQ(
      send({.method = "PUT", .target = "/items/1", .body = std::string(kMaxHttpRequestBodyBytes + 1, 'x')})
          .response.status,
      413);
  EXPECT_TRUE(requests_.empty());
}

TEST_F(HttpTest, LineBreaksCannotAddHeaders) {
  EXPECT_FALSE(
      send({.method = "PUT", .target = "/items/a%0D%0Ax-added:%201"}).response.headers.contains("x-added"));
  EXPECT_THAT(send({.target = "/", .bearer_token = "a\r\nx-added: 1"}).error, HasSubstr("line break"));
}

TEST_F(HttpTest, SendsADeferredReplyOnce) {
  start_deferred_call();
  replies_[0]({.body = "first"});
  replies_[0]({.body = "second"});
  EXPECT_EQ(wait_for_result().response.body, "first");
  start_deferred_call();
  replies_.clear();
  EXPECT_EQ(wait_for_result().response.status, 503);
}

TEST_F(HttpTest, DeferredReplyOutlivesItsClientAndServer) {
  client_->cancel(start_deferred_call());
  EXPECT_FALSE(loop_.run_until([this] { return result_.has_value(); }, 50ms));
  replies_[0]({});
  start_deferred_call();
  server_.reset();
  replies_[1]({});
  EXPECT_NE(wait_for_result().response.status, 200);
}

TEST_F(HttpTest, TimesOut) {
  EXPECT_THAT(send({.target = "/deferred", .timeout = 50ms}).error, HasSubstr("timed out"));
}

TEST_F(HttpTest, CallbackMayDestroyTheClient) {
  std::string body;
  start_call({.method = "PUT",
              .target = "/items/1",
              .body = "text",
              .on_body_fragment = [&](std::string_view fragment) {
                body = fragment;
                client_.reset();
              }});
  EXPECT_TRUE(loop_.run_until([this] { return !client_; }, 20s));
  EXPECT_EQ(body, "text");
  EXPECT_FALSE(result_);
}

TEST_F(HttpTest, ClientRefusesAServerWithAnotherRoleOrAuthority) {
  const TemporaryDirectory directory;
  generate_keys(directory.get_path());
  EventLoop foreign_loop(directory.get_path(), Role::kClient);
  HttpClient foreign_client(foreign_loop, Role::kController);
  std::optional<HttpResult> foreign_result;
  foreign_client.send({.method = "PUT", .address = address_, .target = "/items/1"},
                      [&](HttpResult result) { foreign_result = std::move(result); });
  while (!foreign_loop.run_until([&] { return foreign_result.has_value(); }, 1ms)) {
    loop_.run_until([] { return false; }, 1ms);
  }
  EXPECT_THAT(foreign_result->error, HasSubstr("certificate"));

  client_.emplace(loop_, Role::kStore);
  EXPECT_THAT(send({.method = "PUT", .target = "/items/1"}).error, HasSubstr("certificate"));
  EXPECT_TRUE(requests_.empty());
}

TEST_F(HttpTest, ServerNeverAnswersPlaintext) {
  const FileDescriptor socket = start_connecting(resolve_address(parse_address(address_)));
  loop_.run_until([] { return false; }, 20ms);
  const std::string request = "PUT /items/1 HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
  ASSERT_EQ(::send(socket.get(), request.data(), request.size(), 0), request.size());
  std::array<char, 256> response{};
  const PeriodicTimer wake_timer(loop_, 1ms, [] {});
  ASSERT_TRUE(loop_.run_until(
      [&] { return recv(socket.get(), response.data(), 255, 0) >= 0 || errno != EAGAIN; }, 20s));
  EXPECT_THAT(response.data(), testing::Not(HasSubstr("HTTP")));
  EXPECT_TRUE(requests_.empty());
}

TEST_F(HttpTest, WorksWithDescriptorsAbove1024) {
  raise_descriptor_limit();
  std::vector<FileDescriptor> files(1100);
  for (FileDescriptor& file : files) {
    file = FileDescriptor(open("/dev/null", O_RDONLY | O_CLOEXEC));
  }
  EXPECT_EQ(send({.method = "PUT", .target = "/items/1"}).response.status, 201);
}

TEST_F(HttpTest, PartitionHoldsCallsUntilItEnds) {
  loop_.set_partitioned(true);
  start_call({.method = "PUT", .target = "/items/1"});
  EXPECT_FALSE(loop_.run_until([this] { return !requests_.empty(); }, 100ms));
  loop_.set_partitioned(false);
  EXPECT_EQ(wait_for_result().response.status, 201);
}

TEST_F(HttpTest, OneIterationRunsAtMostOneSlowHandler) {
  constexpr std::size_t kRequestCount = 12;
  bool has_handler_run = false;
  server_->add_route("GET", "/slow", [&](const HttpRequest&) {
    EXPECT_FALSE(std::exchange(has_handler_run, true));
    std::this_thread::sleep_for(3ms);
    return HttpResponse{};
  });
  std::size_t result_count = 0;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    client_->send({.address = address_, .target = "/slow"}, [&](const HttpResult&) { ++result_count; });
  }
  const auto finish_iteration = [&] {
    has_handler_run = false;
    return result_count == kRequestCount;
  };
  EXPECT_TRUE(loop_.run_until(finish_iteration, 20s));
}

}  // namespace
}  // namespace privacy_relay
