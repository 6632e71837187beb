#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>

#include "cli/command.h"

namespace {

// CLI11 reports a misspelled subcommand or option as a missing one, without naming it.
std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  const std::vector<std::string> unknown_arguments = app->remaining(/*recurse=*/true);
  if (unknown_arguments.empty() || dynamic_cast<const CLI::RequiredError*>(&error) == nullptr) {
    return CLI::FailureMessage::simple(app, error);
  }
  return CLI::FailureMessage::simple(app, CLI::ExtrasError({unknown_arguments.front()}));
}

// CLI11 reads the environment variables of every subcommand, also of those that were not selected. Sibling
// subcommands share their flags' storage, so a sibling's variable would overwrite the selected one's flag.
void limit_environment_to_selected_commands(CLI::App& parent) {
  for (CLI::App* command : parent.get_subcommands({})) {
    std::vector<std::pair<CLI::Option*, std::string>> variables;
    for (CLI::Option* option : command->get_options()) {
      variables.emplace_back(option, option->get_envname());
      option->envname("");
    }
    command->preparse_callback([variables](std::size_t /*argument_count*/) {
      for (const auto& [option, name] : variables) {
        option->envname(name);
      }
    });
    limit_environment_to_selected_commands(*command);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  // Otherwise the next file or socket would become standard error, and receive the messages.
  if (fcntl(STDERR_FILENO, F_GETFD) == -1) {
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
  }
  try {
    // By default spdlog writes to standard output, which may carry frames.
    spdlog::set_default_logger(spdlog::stderr_logger_mt("privacy-relay"));
    CLI::App app("Relays live video through face-blurring workers and emits only verified or black frames.",
                 "privacy-relay");
    app.set_version_flag("--version", PRIVACY_RELAY_VERSION);
    app.require_subcommand(1);
    app.failure_message(describe_usage_error);
    privacy_relay::CommandRegistration::add_all_commands(app);
    limit_environment_to_selected_commands(app);
    CLI11_PARSE(app, argument_count, arguments);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "privacy-relay: %s\n", error.what());  // fmt::print() throws if the write fails.
    return 1;
  }
}
