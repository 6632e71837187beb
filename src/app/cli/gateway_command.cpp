#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "app/cli/command.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "foundation/process/core_dumps.h"
#include "foundation/security/keys.h"
#include "gateway/gateway.h"
#include "gateway/hls_server.h"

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
  Config config = load_video_config(flags.config_path);
  std::ignore = config.get_worker_pool(flags.zone);  // Throws if the zone is missing or unknown.
  config.gateway.zone = flags.zone;
  // A codec process may die while a picture is written to it.
  std::signal(SIGPIPE, SIG_IGN);
  Node node({.role = Role::kGateway,
             .name = flags.name,
             .key_directory = config.key_directory,
             .http_listen_address = flags.http_listen_address,
             .is_fault_injection_enabled = flags.is_fault_injection_enabled});
  TokenAuthority tokens(config.key_directory, {Action::kPublish, Action::kSubscribe});
  gateway::Gateway gateway(node.get_loop(), config, tokens, node.get_metrics());
  node.set_secret_reload([&] {
    tokens.reload_keys();
    gateway.reload_certificate();
  });
  node.set_readiness_check([&] { return gateway.is_ready(); });
  node.get_http_server().add_route("GET", "/v1/admission", [&](const HttpRequest& /*request*/) {
    const std::optional<std::string> refusal = gateway.find_refusal(std::nullopt);
    return refusal ? make_error_response(503, *refusal) : HttpResponse{.body = "{}"};
  });
  node.run([&] {
    gateway.start_drain(std::chrono::seconds(node.is_interrupted() ? 0 : config.gateway.drain_seconds),
                        [&] { node.stop(); });
  });
}

// In the gateway, the viewers' requests would delay frames and fail with it.
void run_viewer_authorizer(const std::filesystem::path& config_path) {
  const Config config = load_video_config(config_path);
  Node node({.role = Role::kGateway,
             .name = "viewer-authorizer",
             .key_directory = config.key_directory,
             .http_listen_address = gateway::get_authorization_address(config.gateway, MediaSide::kViewers)});
  TokenAuthority tokens(config.key_directory, {Action::kSubscribe});
  const auto public_context = std::make_shared<TlsContext>(gateway::get_certificate_path(config.gateway));
  EventLoop hls_loop(public_context);
  const gateway::HlsServer hls_server(hls_loop, config, tokens);
  node.set_secret_reload([&] {
    tokens.reload_keys();
    public_context->reload();
  });
  node.set_readiness_check([] { return true; });
  node.get_http_server().add_route(
      "POST", std::string(gateway::kAuthorizationPath), [&](const HttpRequest& request) {
        const gateway::Decision decision = gateway::authorize_viewer_side(request.body, tokens, config, [&] {
          return read_file(gateway::get_encoder_secret_path(config), gateway::kMaxSecretBytes);
        });
        if (const auto* denial = std::get_if<gateway::Denial>(&decision)) {
          spdlog::warn("refused {}: {}", denial->client, denial->cause);
          return make_error_response(401, denial->cause);
        }
        return HttpResponse{.body = "{}"};
      });
  const std::jthread hls_thread([&hls_loop](const std::stop_token& stop_token) {
    const std::stop_callback stop_loop(stop_token, [&hls_loop] { hls_loop.stop(); });
    hls_loop.run();
  });
  node.run();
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
      app.add_subcommand("media-server", "Run MediaMTX for the WHIP phones or the viewers of a gateway");
  add_config_flag(*command, *config_path);
  command->add_option("--side", *side, "Whom it serves")
      ->required()
      ->check(CLI::IsMember({"phones", "viewers"}));
  command->callback([config_path, side] {
    run_media_server(*config_path, *side == "phones" ? MediaSide::kPhones : MediaSide::kViewers);
  });
}

void add_viewer_authorizer_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App* command =
      app.add_subcommand("viewer-authorizer", "Check the tokens of a gateway's viewers, and serve HLS");
  add_config_flag(*command, *config_path);
  command->callback([config_path] { run_viewer_authorizer(*config_path); });
}

const CommandRegistration kAuthorizerRegistration("viewer-authorizer", add_viewer_authorizer_command);
const CommandRegistration kRegistration("gateway", add_gateway_command);
const CommandRegistration kMediaServerRegistration("media-server", add_media_server_command);

}  // namespace
}  // namespace privacy_relay
