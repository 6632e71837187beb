// The worker role: serves attempts from relays and reports its capacity to the controllers.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "content/transform/transform.h"
#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "protocol/runtime.h"
#include "worker/frame_processor.h"
#include "worker/task_executor.h"

namespace privacy_relay::worker {

struct WorkerOptions {
  std::string name;
  std::string http_address;
  std::string listen_address;
  std::string advertised_address;  // Empty means listen_address.
  std::string failure_domain;
  std::string worker_pool;
  std::vector<std::string> controller_addresses;
  WorkerConfig config;
  double slowdown = 1;  // Scales the synthetic times of `config`.
  // Each job holds its slot for its time divided by this, so that relays measure the rate that a CPU quota
  // allows.
  double core_fraction = 1;
  Transform transform = Transform::load("stand-in");
  std::shared_ptr<const FrameProcessor> processor;  // Null selects `transform`.
  // Null runs the processor on the Runtime's thread. Its tasks must end before the Worker is destroyed.
  TaskExecutor* executor = nullptr;
};

// Counts since construction. A time is TimePoint{} until its event has occurred.
struct WorkerStatistics {
  std::uint64_t real_frame_count = 0;  // Attempts received, whatever their result.
  std::uint64_t canary_count = 0;
  std::uint64_t reference_load_count = 0;  // Cold loads of the faces of real creators.
  Duration busy_slot_time{};
  TimePoint last_real_frame_time;
  // Both refer to the last call of set_fault() that cleared a fault.
  TimePoint last_real_frame_time_before_clear;
  TimePoint first_real_frame_time_after_clear;
};

class Worker {
 public:
  // Listens and connects to the controllers. Throws std::runtime_error if the address cannot be bound.
  Worker(Runtime& runtime, WorkerOptions options, const Metrics& metrics);
  ~Worker();

  // Replaces the current fault and frees every stalled slot.
  void set_fault(const Fault& fault);
  // Uses and announces at most one slot for each whole core from now on. `core_count` must be positive. Below
  // 1 it sets WorkerOptions::core_fraction.
  void limit_cores(double core_count);
  // Announces the drain, serves until relays have moved away, and then invokes `on_drained` from a timer.
  void start_drain(std::function<void()> on_drained);

  // True if it is connected to a controller and not draining. It says nothing about correctness.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] std::uint64_t get_incarnation() const;
  [[nodiscard]] WorkerStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace privacy_relay::worker
