#include "controller/frontend/cell_router.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay::controller {
namespace {

constexpr CreatorId kCreatorOfLiveCell{1};
constexpr CreatorId kCreatorOfDeadCell{2};

// The router is in cell 0. Cell 1 grants its admissions, and nothing listens in cell 2.
class CellRouterTest : public testing::Test {
 protected:
  CellRouterTest() {
    map.set_owner(get_shard(kCreatorOfLiveCell), {CellId{1}, 2});
    map.set_owner(get_shard(kCreatorOfDeadCell), {CellId{2}, 2});
    network.add_node("dead:1", Role::kController);
    live_cell.listen("live:1", [this](RecordingConnection& accepted) {
      accepted.respond = [this](RecordingConnection& peer, const Message& message) {
        wire::PlacementResponse response;
        const auto request = parse_proto<wire::AdmitRequest>(message).value();
        response.set_request_id(forwarded_ids.emplace_back(request.request_id()));
        if (CreatorId{request.creator_id()} == kCreatorOfLiveCell) {
          response.mutable_placement()->set_stream_id(1);
        } else {
          *response.mutable_error() = make_error(wire::WRONG_CELL, "scripted cause");
          response.mutable_redirect()->set_cell_id(2);
        }
        send_proto(*peer.connection, MessageType::kPlacementResponse, response);
      };
    });
  }

  bool route_admission(CreatorId creator, bool accepts_redirect = false) {
    wire::AdmitRequest message;
    message.set_request_id(++last_id);
    message.set_creator_id(to_integer(creator));
    message.set_accepts_redirect(accepts_redirect);
    return router.route_request(
        {.message = message, .respond = [this](const wire::PlacementResponse& response) {
           responses[response.request_id()] = response;
         }});
  }

  SimulatedNetwork network;
  RecordingPeer live_cell{network.add_node("live:1", Role::kController)};
  Metrics metrics;
  ShardMap map;
  Config config{.other_cells = {{CellId{1}, {{"live:1"}}}, {CellId{2}, {{"dead:1"}}}},
                .controllers = {{"own:1"}}};
  std::uint64_t last_id = 0;
  std::vector<std::uint64_t> forwarded_ids;
  std::map<std::uint64_t, wire::PlacementResponse> responses;
  CellRouter router{network.add_node("own:1", Role::kController), config, [this] { return &map; }, metrics};
};

TEST_F(CellRouterTest, RedirectsForwardsOrKeepsARequest) {
  EXPECT_FALSE(route_admission(CreatorId{3}));
  EXPECT_TRUE(route_admission(kCreatorOfLiveCell, /*accepts_redirect=*/true));
  EXPECT_THAT(responses[2].redirect().controller_addresses(), testing::ElementsAre("live:1"));
  EXPECT_TRUE(route_admission(kCreatorOfLiveCell));
  network.run_for(100ms);
  EXPECT_THAT(forwarded_ids, testing::ElementsAre(3));
  EXPECT_TRUE(responses[3].has_placement());
}

TEST_F(CellRouterTest, NamesACellThatTheConfigurationLacks) {
  map.set_owner(get_shard(kCreatorOfLiveCell), {CellId{7}, 3});
  EXPECT_TRUE(route_admission(kCreatorOfLiveCell));
  EXPECT_THAT(responses[1].error().description(), testing::HasSubstr("lacks cell 7"));
}

TEST_F(CellRouterTest, RequestsForADeadCellAreBoundedAndBlockNoOther) {
  constexpr std::size_t kRequestCount = 2000;
  for (const std::size_t expected_pending_count : {1024, 16}) {
    responses.clear();
    for (std::size_t index = 0; index < kRequestCount; ++index) {
      route_admission(kCreatorOfDeadCell);
    }
    EXPECT_EQ(responses.size(), kRequestCount - expected_pending_count);
    route_admission(kCreatorOfLiveCell);
    network.run_for(100ms);
    EXPECT_TRUE(responses[last_id].has_placement());
    network.run_for(3s);
    EXPECT_EQ(responses.size(), kRequestCount + 1);
  }
}

}  // namespace
}  // namespace privacy_relay::controller
