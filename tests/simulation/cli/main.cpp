// privacy-relay-simulate: runs a scenario file or random fault schedules on the simulated cluster.
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "simulation/callback_profiler.h"
#include "simulation/cpu_costs.h"
#include "simulation/randomized_run.h"
#include "simulation/scenario_run.h"
#include "support/transform_names.h"

namespace privacy_relay::simulation {
namespace {

struct Arguments {
  std::string scenario_path;
  std::optional<std::uint64_t> seed;
  std::uint64_t seed_count = 1;
  std::optional<double> frame_bytes;
  double scale = 1;
  double latency_ms = 0.1;
  std::string transform = kStandInName;
  ScenarioOptions options;
  std::string report_path;
  std::string metrics_path;
  std::string log_level = "off";
  bool is_profiling = false;
};

// Prefixes each log line with the simulated time since the start of the run and the node that wrote it.
class SimulatedLogPrefix : public spdlog::custom_flag_formatter {
 public:
  SimulatedLogPrefix(const SimulatedNetwork& network, TimePoint start_time)
      : network_(network), start_time_(start_time) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const SimulatedRuntime* const node = network_.get_active_node();
    fmt::format_to(std::back_inserter(output), "{:9.4f} {}", to_seconds(network_.now() - start_time_),
                   node != nullptr ? node->get_name() : "driver");
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulatedLogPrefix>(network_, start_time_);
  }

 private:
  const SimulatedNetwork& network_;
  TimePoint start_time_;
};

// Enables logging until it is destroyed, which must happen before the network is.
class ScopedLogging {
 public:
  ScopedLogging(const SimulatedNetwork& network, const std::string& level) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<SimulatedLogPrefix>('*', network, network.now()).set_pattern("%* %v");
    spdlog::set_formatter(std::move(formatter));
    spdlog::set_level(spdlog::level::from_str(level));
  }
  ScopedLogging(const ScopedLogging&) = delete;
  ScopedLogging& operator=(const ScopedLogging&) = delete;
  ~ScopedLogging() { spdlog::set_level(spdlog::level::off); }
};

void write_file(const std::string& path, const std::string& content) {
  if (!path.empty() && !(std::ofstream(path) << content << std::flush)) {
    throw std::runtime_error("cannot write " + path);
  }
}

bool run_scenario_file(const Arguments& arguments) {
  bench::Scenario scenario = bench::load_scenario(arguments.scenario_path);
  scenario.seed = arguments.seed.value_or(scenario.seed);
  scale_scenario(scenario, arguments.scale);
  for (bench::StreamGroup& group : scenario.stream_groups) {
    group.mean_frame_bytes = arguments.frame_bytes.value_or(group.mean_frame_bytes);
  }
  const Duration latency = from_seconds(arguments.latency_ms / 1e3);
  ScenarioOptions options = arguments.options;
  options.network = {.latency = latency, .latency_jitter = latency / 2, .cpu_costs = kDefaultCpuCosts};
  options.config.transforms = {arguments.transform == "opaque" ? kOpaqueV1Path : kStandInName};
  ScenarioRun run(scenario, options);
  const ScopedLogging logging(run.get_network(), arguments.log_level);
  const auto profiler =
      arguments.is_profiling ? std::make_unique<CallbackProfiler>(run.get_network()) : nullptr;
  nlohmann::json report = bench::create_report(scenario, run.run_scenario());
  report["is_simulated"] = true;
  std::cout << fmt::format("simulated: seed={}  events={}\n", scenario.seed,
                           run.get_network().get_event_count())
            << run.get_cell_summary() << bench::format_summary(report) << std::flush;
  write_file(arguments.report_path, report.dump(1));
  write_file(arguments.metrics_path, run.get_metrics().serialize());
  return report.at("passed");
}

