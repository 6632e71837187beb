#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "app/bench/run/run_context.h"
#include "foundation/http/http_server.h"

namespace privacy_relay::bench {

// Shares the few values that all hosts of a run must agree on: the start time, the targets of each event,
// and that the load has finished. Host 0 holds them; the others use its HTTPS API with the admin
// certificate. A value is JSON text and is written once.
class Coordinator {
 public:
  explicit Coordinator(RunContext& context);

  void publish_value(const std::string& key, const std::string& value);
  // Invokes `on_value` once `key` is published, which may be at once. Failed requests are repeated.
  void await_value(const std::string& key, const RunContext::JsonCallback& on_value);

 private:
  void add_routes();
  void call_until_success(const HttpCall& call, const RunContext::JsonCallback& on_success);

  RunContext& context_;
  std::string address_;
  HttpClient client_;
  std::optional<HttpServer> server_;
  std::map<std::string, std::string> values_;
  std::map<std::string, std::vector<RunContext::JsonCallback>> waiting_callbacks_;
};

}  // namespace privacy_relay::bench
