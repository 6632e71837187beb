#pragma once

#include <map>
#include <string_view>

namespace CLI {
class App;
}

namespace privacy_relay {

// Each subcommand's source file defines one constant of this type. A subcommand runs in its CLI11
// callback and reports failure by throwing: std::exception exits with 1, CLI::RuntimeError with its code.
class CommandRegistration {
 public:
  using AddFunction = void (*)(CLI::App&);

  CommandRegistration(std::string_view name, AddFunction add_command) { get_commands()[name] = add_command; }

  static void add_all_commands(CLI::App& app) {
    for (const auto& [name, add_command] : get_commands()) {
      add_command(app);
    }
  }

 private:
  static std::map<std::string_view, AddFunction>& get_commands() {
    static std::map<std::string_view, AddFunction> commands;
    return commands;
  }
};

}  // namespace privacy_relay
