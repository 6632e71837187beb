// Measures from outside the nodes what `bench` reads from their HTTP endpoints, and counts messages.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <tuple>
#include <vector>

#include "app/bench/quarantine_counter.h"
#include "simulation/simulated_cluster.h"

namespace privacy_relay::simulation {

class ClusterProbe {
 public:
  // Starts measuring. The current time is time 0 of the scenario.
  ClusterProbe(SimulatedNetwork& network, SimulatedCluster& cluster, const bench::Scenario& scenario,
               bench::PartialReport& report, const std::list<SimulatedCluster>& other_cells);
  ClusterProbe(const ClusterProbe&) = delete;
  ClusterProbe& operator=(const ClusterProbe&) = delete;
  ~ClusterProbe();

  // Call it before an event that targets workers, whose later quarantines are not false.
  void sample_quarantines();
  // The real frames that each relay has delivered, by worker index.
  [[nodiscard]] const std::vector<std::map<std::size_t, double>>& get_frame_counts() const {
    return frame_counts_;
  }
  void record_worker_event(const bench::Event& event, std::uint32_t worker_index, bool is_active);
  // Adds the totals to the report. Call it once, at the end of the scenario's duration.
  void record_totals();

 private:
  struct WorkerRecord {
    std::optional<TimePoint> fault_start_time;  // Set during an event that requires a quarantine.
    std::optional<TimePoint> fault_end_time;    // Set from the end of that event to the next real frame.
    std::uint64_t incarnation = 0;
    worker::WorkerStatistics statistics;
  };
  struct CpuRecord {
    Duration cpu_time{};          // At the last sample.
    double measured_seconds = 0;  // After the warm-up.
  };
  struct Traffic {
    std::uint64_t message_count = 0;
    std::uint64_t byte_count = 0;
  };

  [[nodiscard]] bool is_measuring() const;
  void observe_message(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                       const Message& message);
  void observe_dispatch(std::size_t relay_index, std::size_t worker_index, const Message& message);
  void sample_workers();
  void sample_nodes();

  SimulatedNetwork& network_;
  SimulatedCluster& cluster_;
  const std::list<SimulatedCluster>& other_cells_;  // They count toward the CPU times and dispatches.
  const bench::Scenario& scenario_;
  bench::PartialReport& report_;
  TimePoint start_time_;
  std::size_t first_worker_node_index_;
  std::size_t first_relay_node_index_;
  std::vector<std::map<std::size_t, double>> frame_counts_;
  std::vector<WorkerRecord> workers_;
  std::uint64_t real_frame_count_ = 0;
  std::uint64_t canary_count_ = 0;
  absl::flat_hash_map<std::tuple<Role, Role, MessageType>, Traffic> traffic_;  // By sender and receiver role.
  absl::flat_hash_map<const SimulatedRuntime*, CpuRecord> cpu_records_;
  PeriodicTimer worker_timer_;
  PeriodicTimer node_timer_;
  bench::QuarantineCounter quarantines_{report_};
  double suspension_count_ = 0;
  bool has_warmup_ended_ = false;
};

}  // namespace privacy_relay::simulation