bool run_random_seeds(const Arguments& arguments) {
  const std::uint64_t first_seed = arguments.seed.value_or(std::random_device()());
  bool have_all_passed = true;
  for (std::uint64_t seed = first_seed; seed < first_seed + arguments.seed_count; ++seed) {
    // Flushed first, so that a crash names its seed.
    std::cout << "seed " << seed << ": " << std::flush;
    RandomizedRun run(seed);
    const ScopedLogging logging(run.get_network(), arguments.log_level);
    run.run_all_phases();
    const std::string violations = run.get_violations().format_violations();
    std::cout << fmt::format("{} verified={} blank={} events={} trace={:016x}{}\n{}",
                             violations.empty() ? "PASSED" : "FAILED", run.get_frame_counts().verified,
                             run.get_frame_counts().blank, run.get_network().get_event_count(),
                             run.get_network().get_trace_hash(),
                             run.has_waited_for_lost_relays() ? " waited_for_lost_relays" : "", violations);
    write_file(arguments.metrics_path, run.get_cluster().get_metrics().serialize());
    have_all_passed = have_all_passed && violations.empty();
  }
  return have_all_passed;
}

int run_command(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Runs the production state machines on a simulated clock and network");
  CLI::Option* const scenario =
      app.add_option("scenario", arguments.scenario_path, "Scenario file; without one, faults are random");
  app.add_option("--seed", arguments.seed, "Replaces the scenario's seed, or is the first random seed");
  app.add_option("--seed-count", arguments.seed_count, "Consecutive random seeds to run")->excludes(scenario);
  app.add_option("--frame-bytes", arguments.frame_bytes, "Replaces mean_frame_bytes")
      ->check(CLI::Range(256, 100'000))
      ->needs(scenario);
  app.add_option("--scale", arguments.scale, "Multiplies the numbers of nodes, streams and writes")
      ->check(CLI::PositiveNumber)
      ->needs(scenario);
  app.add_option("--cells", arguments.options.cell_count,
                 "Cells, each with the scenario's nodes, share its load")
      ->check(CLI::Range(1U, kMaxCellCount))
      ->needs(scenario);
  app.add_option("--latency-ms", arguments.latency_ms, "One-way latency; jitter adds up to half of it")
      ->check(CLI::PositiveNumber)
      ->needs(scenario);
  app.add_option("--transform", arguments.transform, "The transform; opaque requires the witness verifier")
      ->check(CLI::IsMember({"stand-in", "opaque"}))
      ->needs(scenario);
  app.add_flag("--share-controller-connections", arguments.options.shares_controller_connections,
               "The streams of a ramp share connections to the controllers")
      ->needs(scenario);
  app.add_flag("--share-relay-connections", arguments.options.shares_relay_connections,
               "Publishers share connections to the relays")
      ->needs(scenario);
  app.add_option("--cpu-slowdown", arguments.options.cpu_slowdown, "Multiplies every CPU cost")
      ->check(CLI::NonNegativeNumber)
      ->needs(scenario);
  app.add_option("--max-stolen-fraction", arguments.options.max_stolen_fraction,
                 "Each node loses up to this fraction of its busy time in stalls")
      ->check(CLI::Range(0.0, 0.99))
      ->needs(scenario);
  CoreStalls& stalls = arguments.options.core_stalls;
  app.add_option("--stall-share", stalls.share, "Each core stalls for this share of the time")
      ->check(CLI::Range(0.0, 0.99))
      ->needs(scenario);
  app.add_option("--min-stall-ms", stalls.min_ms, "The shortest stall of a core")->check(CLI::PositiveNumber);
  app.add_option("--max-stall-ms", stalls.max_ms, "The longest stall of a core")->check(CLI::PositiveNumber);
  app.add_option("--core-count", stalls.core_count, "The nodes and clients share this many stalling cores")
      ->check(CLI::PositiveNumber);
  app.add_option("--report", arguments.report_path, "Writes the JSON report")->needs(scenario);
  app.add_flag("--profile", arguments.is_profiling, "Logs the CPU time of each role at the info level")
      ->needs(scenario);
  app.add_option("--metrics", arguments.metrics_path, "Writes the Prometheus series of all nodes");
  app.add_option("--log-level", arguments.log_level, "Logs of all nodes, to standard error")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "off"}));
  CLI11_PARSE(app, argument_count, argument_values);
  spdlog::set_default_logger(spdlog::stderr_logger_st("simulation"));
  spdlog::set_level(spdlog::level::off);
  return (arguments.scenario_path.empty() ? run_random_seeds(arguments) : run_scenario_file(arguments)) ? 0
                                                                                                        : 1;
}

}  // namespace
}  // namespace privacy_relay::simulation

int main(int argument_count, char** argument_values) {
  try {
    return privacy_relay::simulation::run_command(argument_count, argument_values);
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 2;
  }
}
