// Obtains a verified result for each frame from the worker pool before its deadline.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "content/verify/verifier.h"
#include "foundation/base/face.h"
#include "foundation/base/metrics.h"
#include "protocol/controller_links.h"
#include "protocol/gray_relay.h"
#include "protocol/relay_links.h"
#include "protocol/runtime.h"
#include "relay/dispatch/pool_meter.h"

namespace privacy_relay::dispatch {

// Receives exactly one outcome for each submitted frame, in any order, at the latest at its deadline.
// A callback may run inside Route::submit_frame(), and must not destroy a Route.
class OutcomeSink {
 public:
  virtual ~OutcomeSink() = default;
  // `worker_names` has the workers whose results agreed, separated by zero bytes.
  virtual void on_frame_verified(verify::VerifiedFrame frame, const std::string& worker_names) = 0;
  virtual void on_frame_failed(SequenceNumber sequence, BlackReason reason) = 0;
  // Optional: adds the objects that the outcome of the last submitted frame will access.
  virtual void list_outcome_working_set(WorkingSet& /*working_set*/) const {}
};

// One stream's set of workers. While it exists, the relay keeps the
// creator's face loaded on them. The destructor cancels unfinished frames without an outcome.
class Route {
 public:
  virtual ~Route() = default;
  // Sets the face for all later attempts. While it is null, which is the initial value, frames wait.
  virtual void set_face(FacePointer face) = 0;
  // `input` must be a valid frame.
  virtual void submit_frame(SequenceNumber sequence, Buffer input, TimePoint deadline) = 0;
  // Adds the objects that submit_frame() accesses.
  virtual void list_working_set(WorkingSet& /*working_set*/) const {}
};

class Dispatcher {
 public:
  virtual ~Dispatcher() = default;
  // For primary and standby streams alike. Every Route must be destroyed before the Dispatcher.
  [[nodiscard]] virtual std::unique_ptr<Route> open_route(StreamId stream, CreatorId creator,
                                                          double frames_per_second, OutcomeSink& sink) = 0;
  [[nodiscard]] virtual wire::CanaryDelay measure_canary_delay() = 0;
  virtual void set_relay_health(RelayHealth health) = 0;
  // Replaces the names of the workers that an override keeps out of use. It takes effect before it returns.
  virtual void set_excluded_workers(std::set<std::string> worker_names) = 0;
  // False while attempts wait for slots throughout the pool, so that optional work would delay other frames.
  [[nodiscard]] virtual bool has_idle_capacity(Duration remaining_time) const = 0;
  // Exact while the subset is the whole pool. Otherwise it is extrapolated from the subset.
  [[nodiscard]] virtual PoolSize get_pool_size() const = 0;
  // The usable slots over the dispatches that a frame needs, or 0 during an outage of all.
  [[nodiscard]] virtual double get_pool_capacity() const = 0;
  // Returns the sums since the previous call.
  [[nodiscard]] virtual PoolLoad take_pool_load() = 0;
  // Sets the sums since the previous call.
  virtual void fill_pool_report(wire::PoolReport& report) = 0;
};

// Registers itself with both kinds of links. `verifiers` has one entry for each transform version in use.
[[nodiscard]] std::unique_ptr<Dispatcher> create_dispatcher(
    Runtime& runtime, ControllerLinks& controller_links, RelayLinks& relay_links,
    const std::string& node_name, std::vector<std::unique_ptr<verify::Verifier>> verifiers,
    const Metrics& metrics, const std::string& worker_pool = {});

}  // namespace privacy_relay::dispatch
