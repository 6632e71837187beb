#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "app/bench/report.h"
#include "app/bench/run/host_reports.h"
#include "app/bench/run/scenario_run.h"
#include "app/cli/command.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;

struct BenchArguments {
  fs::path scenario_path;
  fs::path report_path;
  std::optional<std::uint64_t> seed;
  std::vector<fs::path> merge_paths;
  std::vector<std::string> role_hosts;
  bool has_whole_frame_results = false;
  bool generates_keys = false;
  double ready_timeout_seconds = to_seconds(bench::RunOptions().ready_timeout);
  bench::RunOptions options;
};

void write_report(const fs::path& path, const std::string& text) {
  if (std::ofstream file(path); !path.empty() && !(file << text << std::flush)) {
    throw std::runtime_error(fmt::format("cannot write report {}", path.string()));
  }
}

// Returns whether the run passed.
bool publish_report(const BenchArguments& arguments, const bench::Scenario& scenario,
                    const bench::PartialReport& measurements) {
  const nlohmann::json report = bench::create_report(scenario, measurements);
  fmt::print("{}", bench::format_summary(report));
  write_report(arguments.report_path, report.dump(2) + "\n");
  return report.at("passed");
}

bool run_on_host(const BenchArguments& arguments, const bench::Scenario& scenario) {
  const bench::PartialReport measurements = bench::run_scenario(scenario, arguments.options);
  if (!arguments.options.is_distributed()) {
    return publish_report(arguments, scenario, measurements);
  }
  write_report(arguments.report_path,
               bench::create_host_report(scenario, arguments.options, measurements).dump());
  for (const std::string& failure : measurements.failures) {
    fmt::print("failure: {}\n", failure);
  }
  return measurements.failures.empty();
}

// The directory is removed if the run passes. Otherwise its logs are kept.
bool run_in_temporary_directory(BenchArguments& arguments, const bench::Scenario& scenario) {
  std::string directory = fs::temp_directory_path() / "privacy-relay-bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + directory);
  }
  arguments.options.directory = directory;
  const auto keep_logs = [&directory] {
    std::error_code error;
    fs::remove_all(fs::path(directory) / "data", error);
    fmt::print(stderr, "node logs are in {}/logs\n", directory);
  };
  try {
    if (run_on_host(arguments, scenario)) {
      fs::remove_all(directory);
      return true;
    }
  } catch (const std::exception&) {
    keep_logs();
    throw;
  }
  keep_logs();
  return false;
}

void validate_options(BenchArguments& arguments) {
  bench::RunOptions& options = arguments.options;
  if (options.host_index >= options.hosts.size()) {
    throw std::runtime_error(
        fmt::format("--host-index is {}, but there are {} hosts", options.host_index, options.hosts.size()));
  }
  if (options.is_distributed() &&
      (!fs::is_directory(options.key_directory) || arguments.report_path.empty())) {
    throw std::runtime_error(
        "a run on several hosts requires --report, and --key-directory with shared keys");
  }
  // A host of a distributed run may be restarted with its store data.
  if (!options.is_distributed() && !options.directory.empty() && fs::exists(options.directory / "data")) {
    throw std::runtime_error(
        fmt::format("--directory {} holds the data of an earlier run", options.directory.string()));
  }
  for (const std::string& assignment : arguments.role_hosts) {
    bench::add_role_hosts(options, assignment);
  }
  options.ready_timeout = from_seconds(arguments.ready_timeout_seconds);
}

