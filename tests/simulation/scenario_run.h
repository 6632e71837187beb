// Runs a benchmark scenario on the simulated cluster, with the load, checker and event selection of `bench`.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "app/bench/event_selector.h"
#include "app/bench/load.h"
#include "simulation/cluster_probe.h"
#include "simulation/core_stalls.h"
#include "simulation/simulated_face_client.h"

namespace privacy_relay::simulation {

struct ScenarioOptions {
  NetworkOptions network;
  Config config;
  // Each cell has the scenario's nodes, and a share of its load. Events and quarantines are of cell 0.
  std::uint32_t cell_count = 1;
  bool shares_controller_connections = false;  // See bench::LoadOptions.
  bool shares_relay_connections = false;
  double cpu_slowdown = 1;  // Multiplies every CPU cost.
  // Each node loses a random fraction of its busy time in stalls, up to this.
  double max_stolen_fraction = 0;
  CoreStalls core_stalls;  // They stop nodes and clients after the warm-up, and end a pause event early.
};

class ScenarioRun {
 public:
  // `scenario` must outlive the run.
  ScenarioRun(const bench::Scenario& scenario, const ScenarioOptions& options);

  // Returns the measurements for bench::create_report().
  [[nodiscard]] bench::PartialReport run_scenario();

  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }
  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }
  // One line for each cell, as of the end of the scenario's duration. Empty for a single cell.
  [[nodiscard]] const std::string& get_cell_summary() const { return cell_summary_; }
  [[nodiscard]] const std::vector<SimulatedRuntime*>& get_load_hosts() const { return load_hosts_; }
  [[nodiscard]] const Metrics& get_metrics() const { return cluster_.get_metrics(); }

 private:
  void degrade_hosts();
  void start_load();
  void schedule_events();
  void schedule_stalls();
  void schedule_periodic_pauses(std::size_t event_index, std::uint32_t node_index);
  [[nodiscard]] std::vector<double> count_relay_streams() const;
  [[nodiscard]] std::vector<double> get_selection_scores(const bench::Event& event) const;
  void set_event_active(const bench::Event& event, const std::vector<std::uint32_t>& targets, bool is_active);
  void apply_store_event(const bench::Event& event, int member_count, bool is_active);

  const bench::Scenario& scenario_;
  ScenarioOptions options_;
  bench::LoadPlan plan_;
  bench::EventSelector selector_{scenario_};
  bench::PartialReport report_;
  SimulatedNetwork network_;
  SimulatedCluster cluster_{network_, scenario_,
                            create_cell_config(options_.config, CellId{}, options_.cell_count)};
  std::list<SimulatedCluster> other_cells_;
  SimulatedFaceClient faces_{cluster_};
  std::unique_ptr<ClusterProbe> probe_;
  std::vector<SimulatedRuntime*> load_hosts_;
  std::list<bench::Load> loads_;
  std::string cell_summary_;
  int missing_store_vote_count_ = 0;
};

// Multiplies the numbers of nodes, streams, creators, writes and event targets, and the limits on them.
void scale_scenario(bench::Scenario& scenario, double factor);

}  // namespace privacy_relay::simulation
