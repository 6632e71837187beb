#pragma once

#include <map>
#include <optional>

#include "protocol/gray_relay.h"
#include "relay/dispatch/canary_delays.h"
#include "relay/dispatch/canary_source.h"
#include "relay/dispatch/verdict_exchange.h"

namespace privacy_relay::dispatch {

// Sends canaries to every worker that this relay uses, at most one at a time to each, over the connection and
// face path of real frames.
class CanaryProber {
 public:
  CanaryProber(Runtime& runtime, WorkerPool& pool, VerdictExchange& exchange, const Metrics& metrics);

  [[nodiscard]] static bool is_canary_attempt(std::uint64_t attempt_id) { return attempt_id >= kCanaryIdBit; }

  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output, TimePoint arrival_time);
  void on_link_failed(const WorkerLink& link);
  // Call it after each WorkerPool::run_maintenance(), which may destroy links.
  void run_maintenance();
  [[nodiscard]] wire::CanaryDelay measure_delay();
  void set_relay_health(RelayHealth health) { relay_health_ = health; }

 private:
  struct Probe {
    WorkerLink* link = nullptr;
    CanarySource* source = nullptr;
    FaceHold* hold = nullptr;
    std::optional<Canary> canary;  // The outstanding one.
    std::uint64_t attempt_id = 0;
    TimePoint due_time;
    TimePoint send_time;
    bool is_cold = false;  // The canary waits for its face.
    // Of a wrong answer that arrived before `source` had a known answer, and binds once it has one.
    std::optional<TimePoint> deferred_failure_time;
  };

  Probe& get_probe(WorkerLink& link);
  void request_all_canaries(TimePoint failure_time);
  void send_canary_if_due(WorkerLink& link, Probe& probe, TimePoint last_check_time);
  [[nodiscard]] static bool is_silence_evidence(const Probe& probe);
  void handle_timeout(WorkerLink& link, Probe& probe);
  void handle_wrong_answer(WorkerLink& link, Probe& probe, bool has_passed_self_test);

  Runtime& runtime_;
  WorkerPool& pool_;
  VerdictExchange& exchange_;
  std::map<TransformVersion, CanarySource> sources_;
  std::map<std::uint64_t, Probe> probes_;  // By worker incarnation.
  std::uint64_t canary_count_ = 0;
  TimePoint maintenance_time_ = runtime_.now();
  TimePoint last_result_time_ = TimePoint::min();  // Of any canary.
  CanaryDelays delays_{runtime_.now()};
  RelayHealth relay_health_ = RelayHealth::kHealthy;
  prometheus::Counter& passed_counter_;
  prometheus::Counter& wrong_counter_;
  prometheus::Counter& timeout_counter_;
  prometheus::Counter& refused_counter_;
  prometheus::Counter& self_test_failure_counter_;
};

}  // namespace privacy_relay::dispatch
