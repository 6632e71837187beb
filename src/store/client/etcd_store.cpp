#include "store/client/etcd_store.h"

#include <deque>
#include <list>

#include "store/client/etcd_gateway.h"
#include "store/client/etcd_leader_monitor.h"
#include "store/client/etcd_transaction.h"

namespace privacy_relay::store {
namespace {

// Longer than an election.
constexpr Duration kQueueTimeout = 2s;
constexpr Duration kTransactionTimeout = 5s;
constexpr Duration kMaintenancePeriod = 100ms;
// Each transaction in flight has its own connection.
constexpr std::size_t kMaxTransactionsInFlight = 64;
constexpr std::size_t kMaxQueuedTransactions = 16'384;

class EtcdStore : public Store {
 public:
  EtcdStore(EventLoop& loop, const Config& config, const Metrics& metrics)
      : loop_(loop),
        duration_(metrics.add_histogram("store_transaction_seconds", "Latency of completed transactions.",
                                        {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5})),
        queue_overflows_(add_failure_counter(metrics, "queue_full")),
        queue_timeouts_(add_failure_counter(metrics, "queue_timeout")),
        leader_changes_(add_failure_counter(metrics, "leader_change")),
        request_errors_(add_failure_counter(metrics, "request_error")),
        client_(loop, Role::kStore),
        watch_client_(loop, Role::kStore),
        monitor_(loop, config.stores, [this] { handle_leader_change(); }),
        completion_timer_(loop.create_timer([this] { deliver_completion(); })),
        maintenance_timer_(loop, kMaintenancePeriod, [this] {
          expire_queued_requests();
          start_watches();
          if (!in_flight_.empty() && loop_.now() - in_flight_.front().start_time > kMaintenancePeriod) {
            monitor_.probe_all_members();
          }
        }) {}

  void execute(StoreTransaction transaction, std::function<void(StoreResult)> on_result) override {
    Request request{std::move(transaction), std::move(on_result), loop_.now()};
    if (request.transaction.is_urgent && monitor_.find_leader_address() != nullptr) {
      queue_.push_front(std::move(request));
      send_queued_requests();
      return;
    }
    if (queue_.size() >= kMaxQueuedTransactions) {
      fail_request(request, queue_overflows_, "too many queued store transactions");
      return;
    }
    queue_.push_back(std::move(request));
    send_queued_requests();
  }

  void watch(const std::string& key, std::function<void()> on_change) override {
    watches_.push_back({key, std::move(on_change)});
    start_watches();
  }

 private:
  struct Request {
    StoreTransaction transaction;
    std::function<void(StoreResult)> on_result;
    TimePoint start_time;
    HttpClient::CallId call_id = 0;
  };
  struct Watch {
    std::string key;
    std::function<void()> on_change;
    HttpClient::CallId call_id = 0;  // 0 while there is no stream.
  };

  static prometheus::Counter& add_failure_counter(const Metrics& metrics, const std::string& reason) {
    return metrics.add_counter("store_transaction_failures_total", "Failed store transactions.",
                               {{"reason", reason}});
  }

  void send_queued_requests() {
    const std::string* address = monitor_.find_leader_address();
    while (address != nullptr && !queue_.empty() &&
           (in_flight_.size() < kMaxTransactionsInFlight || queue_.front().transaction.is_urgent)) {
      const auto request = in_flight_.insert(in_flight_.end(), std::move(queue_.front()));
      queue_.pop_front();
      request->call_id =
          client_.send(make_transaction_call(*address, request->transaction, kTransactionTimeout),
                       [this, request](const HttpResult& result) {
                         handle_result(*request, result);
                         in_flight_.erase(request);
                         // Otherwise the whole queue would fail on a dead leader before the next probe.
                         if (!result.error.empty()) {
                           monitor_.reset_leader();
                         }
                         send_queued_requests();
                       });
    }
  }

  void handle_result(Request& request, const HttpResult& result) {
    try {
      complete_request(request, decode_transaction_result(result, request.transaction.reads.size()));
      duration_.Observe(to_seconds(loop_.now() - request.start_time));
    } catch (const std::exception& error) {
      fail_request(request, request_errors_, std::string("store transaction failed: ") + error.what());
    }
  }

  // Raft drops the proposals of a deposed leader without a reply, so waiting for them only costs time.
  void handle_leader_change() {
    for (Request& request : in_flight_) {
      client_.cancel(request.call_id);
      fail_request(request, leader_changes_, "the store's leader changed during the transaction");
    }
    in_flight_.clear();
    for (Watch& watch : watches_) {
      watch_client_.cancel(std::exchange(watch.call_id, 0));
    }
    start_watches();
    send_queued_requests();
  }

  void expire_queued_requests() {
    while (!queue_.empty() && loop_.now() - queue_.front().start_time >= kQueueTimeout) {
      fail_request(queue_.front(), queue_timeouts_,
                   monitor_.find_leader_address() != nullptr ? "the store is overloaded"
                                                             : "the store has no reachable leader");
      queue_.pop_front();
    }
  }

  // etcd confirms each new stream. That fragment is a notification too, and covers the time without one.
  void start_watches() {
    const std::string* address = monitor_.find_leader_address();
    for (Watch& watch : watches_) {
      if (address != nullptr && watch.call_id == 0) {
        HttpCall call = make_watch_call(*address, watch.key);
        call.on_body_fragment = [this, &watch](std::string_view) { defer_completion(watch.on_change); };
        watch.call_id =
            watch_client_.send(std::move(call), [&watch](const HttpResult&) { watch.call_id = 0; });
      }
    }
  }

  void fail_request(Request& request, prometheus::Counter& counter, std::string error) {
    counter.Increment();
    complete_request(request, {.error = std::move(error)});
  }

  void complete_request(Request& request, StoreResult result) {
    const bool is_urgent = request.transaction.is_urgent;
    defer_completion([on_result = std::move(request.on_result),
                      result = std::move(result)]() mutable { on_result(std::move(result)); },
                     is_urgent);
  }

  void defer_completion(std::function<void()> completion, bool is_urgent = false) {
    completions_.insert(is_urgent ? completions_.begin() : completions_.end(), std::move(completion));
    completion_timer_->arm_at(loop_.now());
  }

  // One callback for each timer expiry, as the last action, because it may destroy this store.
  void deliver_completion() {
    const std::function<void()> completion = std::move(completions_.front());
    completions_.pop_front();
    if (!completions_.empty()) {
      completion_timer_->arm_at(loop_.now());
    }
    completion();
  }

  EventLoop& loop_;
  prometheus::Histogram& duration_;
  prometheus::Counter& queue_overflows_;
  prometheus::Counter& queue_timeouts_;
  prometheus::Counter& leader_changes_;
  prometheus::Counter& request_errors_;
  std::deque<Request> queue_;
  std::list<Request> in_flight_;
  std::list<Watch> watches_;
  std::deque<std::function<void()>> completions_;
  HttpClient client_;
  HttpClient watch_client_;
  EtcdLeaderMonitor monitor_;
  std::unique_ptr<Timer> completion_timer_;
  PeriodicTimer maintenance_timer_;
};

}  // namespace

std::unique_ptr<Store> create_etcd_store(EventLoop& loop, const Config& config, const Metrics& metrics) {
  return std::make_unique<EtcdStore>(loop, config, metrics);
}

}  // namespace privacy_relay::store
