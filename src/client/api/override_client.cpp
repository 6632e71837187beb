#include "client/api/override_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "foundation/security/keys.h"

namespace privacy_relay {
namespace {

// Far above the normal latency of a change.
constexpr Duration kHedgeDelay = 300ms;
// A removal that waits for a relay's lease would conflict with its own repetition.
constexpr Duration kRemovalHedgeDelay = 6s;
constexpr int kNotFoundStatus = 404;
constexpr int kPreconditionFailedStatus = 412;

// Only relays need the administrator's certificate; a token is enough for the controllers.
Role select_role(const Config& config) {
  return std::filesystem::exists(get_certificate_paths(config.key_directory, Role::kAdmin).certificate)
             ? Role::kAdmin
             : Role::kClient;
}

// Returns nullopt if the override `key` is not in `list`, the body of GET /v1/overrides.
std::optional<std::string> find_fingerprint(const nlohmann::json& list, const std::string& key) {
  for (const nlohmann::json& entry : list.at("overrides")) {
    if (entry.at("kind").get<std::string>() + " " + entry.at("target").get<std::string>() == key) {
      return list.value("fingerprints", nlohmann::json::object()).value(key, "0");
    }
  }
  return std::nullopt;
}

}  // namespace

OverrideClient::OverrideClient(const Config& config, std::string admin_token, Duration timeout,
                               std::optional<CellId> cell)
    : config_(config),
      cell_(cell),
      token_(std::move(admin_token)),
      loop_(config.key_directory, select_role(config)),
      deadline_(loop_.now() + timeout),
      client_(loop_, cell ? std::vector{CellAddresses{
                                *cell, config.select_cell(*cell).get_controller_http_addresses()}}
                          : config.get_cell_http_addresses()) {
  // A controller knows only the nodes that can reach it.
  client_.require_majority_for(kNotFoundStatus);
}

void OverrideClient::start_request(const std::string& method, const std::string& target) {
  result_.reset();
  const std::string cell_parameter = cell_ ? fmt::format("&cell={}", to_integer(*cell_)) : "";
  client_.send({.method = method, .target = target + cell_parameter, .bearer_token = token_},
               method == "DELETE" ? kRemovalHedgeDelay : kHedgeDelay, deadline_,
               [this](HttpResult result) { result_ = std::move(result); });
}

HttpResponse OverrideClient::wait_for_response(int accepted_status) {
  loop_.run_until([this] { return result_.has_value(); });
  const HttpResult result = result_.value_or(HttpResult());
  if (!result.error.empty()) {
    throw std::runtime_error("no controller acknowledged the change, which may still apply: " + result.error);
  }
  if (result.response.status != 200 && result.response.status != accepted_status) {
    throw std::runtime_error(describe_http_error(result));
  }
  return result.response;
}

void OverrideClient::set_override(const std::string& path) {
  start_request("PUT", fmt::format("{}?override_id={}", path, loop_.generate_random()));
  wait_for_response();
}

OverrideClient::Storage OverrideClient::force_black(const std::string& path, CreatorId creator) {
  wire::DirectOverride request;
  request.set_id(loop_.generate_random());
  request.set_creator_id(to_integer(creator));
  start_request("PUT", fmt::format("{}?override_id={}", path, request.id()));
  std::string failures;
  if (select_role(config_) != Role::kAdmin) {
    failures = "; no relay was asked, because the key directory has no admin certificate";
  } else if (config_.relay_addresses.empty()) {
    failures = "; no relay was asked: pass --relay, or set relay_addresses in the configuration";
  } else if (!loop_.run_until([this] { return result_.has_value(); }, kHedgeDelay)) {
    raise_descriptor_limit();
    const DirectOverrideSender sender(loop_, config_.relay_addresses, request);
    loop_.run_until([&] { return result_.has_value() || sender.is_complete(); });
    if (sender.is_complete()) {
      return Storage::kRelayDisks;
    }
    failures = fmt::format("\nthe creator is black on {} relays, but may be visible on others:{}",
                           sender.count_confirmations(), sender.describe_failures());
  }
  try {
    wait_for_response();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(error.what() + (result_ && !result_->error.empty() ? failures : ""));
  }
  return Storage::kStore;
}

// The version keeps a removal that waits in a paused controller from undoing a later override. The
// fingerprint keeps the next round from doing so.
bool OverrideClient::remove_override(const std::string& path, const std::string& key) {
  const bool may_be_direct = key.starts_with("force-black ");
  std::optional<std::string> first_fingerprint;
  for (bool is_first_round = true;; is_first_round = false) {
    start_request("GET", fmt::format("/v1/overrides?linearizable=true{}{}",
                                     may_be_direct && is_first_round ? "&complete=true" : "",
                                     may_be_direct ? "&creator=" + key.substr(key.find(' ') + 1) : ""));
    const auto list = nlohmann::json::parse(wait_for_response().body);
    const std::optional<std::string> fingerprint = find_fingerprint(list, key);
    if (is_first_round) {
      first_fingerprint = fingerprint;
    } else if (fingerprint && fingerprint != first_fingerprint) {
      throw std::runtime_error(
          "the override was set again while this command ran, and stays in force; repeat the command to "
          "remove it");
    }
    start_request("DELETE",
                  fmt::format("{}?expected_version={}", path, list.at("version").get<std::string>()));
    if (wait_for_response(kPreconditionFailedStatus).status == 200) {
      return first_fingerprint.has_value();
    }
    loop_.run_until([] { return false; }, kHedgeDelay);
  }
}

}  // namespace privacy_relay
