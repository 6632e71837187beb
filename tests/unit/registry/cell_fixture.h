// Several cells of registries and relays on one simulated network, which move shards among them.
#pragma once

#include <random>

#include "controller/shards/shard_service.h"
#include "unit/registry/registry_fixture.h"

namespace privacy_relay::registry {

inline constexpr Duration kShortLease = 400ms;

class MovingCell : public RegistryCluster {
 public:
  using RegistryCluster::RegistryCluster;

  [[nodiscard]] controller::ShardService* find_service(std::size_t controller_index) const {
    return static_cast<controller::ShardService*>(controllers[controller_index].extension.get());
  }
  // These two read the store directly.
  [[nodiscard]] ShardTable read_table();
  [[nodiscard]] std::map<CreatorId, wire::FaceRecord> read_records();

  // There is no election, so a test can let several controllers lead.
  std::array<bool, 3> leads = {true, false, false};
  std::array<std::uint32_t, kShardCount> stream_counts{};
  std::array<std::uint32_t, kShardCount> east_stream_counts{};  // Those that need the worker pool "east".
  std::uint64_t room_stream_count = UINT32_MAX;
  std::uint64_t east_room_stream_count = 0;
};

// Cell 0 starts with every shard.
class CellDeployment {
 public:
  CellDeployment(std::uint64_t seed, std::uint32_t cell_count);

  // Returns without waiting for the result.
  void submit_change(std::size_t cell_index, std::size_t controller_index,
                     const controller::ShardChange& change);
  void start_move(std::size_t source_index, std::size_t target_index, const std::vector<ShardId>& shards);
  // True if no cell has a move or an erasure in progress.
  [[nodiscard]] bool is_idle();
  [[nodiscard]] bool run_until_idle(Duration timeout = 30s);

  SimulatedNetwork network;
  std::mt19937_64 random;
  std::deque<MovingCell> cells;
  // Of the requests between cells. A late one arrives after its sender has timed out.
  bool are_cells_connected = true;
  double loss_probability = 0;
  double late_probability = 0;
  std::size_t transferred_byte_count = 0;

 private:
  [[nodiscard]] std::shared_ptr<void> create_service(MovingCell& cell, RegistryController& controller);
  [[nodiscard]] controller::ShardTransport create_transport(SimulatedRuntime& sender);
  [[nodiscard]] bool draw_event(double probability) {
    return std::bernoulli_distribution(probability)(random);
  }

  SimulatedRuntime& wire_ = network.add_node("wire", Role::kClient);
};

}  // namespace privacy_relay::registry
