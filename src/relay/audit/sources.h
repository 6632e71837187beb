// Adds the records that match a report's query. Both return a description of each source that was unusable.
#pragma once

#include <filesystem>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"
#include "relay/audit/report.h"

namespace privacy_relay::audit {

struct SourceErrors {
  std::vector<std::string> failures;
  // Those that may lack records of the period, whether or not they have answered.
  std::vector<std::string> incomplete_sources;
  // Relays that no controller remembers may have run in the period, unless it precedes the cluster's first
  // start.
  bool may_precede_lists = false;
};

// The union of the controllers' lists.
struct KnownRelays {
  std::map<std::string, RelayAddress> relays;   // By name.
  std::vector<std::uint64_t> list_start_times;  // Of the controllers that keep a history.
  std::vector<RelayList> lists;
};

// Asks every relay that a controller of any cell knows, because a creator may have moved. Its methods block.
class ClusterReader {
 public:
  // `role` is kAdmin or kController. Throws std::runtime_error if no controller answers.
  ClusterReader(const Config& config, Role role, std::optional<CellId> only_cell = std::nullopt);

  // A relay that has failed once is not asked again, so it costs one timeout.
  SourceErrors query_relays(Report& report);

 private:
  struct Cell {
    std::string suffix;  // Names the cell in a message, unless the deployment has no other.
    KnownRelays known;
    std::string error;                            // Why known.relays is empty.
    std::map<std::string, std::string> failures;  // By relay name.
  };

  EventLoop loop_;
  HttpClient client_;
  std::vector<Cell> cells_;
};

// Returns the cell that has always owned the creator, if it confirms that. No other cell then has a record.
[[nodiscard]] std::optional<CellId> find_only_cell(const Config& config, CreatorId creator);

// Reads every archive and segment below `directory`.
std::vector<std::string> query_directory(const std::filesystem::path& directory, Report& report);

}  // namespace privacy_relay::audit
