#include "foundation/http/http_client.h"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <set>

#include "foundation/http/transfer.h"
#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr long kMaxIdleConnections = 256;
constexpr Duration kPartitionPollInterval = 20ms;

CURLM* create_multi_handle() {
  static const CURLcode status = curl_global_init(CURL_GLOBAL_DEFAULT);
  CURLM* handle = status == CURLE_OK ? curl_multi_init() : nullptr;
  if (handle == nullptr) {
    throw std::runtime_error("cannot initialize libcurl");
  }
  return handle;
}

}  // namespace

// Watchers only record readiness; libcurl is driven from a timer. It may therefore remove a socket, and a
// callback may destroy the client, without destroying a running watcher.
class HttpClient::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(EventLoop& loop, Role server_role)
      : loop_(loop),
        server_role_(server_role),
        drive_timer_(loop.create_timer([this] { drive_transfers(); })),
        curl_timer_(loop.create_timer([this] { mark_ready(CURL_SOCKET_TIMEOUT, 0); })) {
    create_connection_pool();
  }

  CallId send(HttpCall call, std::function<void(HttpResult)> on_result) {
    drop_connections_if_trust_changed();
    const CallId call_id = ++last_call_id_;
    const Duration timeout = call.timeout;
    if (call.on_body_fragment) {
      streaming_call_ids_.insert(call_id);
    }
    PendingCall& pending = calls_[call_id];
    pending.transfer =
        std::make_unique<Transfer>(std::move(call), *loop_.get_core().tls_context, server_role_);
    pending.on_result = std::move(on_result);
    pending.timer = loop_.create_timer([this, call_id, timeout] {
      const Transfer& transfer = *calls_.at(call_id).transfer;
      const std::string& error = calls_.at(call_id).error;
      finish_call(call_id,
                  transfer.make_failure(
                      error.empty() ? fmt::format("timed out after {} s", to_seconds(timeout)) : error));
    });
    if (!pending.transfer->get_validation_error().empty()) {
      fail_call(pending, pending.transfer->get_validation_error());
      return call_id;
    }
    if (timeout > Duration::zero()) {
      pending.timer->arm_at(loop_.now() + timeout);
    }
    call_ids_[pending.transfer->get_handle()] = call_id;
    start_transfer(pending);
    return call_id;
  }

  void cancel(CallId call_id) {
    if (const auto node = calls_.extract(call_id)) {
      // The connection of an unfinished call may be half open, and HTTP/2 would otherwise keep it.
      curl_easy_setopt(node.mapped().transfer->get_handle(), CURLOPT_FORBID_REUSE, 1L);
      curl_multi_remove_handle(multi_.get(), node.mapped().transfer->get_handle());
      call_ids_.erase(node.mapped().transfer->get_handle());
      streaming_call_ids_.erase(call_id);
    }
  }

  void cancel_all() {
    while (!calls_.empty()) {
      cancel(calls_.begin()->first);
    }
  }

 private:
  struct PendingCall {
    std::unique_ptr<Transfer> transfer;
    std::function<void(HttpResult)> on_result;
    std::unique_ptr<Timer> timer;
    std::shared_ptr<Resolver::Callback> resolution;
    // Set when `timer` reports a failure other than the timeout.
    std::string error;
  };

  void create_connection_pool() {
    trust_generation_ = loop_.get_core().tls_context->get_trust_generation();
    multi_.reset(create_multi_handle());
    curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETFUNCTION, update_socket);
    curl_multi_setopt(multi_.get(), CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_.get(), CURLMOPT_TIMERFUNCTION, update_timer);
    curl_multi_setopt(multi_.get(), CURLMOPT_TIMERDATA, this);
    curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, kMaxIdleConnections);
    curl_multi_setopt(multi_.get(), CURLMOPT_PIPELINING, CURLPIPE_NOTHING);
  }

  // libcurl never looks up a name itself: it would wait for its resolver thread when the call is cancelled.
  void start_transfer(PendingCall& pending) {
    const auto on_resolved = [this, &pending](const Resolver::Result& result) {
      if (!result.error.empty()) {
        fail_call(pending, result.error);
        return;
      }
      pending.transfer->set_server_addresses(result.addresses);
      curl_multi_add_handle(multi_.get(), pending.transfer->get_handle());
    };
    try {
      pending.resolution =
          loop_.get_core().resolver.resolve(parse_address(pending.transfer->get_call().address), on_resolved);
    } catch (const std::invalid_argument& error) {
      fail_call(pending, error.what());
    }
  }

  void fail_call(PendingCall& pending, std::string error) {
    pending.error = std::move(error);
    pending.resolution.reset();
    pending.timer->arm_at(loop_.now());
  }

  // libcurl cannot verify the server of an open connection again.
  void drop_connections_if_trust_changed() {
    if (trust_generation_ == loop_.get_core().tls_context->get_trust_generation()) {
      return;
    }
    for (auto& [call_id, pending] : calls_) {
      curl_multi_remove_handle(multi_.get(), pending.transfer->get_handle());
      fail_call(pending, "the connection was closed because the CA certificates changed");
    }
    create_connection_pool();
  }

  static int update_socket(CURL* /*handle*/, int socket, int interest, void* context,
                           void* /*socket_context*/) {
    auto& self = *static_cast<Implementation*>(context);
    Poller& poller = self.loop_.get_core().poller;
    poller.invoke_guarded([&] {
      for (const int direction : {CURL_POLL_IN, CURL_POLL_OUT}) {
        const std::pair key(socket, direction);
        if (interest == CURL_POLL_REMOVE || (interest & direction) == 0) {
          self.watchers_.erase(key);
          self.ready_keys_.erase(key);
          continue;
        }
        const auto on_ready = [&self, key] { self.mark_ready(key.first, key.second); };
        self.watchers_
            .try_emplace(key, poller, socket, direction == CURL_POLL_IN ? EV_READ : EV_WRITE, on_ready)
            .first->second.set_enabled(true);
      }
    });
    return 0;
  }

  static int update_timer(CURLM* /*multi*/, long timeout_ms, void* context) {
    auto& self = *static_cast<Implementation*>(context);
    if (timeout_ms < 0) {
      self.curl_timer_->cancel();
    } else {
      self.curl_timer_->arm_at(self.loop_.now() + std::chrono::milliseconds(timeout_ms));
    }
    return 0;
  }

  void mark_ready(int socket, int direction) {
    ready_keys_.emplace(socket, direction);
    drive_timer_->arm_at(TimePoint{});
  }

  void set_ready_watchers_enabled(bool is_enabled) {
    for (const auto& key : ready_keys_) {
      if (const auto watcher = watchers_.find(key); watcher != watchers_.end()) {
        watcher->second.set_enabled(is_enabled);
      }
    }
  }

  void drive_transfers() {
    drop_connections_if_trust_changed();
    const bool is_partitioned = loop_.get_core().is_partitioned_from(server_role_);
    set_ready_watchers_enabled(!is_partitioned);
    if (is_partitioned) {
      drive_timer_->arm_at(loop_.now() + kPartitionPollInterval);
      return;
    }
    int count = 0;
    for (const auto& [socket, direction] : std::exchange(ready_keys_, {})) {
      static_assert(CURL_POLL_IN == CURL_CSELECT_IN && CURL_POLL_OUT == CURL_CSELECT_OUT);
      curl_multi_socket_action(multi_.get(), socket, direction, &count);
    }
    // A callback may destroy the client, which cancels every call.
    const auto keep_alive = shared_from_this();
    deliver_fragments();
    while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) {
      const CallId call_id = call_ids_.at(message->easy_handle);
      finish_call(call_id, calls_.at(call_id).transfer->take_result(message->data.result));
    }
  }

  void deliver_fragments() {
    for (const CallId call_id : std::set(streaming_call_ids_)) {
      if (const auto entry = calls_.find(call_id); entry != calls_.end()) {
        const auto on_fragment = entry->second.transfer->get_call().on_body_fragment;
        if (const std::string fragment = entry->second.transfer->take_body(); !fragment.empty()) {
          on_fragment(fragment);
        }
      }
    }
  }

  void finish_call(CallId call_id, HttpResult result) {
    const auto on_result = std::move(calls_.at(call_id).on_result);
    cancel(call_id);
    on_result(std::move(result));
  }

  EventLoop& loop_;
  Role server_role_;
  std::uint64_t trust_generation_ = 0;
  CallId last_call_id_ = 0;
  std::map<CallId, PendingCall> calls_;
  std::map<CURL*, CallId> call_ids_;
  std::set<CallId> streaming_call_ids_;
  // Keys are a socket and CURL_POLL_IN or CURL_POLL_OUT.
  std::map<std::pair<int, int>, Watcher> watchers_;
  std::set<std::pair<int, int>> ready_keys_;
  std::unique_ptr<Timer> drive_timer_;
  std::unique_ptr<Timer> curl_timer_;
  // Last, because its cleanup invokes update_socket() and update_timer().
  Owned<CURLM, curl_multi_cleanup> multi_;
};

HttpClient::HttpClient(EventLoop& loop, Role server_role)
    : implementation_(std::make_shared<Implementation>(loop, server_role)) {}

HttpClient::~HttpClient() {
  implementation_->cancel_all();
}

HttpClient::CallId HttpClient::send(HttpCall call, std::function<void(HttpResult)> on_result) {
  return implementation_->send(std::move(call), std::move(on_result));
}

void HttpClient::cancel(CallId call_id) {
  implementation_->cancel(call_id);
}

BlockingHttpClient::BlockingHttpClient(const std::filesystem::path& key_directory, Role own_role,
                                       Role server_role)
    : loop_(key_directory, own_role), client_(loop_, server_role) {}

HttpResult BlockingHttpClient::send(HttpCall call) {
  std::optional<HttpResult> result;
  client_.send(std::move(call), [&result](HttpResult value) { result = std::move(value); });
  loop_.run_until([&result] { return result.has_value(); });
  return std::move(*result);
}

}  // namespace privacy_relay
