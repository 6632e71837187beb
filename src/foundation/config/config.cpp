#include "foundation/config/config.h"

#include <cstdlib>
#include <sstream>
#include <utility>

#include "foundation/base/model_files.h"
#include "foundation/base/read_file.h"
#include "foundation/config/config_visitors.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{64} << 10U;
constexpr std::size_t kMaxMemberCount = 9;
// Six streams of 720p at 30 frames/s, which take about two thirds of a core. See journal/media.md.
constexpr double kPictureIngressBytesPerSecond = 250e6;
// With two faces each, they fill a loop's recognition threads. It admits three times as many thumbnails.
constexpr double kPictureFramesPerSecond = 250;
constexpr auto kPolicyNames = std::to_array<std::string_view>({"creator_only", "strangers"});

void visit_members(auto& root, auto& cell) {
  root.visit_strings("relay_addresses", cell.relay_addresses);
  root.visit_tables("controllers", cell.controllers, [](auto& table, auto& controller) {
    table.visit_address("address", controller.address);
    table.visit_address("http_address", controller.http_address);
  });
  root.visit_tables("stores", cell.stores, [](auto& table, auto& store) {
    table.visit_address("client_address", store.client_address);
    table.visit_address("peer_address", store.peer_address);
    table.visit_address("http_address", store.http_address);
  });
}

