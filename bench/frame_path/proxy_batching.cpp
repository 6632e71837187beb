// A preloaded library that gives a proxy the coalescing interval of a busy relay.
#include <sys/epoll.h>

#include <chrono>
#include <thread>

// A poll with a timeout of 0 continues the previous iteration's work, so it does not wait.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_wait(int descriptor, epoll_event* events, int max_event_count, int timeout_ms) {
  constexpr std::chrono::microseconds kInterval(3750);
  static std::chrono::steady_clock::time_point last_poll_time;
  if (timeout_ms != 0) {
    std::this_thread::sleep_until(last_poll_time + kInterval);
    last_poll_time = std::chrono::steady_clock::now();
  }
  return epoll_pwait(descriptor, events, max_event_count, timeout_ms, nullptr);
}
