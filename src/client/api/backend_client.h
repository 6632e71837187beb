#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "client/api/failover_http_client.h"
#include "foundation/config/config.h"
#include "foundation/security/authorizer.h"

namespace CLI {
class App;
}

namespace privacy_relay {

struct BackendFlags {
  std::filesystem::path config_path;
  std::string creator;
  std::string token;  // Empty issues one with the key directory.
  double timeout_seconds = 30;
};

// Adds --config, --creator, --token and --timeout. `flags` must outlive `command`.
void add_backend_flags(CLI::App& command, BackendFlags& flags);

// A blocking client of the routes below /v1/{collection}/{creator}.
class BackendClient {
 public:
  explicit BackendClient(const BackendFlags& flags, std::string_view collection = "creators");

  // `path` follows the creator's, as in "/streams". A controller that is silent for `hedge_delay` makes it
  // ask the next one too. Follows redirects. Throws std::runtime_error with the cause unless the status is
  // 200.
  nlohmann::ordered_json send_request(const std::string& method, const std::string& path,
                                      const std::string& body = {}, Duration hedge_delay = 300ms);

 private:
  Config config_;
  std::string creator_path_;
  std::string token_;
  Duration timeout_;
  EventLoop loop_;
  FailoverHttpClient client_;
};

}  // namespace privacy_relay
