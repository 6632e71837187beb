#pragma once

#include <vector>

#include "foundation/http/http_client.h"

namespace privacy_relay {

// Sends `calls` at once, runs `loop` until all have finished, and returns their results in the same order.
[[nodiscard]] inline std::vector<HttpResult> send_calls(EventLoop& loop, HttpClient& client,
                                                        std::vector<HttpCall> calls) {
  std::vector<HttpResult> results(calls.size());
  std::size_t pending_count = calls.size();
  for (std::size_t index = 0; index < calls.size(); ++index) {
    client.send(std::move(calls[index]), [&, index](HttpResult result) {
      results[index] = std::move(result);
      --pending_count;
    });
  }
  loop.run_until([&] { return pending_count == 0; });
  return results;
}

}  // namespace privacy_relay
