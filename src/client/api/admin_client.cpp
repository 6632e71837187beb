#include "client/api/admin_client.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/node/node_flags.h"
#include "client/api/failover_http_client.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {
namespace {

constexpr Duration kStatusTimeout = 2s;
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
}

AdminClient::AdminClient(const AdminFlags& flags)
    : config_(load_config(flags.config_path)),
      token_(get_admin_token(flags, config_)),
      client_(config_.key_directory, Role::kClient, Role::kController) {}

std::string AdminClient::send_request(const std::string& method, const std::string& target) {
  const std::size_t first_index = first_index_ ? *first_index_ : find_leader().value_or(0);
  std::string errors;
  for (std::size_t offset = 0; offset < config_.controllers.size(); ++offset) {
    const std::size_t index = (first_index + offset) % config_.controllers.size();
    const std::string& address = config_.controllers[index].http_address;
    const HttpResult result =
        client_.send({.method = method, .address = address, .target = target, .bearer_token = token_});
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
  for (const ControllerAddresses& controller : config_.controllers) {
    const HttpResult result = client_.send(
        {.method = method, .address = controller.http_address, .target = target, .bearer_token = token_});
    answer_count += result.response.status == 200 || result.response.status == kConflictStatus ? 1 : 0;
    if (result.response.status == 200) {
      body = result.response.body;
    } else {
      errors += fmt::format("\n  {}: {}", controller.http_address, describe_http_error(result));
    }
  }
  if (!body || answer_count <= config_.controllers.size() / 2) {
    throw std::runtime_error(
        fmt::format("no majority of controllers served {} {}:{}", method, target, errors));
  }
  return *body;
}

HttpResult AdminClient::fetch_status(std::size_t controller_index) {
  return client_.send({.address = config_.controllers.at(controller_index).http_address,
                       .target = "/v1/status",
                       .bearer_token = token_,
                       .timeout = kStatusTimeout});
}

std::optional<std::size_t> AdminClient::find_leader() {
  std::optional<std::size_t> leader_index;
  std::uint64_t leader_term = 0;
  for (std::size_t index = 0; index < config_.controllers.size(); ++index) {
    const HttpResult result = fetch_status(index);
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
