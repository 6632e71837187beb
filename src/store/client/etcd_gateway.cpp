#include "store/client/etcd_gateway.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace privacy_relay::store {

using nlohmann::json;

HttpCall make_etcd_call(const std::string& address, const std::string& method_path, const json& request,
                        Duration timeout) {
  return {.method = "POST",
          .address = address,
          .target = "/v3/" + method_path,
          .body = request.dump(),
          .timeout = timeout};
}

HttpCall make_status_call(const std::string& address, Duration timeout) {
  return make_etcd_call(address, "maintenance/status", json::object(), timeout);
}

HttpCall make_watch_call(const std::string& address, const std::string& key) {
  return make_etcd_call(address, "watch", {{"create_request", {{"key", absl::Base64Escape(key)}}}},
                        Duration::zero());
}

json decode_json_response(const HttpResult& result) {
  if (!result.error.empty()) {
    throw std::runtime_error(result.error);
  }
  if (result.response.status != 200) {
    throw std::runtime_error(
        fmt::format("HTTP status {}: {}", result.response.status, result.response.body.substr(0, 200)));
  }
  return json::parse(result.response.body);
}

std::uint64_t decode_integer(const json& object, const char* name) {
  std::uint64_t value = 0;
  if (object.contains(name) && !absl::SimpleAtoi(object.at(name).get_ref<const std::string&>(), &value)) {
    throw std::runtime_error(fmt::format("etcd response field '{}' is not an unsigned integer", name));
  }
  return value;
}

EtcdStatus decode_status(const HttpResult& result) {
  const json response = decode_json_response(result);
  const json& header = response.at("header");
  return {.cluster_id = decode_integer(header, "cluster_id"),
          .member_id = decode_integer(header, "member_id"),
          .leader_id = decode_integer(response, "leader"),
          .term = decode_integer(response, "raftTerm"),
          .revision = decode_integer(header, "revision"),
          .database_bytes = decode_integer(response, "dbSize"),
          .used_database_bytes = decode_integer(response, "dbSizeInUse"),
          .is_learner = response.value("isLearner", false),
          .errors = fmt::format("{}", fmt::join(response.value("errors", std::vector<std::string>()), "; "))};
}

}  // namespace privacy_relay::store
