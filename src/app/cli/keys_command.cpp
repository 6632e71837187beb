#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/cli/certificate_hosts.h"
#include "app/cli/command.h"
#include "app/node/node_flags.h"
#include "foundation/config/config.h"
#include "foundation/process/directory_lock.h"
#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

struct KeysFlags {
  std::filesystem::path config_path;
  std::vector<std::string> hosts;
  std::string role_name;
  std::string output_directory;
  std::string node_name;
  std::string failure_domain;
  std::string certificate_path;
  CellId cell{};  // Of an export.
  std::optional<CellId> renewed_cell;
};

void add_revoke_command(CLI::App& keys, const std::shared_ptr<KeysFlags>& flags) {
  CLI::App& revoke = *keys.add_subcommand("revoke", "Add certificates to the revocation list in ca.crt");
  add_config_flag(revoke, flags->config_path);
  CLI::App& target = *revoke.add_option_group("target")->require_option(1);
  target.add_option("--node", flags->node_name, "Every certificate from `keys export --node NAME`")
      ->type_name("NAME");
  target.add_option("--certificate", flags->certificate_path, "One relay, worker or admin certificate")
      ->type_name("FILE");
  revoke.callback([flags] {
    const std::filesystem::path key_directory = load_config(flags->config_path).key_directory;
    const FileDescriptor lock = lock_directory(key_directory, kKeyLockTimeout);
    std::size_t certificate_count = 1;
    if (flags->certificate_path.empty()) {
      certificate_count = revoke_node(key_directory, flags->node_name);
    } else {
      revoke_certificate(key_directory, flags->certificate_path);
    }
    fmt::print("revoked {} certificate(s); distribute {} and send SIGHUP to each node\n", certificate_count,
               get_certificate_paths(key_directory, Role::kClient).authority.string());
  });
}

void add_keys_command(CLI::App& app) {
  const auto flags = std::make_shared<KeysFlags>();
  CLI::App& keys =
      *app.add_subcommand("keys", "Generate, renew, distribute and revoke certificates and secrets");
  keys.require_subcommand(1);
  CLI::App* generate = keys.add_subcommand("generate", "Create the missing files of key_directory");
  CLI::App* renew = keys.add_subcommand("renew", "Replace every role's certificate; CAs and secrets stay");
  CLI::App* export_role = keys.add_subcommand("export", "Copy only the files that one role needs");
  for (CLI::App* command : {generate, renew, export_role}) {
    add_config_flag(*command, flags->config_path);
  }
  for (CLI::App* command : {generate, renew}) {
    command
        ->add_option("--host", flags->hosts,
                     "Further DNS name or IP address of ROLE, by default of relays and workers; repeatable")
        ->type_name("[ROLE=]HOST");
  }
  export_role->add_option("--role", flags->role_name, "Role of the receiving host")
      ->required()
      ->check(CLI::IsMember(
          {"client", "relay", "worker", "gateway", "enroller", "controller", "store", "admin"}));
  export_role->add_option("--output-directory", flags->output_directory, "Destination")->required();
  CLI::Option* node_option =
      export_role
          ->add_option("--node", flags->node_name,
                       "Issue a certificate to this node alone, so that it can be revoked")
          ->type_name("NAME")
          ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  export_role->add_option("--host", flags->hosts, "DNS name or IP address of --node; repeatable")
      ->needs(node_option);
  export_role
      ->add_option("--failure-domain", flags->failure_domain,
                   "The only failure domain of the workers that use the certificate of --node")
      ->needs(node_option)
      ->check(find_name_error);
  add_cell_flag(*export_role, flags->cell);
  add_cell_flag(*renew, flags->renewed_cell);
  add_revoke_command(keys, flags);

  generate->callback([flags] {
    const Config config = load_config(flags->config_path);
    const FileDescriptor lock = lock_directory(config.key_directory, kKeyLockTimeout);
    if (!flags->hosts.empty() &&
        std::filesystem::exists(get_certificate_paths(config.key_directory, Role::kAdmin).certificate)) {
      throw std::invalid_argument(fmt::format("{} already has certificates; use `keys renew` to apply --host",
                                              config.key_directory.string()));
    }
    for (const CellId cell : config.get_cell_ids()) {
      generate_keys(config.key_directory, collect_hosts(config.select_cell(cell), flags->hosts), cell);
    }
    fmt::print("{} is complete\n", config.key_directory.string());
  });
  renew->callback([flags] {
    const Config config = load_config(flags->config_path);
    const FileDescriptor lock = lock_directory(config.key_directory, kKeyLockTimeout);
    for (const CellId cell :
         flags->renewed_cell ? std::vector{*flags->renewed_cell} : config.get_cell_ids()) {
      renew_certificates(config.key_directory, collect_hosts(config.select_cell(cell), flags->hosts), cell);
    }
    fmt::print("renewed the certificates in {}; distribute them and send SIGHUP to each node\n",
               config.key_directory.string());
  });
  export_role->callback([flags] {
    const std::filesystem::path key_directory =
        load_config(flags->config_path).select_cell(flags->cell).key_directory;
    const FileDescriptor lock = lock_directory(key_directory, kKeyLockTimeout);
    const Role role = parse_role(flags->role_name).value();
    if (!flags->failure_domain.empty() && role != Role::kWorker) {
      throw std::invalid_argument("--failure-domain requires --role worker");
    }
    if (flags->node_name.empty()) {
      export_keys(key_directory, role, flags->output_directory, flags->cell);
    } else {
      export_node_keys(key_directory, role, flags->node_name, flags->hosts, flags->output_directory,
                       flags->failure_domain, flags->cell);
    }
    fmt::print("exported the {} files to {}\n", flags->role_name, flags->output_directory);
  });
}

const CommandRegistration kRegistration("keys", add_keys_command);

}  // namespace
}  // namespace privacy_relay
