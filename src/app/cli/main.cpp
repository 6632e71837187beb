#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>
#include <system_error>

#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/version.h"
#include "foundation/process/core_dumps.h"
#include "foundation/security/record_buffer_cache.h"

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

// The standard library's messages for these two name no resource.
const char* describe_exception(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    return "out of memory";
  }
  if (std::make_error_code(std::errc::resource_unavailable_try_again).message() == error.what()) {
    return "cannot start a thread: out of memory, or at the limit of tasks (RLIMIT_NPROC or TasksMax)";
  }
  return error.what();
}

}  // namespace

int main(int argument_count, char** arguments) {
  // Otherwise the next file or socket would take a closed descriptor's number. Input and output still fail.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) == -1) {
      open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
    }
  }
  try {
    privacy_relay::disable_core_dumps();
    privacy_relay::enable_record_buffer_cache();
    // By default spdlog writes to standard output, which may carry frames.
    spdlog::set_default_logger(spdlog::stderr_logger_mt("privacy-relay"));
    CLI::App app("Relays live video through face-blurring workers and emits only verified or black frames.",
                 "privacy-relay");
    app.set_version_flag("--version", privacy_relay::get_version_text());
    app.require_subcommand(1);
    app.failure_message(describe_usage_error);
    privacy_relay::CommandRegistration::add_all_commands(app);
    limit_environment_to_selected_commands(app);
    privacy_relay::add_value_checks(app);
    CLI11_PARSE(app, argument_count, arguments);
    if (std::fflush(stdout) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
    }
    if (std::ferror(stdout) != 0) {
      throw std::runtime_error("a write to standard output has failed");
    }
    return 0;
  } catch (const std::exception& error) {
    // fmt::print() throws if the write fails.
    std::fprintf(stderr, "privacy-relay: %s\n", describe_exception(error));
    return 1;
  }
}
