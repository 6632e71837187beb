#include "client/stream/controller_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

// Answers every LocateRequest with `code`, or with a placement if it is ERROR_UNSPECIFIED.
struct ScriptedController {
  ScriptedController(SimulatedNetwork& network, const std::string& address)
      : runtime(network.add_node(address, Role::kController)), peer(runtime) {
    peer.listen(address, [this](RecordingConnection& accepted) {
      accepted.respond = [this](RecordingConnection& client, const Message& message) {
        request_ids.push_back(parse_proto<wire::LocateRequest>(message).value().request_id());
        wire::PlacementResponse response;
        response.set_request_id(request_ids.back());
        response.set_is_authoritative(is_authoritative);
        if (is_silent) {
          return;
        }
        if (code != wire::ERROR_UNSPECIFIED) {
          *response.mutable_error() = make_error(code, "scripted cause");
          response.mutable_error()->set_retry_after_ms(code == wire::UNAVAILABLE ? 100 : 0);
        }
        send_proto(*client.connection, MessageType::kPlacementResponse, response);
      };
    });
  }

  SimulatedRuntime& runtime;
  RecordingPeer peer;
  wire::ErrorCode code = wire::NOT_LEADER;
  bool is_authoritative = false;
  bool is_silent = false;
  std::vector<std::uint64_t> request_ids;
};

class ControllerSessionTest : public testing::Test {
 protected:
  wire::Error locate_stream() {
    std::vector<wire::PlacementResponse> responses;
    const TimePoint start_time = network.now();
    const auto request = session.send_request(MessageType::kLocateRequest, wire::LocateRequest{}, 2s,
                                              [&](const auto& response) { responses.push_back(response); });
    EXPECT_TRUE(network.run_until([&] { return !responses.empty(); }));
    latency = network.now() - start_time;
    network.run_for(3s);
    EXPECT_EQ(responses.size(), 1);
    return responses.at(0).error();
  }

  SimulatedNetwork network;
  ScriptedController first{network, "first:1"};
  ScriptedController second{network, "second:1"};
  ScriptedController third{network, "third:1"};
  SimulatedRuntime& client = network.add_node("client", Role::kClient);
  ControllerSession session{client, {"first:1", "second:1", "third:1"}, 0};
  Duration latency{};
};

TEST_F(ControllerSessionTest, FindsAndRemembersTheLeader) {
  third.code = wire::ERROR_UNSPECIFIED;
  EXPECT_EQ(locate_stream().code(), wire::ERROR_UNSPECIFIED);
  EXPECT_EQ(first.request_ids, third.request_ids);
  EXPECT_EQ(locate_stream().code(), wire::ERROR_UNSPECIFIED);
  EXPECT_EQ(first.request_ids.size(), 1);
  EXPECT_EQ(third.request_ids.size(), 2);
}

TEST_F(ControllerSessionTest, SkipsPausedAndKilledControllers) {
  first.runtime.pause();
  second.runtime.kill();
  third.code = wire::ERROR_UNSPECIFIED;
  EXPECT_EQ(locate_stream().code(), wire::ERROR_UNSPECIFIED);
  EXPECT_LT(latency, 600ms);
}

TEST_F(ControllerSessionTest, SilentControllerGetsARequestOnce) {
  first.is_silent = true;
  EXPECT_EQ(locate_stream().code(), wire::UNAVAILABLE);
  EXPECT_EQ(first.request_ids.size(), 1);
  EXPECT_GT(second.request_ids.size(), 1);
}

TEST_F(ControllerSessionTest, AuthoritativeRefusalIsRetriedOnTheSameConnection) {
  first.code = wire::UNAVAILABLE;
  first.is_authoritative = true;
  EXPECT_EQ(locate_stream().code(), wire::UNAVAILABLE);
  EXPECT_GT(first.request_ids.size(), 1);
  EXPECT_TRUE(second.peer.get_connections().empty());
}

TEST_F(ControllerSessionTest, RefusalIsFinal) {
  first.code = wire::NO_CAPACITY;
  EXPECT_EQ(locate_stream().code(), wire::NO_CAPACITY);
  EXPECT_TRUE(second.request_ids.empty());
}

TEST_F(ControllerSessionTest, TimeoutNamesTheLeadersCauseAndRetriesArePaced) {
  second.code = wire::UNAVAILABLE;
  const wire::Error error = locate_stream();
  EXPECT_EQ(error.code(), wire::UNAVAILABLE);
  EXPECT_THAT(error.description(), testing::HasSubstr("scripted cause"));
  EXPECT_EQ(latency, 2s);
  EXPECT_LE(second.request_ids.size(), 7);
}

}  // namespace
}  // namespace privacy_relay
