#include "foundation/net/loop_core.h"

#include <sys/resource.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <system_error>

#include "foundation/base/system_clock.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kScratchBytes = std::size_t{256} << 10U;
// One connection of a subscriber can carry all streams of a relay. See journal/load-threads.md.
constexpr std::size_t kClientInputScratchBytes = std::size_t{4} << 20U;
// The time in one iteration for handshakes, and again for the input in the fair queue.
constexpr Duration kMinDeferredWorkBudget = 1ms;
constexpr Duration kMaxDeferredWorkBudget = 50ms;
constexpr std::size_t kMaxPendingHandshakes = 1024;
constexpr std::size_t kMaxAnonymousClients = 4096;
constexpr std::size_t kMaxAuthenticatedClients = 8192;
// For loops without authenticated clients: those of a reconnect storm that wait through an election.
constexpr std::size_t kMaxSharedAnonymousClients = 16'384;
// Each is pending for a round trip, which takes a phone up to 1 s while its carrier recovers.
constexpr std::size_t kMaxSharedPendingHandshakes = 4096;
constexpr std::size_t kMaxAnonymousBufferedBytes = std::size_t{64} << 20U;
constexpr std::size_t kMaxAuthenticatedBufferedBytes = std::size_t{192} << 20U;
// Reading this many nodes takes about half a millisecond.
constexpr std::size_t kMinLongBatchSize = 24;

prometheus::Counter& add_eviction_counter(const Metrics& metrics, const std::string& client_class) {
  return metrics.add_counter("client_evictions_total",
                             "Clients disconnected at the limit of their number or memory.",
                             {{"class", client_class}});
}

timespec to_timespec(TimePoint time) {
  const std::int64_t nanoseconds = time.time_since_epoch().count();
  return {.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
}

}  // namespace

std::size_t limit_by_descriptors(std::size_t connection_count, std::size_t divisor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<std::size_t>(connection_count, limit.rlim_max / divisor);
}

TimePoint read_boot_clock() {
  return TimePoint(read_clock(CLOCK_BOOTTIME));
}

LoopCore::LoopCore(std::shared_ptr<TlsContext> context, const Metrics& metrics)
    : tls_context(std::move(context)),
      input_scratch(is_stream_client(tls_context->get_role()) ? kClientInputScratchBytes : kScratchBytes),
      output_scratch(kScratchBytes),
      max_pending_handshakes(limit_by_descriptors(kMaxPendingHandshakes, 8)),
      // A new anonymous client replaces an old one, which has had its time to show a token.
      anonymous_clients(limit_by_descriptors(kMaxAnonymousClients, 8), kMaxAnonymousBufferedBytes,
                        ClientBudget::EvictionOrder::kOldestFirst,
                        add_eviction_counter(metrics, "anonymous")),
      authenticated_clients(limit_by_descriptors(kMaxAuthenticatedClients, 2), kMaxAuthenticatedBufferedBytes,
                            ClientBudget::EvictionOrder::kNewestFirst,
                            add_eviction_counter(metrics, "authenticated")),
      accept_failures(metrics.add_counter("accept_failures_total",
                                          "Times that accepting paused for lack of descriptors or memory.")),
      wake_timer_(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)),
      trust_generation_(tls_context->get_trust_generation()),
      connection_gauge_(metrics.add_gauge("connections", "Wire protocol connections in any state.")),
      metrics_(metrics) {
  if (!wake_timer_ || !mailbox->get_descriptor()) {
    throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
  }
  constexpr std::array kFailureNames = {"connect", "handshake", "timeout", "transport", "framing"};
  for (std::size_t index = 0; index < kFailureNames.size(); ++index) {
    failure_counters_.at(index) =
        &metrics.add_counter("connection_failures_total", "Connections that ended with an error.",
                             {{"reason", kFailureNames.at(index)}});
  }
  // Edge-triggered, so neither descriptor has to be read.
  add_watcher(wake_timer_.get(), EV_READ | EV_ET, [this] { armed_wake_time_ = TimePoint::max(); });
  add_watcher(mailbox->get_descriptor().get(), EV_READ | EV_ET, [this] {
    for (const Mailbox::Task& task : mailbox->take_tasks()) {
      if (is_running_tasks) {
        poller.invoke_guarded(task);
      }
    }
  });
}

