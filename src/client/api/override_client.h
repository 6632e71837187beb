#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/api/direct_override_sender.h"
#include "client/api/failover_http_client.h"
#include "foundation/config/config.h"

namespace privacy_relay {

// A blocking client that changes overrides. Its methods return once the change is in effect on every relay,
// and otherwise throw std::runtime_error with the cause. `path` is the override's resource.
class OverrideClient {
 public:
  enum class Storage : std::uint8_t { kStore, kRelayDisks };

  // `cell` is that of the node. Without it, the controllers find the node or the creator.
  OverrideClient(const Config& config, std::string admin_token, Duration timeout,
                 std::optional<CellId> cell = std::nullopt);

  void set_override(const std::string& path);
  // Like set_override(). If no controller acknowledges promptly, it also goes to the relays directly.
  Storage force_black(const std::string& path, CreatorId creator);
  // Returns false if the override was not set. `key` is its kind and its target, with a space between them.
  bool remove_override(const std::string& path, const std::string& key);

 private:
  void start_request(const std::string& method, const std::string& target);
  // Returns the response if its status is 200 or `accepted_status`.
  HttpResponse wait_for_response(int accepted_status = 200);

  Config config_;
  std::optional<CellId> cell_;
  std::string token_;
  EventLoop loop_;
  TimePoint deadline_;
  FailoverHttpClient client_;
  std::optional<HttpResult> result_;
};

}  // namespace privacy_relay
