// Sends arbitrary paths, queries and bodies to the face and administration APIs of a simulated controller,
// over HTTPS. Every request must get a JSON response, and never an internal error.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "content/verify/reference_check.h"
#include "controller/api/admin_routes.h"
#include "controller/registry/face_routes.h"
#include "foundation/http/http_client.h"
#include "simulation/simulated_cluster.h"
#include "support/loopback.h"

namespace privacy_relay::simulation {
namespace {

std::string consume_component(FuzzedDataProvider& input) {
  std::string text;
  for (const unsigned char byte : input.ConsumeRandomLengthString(200)) {
    const bool is_literal = std::isalnum(byte) != 0 || byte == '&' || byte == '=' || byte == '+';
    text += is_literal ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02x}", byte);
  }
  return text;
}

HttpCall consume_call(FuzzedDataProvider& input) {
  const char* const pattern = input.PickValueInArray(
      {"/v1/faces/import?{}", "/v1/faces/{}", "/v1/faces/1?{}", "/v1/faces/1?expected_version={}",
       "/v1/faces/1?request_id={}", "/v1/streams?after={}", "/v1/streams?limit={}", "/v1/creators/{}/black",
       "/v1/workers/{}/drain", "/v1/relays/{}/drain", "/v1/{}"});
  HttpCall call{.method = input.PickValueInArray({"POST", "GET", "PUT", "DELETE"}), .bearer_token = "token"};
  call.target = fmt::format(fmt::runtime(pattern), consume_component(input));
  if (call.method != "GET") {
    call.body = input.ConsumeRemainingBytesAsString();
  }
  return call;
}

class ApiHost {
 public:
  ApiHost() {
    controller::Controller& controller = *cluster_.get_node({NodeKind::kController, 0}).controller;
    controller::add_admin_routes(server_, controller, authorizer_);
    registry::add_face_routes(
        server_, loop_, controller.get_registry(), authorizer_,
        [](std::string_view reference) { return verify::find_reference_format_error({}, reference); });
    network_.run_for(10s);
  }

  HttpResult send_call(HttpCall call) {
    call.address = address_;
    std::optional<HttpResult> result;
    client_.send(std::move(call), [&result](HttpResult received) { result = std::move(received); });
    const PeriodicTimer simulation_timer(loop_, 200us, [this] { network_.run_for(5ms); });
    loop_.run_until([&result] { return result.has_value(); });
    return result.value();
  }

 private:
  const bench::Scenario scenario_{};
  const PermissiveAuthorizer authorizer_{};
  const std::string address_ = reserve_loopback_address();
  SimulatedNetwork network_;
  SimulatedCluster cluster_{network_, scenario_};
  EventLoop loop_{get_shared_key_directory(), Role::kController};
  HttpServer server_{loop_, address_};
  HttpClient client_{loop_, Role::kController};
};

}  // namespace
}  // namespace privacy_relay::simulation

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  // Never destroyed: it returns buffers to a thread-local pool, which is destroyed before static objects.
  static auto* const host = new privacy_relay::simulation::ApiHost();
  FuzzedDataProvider input(data, size);
  const privacy_relay::HttpResult result = host->send_call(privacy_relay::simulation::consume_call(input));
  if (!result.error.empty() || result.response.status == 500 ||
      !nlohmann::json::accept(result.response.body)) {
    fmt::print(stderr, "status {}: {}{}\n", result.response.status, result.error, result.response.body);
    std::abort();
  }
  return 0;
}
