#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "foundation/base/file_descriptor.h"
#include "foundation/net/poller.h"

namespace privacy_relay {

// Edge-triggered input readiness for the sockets of a loop that handles them in batches. Compared with a
// Watcher, the kernel checks each socket once per message instead of twice, and an event accesses no
// per-socket memory before its owner can prefetch it. See journal/cache-misses-and-wake-ups.md.
class EdgePoller {
 public:
  // A blocking poll of `parent` returns while this object has events.
  explicit EdgePoller(Poller& parent);

  // `context` is the `data.ptr` of the socket's events. A socket that already has input gets an event.
  void add_socket(const FileDescriptor& socket, void* context) { control(EPOLL_CTL_ADD, socket, context); }
  // Repeats the event if the socket is still readable. Otherwise only further input causes one.
  void rearm_socket(const FileDescriptor& socket, void* context) { control(EPOLL_CTL_MOD, socket, context); }
  void remove_socket(const FileDescriptor& socket) { control(EPOLL_CTL_DEL, socket, nullptr); }

  // Does not block. The result is valid until the next call.
  [[nodiscard]] std::span<const epoll_event> take_events();

 private:
  void control(int operation, const FileDescriptor& socket, void* context);

  FileDescriptor descriptor_;
  Watcher parent_watcher_;
  std::vector<epoll_event> events_;
};

}  // namespace privacy_relay
