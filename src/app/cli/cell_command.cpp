#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/certificate_hosts.h"
#include "app/cli/command.h"
#include "app/node/node_flags.h"
#include "foundation/base/read_file.h"
#include "foundation/base/write_file.h"
#include "foundation/process/directory_lock.h"

namespace privacy_relay {
namespace {

// The limit of load_config().
constexpr std::size_t kMaxConfigBytes = std::size_t{64} << 10U;

struct AddCellFlags {
  std::filesystem::path config_path;
  std::vector<std::string> controllers;
  std::vector<std::string> stores;
  std::vector<std::string> relay_addresses;
  std::vector<std::string> hosts;
};

// `values` are those of `flag`, each with one address for each of `keys`.
std::string format_members(std::string_view table, std::string_view flag,
                           const std::vector<std::string>& values,
                           const std::vector<std::string_view>& keys) {
  std::string text;
  for (const std::string& value : values) {
    const std::vector<std::string> addresses = absl::StrSplit(value, ',');
    if (addresses.size() != keys.size()) {
      throw std::invalid_argument(fmt::format("{} {:?} has {} addresses, expected {}: {}", flag, value,
                                              addresses.size(), keys.size(), fmt::join(keys, ",")));
    }
    text += fmt::format("\n[[cells.{}]]\n", table);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      text += fmt::format("{} = {:?}\n", keys[index], addresses[index]);
    }
  }
  return text;
}

// It appends to the file, which keeps the operator's comments.
void add_cell(const AddCellFlags& flags) {
  const std::filesystem::path key_directory = load_config(flags.config_path).key_directory;
  if (!std::filesystem::exists(get_certificate_paths(key_directory, Role::kClient).authority)) {
    throw std::invalid_argument(fmt::format("{} has no keys; run this where `keys generate` has created them",
                                            key_directory.string()));
  }
  const FileDescriptor lock = lock_directory(key_directory, kKeyLockTimeout);
  const std::filesystem::path path = std::filesystem::canonical(flags.config_path);
  std::string text = read_file(path, kMaxConfigBytes);
  const CellId id{to_integer(parse_config(text, flags.config_path).get_cell_ids().back()) + 1};
  text += fmt::format("\n[[cells]]\nid = {}\n", to_integer(id));
  if (!flags.relay_addresses.empty()) {
    text += fmt::format("relay_addresses = [{:?}]\n", fmt::join(flags.relay_addresses, ", "));
  }
  text += format_members("controllers", "--controller", flags.controllers, {"address", "http_address"});
  text +=
      format_members("stores", "--store", flags.stores, {"client_address", "peer_address", "http_address"});
  if (text.size() > kMaxConfigBytes) {
    throw std::invalid_argument(fmt::format("{} would exceed {} bytes", path.string(), kMaxConfigBytes));
  }
  const HostsByRole hosts = collect_hosts(parse_config(text, flags.config_path).select_cell(id), flags.hosts);
  // An interrupted run may have left certificates for other hosts.
  renew_certificates(key_directory, hosts, id);
  const std::filesystem::perms permissions = std::filesystem::status(path).permissions();
  write_private_file(path, text, FileOwner::kInherited);
  std::filesystem::permissions(path, permissions);
  fmt::print(
      "added cell {0} to {1}, and its certificates to {2}. Next:\n"
      "  1. Run `keys export --cell {0} --role ROLE` for its hosts, and start its nodes with --cell {0}.\n"
      "  2. Copy the configuration to every host, and send SIGHUP to the other cells' controllers.\n"
      "  3. Run `shards balance`.\n",
      to_integer(id), flags.config_path.string(), key_directory.string());
}

void add_cell_command(CLI::App& app) {
  const auto flags = std::make_shared<AddCellFlags>();
  CLI::App& cell = *app.add_subcommand("cell", "Add a cell to the deployment");
  cell.require_subcommand(1);
  CLI::App& command =
      *cell.add_subcommand("add", "Append a cell to the configuration, and issue its certificates");
  add_config_flag(command, flags->config_path);
  command.add_option("--controller", flags->controllers, "The addresses of one controller; repeatable")
      ->type_name("ADDRESS,HTTP_ADDRESS")
      ->required();
  command.add_option("--store", flags->stores, "The addresses of one store member; repeatable")
      ->type_name("CLIENT_ADDRESS,PEER_ADDRESS,HTTP_ADDRESS")
      ->required();
  command.add_option("--relay", flags->relay_addresses, "An entry of the cell's relay_addresses; repeatable")
      ->type_name("HOST:PORT");
  command.add_option("--host", flags->hosts, "As for `keys generate`; repeatable")->type_name("[ROLE=]HOST");
  command.callback([flags] { add_cell(*flags); });
}

const CommandRegistration kRegistration("cell", add_cell_command);

}  // namespace
}  // namespace privacy_relay
