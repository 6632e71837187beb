#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "foundation/base/write_file.h"
#include "foundation/process/core_dumps.h"
#include "foundation/security/keys.h"
#include "gateway/gateway.h"

namespace privacy_relay {
namespace {

using gateway::MediaSide;

Config load_video_config(const std::filesystem::path& path) {
  Config config = load_config(path);
  if (config.verifier != VerifierKind::kRegions) {
    throw std::invalid_argument(
        fmt::format(R"(a gateway requires verifier = "regions" in {})", path.string()));
  }
  return config;
}

void run_gateway(const GatewayNodeFlags& flags) {
  const Config config = load_video_config(flags.config_path);
  // A codec process may die while a picture is written to it.
  std::signal(SIGPIPE, SIG_IGN);
  Node node({.role = Role::kGateway,
             .name = flags.name,
             .key_directory = config.key_directory,
             .http_listen_address = flags.http_listen_address,
             .is_fault_injection_enabled = flags.is_fault_injection_enabled});
  TokenAuthority tokens(config.key_directory, {Action::kPublish, Action::kSubscribe});
  node.set_secret_reload([&] { tokens.reload_keys(); });
  gateway::Gateway gateway(node.get_loop(), config, tokens, node.get_metrics());
  node.set_readiness_check([&] { return gateway.is_ready(); });
  node.run([&] { gateway.start_drain([&] { node.stop(); }); });
}

// Replaces this process, so that the server outlasts the gateway and gets a supervisor's signals.
[[noreturn]] void run_media_server(const std::filesystem::path& config_path, MediaSide side) {
  const Config config = load_video_config(config_path);
  const std::filesystem::path directory = gateway::create_media_directory(config);
  const std::filesystem::path settings_path = directory / fmt::format("{}.yml", get_name(side));
  write_private_file(settings_path, gateway::format_media_server_config(config.gateway, side));
  std::filesystem::current_path(directory);
  disable_core_dumps();
  // The server trusts only the cluster's CA for its requests to the gateway. Its environment has nothing
  // else, because any MTX_ variable would override the file.
  const std::string trust_file =
      "SSL_CERT_FILE=" + get_certificate_paths(config.key_directory, Role::kClient).authority.string();
  const std::array<const char*, 3> environment = {trust_file.c_str(), "SSL_CERT_DIR=/nonexistent", nullptr};
  const std::string program =
      config.gateway.mediamtx_path.empty() ? "mediamtx" : config.gateway.mediamtx_path;
  const std::array<const char*, 3> arguments = {program.c_str(), settings_path.c_str(), nullptr};
  execvpe(program.c_str(), const_cast<char* const*>(arguments.data()),
          const_cast<char* const*>(environment.data()));
  throw std::system_error(
      errno, std::generic_category(),
      fmt::format("cannot execute {}; set gateway.mediamtx_path to MediaMTX 1.17", program));
}

void add_gateway_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayNodeFlags>();
  CLI::App* command =
      app.add_subcommand("gateway", "Run a gateway, which decodes, masks and encodes phones' video");
  add_node_flags(*command, *flags);
  command->callback([flags] { run_gateway(*flags); });
}

void add_media_server_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  const auto side = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("media-server", "Run MediaMTX for the phones or the viewers of a gateway");
  add_config_flag(*command, *config_path);
  command->add_option("--side", *side, "Whom it serves")
      ->required()
      ->check(CLI::IsMember({"phones", "viewers"}));
  command->callback([config_path, side] {
    run_media_server(*config_path, *side == "phones" ? MediaSide::kPhones : MediaSide::kViewers);
  });
}

const CommandRegistration kRegistration("gateway", add_gateway_command);
const CommandRegistration kMediaServerRegistration("media-server", add_media_server_command);

}  // namespace
}  // namespace privacy_relay
