#include "app/node/node_flags.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <climits>
#include <stdexcept>

#include "app/node/listen_address.h"
#include "foundation/base/address.h"
#include "protocol/zone.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxNameBytes = 128;

bool is_wildcard_host(const std::string& host) {
  return host == "0.0.0.0" || host == "::";
}

std::string find_address_error(const std::string& address) {
  try {
    return parse_address(address).port == 0 ? "the port must not be 0" : "";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

std::string find_listen_error(const std::string& address) {
  const std::string error = find_loopback_name_error(address);
  return error.empty() ? ""
                       : error + "; listen on an IP address or 0.0.0.0, and pass the name as --advertise";
}

CLI::Option* add_address_flag(CLI::App& command, const std::string& flag, std::string& address,
                              const std::string& description) {
  CLI::Option* option =
      command.add_option(flag, address, description)->type_name("HOST:PORT")->check(find_address_error);
  return flag.ends_with("-listen") ? option->check(find_listen_error) : option;
}

void add_fault_injection_flag(CLI::App& command, bool& is_enabled) {
  command.add_flag("--enable-fault-injection", is_enabled, "Serve the /debug endpoints; for tests only");
}

CLI::Option* add_cell_option(CLI::App& command, auto& cell, const std::string& description) {
  return command
      .add_option_function<std::uint32_t>(
          "--cell", [&cell](std::uint32_t id) { cell = CellId{id}; }, description)
      ->type_name("ID")
      ->check(CLI::Range(0U, kMaxCellCount - 1));
}

void add_named_node_flags(CLI::App& command, auto& flags) {
  add_config_flag(command, flags.config_path);
  command.add_option("--name", flags.name, "Name of this node, unique in the cluster")
      ->required()
      ->check(find_name_error);
  add_address_flag(command, "--http-listen", flags.http_listen_address,
                   "Address for metrics and health checks")
      ->required();
  command.add_option("--zone", flags.zone, "This node's location; [[worker_pools]] keeps raw frames in it")
      ->check([](const std::string& zone) {
        return zone.size() <= kMaxZoneBytes ? "" : fmt::format("it may have at most {} bytes", kMaxZoneBytes);
      });
  add_fault_injection_flag(command, flags.is_fault_injection_enabled);
}

}  // namespace

// Names appear in URLs, logs and the status page.
std::string find_name_error(const std::string& name) {
  if (name == "." || name == "..") {
    return "expected a name other than '.' and '..', which no URL can contain";
  }
  const bool is_valid = !name.empty() && name.size() <= kMaxNameBytes &&
                        std::all_of(name.begin(), name.end(), [](unsigned char byte) {
                          return std::isalnum(byte) != 0 || byte == '.' || byte == '-' || byte == '_';
                        });
  return is_valid ? ""
                  : fmt::format("expected 1 to {} ASCII letters, digits, '.', '-' or '_'", kMaxNameBytes);
}

std::string PoolNodeFlags::get_advertised_address() const {
  const std::string& address = advertise_address.empty() ? listen_address : advertise_address;
  if (is_wildcard_host(parse_address(address).host)) {
    throw std::invalid_argument(
        fmt::format("other nodes cannot connect to {}; pass --advertise HOST:PORT", address));
  }
  return address;
}

std::string PoolNodeFlags::get_advertised_http_address() const {
  HostPort address = parse_address(http_listen_address);
  if (is_wildcard_host(address.host)) {
    address.host = parse_address(get_advertised_address()).host;
  }
  return format_address(address);
}

std::string IndexedNodeFlags::get_bind_address(const std::string& configured_address) const {
  if (!bind_host.empty()) {
    return format_address({bind_host, parse_address(configured_address).port});
  }
  if (const std::string error = find_loopback_name_error(configured_address); !error.empty()) {
    throw std::invalid_argument(
        error +
        "; correct /etc/hosts, or pass --bind 0.0.0.0, or --bind with that address for a local cluster");
  }
  return configured_address;
}

void IndexedNodeFlags::check_index(std::size_t entry_count, const std::string& table_name) const {
  if (index >= entry_count) {
    throw std::invalid_argument(
        fmt::format("--index {} is out of range: {} has {} [[{}]] entries, numbered from 0", index,
                    config_path.string(), entry_count, table_name));
  }
}

void add_config_flag(CLI::App& command, std::filesystem::path& config_path) {
  command
      .add_option_function<std::string>(
          "--config", [&config_path](const std::string& path) { config_path = path; },
          "Cluster configuration (TOML)")
      ->type_name("FILE")
      ->envname("PRIVACY_RELAY_CONFIG")
      ->required();
}

void add_cell_flag(CLI::App& command, CellId& cell) {
  add_cell_option(command, cell, "The cell; default: 0")->envname("PRIVACY_RELAY_CELL");
}

void add_cell_flag(CLI::App& command, std::optional<CellId>& cell) {
  add_cell_option(command, cell, "Only this cell");
}

void add_node_flags(CLI::App& command, PoolNodeFlags& flags) {
  add_named_node_flags(command, flags);
  add_cell_flag(command, flags.cell);
  add_address_flag(command, "--listen", flags.listen_address, "Address for the wire protocol")->required();
  add_address_flag(command, "--advertise", flags.advertise_address,
                   "Address that others connect to (default: --listen)");
  command
      .add_option("--failure-domain", flags.failure_domain,
                  "Group of nodes that may fail together, such as a rack")
      ->required()
      ->check(find_name_error);
}

void add_node_flags(CLI::App& command, GatewayNodeFlags& flags) {
  add_named_node_flags(command, flags);
}

void add_node_flags(CLI::App& command, IndexedNodeFlags& flags) {
  add_config_flag(command, flags.config_path);
  add_cell_flag(command, flags.cell);
  command.add_option("--index", flags.index, "This node's entry in the configuration, from 0")
      ->required()
      ->check(CLI::Range(0, INT_MAX));
  command.add_option("--bind", flags.bind_host, "Listen on this host instead of the configured one")
      ->type_name("HOST");
  add_fault_injection_flag(command, flags.is_fault_injection_enabled);
}

}  // namespace privacy_relay
