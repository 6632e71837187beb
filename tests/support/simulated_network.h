// A deterministic clock and network for code that is written against Runtime.
//
//   SimulatedNetwork network(/*seed=*/1);
//   Worker worker(network.add_node("worker-0", Role::kWorker), ...);
//   RecordingPeer relay(network.add_node("relay-0", Role::kRelay));
//   RecordingConnection& connection = relay.connect("worker-0:1", Role::kWorker);
//   network.run_for(10ms);
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "support/simulated_event_queue.h"
#include "support/simulated_runtime.h"

namespace privacy_relay {

struct NetworkOptions {
  Duration latency = 100us;        // One way.
  Duration latency_jitter = 50us;  // A uniform addition to each message's latency.
  Duration timer_jitter{};         // A uniform delay of each timer expiry.
  Duration connect_timeout = 2s;
  // Undelivered bytes beyond this count are reported by Connection::get_queued_bytes().
  std::size_t socket_buffer_bytes = std::size_t{256} << 10U;
  CpuCosts cpu_costs;  // Of every host except clients.
};

// Must outlive every Connection, Timer and Listener of its nodes.
class SimulatedNetwork {
 public:
  using MessageObserver =
      std::function<void(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Message&)>;
  using SendInterceptor =
      std::function<bool(const SimulatedRuntime& sender, const SimulatedRuntime& receiver, Message&)>;

  explicit SimulatedNetwork(std::uint64_t seed = 1, const NetworkOptions& options = {});
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  SimulatedNetwork& operator=(const SimulatedNetwork&) = delete;

  // The node's clock reads now() + clock_offset. It may listen on any address that is not in use.
  SimulatedRuntime& add_node(const std::string& name, Role role, Duration clock_offset = {});

  [[nodiscard]] TimePoint now() const { return events_.now(); }
  void run_for(Duration duration);
  void run_until(TimePoint time);
  // Evaluates `condition` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);

  // Messages are held until the partition is healed, as with TCP. Connection attempts time out.
  void partition(const SimulatedRuntime& first, const SimulatedRuntime& second);
  void partition_one_way(const SimulatedRuntime& sender, const SimulatedRuntime& receiver);
  void heal(const SimulatedRuntime& first, const SimulatedRuntime& second);
  // Partitions `node` from all others except clients, or ends that partition.
  void set_isolated(SimulatedRuntime& node, bool is_isolated);
  // Ends every partition and isolation.
  void heal_all();
  // Lets another node listen on `address`. Its present listener gets no more connections.
  void release_address(const std::string& address) { addresses_.erase(address); }

  // `observer` sees every message immediately before its receiver does.
  void set_message_observer(MessageObserver observer) { message_observer_ = std::move(observer); }
  // `interceptor` sees every message when it is sent on an established connection. It may modify the message,
  // and returns false to drop it.
  void set_send_interceptor(SendInterceptor interceptor) { send_interceptor_ = std::move(interceptor); }
  // `observer` runs after every event.
  void set_event_observer(std::function<void()> observer) { event_observer_ = std::move(observer); }
  // A hash of the time, receiver, type and size of every message delivered so far.
  [[nodiscard]] std::uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return events_.get_event_count(); }
  // For a message observer: when the message reached the receiver's host, which may be before it is read.
  [[nodiscard]] TimePoint get_message_arrival_time() const { return message_arrival_time_; }
  // The node whose callback is running or ran last, or null. For log prefixes.
  [[nodiscard]] const SimulatedRuntime* get_active_node() const { return active_node_; }

 private:
  friend class SimulatedRuntime;
  friend class SimulatedSocket;

  // Outlives its listener, so that a connection attempt to a lost host times out instead of being refused.
  struct BoundAddress {
    SimulatedRuntime* node = nullptr;
    std::uint64_t process_id = 0;
    Runtime::AcceptCallback on_accept;
  };

  bool run_next_event(TimePoint limit);
  [[nodiscard]] Duration draw_duration(Duration limit);
  [[nodiscard]] bool is_reachable(const SimulatedRuntime& sender, const SimulatedRuntime& receiver) const;
  void record_delivery(const SimulatedRuntime& sender, const SimulatedRuntime& receiver,
                       const Message& message);
  // Makes every socket that waits for a partition or pause to end check again.
  void retry_blocked_sockets();

  NetworkOptions options_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<SimulatedRuntime>> nodes_;
  absl::flat_hash_map<std::string, BoundAddress> addresses_;
  std::set<std::pair<std::size_t, std::size_t>> partitions_;  // Sender and receiver indices.
  std::vector<std::shared_ptr<SimulatedSocket>> blocked_sockets_;
  SimulatedEventQueue events_;
  MessageObserver message_observer_;
  SendInterceptor send_interceptor_;
  std::function<void()> event_observer_;
  const SimulatedRuntime* active_node_ = nullptr;
  TimePoint message_arrival_time_;
  std::uint64_t socket_count_ = 0;
  std::uint64_t trace_hash_ = 0;
};

}  // namespace privacy_relay
