// The faults of a simulated cluster, and how each begins and ends.
#pragma once

#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace privacy_relay::simulation {

enum class FaultAction : std::uint8_t {
  kKill,
  kLoseHost,
  kDrain,
  // A drain, after which a node with a new address and an empty disk starts.
  kReplace,
  // These four apply only to relays. See SimulatedCluster::reuse_address() and add_relay().
  kReuseAddress,
  kAddRelay,
  kFullDisk,
  // The relay learns of the resets when the fault ends.
  kResetClients,
  kWorkerFault,
  kSlowCpu,
  // These also apply to clients.
  kPause,
  kPartition,
  kOneWayPartition,
  kResetConnections,
  kLatency,
  // Delay, loss or a bandwidth cap on what a node sends.
  kGrayLink,
  // From all nodes except clients.
  kIsolate,
  kStoreOutage,
  // Lost replies, late commits, stale reads and lost notifications.
  kStoreUnreliable,
  // Many simultaneous partitions: a split of the cluster into two sides, or a random set of one-way links.
  kSplit,
};
inline constexpr std::size_t kFaultActionCount = to_integer(FaultAction::kSplit) + 1;

struct ScheduledFault {
  Duration start{};
  Duration duration{};
  FaultAction action = FaultAction::kKill;
  NodeId node;                       // Unused if the target is a client or the store.
  SimulatedRuntime* host = nullptr;  // Null if the target is the store or the network.
  SimulatedRuntime* peer = nullptr;  // For partitions: `host` cannot send to it.
  Duration latency{};
  LinkConditions link;
  double cpu_slowdown = 1;
  worker::Fault worker_fault;
  std::vector<std::pair<SimulatedRuntime*, SimulatedRuntime*>> cut_links;  // For kSplit: sender and receiver.
};

[[nodiscard]] std::string format_fault(const ScheduledFault& fault);

// Begins or ends `fault`.
void apply_fault(const ScheduledFault& fault, bool is_active, SimulatedNetwork& network,
                 SimulatedCluster& cluster);

// True if every result of the worker is wrong while `fault` is active.
[[nodiscard]] bool is_always_corrupt(const ScheduledFault& fault);

}  // namespace privacy_relay::simulation
