#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "foundation/base/metrics.h"
#include "foundation/security/tls_context.h"
#include "protocol/runtime.h"

namespace privacy_relay {

class LoopCore;

// The production Runtime: libevent, TCP and TLS 1.3. It may be constructed on one thread and then handed
// to the thread that runs it. It must outlive every object created from it. Its destructor delivers the
// messages that destroyed connections still have queued, for a bounded time.
class EventLoop : public Runtime {
 public:
  explicit EventLoop(std::shared_ptr<TlsContext> tls_context, const Metrics& metrics = {});
  // Clients pass Role::kClient, which needs only the CA certificate.
  EventLoop(const std::filesystem::path& key_directory, Role role);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop() override;

  // Runs callbacks until stop(). It may be called again afterwards. An exception that a callback throws
  // stops the loop and is rethrown here.
  void run();
  // Like run(), but also returns when `is_done` returns true (checked after each iteration) or after
  // `timeout`. Returns the last value of `is_done`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = Duration::max());
  // Thread-safe. If the loop is not running, the next run() returns at once.
  void stop();
  // Thread-safe. Runs `task` on the loop's thread, in order of posting.
  void post(std::function<void()> task);
  // Runs `callback` on the loop's thread for each delivery. Only one loop of a process may handle signals.
  void handle_signal(int signal_number, std::function<void()> callback);

  // Moves a connection that has just been passed to an AcceptCallback to this loop, whose thread then passes
  // it to `on_accept`. Call it on the thread that has accepted the connection.
  void adopt_connection(std::unique_ptr<Connection> connection, AcceptCallback on_accept);

  // Fault injection: while set, no bytes move between this loop and other nodes, as if packets were
  // dropped. Peers with Role::kClient or Role::kAdmin are unaffected.
  void set_partitioned(bool is_partitioned);
  // A busy loop starts an iteration at most once per `interval`, so that more messages share each system
  // call. Once its thread uses `high_utilization` of a core, the interval is 3 ms longer. Every message and
  // timer may wait that long. Zero, the default, disables it: only a loop with thousands of messages per
  // second gains.
  void set_coalescing_interval(Duration interval, double high_utilization = 0.75);
  // While a timer is due within `delay`, input and posted tasks wait for it instead of waking the thread. It
  // saves wake-ups in a loop that has about as many timers as messages, and delays no timer.
  void set_max_input_delay(Duration delay);

  [[nodiscard]] TimePoint now() const override;
  [[nodiscard]] Duration get_wall_time() const override;
  [[nodiscard]] Duration get_idle_time() const override;
  [[nodiscard]] std::uint64_t generate_random() override;
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address, Role expected_role,
                                                    ConnectionHandler& handler) override;
  [[nodiscard]] std::unique_ptr<Listener> listen(const std::string& address,
                                                 AcceptCallback on_accept) override;

  // For the HTTP module, which registers its own sockets.
  [[nodiscard]] LoopCore& get_core() { return *core_; }

 private:
  std::unique_ptr<LoopCore> core_;
  std::atomic<bool> is_stop_requested_ = false;
  std::array<std::uint64_t, 64> random_values_{};
  std::size_t random_value_count_ = 0;
};

// CLOCK_BOOTTIME. Thread-safe.
[[nodiscard]] TimePoint read_boot_clock();

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace privacy_relay
