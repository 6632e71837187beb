#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "enroller/enroller.h"

namespace privacy_relay {
namespace {

struct EnrollerFlags : GatewayNodeFlags {
  std::size_t thread_count = 2;
};

void run_enroller(const EnrollerFlags& flags) {
  const Config config = load_config(flags.config_path);
  if (config.verifier != VerifierKind::kRegions) {
    throw std::invalid_argument(
        fmt::format(R"(an enroller requires verifier = "regions" in {})", flags.config_path.string()));
  }
  Node node({.role = Role::kEnroller,
             .name = flags.name,
             .key_directory = config.key_directory,
             .http_listen_address = flags.http_listen_address,
             .is_fault_injection_enabled = flags.is_fault_injection_enabled});
  enroller::Enroller enroller(node.get_loop(), node.get_http_server(), config, flags.thread_count,
                              node.get_metrics());
  node.set_readiness_check([] { return true; });
  node.run();
}

void add_enroller_command(CLI::App& app) {
  const auto flags = std::make_shared<EnrollerFlags>();
  CLI::App& command =
      *app.add_subcommand("enroller", "Run an enroller, which registers faces from photographs");
  add_node_flags(command, *flags);
  command.add_option("--threads", flags->thread_count, "Enrollments that run at once")
      ->capture_default_str()
      ->check(CLI::Range(1, 32));
  command.callback([flags] { run_enroller(*flags); });
}

const CommandRegistration kRegistration("enroller", add_enroller_command);

}  // namespace
}  // namespace privacy_relay
