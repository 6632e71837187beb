#pragma once

#include <absl/container/btree_map.h>

#include "controller/frontend/request_authorizer.h"

namespace privacy_relay::controller {

// The connections of one thread's clients. It parses and authorizes their requests, and limits their input.
class ClientFrontend {
 public:
  using Task = std::function<void()>;

  struct Context {
    Runtime& runtime;
    RequestAuthorizer& authorizer;
    // Takes an authorized request to the thread that decides.
    std::function<void(ClientRequest)> submit_request;
    // Called on that thread. It runs the task on the thread of `runtime`, unless the frontend is destroyed.
    std::function<void(Task)> post_task;
  };

  ClientFrontend(Context context, const Metrics& metrics);
  ~ClientFrontend();

  // `first_message` is one that the caller has already received on the connection.
  void add_connection(std::unique_ptr<Connection> connection,
                      const std::optional<Message>& first_message = std::nullopt);

 private:
  class ClientSession;

  Context context_;
  prometheus::Counter& rejected_message_counter_;
  prometheus::Counter& send_overflow_counter_;
  absl::btree_map<std::uint64_t, std::unique_ptr<ClientSession>> sessions_;
  std::uint64_t last_session_id_ = 0;
  PeriodicTimer housekeeping_timer_;
};

// The sessions of nodes and of clients share these two.
[[nodiscard]] prometheus::Counter& add_rejected_message_counter(const Metrics& metrics);
[[nodiscard]] prometheus::Counter& add_send_overflow_counter(const Metrics& metrics);

}  // namespace privacy_relay::controller
