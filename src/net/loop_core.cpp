#include "net/loop_core.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <system_error>

#include "base/system_clock.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kScratchBytes = std::size_t{256} << 10U;
// A handshake step takes up to a millisecond, so a surge of connections must not run in one iteration.
constexpr Duration kHandshakeBudget = 1ms;
// Reading this many nodes takes about half a millisecond.
constexpr std::size_t kMinLongBatchSize = 24;

timespec to_timespec(TimePoint time) {
  const std::int64_t nanoseconds = time.time_since_epoch().count();
  return {.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
}

}  // namespace

TimePoint read_boot_clock() {
  return TimePoint(read_clock(CLOCK_BOOTTIME));
}

LoopCore::LoopCore(std::shared_ptr<TlsContext> context, const Metrics& metrics)
    : tls_context(std::move(context)),
      input_scratch(kScratchBytes),
      output_scratch(kScratchBytes),
      accept_failures(metrics.add_counter("accept_failures_total",
                                          "Times that accepting paused for lack of descriptors or memory.")),
      wake_timer_(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)),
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

void LoopCore::run_iteration(TimePoint wake_time) {
  wait_for_coalescing_interval();
  // Only timers that were due before the poll run after it. Otherwise a pause of the process between the
  // two would expire timeouts whose answers are already in the socket buffers.
  last_poll_time_ = read_boot_clock();
  wake_time = std::min(wake_time, timers.get_next_expiry());
  const bool may_block = wake_time > last_poll_time_ && !nodes_.has_scheduled_service() &&
                         !clients_.has_scheduled_service() && handshake_queue_.empty();
  if (may_block) {
    arm_wake_timer(wake_time);
  }
  poller.poll(may_block);
  read_channels();
  timers.run_expired(last_poll_time_);
  service_channels();
  if (!handshake_queue_.empty()) {
    run_handshakes();
    service_channels();
  }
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

void LoopCore::set_coalescing_interval(Duration interval) {
  coalescing = CoalescingPolicy(interval);
  // A loop that wakes for each message would pay for the additional polls, and has no batch to prefetch.
  if (coalescing.is_enabled()) {
    nodes_.enable_edge_triggering();
    clients_.enable_edge_triggering();
  }
}

void LoopCore::wait_for_coalescing_interval() {
  if (coalescing.is_enabled() && has_transferred_ && !has_backlog_ && handshake_queue_.empty()) {
    if (coalescing.is_sample_due(last_poll_time_)) {
      coalescing.record_sample(read_boot_clock(), read_clock(CLOCK_THREAD_CPUTIME_ID));
    }
    // A late wake-up is not idle time: another process has the core.
    const TimePoint end_time = last_poll_time_ + coalescing.get_interval();
    coalescing_time_ += std::max(end_time - read_boot_clock(), Duration::zero());
    const timespec end = to_timespec(end_time);
    clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &end, nullptr);
  }
  has_transferred_ = false;
  has_backlog_ = false;
}

void LoopCore::arm_wake_timer(TimePoint wake_time) {
  // An earlier expiry is left in place: a spurious wake-up is cheaper than a system call for each change.
  if (wake_time < armed_wake_time_) {
    armed_wake_time_ = wake_time;
    const itimerspec setting{.it_value = to_timespec(wake_time)};
    timerfd_settime(wake_timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

void LoopCore::run_handshakes() {
  // An overloaded loop has long iterations. With a fixed budget its handshakes would time out and restart.
  const TimePoint start = read_boot_clock();
  const TimePoint end =
      start + std::max(kHandshakeBudget, std::min<Duration>((start - last_poll_time_) / 4, 50ms));
  do {
    Channel* channel = handshake_queue_.front();
    handshake_queue_.pop_front();
    channel->continue_handshake();
  } while (!handshake_queue_.empty() && read_boot_clock() < end);
}

void LoopCore::service_channels() {
  // Frames for workers are more urgent than acknowledgments for publishers.
  for (ChannelGroup* group : {&nodes_, &clients_}) {
    group->service_channels([this](Channel& channel) {
      channels_.erase(&channel);
      connection_gauge_.Decrement();
    });
  }
  poller.rethrow_exception();
}

Channel& LoopCore::create_channel(SslPointer session, std::string peer_address) {
  auto channel = std::make_unique<Channel>(*this, std::move(session), std::move(peer_address));
  Channel& result = *channel;
  channels_.emplace(&result, std::move(channel));
  connection_gauge_.Increment();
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
