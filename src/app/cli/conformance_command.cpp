#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/conformance/conformance.h"
#include "app/conformance/detector_checks.h"
#include "app/node/node_flags.h"
#include "foundation/config/config.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay {
namespace {

struct ConformanceFlags {
  std::string transform_name;
  std::uint64_t seed = 1;
  std::filesystem::path config_path;
  CellId cell{};
  std::string worker_address;
  std::filesystem::path model_directory;
  std::string policy;
};

void print_results(const std::vector<CheckResult>& results) {
  std::size_t passed_count = 0;
  for (const CheckResult& result : results) {
    if (result.failure.empty()) {
      ++passed_count;
      fmt::print("PASS {}\n", result.name);
    } else {
      fmt::print("FAIL {}: {}\n", result.name, result.failure);
    }
  }
  fmt::print("{} of {} checks passed\n", passed_count, results.size());
  if (passed_count < results.size()) {
    throw CLI::RuntimeError(1);
  }
}

void run_plugin_checks(const ConformanceFlags& flags) {
  const Transform transform = Transform::load(flags.transform_name);
  fmt::print("transform {} ({:#018x}), for the verifiers: {}\n", transform.get_version_name(),
             to_integer(transform.get_version()), transform.has_checker() ? "checker, witness" : "witness");
  print_results(check_plugin(transform, flags.seed));
}

void run_detector_checks(const ConformanceFlags& flags) {
  Detector detector(Detector::load_plugin(flags.transform_name), flags.model_directory);
  fmt::print("detector {}, {} recognition\n", detector.get_model().version_name,
             detector.get_model().embedding_length > 0 ? "with" : "without");
  print_results(check_detector(detector, flags.seed, flags.policy == "strangers"));
}

void run_worker_checks(const ConformanceFlags& flags) {
  const Config config = load_config(flags.config_path);
  const Transform transform =
      Transform::load(flags.transform_name.empty() ? config.transforms.at(0) : flags.transform_name);
  EventLoop loop(std::make_shared<TlsContext>(config.key_directory, Role::kRelay, "", flags.cell));
  const auto run_until = [&loop](const std::function<bool()>& is_done, Duration timeout) {
    return loop.run_until(is_done, timeout);
  };
  print_results(check_worker(loop, run_until, flags.worker_address, transform));
}

void add_conformance_command(CLI::App& app) {
  auto flags = std::make_shared<ConformanceFlags>();
  CLI::App* command =
      app.add_subcommand("conformance", "Test a transform plugin, a face detector or a worker");
  command->require_subcommand(1);

  CLI::App* plugin = command->add_subcommand("plugin", "Test a plugin in this process");
  plugin->add_option("transform", flags->transform_name, "\"stand-in\" or the path of a plugin")->required();
  plugin->add_option("--seed", flags->seed, "Seed of the test frames");
  plugin->callback([flags] { run_plugin_checks(*flags); });

  CLI::App* detector = command->add_subcommand("detector", "Test a face detector in this process");
  detector
      ->add_option("detector", flags->transform_name, R"("dlib", "yunet" or the path of a detector plugin)")
      ->required();
  detector->add_option("--model-directory", flags->model_directory, "As video.model_directory");
  detector->add_option("--policy", flags->policy, "As video.policy")
      ->check(CLI::IsMember({"creator_only", "strangers"}));
  detector->add_option("--seed", flags->seed, "Seed of the test pictures");
  detector->callback([flags] { run_detector_checks(*flags); });

  CLI::App* worker = command->add_subcommand(
      "worker", "Test a worker with the relay certificate; it is overloaded briefly, so use an idle one");
  add_config_flag(*worker, flags->config_path);
  add_cell_flag(*worker, flags->cell);
  worker->add_option("address", flags->worker_address, "HOST:PORT of the worker")->required();
  worker->add_option("--transform", flags->transform_name,
                     "The source of known answers (default: the first configured transform)");
  worker->callback([flags] { run_worker_checks(*flags); });
}

const CommandRegistration kRegistration("conformance", add_conformance_command);

}  // namespace
}  // namespace privacy_relay
