#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "client/api/backend_client.h"
#include "foundation/http/api_request.h"

namespace privacy_relay {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kUnconfirmedExitCode = 2;
constexpr int kNoOpenStreamExitCode = 3;
constexpr Duration kAuditHedgeDelay = 20s;

struct StreamFlags : BackendFlags {
  std::optional<std::uint64_t> stream_id;
  std::string start;
  std::string end;
};

void list_streams(const StreamFlags& flags) {
  const Json body = BackendClient(flags).send_request("GET", "/streams");
  for (const Json& stream : body.at("streams")) {
    fmt::print("{}\n", stream.dump());
  }
}

std::string find_open_stream(BackendClient& client, const std::string& creator) {
  const Json body = client.send_request("GET", "/streams");
  for (const Json& stream : body.at("streams")) {
    if (stream.at("state") == "open") {
      return stream.at("stream_id");
    }
  }
  fmt::print(stderr, "privacy-relay: creator {} has no open stream\n", creator);
  throw CLI::RuntimeError(kNoOpenStreamExitCode);
}

void end_stream(const StreamFlags& flags) {
  BackendClient client(flags);
  const std::string id =
      flags.stream_id ? std::to_string(*flags.stream_id) : find_open_stream(client, flags.creator);
  fmt::print("{}\n", client.send_request("DELETE", "/streams/" + id).dump());
}

void print_audit(const StreamFlags& flags) {
  BackendClient client(flags);
  bool is_confirmed = true;
  for (Json start = flags.start; !start.is_null();) {
    const Json page = client.send_request(
        "GET",
        fmt::format("/audit?start={}&end={}", encode_path_segment(start), encode_path_segment(flags.end)), {},
        kAuditHedgeDelay);
    for (const Json& interval : page.at("intervals")) {
      fmt::print("{}\n", interval.dump());
    }
    for (const Json& period : page.at("unconfirmed")) {
      fmt::print(stderr, "not confirmed: {}\n", period.dump());
      is_confirmed = false;
    }
    start = page.at("next_start");
  }
  if (!is_confirmed) {
    throw CLI::RuntimeError(kUnconfirmedExitCode);
  }
}

void add_stream_command(CLI::App& app) {
  const auto flags = std::make_shared<StreamFlags>();
  CLI::App& stream = *app.add_subcommand("stream", "List, end or audit a creator's streams");
  stream.require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description, auto run_command) -> CLI::App& {
    CLI::App& command = *stream.add_subcommand(name, description);
    add_backend_flags(command, *flags);
    command.callback([flags, run_command] { run_command(*flags); });
    return command;
  };
  add_subcommand("list", "Print the recent streams with their counters, the newest first", list_streams);
  add_subcommand("end", "End a stream and free its capacity; exit with 3 if none is open", end_stream)
      .add_option("--stream", flags->stream_id, "Stream ID. Default: the open stream");
  CLI::App& audit = add_subcommand(
      "audit", "Print what was shown in up to an hour; exit with 2 if records may be missing", print_audit);
  audit.add_option("--start", flags->start, "RFC 3339 or Unix seconds")->required();
  audit.add_option("--end", flags->end, "Exclusive, in the format of --start")->required();
}

const CommandRegistration kRegistration("stream", add_stream_command);

}  // namespace
}  // namespace privacy_relay
