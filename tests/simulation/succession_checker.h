#pragma once

#include <map>
#include <set>

#include "client/stream/controller_session.h"
#include "simulation/simulated_cluster.h"
#include "simulation/violation_log.h"

namespace privacy_relay::simulation {

// Checks the outcome of the stream record with each frame that a relay emits: no stream is shown once a newer
// one of its creator may be. It also follows creators from stream to stream, and checks that it misses none
// without being told.
class SuccessionChecker {
 public:
  // Must precede the start of the relays.
  SuccessionChecker(SimulatedCluster& cluster, ViolationLog& violations);

  // For a further cell, before the start of its relays.
  void observe_cell(SimulatedCluster& cell);
  void follow_creator(CreatorId creator);
  // Takes every message of the network.
  void observe_message(const Message& message);

 private:
  struct Creator {
    StreamId newest_permitted_stream{};
    std::set<StreamId> shown_streams;
    StreamId followed_stream{};
    std::unique_ptr<PlacementRequest> request;
    std::unique_ptr<Timer> timer;
  };

  void check_frame(const audit::Record& record);
  void request_next_stream(CreatorId id);
  // `newest_shown_stream` is as of the request.
  void check_next_stream(CreatorId id, StreamId newest_shown_stream, const wire::PlacementResponse& response);

  SimulatedRuntime& runtime_;
  ViolationLog& violations_;
  ControllerSession controllers_;
  std::map<CreatorId, Creator> creators_;
};

}  // namespace privacy_relay::simulation
