#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/command.h"
#include "app/node/node_flags.h"
#include "foundation/config/config.h"

namespace privacy_relay {
namespace {

void add_config_command(CLI::App& app) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& config = *app.add_subcommand("config", "Check a configuration file");
  config.require_subcommand(1);
  CLI::App& validate = *config.add_subcommand("validate", "Exit with 0 if the file is valid");
  add_config_flag(validate, *path);
  validate.callback([path] {
    const Config loaded = load_config(*path);
    fmt::print("{} is valid: {} controllers, {} store members\n", path->string(), loaded.controllers.size(),
               loaded.stores.size());
  });
  CLI::App& show = *config.add_subcommand("show", "Print the configuration with all defaults filled in");
  add_config_flag(show, *path);
  show.callback([path] { fmt::print("{}", format_config(load_config(*path))); });
}

const CommandRegistration kRegistration("config", add_config_command);

}  // namespace
}  // namespace privacy_relay
