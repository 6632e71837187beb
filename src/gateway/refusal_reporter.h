#pragma once

#include <fmt/format.h>

#include "client/api/failover_http_client.h"
#include "foundation/config/config.h"

namespace privacy_relay::gateway {

// Tells a controller of the phones that this gateway refuses, for the event stream.refused.
class RefusalReporter {
 public:
  RefusalReporter(EventLoop& loop, const Config& config)
      : loop_(loop), controllers_(loop, config.get_cell_http_addresses()) {}

  void report_refusal(CreatorId creator, const std::string& cause) {
    // The leader has reported those.
    if (cause.starts_with("NO_CAPACITY") || pending_count_ >= kMaxPendingCount) {
      return;
    }
    ++pending_count_;
    controllers_.send({.method = "POST",
                       .target = fmt::format("/gateway/refusals/{}", to_integer(creator)),
                       .body = cause,
                       .headers = {{"content-type", "text/plain"}}},
                      kHedgeDelay, loop_.now() + kTimeout, [this](const HttpResult&) { --pending_count_; });
  }

 private:
  static constexpr std::size_t kMaxPendingCount = 1000;
  static constexpr Duration kHedgeDelay = 2s;
  static constexpr Duration kTimeout = 10s;

  EventLoop& loop_;
  FailoverHttpClient controllers_;
  std::size_t pending_count_ = 0;
};

}  // namespace privacy_relay::gateway