bool run_bench(BenchArguments& arguments) {
  bench::Scenario scenario = bench::load_scenario(arguments.scenario_path);
  scenario.worker.is_patching_enabled = !arguments.has_whole_frame_results;
  scenario.seed = arguments.seed.value_or(scenario.seed);
  if (!arguments.merge_paths.empty()) {
    return publish_report(arguments, scenario, bench::merge_host_reports(scenario, arguments.merge_paths));
  }
  if (arguments.generates_keys) {
    generate_keys(arguments.options.key_directory, arguments.options.hosts);
    return true;
  }
  validate_options(arguments);
  bench::add_default_role_hosts(arguments.options, scenario);
  if (!arguments.options.samples_worker_counters &&
      std::ranges::count(scenario.limits, "dispatches_per_frame", &bench::Limit::field) > 0) {
    throw std::runtime_error("max_dispatches_per_frame cannot be checked with --skip-worker-counters");
  }
  // Fails early on a bad path, and leaves no earlier report behind if the process is killed.
  write_report(arguments.report_path, "");
  try {
    return arguments.options.directory.empty() ? run_in_temporary_directory(arguments, scenario)
                                               : run_on_host(arguments, scenario);
  } catch (const std::exception& error) {
    const nlohmann::json report{{"passed", false}, {"abort_cause", error.what()}};
    write_report(arguments.report_path,
                 report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
    throw;
  }
}

void add_host_options(CLI::App& command, BenchArguments& arguments) {
  bench::RunOptions& options = arguments.options;
  CLI::App& group = *command.add_option_group("Several hosts");
  group
      .add_option("--hosts", options.hosts, "Comma-separated host names or addresses, the same on every host")
      ->delimiter(',');
  group.add_option("--host-index", options.host_index, "The index of this host in --hosts");
  group
      .add_option("--role-hosts", arguments.role_hosts,
                  "Restricts a role or the load to host indexes, such as store=0-2,load=3-9")
      ->delimiter(',');
  group.add_flag("--remote-clients", options.has_remote_clients,
                 "Publishers use any relay, instead of preferring one on their own host");
  group.add_option("--key-directory", options.key_directory, "A copy of the keys that all hosts share");
  group
      .add_flag("--generate-keys", arguments.generates_keys,
                "Creates the keys for --hosts instead of running")
      ->needs("--key-directory");
  group
      .add_option("--base-port", options.base_port,
                  "The first port on each host (default: 7000; free ports on one host)")
      ->check(CLI::Range(1, 65'000));
  group.add_option("--start-time", options.start_unix_time,
                   "When the load starts, in Unix seconds (default: as soon as the cluster is ready)");
  group.add_option("--merge", arguments.merge_paths, "Merges these partial reports instead of running")
      ->check(CLI::ExistingFile);
}

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  bench::RunOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("bench", "Run a scenario on a real cluster and check every output frame");
  command.add_option("scenario", arguments->scenario_path, "The scenario file")->required();
  command.add_option("--report", arguments->report_path, "Writes the report to this JSON file");
  command.add_option("--seed", arguments->seed, "Replaces the scenario's seed");
  command.add_option("--directory", options.directory, "Keeps the configuration, logs and store data here");
  command.add_flag("!--quiet", options.shows_progress, "Prints no progress");
  command.add_flag("!--skip-worker-counters", options.samples_worker_counters,
                   "Does not read the workers' counters, which costs each one a request a second");
  command.add_flag("--share-controller-connections", options.shares_controller_connections,
                   "The streams of a ramp share connections to the controllers");
  command.add_flag("--share-relay-connections", options.shares_relay_connections,
                   "The publishers of each load thread share connections to the relays, as a gateway's do");
  command.add_flag("--gateway-certificate", options.has_gateway_certificate,
                   "The load connects with the certificate of a gateway");
  command.add_option("--transform", options.transform, "The transform; opaque requires the witness verifier")
      ->check(CLI::IsMember({"stand-in", "opaque"}))
      ->capture_default_str();
  command.add_flag("--whole-frame-results", arguments->has_whole_frame_results,
                   "Sets worker.patch_results to false");
  command
      .add_option_function<double>(
          "--relay-coalescing-interval-ms",
          [&options](double value) { options.relay.coalescing_interval = from_seconds(value / 1000); },
          "Sets relay.coalescing_interval_ms")
      ->check(CLI::Range(0.0, 10.0));
  command.add_option("--events-url", options.events.url, "Sets events.url")
      ->needs(command
                  .add_option("--events-secret", options.events.secret_path,
                              "Sets events.secret_path; an absolute path")
                  ->check(CLI::ExistingFile));
  command.add_option("--relay-threads", options.relay.thread_count, "Event loops of each relay")
      ->check(CLI::Range(1, 256));
  for (const auto& [name, value] : std::map<std::string, double*>{
           {"--relay-max-frames-per-second", &options.relay.max_frames_per_second},
           {"--relay-max-ingress-bytes-per-second", &options.relay.max_ingress_bytes_per_second},
           {"--relay-max-egress-bytes-per-second", &options.relay.max_egress_bytes_per_second}}) {
    command.add_option(name, *value, "Capacity of each relay loop")
        ->check(CLI::PositiveNumber)
        ->capture_default_str();
  }
  command
      .add_option("--load-threads", options.load_thread_count, "Load threads on each host (default: by load)")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--ready-timeout", arguments->ready_timeout_seconds,
                  "Seconds for each step of the start-up")
      ->check(CLI::Range(1.0, 86'400.0))
      ->capture_default_str();
  add_host_options(command, *arguments);
  command.callback([arguments] {
    if (!run_bench(*arguments)) {
      throw CLI::RuntimeError(1);
    }
  });
}

const CommandRegistration kRegistration("bench", add_bench_command);

}  // namespace
}  // namespace privacy_relay
