#include "app/node/node.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "foundation/base/file_descriptor.h"
#include "foundation/http/http_client.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

class NodeTest : public testing::Test {
 protected:
  void start_node(bool is_fault_injection_enabled) {
    node_.emplace(NodeOptions{Role::kWorker, "worker-0", get_shared_key_directory(), address_,
                              is_fault_injection_enabled});
    node_->set_readiness_check([this] { return is_ready_.load(); });
    thread_ = std::jthread([this] {
      node_->run([this] {
        is_draining_ = true;
        is_draining_.notify_all();
      });
    });
  }

  void TearDown() override { node_->stop(); }

  int get_status(Role own_role, const std::string& target, const std::string& body = "") {
    BlockingHttpClient client(get_shared_key_directory(), own_role, Role::kWorker);
    return client
        .send({.method = body.empty() ? "GET" : "POST", .address = address_, .target = target, .body = body})
        .response.status;
  }

  std::string address_ = reserve_loopback_address();
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> is_draining_ = false;
  std::optional<Node> node_;
  std::jthread thread_;
};

TEST_F(NodeTest, ReadinessFollowsTheCheckUntilSigterm) {
  start_node(false);
  EXPECT_EQ(prctl(PR_GET_DUMPABLE), 0);
  EXPECT_EQ(get_status(Role::kClient, "/readyz"), 503);
  is_ready_ = true;
  EXPECT_EQ(get_status(Role::kClient, "/readyz"), 200);
  ASSERT_EQ(std::raise(SIGTERM), 0);
  is_draining_.wait(false);
  EXPECT_EQ(get_status(Role::kClient, "/readyz"), 503);
  EXPECT_EQ(get_status(Role::kClient, "/healthz"), 200);
  EXPECT_EQ(get_status(Role::kClient, "/metrics"), 200);
}

TEST_F(NodeTest, DebugRoutesAreAbsentByDefault) {
  start_node(false);
  EXPECT_EQ(get_status(Role::kAdmin, "/debug/partition", R"({"enabled":true})"), 404);
}

TEST_F(NodeTest, DebugRoutesRequireTheAdminCertificate) {
  start_node(true);
  EXPECT_EQ(get_status(Role::kClient, "/debug/partition", R"({"enabled":true})"), 403);
  EXPECT_EQ(get_status(Role::kWorker, "/debug/partition", R"({"enabled":true})"), 403);
  EXPECT_EQ(get_status(Role::kAdmin, "/debug/partition", "[1"), 400);
  EXPECT_EQ(get_status(Role::kAdmin, "/debug/partition", R"({"enabled":true})"), 200);
}

// Redirects stderr to a pipe that nothing reads until read_line() is called.
class LoggingTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    read_end_ = FileDescriptor(ends[0]);
    ASSERT_EQ(dup2(FileDescriptor(ends[1]).get(), STDERR_FILENO), STDERR_FILENO);
  }
  void TearDown() override { dup2(original_stderr_.get(), STDERR_FILENO); }

  std::string read_line() {
    std::string line;
    for (char byte = 0; read(read_end_.get(), &byte, 1) == 1 && byte != '\n';) {
      line += byte;
    }
    return line;
  }

  FileDescriptor original_stderr_{dup(STDERR_FILENO)};
  FileDescriptor read_end_;
  Metrics metrics_;
};

TEST_F(LoggingTest, MessageStaysOneJsonString) {
  const NodeLogging logging("relay-1", metrics_);
  spdlog::warn("{}", "quote \" line\nbreak \xff");
  const auto line = nlohmann::json::parse(read_line());
  EXPECT_EQ(line.at("node"), "relay-1");
  EXPECT_EQ(line.at("level"), "warning");
  EXPECT_EQ(line.at("message"), "quote \" line\nbreak \uFFFD");
}

TEST_F(LoggingTest, BlockedPipeDropsAndCountsLines) {
  constexpr int kLineCount = 10'000;
  const NodeLogging logging("relay-1", metrics_);
  for (int index = 0; index < kLineCount; ++index) {
    spdlog::warn("{}", std::string(1000, 'x'));
  }
  const auto dropped_count = static_cast<int>(metrics_.add_counter("log_lines_dropped_total", "").Value());
  EXPECT_GT(dropped_count, 8'000);
  spdlog::error("last");
  int written_count = 0;
  while (nlohmann::json::parse(read_line()).at("message") != "last") {
    ++written_count;
  }
  EXPECT_EQ(written_count + dropped_count, kLineCount);
}

}  // namespace
}  // namespace privacy_relay
