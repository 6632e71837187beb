#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "app/node/node_flags.h"
#include "client/api/admin_client.h"
#include "client/api/shard_client.h"
#include "controller/backup/revision_marker.h"
#include "controller/backup/store_restore.h"
#include "foundation/http/http_client.h"
#include "foundation/security/keys.h"
#include "foundation/security/tokens.h"
#include "store/client/etcd_store.h"

namespace privacy_relay {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStoreTimeout = 30s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kCellTimeout = 10s;

struct BackupFlags {
  fs::path config_path;
  std::string backup_path;
  std::vector<fs::path> record_directories;
  bool accepts_incomplete_record = false;
  std::optional<CellId> cell;
};

// Blocking access to the store with a controller's keys.
class StoreSession {
 public:
  explicit StoreSession(const Config& config)
      : loop_(std::make_shared<TlsContext>(config.key_directory, Role::kController, "", config.cell)),
        cipher_(loop_, load_face_key(config.key_directory)),
        store_(store::create_etcd_store(loop_, config, metrics_)) {
    spdlog::set_level(spdlog::level::warn);
  }

  [[nodiscard]] registry::RecordCipher& get_cipher() { return cipher_; }
  [[nodiscard]] backup::TransactionExecutor get_executor() {
    return [this](const store::StoreTransaction& transaction) { return execute_transaction(transaction); };
  }

 private:
  store::StoreResult execute_transaction(const store::StoreTransaction& transaction) {
    const TimePoint deadline = loop_.now() + kStoreTimeout;
    while (true) {
      std::optional<store::StoreResult> result;
      store_->execute(transaction, [&result](store::StoreResult value) { result = std::move(value); });
      loop_.run_until([&result] { return result.has_value(); });
      if (result->error.empty() && result->revision >= revision_) {
        revision_ = result->revision;
        return std::move(*result);
      }
      if (loop_.now() > deadline) {
        throw std::runtime_error(result->error.empty() ? "the store's revision went back" : result->error);
      }
      loop_.run_until([] { return false; }, kRetryDelay);
    }
  }

  EventLoop loop_;
  Metrics metrics_;
  registry::RecordCipher cipher_;
  std::unique_ptr<store::Store> store_;
  std::int64_t revision_ = 0;
};

// Returns the positions in this host's revision markers and of the controllers that answer. Throws if one of
// those has a registry alarm.
std::vector<wire::LogPosition> list_known_positions(const Config& config) {
  const std::string face_key = load_face_key(config.key_directory);
  const std::string token =
      TokenAuthority(config.key_directory, {Action::kAdmin}).issue_token(Action::kAdmin, std::nullopt);
  BlockingHttpClient client(config.key_directory, Role::kClient, Role::kController);
  std::vector<wire::LogPosition> positions;
  for (std::size_t index = 0; index < config.controllers.size(); ++index) {
    if (access(config.state_directory.c_str(), R_OK) == 0) {
      positions.push_back(backup::RevisionMarker(config.state_directory /
                                                 backup::get_change_record_name(face_key, config.cell, index))
                              .get_position());
    }
    const std::string& address = config.controllers[index].http_address;
    const HttpResult result = client.send(
        {.address = address, .target = "/v1/status", .bearer_token = token, .timeout = kProbeTimeout});
    if (result.response.status != 200) {
      continue;
    }
    const nlohmann::json status = nlohmann::json::parse(result.response.body).at("registry");
    if (const std::string alarm = status.at("alarm"); !alarm.empty()) {
      throw std::runtime_error(fmt::format(
          "the controller at {} has a registry alarm, so no backup was written: {}", address, alarm));
    }
    positions.push_back(registry::make_position(std::stoull(status.at("revision").get<std::string>()), 0));
  }
  return positions;
}

nlohmann::ordered_json back_up_cell(const Config& config, const BackupFlags& flags) {
  StoreSession session(config);
  const backup::BackupSummary summary = backup::write_backup(session.get_executor(), session.get_cipher(),
                                                             flags.backup_path, list_known_positions(config));
  return {{"revision", std::to_string(summary.history.head.revision())},
          {"record_count", summary.record_count}};
}

// A running controller has the later faces in its cache, and would add to its record during the restore.
void require_stopped_controllers(const Config& config) {
  BlockingHttpClient client(config.key_directory, Role::kClient, Role::kController);
  for (const ControllerAddresses& controller : config.controllers) {
    if (client.send({.address = controller.http_address, .target = "/healthz", .timeout = kProbeTimeout})
            .error.empty()) {
      throw std::runtime_error(fmt::format("the controller at {} is running; stop all controllers first",
                                           controller.http_address));
    }
  }
}

backup::RecordPaths find_change_records(const Config& config, std::vector<fs::path> directories) {
  if (fs::exists(config.state_directory)) {
    directories.push_back(config.state_directory);
  }
  const std::string face_key = load_face_key(config.key_directory);
  backup::RecordPaths paths(config.controllers.size());
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (const fs::path& directory : directories) {
      if (const fs::path path = directory / backup::get_change_record_name(face_key, config.cell, index);
          fs::exists(path)) {
        paths[index].push_back(path);
      }
    }
  }
  return paths;
}

