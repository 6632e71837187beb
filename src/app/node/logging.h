#pragma once

#include <spdlog/fwd.h>

#include <memory>
#include <string>

#include "foundation/base/metrics.h"

namespace privacy_relay {

// While it exists, spdlog's default logger writes JSON lines to stderr from a background thread. Logging
// never blocks: lines beyond the rate limit or the queue's capacity are dropped and counted.
// The environment variable SPDLOG_LEVEL sets the level.
class NodeLogging {
 public:
  NodeLogging(const std::string& node_name, const Metrics& metrics);
  NodeLogging(const NodeLogging&) = delete;
  NodeLogging& operator=(const NodeLogging&) = delete;
  // Waits a bounded time for queued lines to be written.
  ~NodeLogging();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace privacy_relay
