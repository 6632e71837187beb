#pragma once

#include <utility>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"
#include "foundation/net/event_loop.h"
#include "relay/audit/evidence.h"
#include "relay/audit/http_messages.h"

namespace privacy_relay::audit {

// Replaces the Recorder in a relay without an audit log. Its seal requests have no hashes, and only tell the
// controllers which disk uses the name, so that another relay's log cannot count for this one.
class RelayAnnouncer {
 public:
  // `relay` must have no http_address. `loop` must have stopped before the destruction.
  RelayAnnouncer(EventLoop& loop, const Config& config, RelayAddress relay)
      : config_(config),
        client_(loop, Role::kController),
        timer_(loop, kSealPeriod, [this] { send_request(); }) {
    relay.set_start_unix_nanoseconds(read_unix_nanoseconds());
    *request_.mutable_relay() = std::move(relay);
    for (std::size_t index = 0; index < config_.controllers.size(); ++index) {
      send_request();
    }
  }

 private:
  void send_request() {
    const std::string& address =
        config_.controllers[request_count_++ % config_.controllers.size()].http_address;
    client_.send(make_call(address, kSealsPath, request_, kSealPeriod), [](const HttpResult&) {});
  }

  const Config& config_;
  SealRequest request_;
  std::size_t request_count_ = 0;
  HttpClient client_;
  PeriodicTimer timer_;
};

}  // namespace privacy_relay::audit
