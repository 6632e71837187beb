// What the `publish` and `subscribe` commands share.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <filesystem>
#include <string>

#include "app/cli/progress.h"
#include "app/node/node.h"
#include "app/node/node_flags.h"
#include "client/stream/controller_session.h"
#include "client/stream/token_file.h"
#include "foundation/config/config.h"
#include "foundation/net/event_loop.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {

struct StreamClientFlags {
  std::filesystem::path config_path;
  std::string creator;
  std::string token;
  std::filesystem::path token_path;
  std::string ca_path;
  double frames_per_second = 30;
};

inline void add_stream_client_flags(CLI::App& command, StreamClientFlags& flags) {
  add_config_flag(command, flags.config_path);
  command.add_option("--creator", flags.creator, "Creator ID")->type_name("ID")->required();
  command.add_option("--token", flags.token, "Default: tokens are issued with the keys of the configuration")
      ->envname("PRIVACY_RELAY_TOKEN");
  command
      .add_option("--token-file", flags.token_path,
                  "Replaces --token. Read for each request, so that the token can be refreshed")
      ->check(CLI::ExistingFile);
  command
      .add_option("--ca-file", flags.ca_path,
                  "Certificate authorities for an https:// or rtmps:// URL. Default: the system's")
      ->check(CLI::ExistingFile);
  command.add_option("--fps", flags.frames_per_second, "Frames per second")
      ->capture_default_str()
      ->check(CLI::Range(0.01, 1000.0));
}

[[nodiscard]] inline CreatorId require_creator_id(const std::string& text) {
  if (const std::optional<CreatorId> creator = parse_creator_id(text)) {
    return *creator;
  }
  throw std::invalid_argument(fmt::format("--creator {:?} is not a decimal integer below 2^63", text));
}

[[nodiscard]] inline std::string format_error(const wire::Error& error) {
  return fmt::format(
      "{}: {}{}", wire::ErrorCode_Name(error.code()), error.description(),
      error.retry_after_ms() > 0 ? fmt::format(" (retry after {} ms)", error.retry_after_ms()) : "");
}

struct StreamClient {
  StreamClient(const StreamClientFlags& flags, Action action)
      : creator(require_creator_id(flags.creator)),
        config(load_config(flags.config_path)),
        loop(config.key_directory, Role::kClient),
        controllers(loop, config.get_cell_addresses()),
        get_token([token = flags.token](CreatorId) { return token; }) {
    std::signal(SIGPIPE, SIG_IGN);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("client", std::make_shared<ProgressSink>()));
    if (std::isnan(flags.frames_per_second)) {
      throw std::invalid_argument("--fps is not a number");
    }
    if (!flags.token_path.empty()) {
      get_token = create_token_file_reader(flags.token_path);
    } else if (flags.token.empty()) {
      get_token = [authority = std::make_shared<TokenAuthority>(config.key_directory, std::vector{action}),
                   action](CreatorId subject) { return authority->issue_token(action, subject); };
    }
  }

  void handle_termination(const std::function<void()>& callback) {
    loop.handle_signal(SIGINT, callback);
    loop.handle_signal(SIGTERM, callback);
  }

  CreatorId creator;
  Config config;
  EventLoop loop;
  ControllerSession controllers;
  TokenProvider get_token;
};

}  // namespace privacy_relay
