// Descriptor and signal readiness on libevent.
#pragma once

#include <event2/event.h>

#include <exception>
#include <functional>
#include <optional>

#include "foundation/base/types.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {

class Poller {
 public:
  Poller();

  // Runs the callbacks of all ready watchers. The caller must call rethrow_exception() afterwards.
  void poll(bool may_block);

  // An exception must not unwind through libevent, so every callback from it goes through this function.
  void invoke_guarded(const auto& callback) noexcept {
    try {
      callback();
    } catch (...) {
      if (!exception_) {
        exception_ = std::current_exception();
      }
    }
  }

  // Rethrows the first exception that invoke_guarded() has caught, if any.
  void rethrow_exception();

  [[nodiscard]] event_base* get_base() const { return base_.get(); }
  // The total time from the start of each blocking poll to its first callback.
  [[nodiscard]] Duration get_blocked_time() const { return blocked_time_; }

 private:
  friend class Watcher;

  void end_blocking();

  std::optional<TimePoint> block_start_time_;
  Duration blocked_time_{};
  Owned<event_base, event_base_free> base_;
  std::exception_ptr exception_;
};

// Invokes a callback while it is enabled and its descriptor is ready. It must be disabled or destroyed
// before the descriptor is closed.
class Watcher {
 public:
  // `events` are libevent's flags; with EV_SIGNAL, `descriptor` is a signal number. It starts disabled.
  Watcher(Poller& poller, int descriptor, int events, std::function<void()> callback);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;

  void set_enabled(bool is_enabled) {
    if (is_enabled != is_enabled_) {
      toggle();
    }
  }

 private:
  void toggle();

  Poller& poller_;
  std::function<void()> callback_;
  Owned<event, event_free> event_;
  bool is_enabled_ = false;
};

}  // namespace privacy_relay
