#include "foundation/net/event_loop.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <system_error>

#include "foundation/net/loop_core.h"

namespace privacy_relay {
namespace {

constexpr Duration kFinalFlushTimeout = 500ms;
constexpr Duration kFinalFlushPollInterval = 2ms;

}  // namespace

EventLoop::EventLoop(std::shared_ptr<TlsContext> tls_context, const Metrics& metrics)
    : core_(std::make_unique<LoopCore>(std::move(tls_context), metrics)) {}

EventLoop::EventLoop(const std::filesystem::path& key_directory, Role role)
    : EventLoop(std::make_shared<TlsContext>(key_directory, role)) {}

EventLoop::~EventLoop() {
  try {
    // Posted tasks, which include signal callbacks, may refer to objects that no longer exist.
    core_->is_running_tasks = false;
    const TimePoint end = read_boot_clock() + kFinalFlushTimeout;
    core_->run_iteration(TimePoint::min());
    while (core_->has_undelivered_output() && read_boot_clock() < end) {
      core_->run_iteration(read_boot_clock() + kFinalFlushPollInterval);
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot flush the remaining connections: {}", error.what());
  }
}

void EventLoop::run() {
  run_until([] { return false; });
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const bool has_timeout = timeout != Duration::max();
  const TimePoint end = has_timeout ? now() + timeout : TimePoint::max();
  while (!is_done()) {
    if (is_stop_requested_.exchange(false) || (has_timeout && now() >= end)) {
      return false;
    }
    core_->run_iteration(end);
  }
  return true;
}

void EventLoop::stop() {
  // The copy outlives the loop, which its thread may destroy as soon as it sees the flag.
  const std::shared_ptr<Mailbox> mailbox = core_->mailbox;
  is_stop_requested_ = true;
  mailbox->post([] {});
}

void EventLoop::post(std::function<void()> task) {
  core_->mailbox->post(std::move(task));
}

void EventLoop::handle_signal(int signal_number, std::function<void()> callback) {
  core_->add_watcher(signal_number, EV_SIGNAL, [this, callback = std::move(callback)] { post(callback); });
}

void EventLoop::adopt_connection(std::unique_ptr<Connection> connection, AcceptCallback on_accept) {
  post([this, detached = std::make_shared<DetachedChannel>(Channel::detach(*connection)),
        on_accept = std::move(on_accept)] {
    Channel& channel = core_->create_channel(Framing::kMessages, detached->peer_address);
    on_accept(channel.attach(std::move(*detached)));
  });
}

void EventLoop::set_partitioned(bool is_partitioned) {
  core_->set_partitioned(is_partitioned);
}

void EventLoop::set_coalescing_interval(Duration interval, double high_utilization) {
  core_->set_coalescing_policy(CoalescingPolicy(interval, high_utilization));
}

void EventLoop::set_max_input_delay(Duration delay) {
  core_->max_input_delay = delay;
}

Duration EventLoop::get_wall_time() const {
  return std::chrono::system_clock::now().time_since_epoch();
}

TimePoint EventLoop::now() const {
  return read_boot_clock();
}

Duration EventLoop::get_idle_time() const {
  return core_->get_idle_time();
}

std::uint64_t EventLoop::generate_random() {
  if (random_value_count_ == 0) {
    check_openssl(
        RAND_bytes(reinterpret_cast<unsigned char*>(random_values_.data()), sizeof(random_values_)) == 1,
        "generate random numbers");
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

std::unique_ptr<Timer> EventLoop::create_timer(std::function<void()> callback) {
  return core_->timers.create_timer(std::move(callback));
}

std::unique_ptr<Connection> EventLoop::connect(const std::string& address, Role expected_role,
                                               ConnectionHandler& handler) {
  return core_->create_channel(Framing::kMessages, address).start_outgoing(expected_role, handler);
}

std::unique_ptr<Listener> EventLoop::listen(const std::string& address, AcceptCallback on_accept) {
  return create_listener(*core_, address, {Framing::kMessages, std::move(on_accept)});
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot raise the descriptor limit");
  }
}

}  // namespace privacy_relay