// Every key and its range, for both reading and writing. docs/reference/configuration.md describes them.
void visit_config(auto& root, auto& config) {
  root.visit_path("key_directory", config.key_directory);
  root.visit_path("state_directory", config.state_directory);
  root.visit_choice("verifier", config.verifier, kVerifierKindNames);
  root.visit_strings("transforms", config.transforms);
  root.visit_strings("enroller_addresses", config.enroller_addresses);
  visit_members(root, config);
  root.visit_tables("cells", config.other_cells, [](auto& table, auto& cell) {
    table.visit_cell_id("id", cell.id);
    visit_members(table, cell);
  });
  root.visit_tables("worker_pools", config.worker_pools, [](auto& table, auto& pool) {
    table.visit_string("name", pool.name);
    table.visit_strings("zones", pool.zones);
  });
  root.visit_table("relay", [&relay = config.relay](auto& table) {
    table.visit_number("thread_count", relay.thread_count, 1, 256);
    table.visit_number("max_frames_per_second", relay.max_frames_per_second, 1, 1e7);
    table.visit_number("max_ingress_bytes_per_second", relay.max_ingress_bytes_per_second, 1e3, 1e12);
    table.visit_number("max_egress_bytes_per_second", relay.max_egress_bytes_per_second, 1e3, 1e12);
    table.visit_number("max_subscriptions_per_token", relay.max_subscriptions_per_token, 4, 50'000);
    table.visit_milliseconds("coalescing_interval_ms", relay.coalescing_interval, 0, 10);
    table.visit_milliseconds("retention_ms", relay.retention, 0, 60'000);
    table.visit_path("audit_directory", relay.audit_directory);
    table.visit_number("audit_max_bytes", relay.audit_max_bytes, 0, 1e15);
  });
  root.visit_table("worker", [&worker = config.worker](auto& table) {
    table.visit_number("slot_count", worker.slot_count, 1, 65'535);
    table.visit_milliseconds("service_median_ms", worker.service_median, 0, 60'000);
    table.visit_milliseconds("service_p99_ms", worker.service_p99, 0, 60'000);
    table.visit_milliseconds("reference_load_ms", worker.reference_load, 0, 60'000);
    table.visit_boolean("patch_results", worker.is_patching_enabled);
  });
  root.visit_table("admission", [&admission = config.admission](auto& table) {
    table.visit_number("reserve", admission.reserve, 0, 0.9);
  });
  root.visit_table("registry", [&registry = config.registry](auto& table) {
    table.visit_milliseconds("lease_ms", registry.lease, 500, 60'000);
    table.visit_milliseconds("max_outage_ms", registry.max_outage, 0, 3'600'000);
    table.visit_string("deployment_id", registry.deployment_id);
  });
  root.visit_table("events", [&events = config.events](auto& table) {
    table.visit_string("url", events.url);
    table.visit_path("secret_path", events.secret_path);
    table.visit_path("ca_path", events.ca_path);
    table.visit_number("max_queue_size", events.max_queue_size, 1, 5'000'000);
    table.visit_number("max_batch_size", events.max_batch_size, 1, 10'000);
  });
  root.visit_table("video", [&video = config.video](auto& table) {
    table.visit_choice("policy", video.policy, kPolicyNames);
    table.visit_path("model_directory", video.model_directory);
    table.visit_number("detection_height", video.detection_height, 180, 1080);
  });
  root.visit_table("gateway", [&gateway = config.gateway](auto& table) {
    table.visit_boolean("sound", gateway.is_sound_enabled);
    table.visit_boolean("public_streams", gateway.are_streams_public);
    table.visit_number("core_count", gateway.core_count, 0, 65'535);
    table.visit_number("drain_seconds", gateway.drain_seconds, 0, 86'400);
    table.visit_number("max_stream_count", gateway.max_stream_count, 0, 10'000);
    table.visit_number("max_height", gateway.max_height, 18, 1080);
    table.visit_number("max_frames_per_second", gateway.max_frames_per_second, 1, 60);
    table.visit_path("mediamtx_path", gateway.mediamtx_path);
    table.visit_path("certificate_path", gateway.certificate_path);
    table.visit_string("listen_host", gateway.listen_host);
    table.visit_number("phone_rtmps_port", gateway.phone_rtmps_port, 1, 65'535);
    table.visit_number("phone_whip_port", gateway.phone_whip_port, 1, 65'535);
    table.visit_number("phone_srt_port", gateway.phone_srt_port, 1, 65'535);
    table.visit_number("viewer_rtmp_port", gateway.viewer_rtmp_port, 0, 65'535);
    table.visit_number("viewer_rtmps_port", gateway.viewer_rtmps_port, 1, 65'535);
    table.visit_number("viewer_hls_port", gateway.viewer_hls_port, 1, 65'535);
    table.visit_number("viewer_webrtc_port", gateway.viewer_webrtc_port, 1, 65'535);
    table.visit_strings("webrtc_hosts", gateway.webrtc_hosts);
    table.visit_number("loopback_port", gateway.loopback_port, 1, 65'536 - GatewayConfig::kLoopbackPortCount);
  });
}

// `prefix` is the name of the cell's table with a trailing dot, or empty. `addresses` has those of the
// earlier cells: two entries for one process would let it count twice toward a majority, or in two cells.
void validate_members(const TableReader& root, const std::string& prefix, const auto& cell,
                      std::set<std::string>& addresses) {
  if (cell.controllers.empty() || cell.controllers.size() > kMaxMemberCount) {
    root.fail(prefix + "controllers", fmt::format("must have 1 to {} entries", kMaxMemberCount));
  }
  if (cell.stores.size() > kMaxMemberCount) {
    root.fail(prefix + "stores", fmt::format("must have at most {} entries", kMaxMemberCount));
  }
  const auto check_address = [&](const std::string& key, const std::string& address) {
    if (!addresses.insert(address).second) {
      root.fail(prefix + key, fmt::format("repeats the address {}", address));
    }
  };
  for (std::size_t index = 0; index < cell.controllers.size(); ++index) {
    check_address(fmt::format("controllers[{}].address", index), cell.controllers[index].address);
    check_address(fmt::format("controllers[{}].http_address", index), cell.controllers[index].http_address);
  }
  for (std::size_t index = 0; index < cell.stores.size(); ++index) {
    check_address(fmt::format("stores[{}].client_address", index), cell.stores[index].client_address);
    check_address(fmt::format("stores[{}].peer_address", index), cell.stores[index].peer_address);
    check_address(fmt::format("stores[{}].http_address", index), cell.stores[index].http_address);
  }
}

void validate_worker_pools(const TableReader& root, const Config& config) {
  std::set<std::string> names = {""};
  std::set<std::string> zones = {""};
  for (std::size_t index = 0; index < config.worker_pools.size(); ++index) {
    const WorkerPoolConfig& pool = config.worker_pools[index];
    if (!names.insert(pool.name).second) {
      root.fail(fmt::format("worker_pools[{}].name", index), "is required, and must be unique");
    }
    const std::string key = fmt::format("worker_pools[{}].zones", index);
    if (pool.zones.empty()) {
      root.fail(key, "is required");
    }
    for (const std::string& zone : pool.zones) {
      if (!zones.insert(zone).second) {
        root.fail(key, fmt::format("has the zone {:?}, which is empty or listed twice", zone));
      }
    }
  }
}

void validate_deployment(const TableReader& root, const Config& config) {
  if (config.key_directory.empty()) {
    root.fail("key_directory", "is required");
  }
  std::set<std::string> addresses;
  validate_members(root, "", config, addresses);
  std::set<CellId> ids;
  for (std::size_t index = 0; index < config.other_cells.size(); ++index) {
    const CellConfig& cell = config.other_cells[index];
    if (!ids.insert(cell.id).second) {
      root.fail(fmt::format("cells[{}].id", index), fmt::format("repeats the ID {}", to_integer(cell.id)));
    }
    validate_members(root, fmt::format("cells[{}].", index), cell, addresses);
  }
  validate_worker_pools(root, config);
}

std::vector<CellAddresses> list_cell_addresses(const Config& config,
                                               std::string ControllerAddresses::*member) {
  std::vector<CellAddresses> cells;
  const auto add_cell = [&](CellId id, const std::vector<ControllerAddresses>& controllers) {
    cells.push_back({id, std::vector<std::string>(controllers.size())});
    std::ranges::transform(controllers, cells.back().addresses.begin(), member);
  };
  add_cell(config.cell, config.controllers);
  for (const CellConfig& cell : config.other_cells) {
    add_cell(cell.id, cell.controllers);
  }
  std::ranges::sort(cells, {}, &CellAddresses::id);
  return cells;
}

Config read_settings(const toml::table& table, const std::filesystem::path& path) {
  const TableReader root(table, path);
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  ConfigReader reader(root, directory);
  Config config;
  visit_config(reader, config);
  reader.finish();
  if (config.state_directory.empty()) {
    const char* service_directory = std::getenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
    config.state_directory = directory / (service_directory != nullptr ? service_directory : "data");
  }
  if (config.verifier == VerifierKind::kRegions && !root.has_key("transforms")) {
    const auto is_downloaded = [&config](const ModelFile& file) {
      std::error_code ignored_error;
      return !config.video.model_directory.empty() &&
             exists(config.video.model_directory / file.name, ignored_error);
    };
    config.transforms = {std::ranges::all_of(kModelFiles, is_downloaded) ? "sface" : "dlib"};
  }
  if (config.verifier == VerifierKind::kRegions && !table.at_path("relay.max_ingress_bytes_per_second")) {
    config.relay.max_ingress_bytes_per_second = kPictureIngressBytesPerSecond;
  }
  if (config.verifier == VerifierKind::kRegions && !table.at_path("relay.max_frames_per_second")) {
    config.relay.max_frames_per_second = kPictureFramesPerSecond;
  }
  for (std::string& transform : config.transforms) {
    if (transform.find('/') != std::string::npos || transform.ends_with(".so")) {
      transform = directory / transform;
    }
  }
  if (const std::string& url = config.events.url; !url.empty()) {
    if (!url.starts_with("https://") && !url.starts_with("http://")) {
      root.fail("events.url", "must start with https:// or http://");
    }
    if (config.events.secret_path.empty()) {
      root.fail("events.url", "requires events.secret_path");
    }
  }
  if (config.worker.service_p99 < config.worker.service_median) {
    root.fail("worker.service_median_ms", "must not exceed worker.service_p99_ms");
  }
  return config;
}

void erase_equal_values(toml::table& table, const toml::table& defaults) {  // NOLINT(misc-no-recursion)
  for (const auto& [key, default_value] : defaults) {
    toml::table* child = table[key].as_table();
    if (child != nullptr) {
      erase_equal_values(*child, *default_value.as_table());
    }
    if (child != nullptr ? child->empty() : std::as_const(table)[key] == defaults[key]) {
      table.erase(key);
    }
  }
}

}  // namespace

std::vector<std::string> Config::get_controller_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(controllers.size());
  for (const ControllerAddresses& controller : controllers) {
    addresses.push_back(controller.address);
  }
  return addresses;
}

std::vector<std::string> Config::get_controller_http_addresses() const {
  std::vector<std::string> addresses(controllers.size());
  std::ranges::transform(controllers, addresses.begin(), &ControllerAddresses::http_address);
  return addresses;
}

std::string Config::get_worker_pool(const std::string& zone) const {
  for (const WorkerPoolConfig& pool : worker_pools) {
    if (std::ranges::count(pool.zones, zone) > 0) {
      return pool.name;
    }
  }
  if (!worker_pools.empty()) {
    throw std::invalid_argument(
        zone.empty() ? "--zone is required, because the configuration has [[worker_pools]]"
                     : fmt::format("--zone is {:?}, but no entry of [[worker_pools]] lists it", zone));
  }
  return "";
}

Config Config::select_cell(CellId id) const {
  Config config = *this;
  if (id == cell) {
    return config;
  }
  const auto selected = std::ranges::find(config.other_cells, id, &CellConfig::id);
  if (selected == config.other_cells.end()) {
    throw std::invalid_argument(
        fmt::format("the configuration has no [[cells]] entry with id = {}", to_integer(id)));
  }
  std::swap(config.cell, selected->id);
  std::swap(config.controllers, selected->controllers);
  std::swap(config.stores, selected->stores);
  std::swap(config.relay_addresses, selected->relay_addresses);
  const std::filesystem::path root = cell == CellId{} ? state_directory : state_directory.parent_path();
  config.state_directory = id == CellId{} ? root : root / get_cell_name(id);
  return config;
}

std::vector<CellId> Config::get_cell_ids() const {
  std::vector<CellId> ids = {cell};
  std::ranges::transform(other_cells, std::back_inserter(ids), &CellConfig::id);
  std::ranges::sort(ids);
  return ids;
}

std::vector<CellAddresses> Config::get_cell_addresses() const {
  return list_cell_addresses(*this, &ControllerAddresses::address);
}

std::vector<CellAddresses> Config::get_cell_http_addresses() const {
  return list_cell_addresses(*this, &ControllerAddresses::http_address);
}

Config parse_config(std::string_view text, const std::filesystem::path& path) {
  const toml::table table = parse_toml(text, path);
  Config config = read_settings(table, path);
  validate_deployment(TableReader(table, path), config);
  return config;
}

Config load_config(const std::filesystem::path& path) {
  return parse_config(read_file(path, kMaxFileBytes), path);
}

Config parse_settings(std::string_view text, const std::filesystem::path& path) {
  return read_settings(parse_toml(text, path), path);
}

Config load_settings(const std::filesystem::path& path) {
  return parse_settings(read_file(path, kMaxFileBytes), path);
}

std::string format_config(const Config& config) {
  ConfigWriter root;
  visit_config(root, config);
  std::ostringstream text;
  text << root.table << '\n';
  return text.str();
}

std::string format_config_without_defaults(const Config& config, const std::filesystem::path& path) {
  ConfigWriter root;
  visit_config(root, config);
  const Config default_config = read_settings({}, path);
  ConfigWriter defaults;
  visit_config(defaults, default_config);
  // These defaults depend on the verifier and on the release.
  defaults.table.erase("transforms");
  if (config.verifier == VerifierKind::kRegions) {
    defaults.table["relay"].as_table()->erase("max_ingress_bytes_per_second");
  }
  erase_equal_values(root.table, defaults.table);
  std::ostringstream text;
  text << root.table << '\n';
  return text.str();
}

}  // namespace privacy_relay
