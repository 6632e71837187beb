#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/node/node_flags.h"
#include "foundation/config/config.h"
#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {
namespace {

constexpr std::int64_t kMaxLifetimeSeconds = std::chrono::seconds(std::chrono::days(366)).count();

struct TokenFlags {
  std::filesystem::path config_path;
  std::string action_name;
  std::string creator;
  std::int64_t lifetime_seconds = 3600;
};

void print_token(const TokenFlags& flags) {
  const Action action = parse_action(flags.action_name).value();
  if (flags.creator.empty() && action != Action::kAdmin && action != Action::kBackend) {
    throw std::invalid_argument(fmt::format("a {} token requires --creator", flags.action_name));
  }
  const std::optional<CreatorId> creator = parse_creator_id(flags.creator);
  if (!creator && !flags.creator.empty() && flags.creator != "*") {
    throw std::invalid_argument(
        fmt::format("--creator {:?} is not a decimal integer below 2^63", flags.creator));
  }
  const TokenAuthority authority(load_config(flags.config_path).key_directory, {action});
  fmt::print("{}\n", authority.issue_token(action, creator, std::chrono::seconds(flags.lifetime_seconds)));
}

void add_token_command(CLI::App& app) {
  const auto flags = std::make_shared<TokenFlags>();
  CLI::App& command = *app.add_subcommand("token", "Print a client token for one action");
  add_config_flag(command, flags->config_path);
  command.add_option("--action", flags->action_name, "What the token permits")
      ->required()
      ->check(CLI::IsMember({"publish", "subscribe", "face", "backend", "admin"}));
  command
      .add_option("--creator", flags->creator,
                  "Creator ID; '*' is every creator, for subscribe and as the default of backend")
      ->type_name("ID");
  command.add_option("--lifetime", flags->lifetime_seconds, "Seconds until the token expires")
      ->capture_default_str()
      ->check(CLI::Range(std::int64_t{1}, kMaxLifetimeSeconds));
  command.callback([flags] { print_token(*flags); });
}

const CommandRegistration kRegistration("token", add_token_command);

}  // namespace
}  // namespace privacy_relay
