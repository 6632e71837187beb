#include "support/simulated_runtime.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "support/simulated_network.h"
#include "support/simulated_socket.h"

namespace privacy_relay {

// Shared with the event queue, so that a callback may destroy its own Timer.
class SimulatedRuntime::TimerState : public EventTarget {
 public:
  TimerState(SimulatedRuntime& node, std::function<void()> callback)
      : node_(node), process_id_(node.process_id_), callback_(std::move(callback)) {}

  void arm_at(TimePoint expiry) {
    SimulatedNetwork& network = node_.network_;
    if (expiry == kNever) {
      cancel();
      return;
    }
    // A real clock advances between two timer callbacks. Without the same here, a timer that rearms
    // itself for the current time would stop the simulated clock.
    const TimePoint earliest = network.now() + (network.events_.is_running_timer() ? 1ns : 0ns);
    expiry_ = std::max(expiry - node_.clock_offset_, earliest) +
              network.draw_duration(network.options_.timer_jitter);
    schedule_event();
  }

  void cancel() { expiry_ = kNever; }

  void release_callback() {
    cancel();
    is_released_ = true;
    if (!is_in_callback_) {
      callback_ = nullptr;
    }
  }

  // A postponed timer keeps its earlier event, which schedules the next one.
  void schedule_event() {
    if (expiry_ < event_time_) {
      event_time_ = std::max(expiry_, node_.network_.now());
      node_.network_.events_.schedule(event_time_, EventPriority::kTimer, *this);
    }
  }

  void handle_event() override {
    const TimePoint now = node_.network_.now();
    if ((now != event_time_ && !node_.processor_->is_running(*this)) ||
        !node_.is_process_alive(process_id_)) {
      return;
    }
    event_time_ = kNever;
    if (now < expiry_) {
      schedule_event();
    } else if (!node_.is_running()) {
      node_.paused_timers_.push_back(std::static_pointer_cast<TimerState>(shared_from_this()));
    } else if (node_.processor_->acquire_cpu(*this, EventPriority::kTimer)) {
      node_.processor_->consume_cpu_time(node_.costs_.timer);
      cancel();
      node_.network_.active_node_ = &node_;
      ++node_.callback_count_;
      is_in_callback_ = true;
      callback_();
      is_in_callback_ = false;
      if (is_released_) {
        callback_ = nullptr;
      }
    }
  }

 private:
  static constexpr TimePoint kNever = TimePoint::max();

  SimulatedRuntime& node_;
  std::uint64_t process_id_;
  TimePoint expiry_ = kNever;
  TimePoint event_time_ = kNever;
  std::function<void()> callback_;
  bool is_in_callback_ = false;
  bool is_released_ = false;
};

class SimulatedRuntime::SimulatedTimer : public Timer {
 public:
  explicit SimulatedTimer(std::shared_ptr<TimerState> state) : state_(std::move(state)) {}
  ~SimulatedTimer() override { state_->release_callback(); }
  void arm_at(TimePoint expiry) override { state_->arm_at(expiry); }
  void cancel() override { state_->cancel(); }

 private:
  std::shared_ptr<TimerState> state_;
};

class SimulatedRuntime::SimulatedListener : public Listener {
 public:
  SimulatedListener(SimulatedRuntime& node, std::string address)
      : node_(node), process_id_(node.process_id_), address_(std::move(address)) {}
  ~SimulatedListener() override {
    if (node_.is_process_alive(process_id_)) {
      node_.network_.addresses_[address_].on_accept = nullptr;
    }
  }

 private:
  SimulatedRuntime& node_;
  std::uint64_t process_id_;
  std::string address_;
};

SimulatedRuntime::SimulatedRuntime(SimulatedNetwork& network, std::string name, Role role,
                                   Duration clock_offset)
    : network_(network),
      role_(role),
      index_(network.nodes_.size()),
      clock_offset_(clock_offset),
      costs_(role == Role::kClient ? CpuCosts{} : network.options_.cpu_costs),
      processor_(std::make_shared<SimulatedProcessor>(network.events_, network.random_)),
      name_(std::move(name)) {}

Duration SimulatedRuntime::get_wall_time() const {
  return network_.now().time_since_epoch() + 24h;
}

TimePoint SimulatedRuntime::now() const {
  return network_.now() + clock_offset_;
}

Duration SimulatedRuntime::get_idle_time() const {
  return now().time_since_epoch() - paused_duration_ - processor_->get_busy_time();
}

std::uint64_t SimulatedRuntime::generate_random() {
  return network_.random_();
}

std::unique_ptr<Timer> SimulatedRuntime::create_timer(std::function<void()> callback) {
  return std::make_unique<SimulatedTimer>(std::make_shared<TimerState>(*this, std::move(callback)));
}

std::unique_ptr<Connection> SimulatedRuntime::connect(const std::string& address, Role expected_role,
                                                      ConnectionHandler& handler) {
  ++connect_count_;
  return SimulatedSocket::connect(*this, address, expected_role, handler);
}

std::unique_ptr<Listener> SimulatedRuntime::listen(const std::string& address, AcceptCallback on_accept) {
  SimulatedNetwork::BoundAddress& bound = network_.addresses_[address];
  if (bound.on_accept && bound.node->is_process_alive(bound.process_id)) {
    throw std::runtime_error("cannot listen on " + address + ": address in use by " + bound.node->name_);
  }
  bound = {.node = this, .process_id = process_id_, .on_accept = std::move(on_accept)};
  return std::make_unique<SimulatedListener>(*this, address);
}

std::size_t SimulatedRuntime::count_connections(Role peer_role) const {
  return std::ranges::count_if(
      sockets_, [peer_role](const auto& entry) { return entry.second->get_peer_role() == peer_role; });
}

void SimulatedRuntime::post_task(Duration delay, std::function<void()> task) {
  std::make_shared<TimerState>(*this, std::move(task))->arm_at(now() + delay);
}

void SimulatedRuntime::kill() {
  terminate_process(State::kKilled);
}

void SimulatedRuntime::lose_host() {
  terminate_process(State::kLost);
}

void SimulatedRuntime::terminate_process(State new_state) {
  state_ = new_state;
  paused_timers_.clear();
  for (const auto& [id, socket] : std::exchange(sockets_, {})) {
    socket->abort(/*is_silent=*/new_state == State::kLost);
  }
  network_.retry_blocked_sockets();
}

void SimulatedRuntime::restart() {
  if (is_process_alive(process_id_)) {
    kill();
  }
  ++process_id_;
  state_ = State::kRunning;
  network_.retry_blocked_sockets();
}

void SimulatedRuntime::pause() {
  if (state_ == State::kRunning) {
    state_ = State::kPaused;
    pause_time_ = now();
  }
}

void SimulatedRuntime::resume() {
  if (state_ != State::kPaused) {
    return;
  }
  state_ = State::kRunning;
  paused_duration_ += now() - pause_time_;
  network_.retry_blocked_sockets();
  for (const auto& timer : std::exchange(paused_timers_, {})) {
    timer->schedule_event();
  }
}

void SimulatedRuntime::reset_client_connections(Duration own_delay) {
  for (const auto& [id, socket] : sockets_) {
    if (socket->get_peer_role() == Role::kClient) {
      socket->reset_both_ends(own_delay);
    }
  }
}

void SimulatedRuntime::reset_connections() {
  for (const auto& [id, socket] : sockets_) {
    socket->reset_both_ends();
  }
}

}  // namespace privacy_relay
