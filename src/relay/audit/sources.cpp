#include "relay/audit/sources.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "client/api/admin_client.h"
#include "client/api/shard_client.h"
#include "foundation/http/send_calls.h"
#include "relay/audit/archive.h"
#include "relay/audit/http_messages.h"
#include "relay/audit/segment_reader.h"

namespace privacy_relay::audit {
namespace {

constexpr Duration kControllerTimeout = 2s;
constexpr Duration kRelayTimeout = 10s;
// A relay that has not contacted a controller for this long counts as removed from then on.
constexpr std::uint64_t kMaxSilenceNanoseconds = std::chrono::hours(24) / 1ns;

// `results` are those of one cell's controllers. Sets `error` to the last failure.
KnownRelays merge_relay_lists(std::span<const HttpResult> results, std::string& error) {
  KnownRelays known;
  for (const HttpResult& result : results) {
    RelayList list;
    if (!parse_response(result, list)) {
      error = describe_http_error(result);
    } else if (list.start_unix_nanoseconds() > 0) {
      known.list_start_times.push_back(list.start_unix_nanoseconds());
    }
    for (const RelayAddress& relay : list.relays()) {
      RelayAddress& merged = known.relays.try_emplace(relay.name(), relay).first->second;
      const std::uint64_t start_time =
          std::min(merged.start_unix_nanoseconds(), relay.start_unix_nanoseconds());
      // A controller that has had no seal request from the relay does not know its address.
      const std::string any_address = std::max(merged.http_address(), relay.http_address());
      if (relay.contact_unix_nanoseconds() > merged.contact_unix_nanoseconds()) {
        merged = relay;
      }
      if (merged.http_address().empty()) {
        merged.set_http_address(any_address);
      }
      merged.set_start_unix_nanoseconds(start_time);
    }
    known.lists.push_back(std::move(list));
  }
  return known;
}

// Whether `intervals` include every time of the period of `query` at which `relay` may have emitted a frame.
bool covers_period(std::vector<Interval> intervals, const RelayAddress& relay, const Query& query) {
  std::ranges::sort(intervals, {}, &Interval::first_unix_nanoseconds);
  std::uint64_t uncovered_time = std::max(query.first_unix_nanoseconds(), relay.start_unix_nanoseconds());
  for (const Interval& interval : intervals) {
    if (interval.first_unix_nanoseconds() <= uncovered_time) {
      uncovered_time = std::max(uncovered_time, interval.last_unix_nanoseconds() + 1);
    }
  }
  return uncovered_time > query.last_unix_nanoseconds();
}

// `coverage` is by the name of the relay that emitted the frames.
std::vector<std::string> list_incomplete_relays(const KnownRelays& known,
                                                std::map<std::string, std::vector<Interval>> coverage,
                                                const Query& query) {
  std::map<std::string, std::size_t> confirming_counts;  // The controllers whose downtimes fill every gap.
  std::set<std::string> shared_names;
  const auto intersects_period = [&query](const Interval& interval) {
    return interval.first_unix_nanoseconds() <= query.last_unix_nanoseconds() &&
           interval.last_unix_nanoseconds() >= query.first_unix_nanoseconds();
  };
  for (const RelayList& list : known.lists) {
    for (const RelayAddress& relay : list.relays()) {
      if (std::ranges::any_of(relay.overlaps(), intersects_period)) {
        shared_names.insert(relay.name());
      }
      std::vector<Interval> intervals = coverage[relay.name()];
      std::ranges::copy(relay.downtimes(), std::back_inserter(intervals));
      const auto merged = known.relays.find(relay.name());
      if (merged != known.relays.end() && covers_period(std::move(intervals), merged->second, query)) {
        ++confirming_counts[relay.name()];
      }
    }
  }
  std::vector<std::string> sources;
  for (const auto& [name, relay] : known.relays) {
    // Without the leases of a majority, a relay emits only black.
    if (2 * confirming_counts[name] < known.lists.size() && !covers_period(coverage[name], relay, query)) {
      sources.push_back(fmt::format("relay {:?}", name));
    } else if (shared_names.contains(name)) {
      sources.push_back(
          fmt::format("a relay {:?} with another state_directory, or of an earlier release", name));
    }
  }
  return sources;
}

bool precedes_lists(const KnownRelays& known, std::uint64_t time) {
  const auto list_count = std::ranges::count_if(
      known.list_start_times, [time](std::uint64_t start_time) { return start_time <= time; });
  return std::cmp_less_equal(2 * list_count, known.lists.size());
}

}  // namespace

ClusterReader::ClusterReader(const Config& config, Role role, std::optional<CellId> only_cell)
    : loop_(std::make_shared<TlsContext>(config.key_directory, role, "", config.cell)),
      client_(loop_, Role::kRelay) {
  const std::vector<CellAddresses> cells =
      only_cell ? std::vector{CellAddresses{*only_cell,
                                            config.select_cell(*only_cell).get_controller_http_addresses()}}
                : config.get_cell_http_addresses();
  std::vector<HttpCall> calls;
  for (const CellAddresses& cell : cells) {
    for (const std::string& address : cell.addresses) {
      calls.push_back(make_call(address, kRelaysPath, RelayList(), kControllerTimeout));
    }
  }
  HttpClient client(loop_, Role::kController);
  const std::vector<HttpResult> results = send_calls(loop_, client, std::move(calls));
  std::span<const HttpResult> remaining_results = results;
  for (const CellAddresses& addresses : cells) {
    Cell& cell = cells_.emplace_back();
    cell.suffix = config.other_cells.empty() ? "" : fmt::format(" of cell {}", to_integer(addresses.id));
    cell.error = "the controllers know no relay";
    cell.known = merge_relay_lists(remaining_results.first(addresses.addresses.size()), cell.error);
    remaining_results = remaining_results.subspan(addresses.addresses.size());
    if (!cell.known.relays.empty()) {
      cell.error.clear();
    }
  }
  if (std::ranges::none_of(cells_, [](const Cell& cell) { return cell.error.empty(); })) {
    throw std::runtime_error(
        fmt::format("cannot list the relays: {}; --directory needs no cluster", cells_.front().error));
  }
}

SourceErrors ClusterReader::query_relays(Report& report) {
  std::vector<HttpCall> calls;
  std::vector<std::pair<Cell*, const RelayAddress*>> relays;
  for (Cell& cell : cells_) {
    std::erase_if(cell.known.relays, [&report](const auto& entry) {
      const std::uint64_t contact_time = entry.second.contact_unix_nanoseconds();
      return contact_time > 0 &&
             contact_time + kMaxSilenceNanoseconds < report.get_query().first_unix_nanoseconds();
    });
    for (const auto& [name, relay] : cell.known.relays) {
      if (!cell.failures.contains(name)) {
        calls.push_back(
            make_call(relay.http_address(), kQueryPath, report.get_context_query(), kRelayTimeout));
        relays.emplace_back(&cell, &relay);
      }
    }
  }
  // By the name of the relay that emitted the frames.
  std::map<const Cell*, std::map<std::string, std::vector<Interval>>> coverage;
  std::set<const Cell*> cells_with_records;
  auto entry = relays.begin();
  for (const HttpResult& result : send_calls(loop_, client_, std::move(calls))) {
    const auto [cell, relay] = *entry++;
    const std::string holder = fmt::format("relay {:?}{}", relay->name(), cell->suffix);
    EvidenceList list;
    if (relay->http_address().empty()) {
      cell->failures[relay->name()] =
          holder + " has no audit log, or cannot reach the controllers' HTTP ports";
    } else if (!parse_response(result, list)) {
      cell->failures[relay->name()] =
          fmt::format("{} did not answer: {}", holder, describe_http_error(result));
    }
    // Another relay may have taken over the address, so the answer's name counts.
    std::ranges::copy(list.coverage(), std::back_inserter(coverage[cell][list.relay_name()]));
    for (const Interval& interval : list.copy_coverage()) {
      coverage[cell][interval.relay_name()].push_back(interval);
    }
    for (const Evidence& evidence : list.items()) {
      report.add_evidence(evidence, holder);
      cells_with_records.insert(cell);
    }
  }
  SourceErrors errors;
  const std::uint64_t first_time = report.get_query().first_unix_nanoseconds();
  for (const Cell& cell : cells_) {
    if (!cell.error.empty()) {
      errors.failures.push_back(fmt::format("cannot list the relays{}: {}", cell.suffix, cell.error));
      errors.incomplete_sources.push_back("the relays" + cell.suffix);
      continue;
    }
    for (const auto& [name, failure] : cell.failures) {
      errors.failures.push_back(failure);
    }
    for (const std::string& source :
         list_incomplete_relays(cell.known, coverage[&cell], report.get_query())) {
      errors.incomplete_sources.push_back(source + cell.suffix);
    }
    // A cell that was added later does not make another cell's records unconfirmed.
    if (cells_with_records.empty() || cells_with_records.contains(&cell)) {
      errors.may_precede_lists = errors.may_precede_lists || precedes_lists(cell.known, first_time);
      if (precedes_lists(cell.known, std::max(report.get_first_record_time(), first_time))) {
        errors.incomplete_sources.push_back("the list of relays on a majority of the controllers" +
                                            cell.suffix);
      }
    }
  }
  return errors;
}

std::optional<CellId> find_only_cell(const Config& config, CreatorId creator) {
  if (config.other_cells.empty()) {
    return std::nullopt;
  }
  const ShardId shard = get_shard(creator);
  const CellId cell = get_default_cell(shard, config.get_cell_ids());
  try {
    const ShardTable table =
        ShardClient(config, get_admin_token({}, config), kControllerTimeout).fetch_table(cell);
    return table.get_owner(shard) == ShardOwner{cell, kFirstOwnedEpoch} ? std::optional(cell) : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;  // ClusterReader reports the cell if it does not answer that either.
  }
}

std::vector<std::string> query_directory(const std::filesystem::path& directory, Report& report) {
  std::vector<std::string> failures;
  for (const std::filesystem::path& path : std::filesystem::recursive_directory_iterator(directory)) {
    try {
      if (path.extension() == kArchiveExtension) {
        Database archive(path, Database::Access::kReadOnly);
        find_evidence(archive, report.get_context_query(),
                      [&](const Evidence& evidence) { report.add_evidence(evidence, path); });
      } else if (path.extension() == kSegmentExtension) {
        const std::string log_name = path.parent_path().filename();
        const std::uint64_t damaged_count =
            read_segment(path, [&](const Record& record) { report.add_segment_record(record, log_name); });
        if (damaged_count > 0) {
          failures.push_back(fmt::format("skipped {} damaged records in {}", damaged_count, path.string()));
        }
      }
    } catch (const std::runtime_error& error) {
      failures.emplace_back(error.what());
    }
  }
  return failures;
}

}  // namespace privacy_relay::audit
