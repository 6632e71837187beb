#include "controller/frontend/client_frontend.h"

#include "protocol/codec.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kHousekeepingPeriod = 250ms;
constexpr std::size_t kMaxQueuedBytes = std::size_t{4} << 20U;
// A client is not read while it has this much unread output or this many queued requests, or while its
// requests are refused this often.
constexpr std::size_t kMaxResponseQueueBytes = std::size_t{64} << 10U;
constexpr std::size_t kMaxQueuedRequestCount = 256;
constexpr double kRefusalsPerSecond = 50;
constexpr Duration kRefusalBurst = 5s;
constexpr Duration kIdleTimeout = 60s;

}  // namespace

class ClientFrontend::ClientSession : public ConnectionHandler {
 public:
  ClientSession(ClientFrontend& frontend, std::uint64_t id, std::unique_ptr<Connection> connection)
      : frontend_(frontend),
        runtime_(frontend.context_.runtime),
        id_(id),
        connection_(std::move(connection)),
        last_message_time_(runtime_.now()),
        refusal_limiter_(kRefusalsPerSecond, 1, kRefusalBurst, last_message_time_) {
    connection_->set_handler(*this);
  }
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() override { state_->is_closed = true; }

  void handle_message(const Message& message) {
    if (message.type == MessageType::kError) {
      frontend_.rejected_message_counter_.Increment();
      return;
    }
    last_message_time_ = runtime_.now();
    std::optional<ClientRequest> request = parse_client_request(message);
    if (!request) {
      reject_message(message);
    } else if (const auto refusal =
                   frontend_.context_.authorizer.authorize_request(*request, runtime_.now())) {
      refusal_limiter_.consume_tokens(1, 0);
      send_response(*refusal);
    } else {
      submit_request(std::move(*request));
    }
  }

  // It may destroy this object.
  void send_response(const wire::PlacementResponse& response) {
    if (connection_->get_queued_bytes() > kMaxQueuedBytes) {
      frontend_.send_overflow_counter_.Increment();
      close();
      return;
    }
    send_proto(*connection_, MessageType::kPlacementResponse, response);
    update_reading();
  }

  void update_reading() {
    const bool may_read = refusal_limiter_.has_tokens(runtime_.now()) &&
                          state_->queued_count < kMaxQueuedRequestCount &&
                          connection_->get_queued_bytes() <= kMaxResponseQueueBytes;
    if (std::exchange(is_reading_, may_read) != may_read) {
      connection_->set_reading_enabled(may_read);
    }
  }

  [[nodiscard]] bool is_idle(TimePoint now) const {
    return connection_->get_peer_role() == Role::kClient && now - last_message_time_ > kIdleTimeout;
  }
  [[nodiscard]] bool is_reading() const { return is_reading_; }

 private:
  void on_message(Connection& /*connection*/, const Message& message) override { handle_message(message); }
  void on_closed(Connection& /*connection*/, const std::string& /*reason*/) override { close(); }

  void close() { frontend_.sessions_.erase(std::uint64_t{id_}); }

  void reject_message(const Message& message) {
    frontend_.rejected_message_counter_.Increment();
    if (get_message_group(message.type) == MessageGroup::kRegistry) {
      send_error(*connection_, wire::UNAUTHORIZED,
                 "registry messages require a relay or controller certificate");
    } else {
      send_malformed_error(*connection_, message);
    }
    close();
  }

  void submit_request(ClientRequest request) {
    request.client = state_;
    request.respond = [post_task = frontend_.context_.post_task, frontend = &frontend_,
                       id = id_](const wire::PlacementResponse& response) {
      post_task([frontend, id, response] {
        if (const auto entry = frontend->sessions_.find(id); entry != frontend->sessions_.end()) {
          entry->second->send_response(response);
        }
      });
    };
    ++state_->queued_count;
    update_reading();
    frontend_.context_.submit_request(std::move(request));
  }

  ClientFrontend& frontend_;
  Runtime& runtime_;
  std::uint64_t id_;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<ClientState> state_ = std::make_shared<ClientState>();
  TimePoint last_message_time_;
  RateLimiter refusal_limiter_;  // For the requests that no token's quota pays for.
  bool is_reading_ = true;
};

ClientFrontend::ClientFrontend(Context context, const Metrics& metrics)
    : context_(std::move(context)),
      rejected_message_counter_(add_rejected_message_counter(metrics)),
      send_overflow_counter_(add_send_overflow_counter(metrics)),
      housekeeping_timer_(context_.runtime, kHousekeepingPeriod, [this] {
        absl::erase_if(sessions_, [now = context_.runtime.now()](const auto& entry) {
          if (!entry.second->is_reading()) {
            entry.second->update_reading();
          }
          return entry.second->is_idle(now);
        });
      }) {}

ClientFrontend::~ClientFrontend() = default;

void ClientFrontend::add_connection(std::unique_ptr<Connection> connection,
                                    const std::optional<Message>& first_message) {
  const std::uint64_t id = ++last_session_id_;
  ClientSession& session =
      *(sessions_[id] = std::make_unique<ClientSession>(*this, id, std::move(connection)));
  if (first_message) {
    session.handle_message(*first_message);
  }
}

prometheus::Counter& add_rejected_message_counter(const Metrics& metrics) {
  return metrics.add_counter("controller_rejected_messages_total", "Malformed or unexpected messages.");
}

prometheus::Counter& add_send_overflow_counter(const Metrics& metrics) {
  return metrics.add_counter("controller_send_overflows_total", "Peers disconnected for not reading.");
}

}  // namespace privacy_relay::controller
