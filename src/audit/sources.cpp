#include "audit/sources.h"

#include <fmt/format.h>

#include "api_client/failover_http_client.h"
#include "audit/archive.h"
#include "audit/http_messages.h"
#include "audit/segment_reader.h"
#include "http/send_calls.h"

namespace privacy_relay::audit {
namespace {

constexpr Duration kControllerTimeout = 2s;
constexpr Duration kRelayTimeout = 10s;

// Returns the names of the relays by their HTTP address.
std::map<std::string, std::string> list_relays(EventLoop& loop, const Config& config) {
  std::vector<HttpCall> calls;
  for (const ControllerAddresses& controller : config.controllers) {
    calls.push_back(make_call(controller.http_address, kRelaysPath, RelayList(), kControllerTimeout));
  }
  HttpClient client(loop, Role::kController);
  std::map<std::string, std::string> names;
  std::string error = "the controllers know no relay";
  for (const HttpResult& result : send_calls(loop, client, std::move(calls))) {
    RelayList list;
    if (!parse_response(result, list)) {
      error = describe_http_error(result);
    }
    for (const RelayAddress& relay : list.relays()) {
      names[relay.http_address()] = relay.name();
    }
  }
  if (names.empty()) {
    throw std::runtime_error(fmt::format("cannot list the relays: {}; --directory needs no cluster", error));
  }
  return names;
}

}  // namespace

std::vector<std::string> query_cluster(const Config& config, Report& report) {
  EventLoop loop(config.key_directory, Role::kAdmin);
  const std::map<std::string, std::string> names = list_relays(loop, config);
  std::vector<HttpCall> calls;
  calls.reserve(names.size());
  for (const auto& [address, name] : names) {
    calls.push_back(make_call(address, kQueryPath, report.get_context_query(), kRelayTimeout));
  }
  HttpClient client(loop, Role::kRelay);
  std::vector<std::string> failures;
  auto entry = names.begin();
  for (const HttpResult& result : send_calls(loop, client, std::move(calls))) {
    const std::string holder = fmt::format("relay {:?}", entry++->second);
    EvidenceList list;
    if (!parse_response(result, list)) {
      failures.push_back(fmt::format("{} did not answer: {}", holder, describe_http_error(result)));
    }
    for (const Evidence& evidence : list.items()) {
      report.add_evidence(evidence, holder);
    }
  }
  return failures;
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