std::function<std::vector<ShardTable>()> create_table_fetcher(const Config& config) {
  if (config.other_cells.empty()) {
    return nullptr;
  }
  return [&config] {
    ShardClient client(config, get_admin_token({}, config), kCellTimeout);
    std::vector<ShardTable> tables;
    try {
      for (const CellConfig& cell : config.other_cells) {
        tables.push_back(client.fetch_table(cell.id));
      }
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("without complete change records, every other cell must say which shards it has; {}",
                      error.what()));
    }
    return tables;
  };
}

nlohmann::ordered_json restore_cell(const Config& config, const BackupFlags& flags) {
  require_stopped_controllers(config);
  StoreSession session(config);
  const backup::RestoreSummary summary =
      backup::restore_store(session.get_executor(), session.get_cipher(),
                            {.backup_path = flags.backup_path,
                             .record_paths = find_change_records(config, flags.record_directories),
                             .accepts_incomplete_record = flags.accepts_incomplete_record,
                             .cell = config.cell,
                             .fetch_other_tables = create_table_fetcher(config)});
  const auto format_ids = [](const std::vector<std::uint64_t>& ids) {
    std::vector<std::string> texts(ids.size());
    std::ranges::transform(ids, texts.begin(), [](std::uint64_t id) { return std::to_string(id); });
    return texts;
  };
  if (!summary.incompleteness.empty()) {
    fmt::print(stderr, "{}; repeat the later deletions and overrides from the application's records\n",
               summary.incompleteness);
  }
  return {{"restored_revision", std::to_string(summary.restored_revision)},
          {"revision", std::to_string(summary.new_revision)},
          {"term", summary.new_term},
          {"replayed_deletion_count", summary.replayed_deletion_count},
          {"lost_creator_ids", format_ids(summary.lost_creator_ids)},
          {"lost_guest_creator_ids", format_ids(summary.lost_guest_creator_ids)}};
}

// Without --cell, a cell other than 0 uses the file with the suffix ".cell-ID". A failure stops no other
// cell.
void run_for_cells(const BackupFlags& flags,
                   nlohmann::ordered_json (*run)(const Config&, const BackupFlags&)) {
  const Config config = load_config(flags.config_path);
  if (config.other_cells.empty() || flags.cell) {
    fmt::print("{}\n", run(config.select_cell(flags.cell.value_or(CellId{})), flags).dump());
    return;
  }
  std::string errors;
  for (const CellId cell : config.get_cell_ids()) {
    BackupFlags cell_flags = flags;
    if (cell != CellId{} && !flags.backup_path.empty()) {
      cell_flags.backup_path += "." + get_cell_name(cell);
    }
    try {
      nlohmann::ordered_json summary = {{"cell", cell}, {"path", cell_flags.backup_path}};
      summary.update(run(config.select_cell(cell), cell_flags));
      fmt::print("{}\n", summary.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    } catch (const std::runtime_error& error) {
      errors += fmt::format("\n  cell {}: {}", to_integer(cell), error.what());
    }
  }
  if (!errors.empty()) {
    throw std::runtime_error("not every cell succeeded; repeat the others with --cell:" + errors);
  }
}

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App& command = *app.add_subcommand("backup", "Copy the running store to a file");
  add_config_flag(command, flags->config_path);
  command.add_option("--output", flags->backup_path, "Replaced once the copy is complete")
      ->type_name("FILE")
      ->required();
  add_cell_flag(command, flags->cell);
  command.callback([flags] {
    std::future<void> check =
        start_configuration_check({.config_path = flags->config_path, .cell = flags->cell});
    run_for_cells(*flags, back_up_cell);
    check.get();
  });
}

void add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App& command =
      *app.add_subcommand("restore", "Load a backup, and repeat the later deletions and overrides");
  add_config_flag(command, flags->config_path);
  command.add_option("--input", flags->backup_path, "A backup. Default: the store's present, older content")
      ->check(CLI::ExistingFile);
  command
      .add_option("--record", flags->record_directories,
                  "A copy of another controller's state_directory; may be repeated")
      ->check(CLI::ExistingDirectory);
  command.add_flag("--accept-incomplete-record", flags->accepts_incomplete_record,
                   "Continue although faces that were deleted after the backup may return");
  add_cell_flag(command, flags->cell);
  command.callback([flags] { run_for_cells(*flags, restore_cell); });
}

const CommandRegistration kBackupRegistration("backup", add_backup_command);
const CommandRegistration kRestoreRegistration("restore", add_restore_command);

}  // namespace
}  // namespace privacy_relay
