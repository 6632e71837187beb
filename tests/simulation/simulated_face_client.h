// Stands in for the face HTTP API and its client: it calls each controller's Registry directly.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "app/bench/write_load.h"
#include "simulation/simulated_cluster.h"

namespace privacy_relay::registry {
class Registry;
}

namespace privacy_relay::simulation {

// A call is repeated on the next controller after kUnavailable or silence, until it has a definite result.
// An attempt that is waiting in a paused controller is executed when that controller resumes.
class SimulatedFaceClient : public bench::FaceApi {
 public:
  explicit SimulatedFaceClient(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Adds the next cell. A call goes to its creator's default cell, and after each round of failures to the
  // next.
  void add_cell(SimulatedCluster& cell) { cells_.push_back(&cell); }

  // Writes to one creator must not overlap. This client is the only writer, so kConflict means that the
  // registry lost an acknowledged write or applied one twice.
  void write_face(CreatorId creator, std::string reference, std::optional<FaceVersion> expected_version,
                  FaceResultCallback on_result) override;
  void read_face(CreatorId creator, FaceResultCallback on_result) override;

  // Writes the initial face of the first `creator_count` creators. Returns false unless all are acknowledged.
  [[nodiscard]] bool register_creators(SimulatedNetwork& network, const bench::Scenario& scenario,
                                       std::uint32_t creator_count);

 private:
  struct Call {
    CreatorId creator{};
    std::function<void(registry::Registry&, FaceResultCallback)> execute;
    FaceResultCallback on_result;  // Null once the call has completed.
    Duration cpu_cost{};
    std::uint32_t controller_index = 0;
    std::uint32_t attempt_count = 0;
  };

  void start_call(Call call);
  void start_attempt(const std::shared_ptr<Call>& call);
  void schedule_retry(const std::shared_ptr<Call>& call, std::uint32_t attempt_count, Duration delay);

  SimulatedCluster& cluster_;
  std::vector<SimulatedCluster*> cells_ = {&cluster_};
  std::vector<CellId> cell_ids_ = cluster_.get_config().get_cell_ids();
  absl::flat_hash_map<CreatorId, FaceVersion> acknowledged_versions_;
  std::uint64_t write_count_ = 0;
  bool is_importing_ = false;  // An import carries many faces in one request.
};

}  // namespace privacy_relay::simulation
