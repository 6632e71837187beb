#include "worker/worker_metrics.h"

namespace privacy_relay::worker {

WorkerMetrics::WorkerMetrics(const Metrics& metrics)
    : registry(metrics),
      face_loads(metrics.add_counter("worker_face_loads_total", "Cold loads of reference faces.")),
      injected_faults(metrics.add_counter("worker_injected_faults_total", "Attempts that a fault affected.")),
      unauthorized_connections(metrics.add_counter("worker_unauthorized_connections_total",
                                                   "Connections refused because the peer is not a relay.")),
      protocol_errors(metrics.add_counter("worker_protocol_errors_total",
                                          "Connections closed for a malformed message or too many faces.")),
      busy_slot_seconds(
          metrics.add_counter("worker_busy_slot_seconds_total", "Time that slots were in use.")),
      slots(metrics.add_gauge("worker_slots", "Configured slots.")),
      busy_slots(metrics.add_gauge("worker_busy_slots", "Slots in use.")),
      queued_attempts(metrics.add_gauge("worker_queued_attempts", "Attempts that wait for a slot.")),
      cached_faces(metrics.add_gauge("worker_cached_faces", "Reference faces in the cache.")),
      relay_connections(metrics.add_gauge("worker_relay_connections", "Open connections from relays.")),
      service_seconds(metrics.add_gauge("worker_service_seconds", "Estimated mean slot time of a frame.")) {
  for (std::size_t index = 0; index < results.size(); ++index) {
    results[index] = &metrics.add_counter("worker_results_total", "Results sent to relays, by status.",
                                          {{"status", kResultStatusNames[index]}});
  }
}

}  // namespace privacy_relay::worker
