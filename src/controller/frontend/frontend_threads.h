#pragma once

#include <future>
#include <vector>

#include "controller/controller.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay::controller {

// Accepts a controller's connections on further threads, so that TLS handshakes and token checks delay no
// lease and no decision. Clients stay on those threads; nodes move to the controller's loop after their
// handshake.
class FrontendThreads {
 public:
  // How many loops the constructor should get.
  [[nodiscard]] static std::size_t select_thread_count();

  // `controller` runs on `main_loop`, and was created without ControllerOptions::is_listening. Each of
  // `loops` gets a thread. An exception on one of them is rethrown by `main_loop`. Throws std::runtime_error
  // if `address` cannot be bound.
  FrontendThreads(EventLoop& main_loop, Controller& controller, std::vector<EventLoop*> loops,
                  const std::string& address, const Metrics& metrics);

 private:
  // The destructor stops the loop and joins its thread.
  struct Thread {
    std::future<void> result;
    std::unique_ptr<EventLoop, void (*)(EventLoop*)> running_loop;
  };

  std::vector<Thread> threads_;
};

}  // namespace privacy_relay::controller
