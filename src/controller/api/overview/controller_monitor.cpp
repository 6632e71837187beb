#include "controller/api/overview/controller_monitor.h"

#include <nlohmann/json.hpp>

#include "client/api/failover_http_client.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller::overview {
namespace {

constexpr Duration kPollPeriod = 500ms;
constexpr Duration kRequestTimeout = 1500ms;
constexpr std::size_t kMaxForwardedRequests = 32;

void decode_status(const HttpResult& result, ControllerHealth& controller) {
  controller = {.http_address = controller.http_address};
  if (result.response.status != 200) {
    controller.error = describe_http_error(result);
    return;
  }
  try {
    const auto status = nlohmann::json::parse(result.response.body);
    controller.is_leader = status.at("is_leader");
    controller.term = status.at("term");
    controller.is_registry_ready = status.at("registry").at("is_ready");
    controller.registry_alarm = status.at("registry").at("alarm");
    controller.registry_waits = status.at("registry").value("waits", std::vector<std::string>());
    controller.store_error = status.value("store_error", "");
  } catch (const nlohmann::json::exception& error) {
    controller.error = error.what();
  }
}

}  // namespace

ControllerMonitor::ControllerMonitor(EventLoop& loop, const Config& config, std::size_t own_index,
                                     const TokenAuthority& authority)
    : own_index_(own_index),
      authority_(authority),
      client_(loop, Role::kController),
      poll_timer_(loop, kPollPeriod, [this] { poll_controllers(); }) {
  for (const ControllerAddresses& addresses : config.controllers) {
    controllers_.push_back({.http_address = addresses.http_address, .error = "it has not been asked yet"});
  }
  poll_controllers();
}

void ControllerMonitor::poll_controllers() {
  const std::string token = authority_.issue_token(Action::kAdmin, std::nullopt);
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    if (index != own_index_) {
      client_.send({.address = controllers_[index].http_address,
                    .target = "/v1/status",
                    .bearer_token = token,
                    .timeout = kRequestTimeout},
                   [this, index](const HttpResult& result) { decode_status(result, controllers_[index]); });
    }
  }
}

void ControllerMonitor::forward_to_leader(const HttpRequest& request, const HttpReply& reply,
                                          std::function<void()> answer_locally) {
  const ControllerHealth& leader = *std::ranges::max_element(
      controllers_, {},
      [](const ControllerHealth& controller) { return std::pair(controller.is_leader, controller.term); });
  if (!leader.is_leader || request.peer_role == Role::kController) {
    answer_locally();
    return;
  }
  if (forwarded_count_ >= kMaxForwardedRequests) {
    reply(make_error_response(503, "too many requests are waiting for the leader"));
    return;
  }
  ++forwarded_count_;
  client_.send({.method = request.method,
                .address = leader.http_address,
                .target = format_target(request.path, request.query_parameters),
                .bearer_token = request.get_bearer_token(),
                .timeout = kRequestTimeout},
               [this, reply, answer_locally = std::move(answer_locally)](const HttpResult& result) {
                 --forwarded_count_;
                 if (result.error.empty()) {
                   reply({.status = result.response.status, .body = result.response.body});
                 } else {
                   answer_locally();
                 }
               });
}

}  // namespace privacy_relay::controller::overview
