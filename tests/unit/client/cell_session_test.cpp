#include <fmt/format.h>
#include <gtest/gtest.h>

#include <list>

#include "client/stream/controller_session.h"
#include "support/recording_peer.h"
#include "support/simulated_network.h"

namespace privacy_relay {
namespace {

constexpr std::uint32_t kCellCount = 3;
constexpr std::uint32_t kControllerCount = 3;

// Each controller serves a LocateRequest if its cell's hint names that cell, and otherwise redirects it.
class CellSessionTest : public testing::Test {
 protected:
  struct Cell {
    std::uint32_t hint = 0;
    std::size_t request_count = 0;
    std::vector<SimulatedRuntime*> hosts;
  };

  CellSessionTest() {
    for (std::uint32_t id = 0; id < kCellCount; ++id) {
      addresses.push_back({CellId{id}});
      for (std::uint32_t index = 0; index < kControllerCount; ++index) {
        add_controller(id, fmt::format("cell-{}-controller-{}:1", id, index));
      }
    }
    // Its default cell is 1.
    while (CellDirectory(addresses).get_cell(CreatorId{creator_id}) != CellId{1}) {
      ++creator_id;
    }
  }

  void add_controller(std::uint32_t id, const std::string& address) {
    addresses[id].addresses.push_back(address);
    SimulatedRuntime& host = *cells.at(id).hosts.emplace_back(&network.add_node(address, Role::kController));
    peers.emplace_back(host).listen(address, [this, id](RecordingConnection& accepted) {
      accepted.respond = [this, id](RecordingConnection& peer, const Message& message) {
        Cell& cell = cells.at(id);
        ++cell.request_count;
        wire::PlacementResponse response;
        response.set_request_id(parse_proto<wire::LocateRequest>(message).value().request_id());
        if (cell.hint != id) {
          *response.mutable_error() = make_error(wire::WRONG_CELL, "scripted cause");
          response.mutable_redirect()->set_cell_id(cell.hint);
          for (const std::string& owner_address : addresses[cell.hint].addresses) {
            response.mutable_redirect()->add_controller_addresses(owner_address);
          }
        }
        send_proto(*peer.connection, MessageType::kPlacementResponse, response);
      };
    });
  }

  void set_owner(std::uint32_t id) {
    for (Cell& cell : cells) {
      cell.hint = id;
    }
  }

  void pause_cell(std::uint32_t id) {
    for (SimulatedRuntime* host : cells.at(id).hosts) {
      host->pause();
    }
  }

  wire::ErrorCode locate_stream(ControllerSession& session) {
    wire::LocateRequest message;
    message.set_creator_id(creator_id);
    std::optional<wire::ErrorCode> code;
    const TimePoint start_time = network.now();
    const auto request = session.send_request(MessageType::kLocateRequest, message, 8s,
                                              [&](const auto& response) { code = response.error().code(); });
    EXPECT_TRUE(network.run_until([&] { return code.has_value(); }, 20s));
    latency = network.now() - start_time;
    return code.value_or(wire::MALFORMED);
  }

  SimulatedNetwork network;
  std::vector<CellAddresses> addresses;
  std::array<Cell, kCellCount> cells;
  std::list<RecordingPeer> peers;
  SimulatedRuntime& client = network.add_node("client", Role::kClient);
  std::uint64_t creator_id = 0;
  Duration latency{};
};

TEST_F(CellSessionTest, ContactsOnlyTheDefaultCell) {
  set_owner(1);
  ControllerSession session(client, addresses);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_EQ(cells[0].request_count + cells[2].request_count, 0);
}

TEST_F(CellSessionTest, LearnsACellFromARedirectAndRemembersIt) {
  set_owner(2);
  ControllerSession session(client, addresses[0].addresses);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_LT(latency, 50ms);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_EQ(cells[0].request_count, 1);
  EXPECT_EQ(cells[2].request_count, 2);
}

TEST_F(CellSessionTest, FindsTheOwnerWhileTheDefaultCellIsPaused) {
  set_owner(2);
  pause_cell(1);
  ControllerSession session(client, addresses);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_LT(latency, 1100ms);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_LT(latency, 50ms);
}

TEST_F(CellSessionTest, ClientOfAPausedCellSendsOneRequestToTheOthers) {
  set_owner(1);
  pause_cell(1);
  ControllerSession session(client, addresses);
  EXPECT_EQ(locate_stream(session), wire::UNAVAILABLE);
  EXPECT_EQ(cells[0].request_count + cells[2].request_count, 1);
}

TEST_F(CellSessionTest, BacksOffWhileTwoCellsNameEachOther) {
  set_owner(2);
  cells[2].hint = 1;
  client.post_task(100ms, [this] { set_owner(2); });
  ControllerSession session(client, addresses);
  EXPECT_EQ(locate_stream(session), wire::ERROR_UNSPECIFIED);
  EXPECT_LT(latency, 400ms);
  EXPECT_LT(cells[1].request_count + cells[2].request_count, 10);
}

}  // namespace
}  // namespace privacy_relay
