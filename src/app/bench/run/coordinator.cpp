#include "app/bench/run/coordinator.h"

#include <nlohmann/json.hpp>

#include "foundation/base/address.h"

namespace privacy_relay::bench {
namespace {

constexpr Duration kRequestTimeout = 20s;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Coordinator::Coordinator(RunContext& context)
    : context_(context),
      address_(format_address({context.options.hosts.front(), context.options.get_base_port()})),
      client_(context.loop, Role::kAdmin) {
  if (context.options.is_distributed() && context.options.host_index == 0) {
    server_.emplace(context.loop, address_);
    add_routes();
  }
}

void Coordinator::add_routes() {
  const auto handle_request = [this](const HttpRequest& request, const HttpReply& reply) {
    if (request.peer_role != Role::kAdmin) {
      reply(make_error_response(403, "the admin client certificate is required"));
      return;
    }
    const std::string& key = request.path_parameters.at("key");
    if (request.method == "PUT") {
      publish_value(key, request.body);
    }
    await_value(key, [reply](const nlohmann::json& value) { reply({.body = value.dump()}); });
  };
  server_->add_deferred_route("GET", "/values/{key}", handle_request);
  server_->add_deferred_route("PUT", "/values/{key}", handle_request);
}

void Coordinator::publish_value(const std::string& key, const std::string& value) {
  if (context_.options.host_index != 0) {
    call_until_success({.method = "PUT", .address = address_, .target = "/values/" + key, .body = value},
                       [](const nlohmann::json& /*value*/) {});
    return;
  }
  const nlohmann::json parsed_value = nlohmann::json::parse(value);
  values_.try_emplace(key, value);
  for (const RunContext::JsonCallback& on_value : std::exchange(waiting_callbacks_[key], {})) {
    on_value(parsed_value);
  }
}

void Coordinator::await_value(const std::string& key, const RunContext::JsonCallback& on_value) {
  if (context_.options.host_index != 0) {
    call_until_success({.address = address_, .target = "/values/" + key, .timeout = kRequestTimeout},
                       on_value);
  } else if (const auto entry = values_.find(key); entry != values_.end()) {
    on_value(nlohmann::json::parse(entry->second));
  } else {
    waiting_callbacks_[key].push_back(on_value);
  }
}

void Coordinator::call_until_success(const HttpCall& call, const RunContext::JsonCallback& on_success) {
  client_.send(call, [this, call, on_success](const HttpResult& result) {
    if (result.response.status == 200) {
      on_success(nlohmann::json::parse(result.response.body));
    } else {
      context_.schedule_task(context_.get_elapsed_time() + kRetryDelay,
                             [this, call, on_success] { call_until_success(call, on_success); });
    }
  });
}

}  // namespace privacy_relay::bench
