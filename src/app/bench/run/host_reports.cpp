#include "app/bench/run/host_reports.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

namespace privacy_relay::bench {
namespace {

using Json = nlohmann::json;

Json identify_scenario(const Scenario& scenario) {
  return {{"checksum", scenario.source_checksum}, {"seed", scenario.seed}};
}

}  // namespace

Json create_host_report(const Scenario& scenario, const RunOptions& options,
                        const PartialReport& measurements) {
  return {{"scenario", identify_scenario(scenario)},
          {"layout",
           {{"hosts", options.hosts},
            {"role_hosts", options.role_hosts},
            {"load_threads", get_load_thread_count(scenario, options)},
            {"start_unix_time", measurements.maxima.at("start_unix_time")}}},
          {"host_index", options.host_index},
          {"measurements", measurements}};
}

PartialReport merge_host_reports(const Scenario& scenario, const std::vector<std::filesystem::path>& paths) {
  PartialReport merged;
  Json layout;
  std::set<std::size_t> host_indexes;
  for (const std::filesystem::path& path : paths) {
    try {
      const Json report = Json::parse(std::ifstream(path));
      if (report.contains("abort_cause")) {
        throw std::runtime_error("its run aborted: " + report["abort_cause"].get<std::string>());
      }
      if (report.at("scenario") != identify_scenario(scenario)) {
        throw std::runtime_error("it is from another scenario file or seed");
      }
      if (!layout.is_null() && layout != report.at("layout")) {
        throw std::runtime_error(fmt::format("it is not from the same run as {}", paths.front().string()));
      }
      layout = report.at("layout");
      if (!host_indexes.insert(report.at("host_index").get<std::size_t>()).second) {
        throw std::runtime_error("another report has the same host index");
      }
      merged.merge_report(report.at("measurements"));
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("cannot merge {}: {}", path.string(), error.what()));
    }
  }
  const Json& hosts = layout.at("hosts");
  merged.record_maximum("hosts", static_cast<double>(hosts.size()));
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (!host_indexes.contains(index)) {
      merged.failures.push_back(
          fmt::format("host {} ({}) has no report", index, hosts[index].get<std::string>()));
    }
  }
  return merged;
}

}  // namespace privacy_relay::bench
