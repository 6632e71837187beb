// Command-line flags that the node subcommands share.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

#include "foundation/config/config.h"

namespace CLI {
class App;
}

namespace privacy_relay {

// A node or a command that belongs to one cell.
struct CellFlags {
  std::filesystem::path config_path;
  CellId cell{};

  [[nodiscard]] Config load_cell_config() const { return load_config(config_path).select_cell(cell); }
};

// A relay or worker.
struct PoolNodeFlags : CellFlags {
  std::string name;
  std::string listen_address;
  std::string advertise_address;
  std::string http_listen_address;
  std::string failure_domain;
  std::string zone;
  bool is_fault_injection_enabled = false;

  // --advertise, or else --listen. Throws std::invalid_argument for a wildcard address such as 0.0.0.0.
  [[nodiscard]] std::string get_advertised_address() const;
  // --http-listen, with the advertised host instead of a wildcard.
  [[nodiscard]] std::string get_advertised_http_address() const;
};

// A gateway, which no other node connects to.
struct GatewayNodeFlags {
  std::filesystem::path config_path;
  std::string name;
  std::string http_listen_address;
  std::string zone;
  bool is_fault_injection_enabled = false;
};

// A controller or store supervisor, whose addresses are in the configuration file.
struct IndexedNodeFlags : CellFlags {
  std::size_t index = 0;
  std::string bind_host;
  bool is_fault_injection_enabled = false;

  // Returns `configured_address`, with its host replaced by --bind if that was given.
  [[nodiscard]] std::string get_bind_address(const std::string& configured_address) const;
  // Throws std::invalid_argument unless index < entry_count. `table_name` is "controllers" or "stores".
  void check_index(std::size_t entry_count, const std::string& table_name) const;
};

// Adds the required option --config, whose default is the environment variable PRIVACY_RELAY_CONFIG.
// The targets of these functions must outlive `command`.
void add_config_flag(CLI::App& command, std::filesystem::path& config_path);
// Adds --cell, whose default is the environment variable PRIVACY_RELAY_CELL, or else 0.
void add_cell_flag(CLI::App& command, CellId& cell);
// Adds --cell for a command that covers every cell without it.
void add_cell_flag(CLI::App& command, std::optional<CellId>& cell);
void add_node_flags(CLI::App& command, PoolNodeFlags& flags);
void add_node_flags(CLI::App& command, GatewayNodeFlags& flags);
void add_node_flags(CLI::App& command, IndexedNodeFlags& flags);

// Returns why `name` is not a valid name of a node or failure domain, or an empty string.
[[nodiscard]] std::string find_name_error(const std::string& name);

}  // namespace privacy_relay
