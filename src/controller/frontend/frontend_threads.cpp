#include "controller/frontend/frontend_threads.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "controller/frontend/client_frontend.h"
#include "foundation/net/loop_core.h"
#include "foundation/process/core_count.h"

namespace privacy_relay::controller {
namespace {

// A thread completes about 3,000 handshakes a second, and the leader decides on about four times as many.
constexpr std::size_t kMaxThreadCount = 4;
// On a core that the threads share, the controller's loop gets three times a frontend's CPU time. Otherwise
// an overload would complete handshakes for which no time is left to decide.
constexpr int kNiceIncrement = 5;
constexpr Duration kCoalescingInterval = 1ms;

void run_frontend(EventLoop& main_loop, Controller& controller, EventLoop& loop, const std::string& address,
                  FileDescriptor socket, const Metrics& metrics) {
  std::ignore = nice(kNiceIncrement);  // On Linux it applies to this thread alone.
  loop.set_coalescing_interval(kCoalescingInterval);
  const auto submit_request = [&](ClientRequest request) {
    main_loop.post([&controller, request = std::move(request)]() mutable {
      controller.submit_request(std::move(request));
    });
  };
  ClientFrontend frontend({loop, controller.get_request_authorizer(), submit_request,
                           [&loop](ClientFrontend::Task task) { loop.post(std::move(task)); }},
                          metrics);
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    if (is_node_role(connection->get_peer_role())) {
      main_loop.adopt_connection(std::move(connection), [&controller](std::unique_ptr<Connection> adopted) {
        controller.add_connection(std::move(adopted));
      });
    } else {
      frontend.add_connection(std::move(connection));
    }
  };
  const std::unique_ptr<Listener> listener =
      create_listener(loop.get_core(), address, std::move(socket), {Framing::kMessages, accept_connection});
  loop.run();
}

}  // namespace

std::size_t FrontendThreads::select_thread_count() {
  return std::clamp<std::size_t>(count_usable_cores() - 1, 1, kMaxThreadCount);
}

FrontendThreads::FrontendThreads(EventLoop& main_loop, Controller& controller, std::vector<EventLoop*> loops,
                                 const std::string& address, const Metrics& metrics) {
  const FileDescriptor socket = create_listening_socket(address);
  for (EventLoop* loop : loops) {
    loop->get_core().share_anonymous_limits(loops.size());
    FileDescriptor copy(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
    if (!copy) {
      throw std::system_error(errno, std::generic_category(), "cannot duplicate the listening socket");
    }
    auto run_thread = [&main_loop, &controller, loop, address, metrics, copy = std::move(copy)]() mutable {
      try {
        run_frontend(main_loop, controller, *loop, address, std::move(copy), metrics);
      } catch (...) {
        main_loop.post([exception = std::current_exception()] { std::rethrow_exception(exception); });
      }
    };
    threads_.push_back({std::async(std::launch::async, std::move(run_thread)),
                        {loop, [](EventLoop* running_loop) { running_loop->stop(); }}});
  }
}

}  // namespace privacy_relay::controller
