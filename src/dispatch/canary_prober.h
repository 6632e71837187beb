#pragma once

#include <map>
#include <optional>

#include "base/metrics.h"
#include "dispatch/stall_detector.h"

namespace privacy_relay {

// Sends canaries to the workers assigned to this relay and to those that it suspects, at most one at a
// time to each, over the connection and face path of real frames.
class CanaryProber {
 public:
  CanaryProber(Runtime& runtime, WorkerPool& pool, HealthView& health, const StallDetector& stall_detector,
               const Metrics& metrics);
  CanaryProber(const CanaryProber&) = delete;
  CanaryProber& operator=(const CanaryProber&) = delete;
  ~CanaryProber();

  [[nodiscard]] static bool is_canary_attempt(std::uint64_t attempt_id) { return attempt_id >= kCanaryIdBit; }

  void on_status_changed(WorkerLink& link);
  void request_probe(WorkerLink& link);
  // Blocks real frames to `link` until it passes canaries: more of them after each recent suspicion.
  void suspect_worker(WorkerLink& link);
  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output);
  void run_maintenance(const Stall& stall);

 private:
  struct Probe {
    WorkerLink* link = nullptr;
    FacePointer face;
    FaceHold* hold = nullptr;
    TimePoint next_start_time;
    std::optional<TimePoint> timeout_time;  // Set while a canary, or the set-up for one, is outstanding.
    std::optional<Verification> canary;
    std::uint64_t attempt_id = 0;
    TimePoint send_time;
    std::uint32_t failure_count = 0;  // Consecutive.
    std::uint32_t required_pass_count = 0;
    double suspicion_score = 0;
    TimePoint suspicion_time;
    TimePoint block_time;
  };

  Probe& get_probe(WorkerLink& link);
  void advance_probe(Probe& probe, TimePoint now);
  void finish_canary(Probe& probe, wire::EvidenceKind outcome, Duration service = {},
                     std::uint32_t busy_slot_count = 0);
  static void block_link(Probe& probe, TimePoint now);

  Runtime& runtime_;
  WorkerPool& pool_;
  HealthView& health_;
  const StallDetector& stall_detector_;
  std::map<TransformVersion, FacePointer> faces_;
  std::map<std::uint64_t, Probe> probes_;  // By worker incarnation.
  std::uint64_t canary_count_ = 0;
  prometheus::Counter& passed_counter_;
  prometheus::Counter& wrong_counter_;
  prometheus::Counter& timeout_counter_;
  prometheus::Counter& refused_counter_;
  prometheus::Counter& late_counter_;
};

}  // namespace privacy_relay
