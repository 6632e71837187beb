#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "foundation/net/arrival_clock.h"
#include "foundation/net/channel.h"
#include "foundation/net/channel_group.h"
#include "foundation/net/coalescing_policy.h"
#include "foundation/net/event_loop.h"
#include "foundation/net/timer_queue.h"

namespace privacy_relay {

// At most the hard descriptor limit divided by `divisor`, so that clients leave descriptors for the
// connections among nodes. Nodes raise their soft limit to the hard limit.
[[nodiscard]] std::size_t limit_by_descriptors(std::size_t connection_count, std::size_t divisor);

// True for the roles that publish and subscribe.
[[nodiscard]] constexpr bool is_stream_client(Role role) {
  return role == Role::kClient || role == Role::kGateway;
}

// The state that an EventLoop shares with its channels, listeners and HTTP endpoints.
class LoopCore {
 public:
  LoopCore(std::shared_ptr<TlsContext> context, const Metrics& metrics);

  // Polls the descriptors, runs due timers and some handshake steps, and flushes what they all sent.
  // It blocks until `wake_time` at most.
  void run_iteration(TimePoint wake_time);

  [[nodiscard]] Channel& create_channel(Framing framing, std::string peer_address);
  [[nodiscard]] ChannelGroup& get_group(Role peer_role) {
    return is_stream_client(peer_role) ? clients_ : nodes_;
  }
  void set_coalescing_policy(const CoalescingPolicy& policy);
  // For one of `loop_count` loops that together serve a listener whose clients all stay anonymous.
  void share_anonymous_limits(std::size_t loop_count);
  void schedule_handshake(Channel& channel, bool is_outgoing);
  void count_failure(const Channel& channel, ConnectionFailure failure);
  // Work for anonymous peers yields to all other work, so get_idle_time() includes it.
  void add_background_time(Duration duration) { background_time_ += duration; }
  // `has_backlog`: the transfer used its whole budget, so the next iteration must not be delayed.
  void note_transfer(bool has_backlog) {
    has_transferred_ = true;
    has_backlog_ = has_backlog_ || has_backlog;
  }
  void add_watcher(int descriptor, int events, std::function<void()> callback);

  [[nodiscard]] Duration get_idle_time() const {
    return poller.get_blocked_time() + coalescing_time_ + background_time_;
  }

  void set_partitioned(bool is_partitioned);
  [[nodiscard]] bool is_partitioned_from(Role role) const {
    return is_partitioned_ && role != Role::kClient && role != Role::kAdmin;
  }
  [[nodiscard]] bool has_undelivered_output() const;

  std::shared_ptr<TlsContext> tls_context;
  Poller poller;
  TimerQueue timers;
  ArrivalClock arrival_clock;
  std::shared_ptr<Mailbox> mailbox = std::make_shared<Mailbox>();
  Resolver resolver{mailbox};
  // Ciphertext passes through these, so an idle connection holds no buffer and the memory stays in cache.
  // The size of `input_scratch` is each connection's read budget for one iteration.
  std::vector<std::uint8_t> input_scratch;
  std::vector<std::uint8_t> output_scratch;
  // Accepted channels whose handshake is incomplete, oldest first.
  std::list<Channel*> pending_handshakes;
  std::size_t max_pending_handshakes;
  ClientBudget anonymous_clients;
  ClientBudget authenticated_clients;
  // Accepted channels with input, other than nodes and the first turn of publishers.
  FairQueue<Channel> fair_queue;
  CoalescingPolicy coalescing;
  Duration max_input_delay{};
  bool is_running_tasks = true;
  std::optional<SocketAddress> source_address;  // Of outgoing connections.
  prometheus::Counter& accept_failures;

 private:
  void wait_for_coalescing_interval();
  void sleep_until(TimePoint end_time);
  void read_channels();
  void arm_wake_timer(TimePoint wake_time);
  [[nodiscard]] bool has_deferred_work() const;
  // Runs `step` until it returns false or the budget of one kind of deferred work is spent.
  void run_within_budget(const auto& step);
  bool run_turn();
  bool run_handshake_step();
  bool verify_next_peer();
  void service_channels();

  FileDescriptor wake_timer_;
  TimePoint armed_wake_time_ = TimePoint::max();
  TimePoint last_poll_time_;
  Duration coalescing_time_{};
  Duration background_time_{};
  std::list<Watcher> watchers_;
  ChannelGroup nodes_{poller};
  ChannelGroup clients_{poller};
  absl::flat_hash_map<const Channel*, std::unique_ptr<Channel>> channels_;
  std::deque<Channel*> outgoing_handshakes_;
  std::deque<Channel*> incoming_handshakes_;
  std::uint64_t trust_generation_;
  // Keys of `channels_`, some of which may have been destroyed.
  std::vector<const Channel*> unverified_channels_;
  std::array<prometheus::Counter*, 5> failure_counters_{};
  prometheus::Gauge& connection_gauge_;
  // Keeps the series alive.
  Metrics metrics_;
  bool is_incoming_turn_ = false;
  bool is_partitioned_ = false;
  bool has_transferred_ = false;
  bool has_backlog_ = false;
};

// Accepts connections for EventLoop::listen() and HttpServer. Several loops may have a copy of `socket`.
[[nodiscard]] std::unique_ptr<Listener> create_listener(LoopCore& core, const std::string& address,
                                                        FileDescriptor socket, Acceptor acceptor);
[[nodiscard]] std::unique_ptr<Listener> create_listener(LoopCore& core, const std::string& address,
                                                        Acceptor acceptor);

}  // namespace privacy_relay
