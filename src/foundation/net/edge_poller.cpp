#include "foundation/net/edge_poller.h"

#include <system_error>

namespace privacy_relay {
namespace {

// The same limit as libevent's. Further events wait for the next call.
constexpr int kMaxEventCount = 4096;

int check_result(int result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch sockets with epoll");
  }
  return result;
}

}  // namespace

EdgePoller::EdgePoller(Poller& parent)
    : descriptor_(check_result(epoll_create1(EPOLL_CLOEXEC))),
      parent_watcher_(parent, descriptor_.get(), EV_READ, [] {}),
      events_(kMaxEventCount) {
  parent_watcher_.set_enabled(true);
}

std::span<const epoll_event> EdgePoller::take_events() {
  // With a timeout of zero, a signal cannot interrupt it.
  const int count = check_result(epoll_wait(descriptor_.get(), events_.data(), kMaxEventCount, 0));
  return {events_.data(), static_cast<std::size_t>(count)};
}

void EdgePoller::control(int operation, const FileDescriptor& socket, void* context) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = context}};
  check_result(epoll_ctl(descriptor_.get(), operation, socket.get(), &event));
}

}  // namespace privacy_relay