void LoopCore::run_within_budget(const auto& step) {
  // An overloaded loop has long iterations. With a fixed budget its handshakes would time out and restart.
  const TimePoint start = read_boot_clock();
  const TimePoint end = start + std::clamp<Duration>((start - last_poll_time_) / 4, kMinDeferredWorkBudget,
                                                     kMaxDeferredWorkBudget);
  while (step() && read_boot_clock() < end) {
  }
}

void LoopCore::run_iteration(TimePoint wake_time) {
  const bool had_backlog = has_backlog_;
  wait_for_coalescing_interval();
  // Only timers that were due before the poll run after it. Otherwise a pause of the process between the
  // two would expire timeouts whose answers are already in the socket buffers.
  last_poll_time_ = read_boot_clock();
  wake_time = std::min(wake_time, timers.get_next_expiry());
  bool may_block = wake_time > last_poll_time_ && !nodes_.has_scheduled_service() &&
                   !clients_.has_scheduled_service() && !has_deferred_work();
  if (may_block && !had_backlog && wake_time <= last_poll_time_ + max_input_delay) {
    sleep_until(wake_time);
    last_poll_time_ = read_boot_clock();
    may_block = false;
  }
  if (may_block) {
    arm_wake_timer(wake_time);
  }
  poller.poll(may_block);
  read_channels();
  if (!fair_queue.empty()) {
    run_within_budget([this] { return run_turn(); });
    poller.rethrow_exception();
  }
  timers.run_expired(last_poll_time_);
  service_channels();
  if (trust_generation_ != tls_context->get_trust_generation()) {
    trust_generation_ = tls_context->get_trust_generation();
    for (const auto& [key, channel] : channels_) {
      unverified_channels_.push_back(key);
    }
  }
  if (!unverified_channels_.empty() || !outgoing_handshakes_.empty() || !incoming_handshakes_.empty()) {
    run_within_budget([this] { return verify_next_peer() || run_handshake_step(); });
    service_channels();
  }
}

bool LoopCore::has_deferred_work() const {
  return !fair_queue.empty() || !outgoing_handshakes_.empty() || !incoming_handshakes_.empty() ||
         !unverified_channels_.empty();
}

// Nodes are read first, so that a relay selects workers with the load that their results have just reported.
void LoopCore::read_channels() {
  const bool is_long_batch = nodes_.read_channels() >= kMinLongBatchSize;
  // The results do not wait for the clients' input. A channel with a scheduled read must not be destroyed.
  if (is_long_batch && !clients_.has_scheduled_read()) {
    service_channels();
  }
  clients_.read_channels();
  poller.rethrow_exception();
}

void LoopCore::set_coalescing_policy(const CoalescingPolicy& policy) {
  coalescing = policy;
  // A loop that wakes for each message would pay for the additional polls, and has no batch to prefetch.
  if (coalescing.is_enabled()) {
    nodes_.enable_edge_triggering();
    clients_.enable_edge_triggering();
  }
}

void LoopCore::share_anonymous_limits(std::size_t loop_count) {
  max_pending_handshakes =
      std::max<std::size_t>(limit_by_descriptors(kMaxSharedPendingHandshakes, 8) / loop_count, 1);
  anonymous_clients.set_limits(limit_by_descriptors(kMaxSharedAnonymousClients, 2) / loop_count,
                               kMaxAnonymousBufferedBytes / loop_count);
}

void LoopCore::wait_for_coalescing_interval() {
  if (coalescing.is_enabled() && has_transferred_ && !has_backlog_ && !has_deferred_work()) {
    if (coalescing.is_sample_due(last_poll_time_)) {
      coalescing.record_sample(read_boot_clock(), read_clock(CLOCK_THREAD_CPUTIME_ID));
    }
    sleep_until(last_poll_time_ + coalescing.get_interval());
  }
  has_transferred_ = false;
  has_backlog_ = false;
}

