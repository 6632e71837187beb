// What the streams, viewers and writers of one load shard share.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "app/bench/creator_history.h"
#include "app/bench/frame_generator.h"
#include "app/bench/load_statistics.h"
#include "app/bench/output_checker.h"
#include "app/bench/random.h"
#include "client/stream/shared_connections.h"
#include "client/stream/subscriber.h"

namespace privacy_relay::bench {

// How long after a stream stops its last frames may arrive before they count as missing. It exceeds the
// clients' own timeouts, so that a late frame, which is blank anyway, is not reported as lost.
inline constexpr Duration kDrainTimeout = 40s;
// A frame that arrives this long after its stream has stopped fails the run too, as an overdue frame.
inline constexpr Duration kMaxTailDelay = 5s;

struct LoadOptions {
  TimePoint start_time;  // Time 0 of the scenario.
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  std::vector<CellAddresses> cells;
  TokenProvider get_publish_token;
  TokenProvider get_subscribe_token;
  KnownTransform transform = KnownTransform::kStandIn;
  // By default each publisher and viewer connects to the controllers itself, as a phone does. With this, the
  // streams of a ramp do not, but their replacements still do.
  bool shares_controller_connections = false;
  bool shares_relay_connections = false;  // As the publishers of a gateway do.
  std::string zone;                       // Of the publishers. Empty for none.
  std::string host;                       // As in the addresses of the relays that run on the same host.
};

struct LoadContext {
  Runtime& runtime;
  const Scenario& scenario;
  LoadOptions options;
  LoadStatistics statistics;
  std::map<std::uint32_t, CreatorHistory> histories;  // By creator index; only creators in use.
  std::shared_ptr<ControllerSession> shared_controllers = create_controller_session();
  SharedConnections relay_connections{runtime};

  [[nodiscard]] Duration get_elapsed_time() const { return runtime.now() - options.start_time; }
  [[nodiscard]] bool owns_shard_key(std::uint32_t shard_key) const {
    // Each block of shard_count keys is rotated at random. A plain remainder would follow the controller's
    // round-robin placement, and give each shard all streams of one relay on a single egress connection.
    const std::uint32_t rotation =
        Random{shard_key / options.shard_count}.generate_below(options.shard_count);
    return (shard_key + rotation) % options.shard_count == options.shard_index;
  }
  [[nodiscard]] CreatorHistory& get_history(std::uint32_t creator_index) {
    return histories.try_emplace(creator_index, scenario.seed, get_creator_id(creator_index)).first->second;
  }
  // Returns a session for one publisher or viewer.
  [[nodiscard]] std::shared_ptr<ControllerSession> create_controller_session() const {
    return std::make_shared<ControllerSession>(runtime, options.cells);
  }
  // `start` is that of the session that has just got its grant.
  void record_admission(Duration start) {
    statistics.admission_time.record_duration(get_elapsed_time() - start);
    ++statistics.get_interval(get_elapsed_time()).grants;
  }
  void record_error(const std::string& client_name, const wire::Error& error) {
    statistics.record_error(client_name + ": " + wire::ErrorCode_Name(error.code()));
  }
};

[[nodiscard]] inline ObservedFrame observe_frame(const OutputFrame& frame) {
  return {to_integer(frame.sequence), frame.black_reason, frame.dimensions, frame.payload.view()};
}

}  // namespace privacy_relay::bench
