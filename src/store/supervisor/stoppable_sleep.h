#pragma once

#include <condition_variable>
#include <stdexcept>
#include <stop_token>

#include "foundation/base/types.h"

namespace privacy_relay::store_supervisor {

// Throws std::runtime_error as soon as a stop is requested.
inline void sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  if (stop_token.stop_requested()) {
    throw std::runtime_error("the member stops voting");
  }
}

}  // namespace privacy_relay::store_supervisor
