#include "client/api/backend_client.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "app/node/node_flags.h"
#include "foundation/http/api_request.h"
#include "foundation/security/tokens.h"

namespace privacy_relay {

void add_backend_flags(CLI::App& command, BackendFlags& flags) {
  add_config_flag(command, flags.config_path);
  command.add_option("--creator", flags.creator, "Creator ID")->required()->type_name("ID");
  command.add_option("--token", flags.token, "By default one is issued from the key directory")
      ->envname("PRIVACY_RELAY_TOKEN");
  command.add_option("--timeout", flags.timeout_seconds, "Seconds to keep retrying")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 86'400.0));
}

BackendClient::BackendClient(const BackendFlags& flags, std::string_view collection)
    : config_(load_config(flags.config_path)),
      creator_path_(fmt::format("/v1/{}/{}", collection, to_integer(parse_creator(flags.creator)))),
      token_(flags.token.empty() ? TokenAuthority(config_.key_directory, {Action::kBackend})
                                       .issue_token(Action::kBackend, parse_creator(flags.creator))
                                 : flags.token),
      timeout_(from_seconds(flags.timeout_seconds)),
      loop_(config_.key_directory, Role::kClient),
      client_(loop_, config_.get_cell_http_addresses()) {}

nlohmann::ordered_json BackendClient::send_request(const std::string& method, const std::string& path,
                                                   const std::string& body, Duration hedge_delay) {
  const TimePoint deadline = loop_.now() + timeout_;
  HttpCall call{.method = method, .target = creator_path_ + path, .body = body, .bearer_token = token_};
  while (true) {
    std::optional<HttpResult> result;
    client_.send(call, hedge_delay, deadline, [&](HttpResult received) { result = std::move(received); });
    loop_.run_until([&] { return result.has_value(); });
    HttpResponse& response = result.value().response;
    if (response.status == 200) {
      return nlohmann::ordered_json::parse(response.body);
    }
    if (response.status != 307) {
      const bool is_undecided = method != "GET" && (response.status == 0 || response.status >= 500);
      throw std::runtime_error(describe_http_error(result.value()) +
                               (is_undecided ? "; the change may still take effect" : ""));
    }
    call.target = response.headers["location"];
  }
}

}  // namespace privacy_relay
