#pragma once

#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "protocol/runtime.h"
#include "support/simulated_processor.h"

namespace privacy_relay {

class SimulatedNetwork;
class SimulatedSocket;

// Faults of what one host sends.
struct LinkConditions {
  Duration delay{};
  double loss_probability = 0;  // Of each message.
  double bytes_per_second = 0;  // 0 is unlimited.
};

// One host of a SimulatedNetwork, which runs one process at a time. Use SimulatedNetwork::add_node().
class SimulatedRuntime : public Runtime {
 public:
  SimulatedRuntime(SimulatedNetwork& network, std::string name, Role role, Duration clock_offset);

  [[nodiscard]] TimePoint now() const override;
  [[nodiscard]] Duration get_wall_time() const override;
  // The process is idle unless it is paused or its processor is busy.
  [[nodiscard]] Duration get_idle_time() const override;
  [[nodiscard]] std::uint64_t generate_random() override;
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address, Role expected_role,
                                                    ConnectionHandler& handler) override;
  [[nodiscard]] std::unique_ptr<Listener> listen(const std::string& address,
                                                 AcceptCallback on_accept) override;

  // Runs `task` after `delay`, like a timer of the current process that nobody can cancel.
  void post_task(Duration delay, std::function<void()> task);

  // SIGKILL. Existing timers, connections and listeners become inert, and may be destroyed at any time.
  // Peers receive a random prefix of the messages in flight, then a reset.
  void kill();
  // As kill(), but peers are not notified and connection attempts time out. After restart(), a peer is
  // reset when it next sends on an old connection.
  void lose_host();
  // Starts a new process after kill() or lose_host(). Construct the new state machine afterwards.
  void restart();
  // SIGSTOP and SIGCONT. The clock keeps running.
  void pause();
  void resume();
  // Resets every current connection at both ends. The process keeps running.
  void reset_connections();
  // Like a NAT that has lost its state: clients see the reset at once, and this node after `own_delay`.
  void reset_client_connections(Duration own_delay);
  // Adds `latency` to each message to or from this node.
  void set_extra_latency(Duration latency) { extra_latency_ = latency; }
  void set_link_conditions(const LinkConditions& conditions) {
    link_ = conditions;
    link_idle_time_ = {};
  }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] Role get_role() const { return role_; }
  // Nodes are numbered from 0 in the order of their creation.
  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] std::size_t get_connection_count() const { return sockets_.size(); }
  [[nodiscard]] std::size_t count_connections(Role peer_role) const;
  // Calls of connect() so far, each of which stands for a TLS handshake.
  [[nodiscard]] std::uint64_t get_connect_count() const { return connect_count_; }
  // Timer expiries and delivered messages so far.
  [[nodiscard]] std::uint64_t get_callback_count() const { return callback_count_; }
  [[nodiscard]] bool is_running() const { return state_ == State::kRunning; }
  [[nodiscard]] SimulatedProcessor& get_processor() const { return *processor_; }
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }

 private:
  friend class SimulatedNetwork;
  friend class SimulatedSocket;
  class TimerState;
  class SimulatedTimer;
  class SimulatedListener;

  enum class State : std::uint8_t { kRunning, kPaused, kKilled, kLost };

  [[nodiscard]] bool is_process_alive(std::uint64_t process_id) const {
    return process_id == process_id_ && (state_ == State::kRunning || state_ == State::kPaused);
  }
  void terminate_process(State new_state);

  SimulatedNetwork& network_;
  State state_ = State::kRunning;
  Role role_;
  bool is_isolated_ = false;
  std::uint64_t process_id_ = 1;
  std::uint64_t callback_count_ = 0;
  std::uint64_t connect_count_ = 0;
  std::size_t index_;
  Duration clock_offset_;
  Duration extra_latency_{};
  LinkConditions link_;
  TimePoint link_idle_time_;  // On the network's clock: when a capped link has sent its queue.
  TimePoint pause_time_;
  Duration paused_duration_{};
  CpuCosts costs_;
  std::shared_ptr<SimulatedProcessor> processor_;
  std::string name_;
  std::map<std::uint64_t, SimulatedSocket*> sockets_;  // Open sockets by ID.
  std::vector<std::shared_ptr<TimerState>> paused_timers_;
};

}  // namespace privacy_relay
