#include "client/api/admin_client.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/node/node_flags.h"
#include "client/api/failover_http_client.h"
#include "foundation/http/send_calls.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kHedgeDelay = 200ms;
constexpr int kConflictStatus = 409;
constexpr int kMisdirectedStatus = 421;

}  // namespace

std::string get_admin_token(const AdminFlags& flags, const Config& config) {
  return flags.token.empty() ? TokenAuthority(config.key_directory, {Action::kAdmin})
                                   .issue_token(Action::kAdmin, std::nullopt)
                             : flags.token;
}

void add_admin_flags(CLI::App& command, AdminFlags& flags) {
  add_config_flag(command, flags.config_path);
  command.add_option("--token", flags.token, "Admin token; by default one is issued from the key directory")
      ->envname("PRIVACY_RELAY_ADMIN_TOKEN");
  command.add_flag("--json", flags.prints_json, "Print JSON");
  add_cell_flag(command, flags.cell);
}

std::string describe_unconfigured_cells(const Config& config, const std::string& admin_token) {
  EventLoop loop(config.key_directory, Role::kClient);
  FailoverHttpClient client(loop, config.get_cell_http_addresses());
  std::optional<HttpResult> result;
  client.send({.target = "/v1/status", .bearer_token = admin_token}, kHedgeDelay, loop.now() + kStatusTimeout,
              [&result](HttpResult value) { result = std::move(value); });
  loop.run_until([&result] { return result.has_value(); });
  if (result.value().response.status != 200) {
    return "";
  }
  auto ids = nlohmann::json::parse(result->response.body).value("cell_ids", std::vector<std::uint32_t>());
  std::erase_if(ids, [known_ids = config.get_cell_ids()](std::uint32_t id) {
    return std::ranges::binary_search(known_ids, CellId{id});
  });
  return ids.empty() ? "" : fmt::format("cell {}, which the configuration lacks", fmt::join(ids, ", "));
}

std::future<void> start_configuration_check(const AdminFlags& flags) {
  return std::async(std::launch::async, [flags] {
    const Config config = load_config(flags.config_path);
    const std::string cells =
        flags.cell ? "" : describe_unconfigured_cells(config, get_admin_token(flags, config));
    if (!cells.empty()) {
      throw std::runtime_error(
          fmt::format("the result omits {}; update {}", cells, flags.config_path.string()));
    }
  });
}

AdminClient::AdminClient(const AdminFlags& flags, CellId cell)
    : config_(load_config(flags.config_path).select_cell(cell)),
      token_(get_admin_token(flags, config_)),
      loop_(config_.key_directory, Role::kClient),
      client_(loop_, Role::kController) {}

// Without it, a controller answers for every cell.
std::string AdminClient::add_cell_parameter(const std::string& target) const {
  return config_.other_cells.empty() || target.starts_with("/v1/shards")
             ? target
             : fmt::format("{}{}cell={}", target, target.find('?') == std::string::npos ? '?' : '&',
                           to_integer(config_.cell));
}

std::vector<HttpResult> AdminClient::send_to_all(const HttpCall& call) {
  std::vector<HttpCall> calls(config_.controllers.size(), call);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    calls[index].address = config_.controllers[index].http_address;
  }
  return send_calls(loop_, client_, std::move(calls));
}

std::string AdminClient::send_request(const std::string& method, const std::string& target) {
  const std::size_t first_index = first_index_ ? *first_index_ : find_leader().value_or(0);
  if (!first_index_ && !silence_error_.empty() && !config_.other_cells.empty()) {
    throw std::runtime_error("no controller answers: " + silence_error_);  // The other cells' results wait.
  }
  std::string errors;
  for (std::size_t offset = 0; offset < config_.controllers.size(); ++offset) {
    const std::size_t index = (first_index + offset) % config_.controllers.size();
    const std::string& address = config_.controllers[index].http_address;
    const HttpResult result = send_calls(loop_, client_,
                                         {{.method = method,
                                           .address = address,
                                           .target = add_cell_parameter(target),
                                           .bearer_token = token_}})
                                  .front();
    const int status = result.response.status;
    if (status == 200) {
      first_index_ = index;
      return result.response.body;
    }
    if (status >= 400 && status < 500 && status != kMisdirectedStatus) {
      throw std::runtime_error(describe_http_error(result));
    }
    errors += fmt::format("\n  {}: {}", address, describe_http_error(result));
  }
  throw std::runtime_error(fmt::format("no controller could serve {} {}:{}", method, target, errors));
}

std::string AdminClient::broadcast_request(const std::string& method, const std::string& target) {
  std::optional<std::string> body;
  std::size_t answer_count = 0;
  std::string errors;
  auto controller = config_.controllers.begin();
  for (const HttpResult& result : send_to_all({.method = method, .target = target, .bearer_token = token_})) {
    const std::string& address = controller++->http_address;
    answer_count += result.response.status == 200 || result.response.status == kConflictStatus ? 1 : 0;
    if (result.response.status == 200) {
      body = result.response.body;
    } else {
      errors += fmt::format("\n  {}: {}", address, describe_http_error(result));
    }
  }
  if (!body || answer_count <= config_.controllers.size() / 2) {
    throw std::runtime_error(
        fmt::format("no majority of controllers served {} {}:{}", method, target, errors));
  }
  return *body;
}

std::vector<HttpResult> AdminClient::fetch_statuses() {
  return send_to_all({.target = "/v1/status", .bearer_token = token_, .timeout = kStatusTimeout});
}

std::optional<std::size_t> AdminClient::find_leader() {
  std::optional<std::size_t> leader_index;
  std::uint64_t leader_term = 0;
  const std::vector<HttpResult> results = fetch_statuses();
  const bool is_silent =
      std::ranges::none_of(results, [](const auto& result) { return result.error.empty(); });
  silence_error_ = is_silent ? results.front().error : "";
  for (std::size_t index = 0; index < results.size(); ++index) {
    const HttpResult& result = results[index];
    if (result.response.status != 200) {
      continue;
    }
    const nlohmann::json status = nlohmann::json::parse(result.response.body);
    if (status.at("is_leader") && status.at("term") > leader_term) {
      leader_index = index;
      leader_term = status.at("term");
    }
  }
  return leader_index;
}

}  // namespace privacy_relay