void LoopCore::sleep_until(TimePoint end_time) {
  // A late wake-up is not idle time: another process has the core.
  coalescing_time_ += std::max(end_time - read_boot_clock(), Duration::zero());
  const timespec end = to_timespec(end_time);
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &end, nullptr);
}

void LoopCore::arm_wake_timer(TimePoint wake_time) {
  // An earlier expiry is left in place: a spurious wake-up is cheaper than a system call for each change.
  if (wake_time < armed_wake_time_) {
    armed_wake_time_ = wake_time;
    const itimerspec setting{.it_value = to_timespec(wake_time)};
    timerfd_settime(wake_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

bool LoopCore::run_turn() {
  poller.invoke_guarded([this] { fair_queue.pop().take_turn(); });
  return !fair_queue.empty();
}

// A handshake that has started goes first. In one first-in, first-out queue, an overload would make every
// handshake time out after most of its work was done. For the same reason, the newest accepted one starts
// first: its client has the most time left.
void LoopCore::schedule_handshake(Channel& channel, bool is_outgoing) {
  std::deque<Channel*>& queue = is_outgoing ? outgoing_handshakes_ : incoming_handshakes_;
  if (channel.has_started_handshake()) {
    queue.push_front(&channel);
  } else {
    queue.insert(is_outgoing ? queue.end() : std::ranges::find_if_not(queue, &Channel::has_started_handshake),
                 &channel);
  }
}

// The two directions alternate, so that neither a flood of clients nor a large pool delays the other.
bool LoopCore::run_handshake_step() {
  is_incoming_turn_ = outgoing_handshakes_.empty() || (!is_incoming_turn_ && !incoming_handshakes_.empty());
  std::deque<Channel*>& queue = is_incoming_turn_ ? incoming_handshakes_ : outgoing_handshakes_;
  if (queue.empty()) {
    return false;
  }
  const TimePoint start = read_boot_clock();
  Channel* channel = queue.front();
  queue.pop_front();
  channel->continue_handshake();
  if (is_incoming_turn_) {
    add_background_time(read_boot_clock() - start);
  }
  return true;
}

bool LoopCore::verify_next_peer() {
  if (unverified_channels_.empty()) {
    return false;
  }
  if (const auto entry = channels_.find(unverified_channels_.back()); entry != channels_.end()) {
    entry->second->verify_peer();
  }
  unverified_channels_.pop_back();
  return true;
}

void LoopCore::count_failure(const Channel& channel, ConnectionFailure failure) {
  if (channel.get_framing() == Framing::kMessages) {
    failure_counters_.at(to_integer(failure))->Increment();
  }
}

void LoopCore::service_channels() {
  // Frames for workers are more urgent than acknowledgments for publishers.
  for (ChannelGroup* group : {&nodes_, &clients_}) {
    group->service_channels([this](Channel& channel) {
      connection_gauge_.Decrement(channel.get_framing() == Framing::kMessages ? 1 : 0);
      channels_.erase(&channel);
    });
  }
  poller.rethrow_exception();
}

Channel& LoopCore::create_channel(Framing framing, std::string peer_address) {
  auto channel = std::make_unique<Channel>(*this, framing, std::move(peer_address));
  Channel& result = *channel;
  channels_.emplace(&result, std::move(channel));
  connection_gauge_.Increment(framing == Framing::kMessages ? 1 : 0);
  return result;
}

void LoopCore::add_watcher(int descriptor, int events, std::function<void()> callback) {
  watchers_.emplace_back(poller, descriptor, events, std::move(callback)).set_enabled(true);
}

void LoopCore::set_partitioned(bool is_partitioned) {
  is_partitioned_ = is_partitioned;
  for (const auto& [key, channel] : channels_) {
    channel->apply_partition();
  }
}

bool LoopCore::has_undelivered_output() const {
  return std::any_of(channels_.begin(), channels_.end(),
                     [](const auto& entry) { return entry.second->has_undelivered_output(); });
}

}  // namespace privacy_relay
