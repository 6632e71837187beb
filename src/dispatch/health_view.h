#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/controller_links.h"
#include "protocol/health.pb.h"

namespace privacy_relay {

// The verdict of the controllers on one worker.
struct PoolVerdict {
  bool is_member = false;
  bool is_healthy = false;
  bool is_probe_assigned = false;
  bool is_awaiting_passes = false;  // Quarantined, or on probation and healthy at no controller.
  bool operator==(const PoolVerdict&) const = default;
};

// The relay's side of health.proto: sends evidence to every controller and merges their updates.
// Evidence reaches a majority of controllers and dispatch requires recent updates from a majority, so a
// relay cannot miss a quarantine for longer than kMaxUpdateAge (P3).
class HealthView : ControllerLinks::Observer {
 public:
  static constexpr Duration kMaxUpdateAge = 1500ms;

  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void on_worker_status(const wire::WorkerHello& worker, const PoolVerdict& status) = 0;
    virtual void on_probe_request(std::uint64_t worker_incarnation) = 0;
    virtual void fill_report(wire::HealthReport& report) = 0;
  };

  HealthView(Runtime& runtime, ControllerLinks& links, Delegate& delegate);

  // The result is valid until the next call.
  wire::Evidence& add_evidence(std::uint64_t worker_incarnation, wire::EvidenceKind kind,
                               CreatorId creator = {});

  // The time since this relay sent the newest report that a majority of controllers has answered.
  [[nodiscard]] Duration get_update_age(TimePoint now) const { return now - majority_report_time_; }
  // The time by which a frame that is dispatched now must have reached its worker's host. A quarantine that
  // this relay has not heard of began after that report, so this is less than 2 s after it (P3).
  [[nodiscard]] TimePoint get_delivery_deadline() const {
    return majority_report_time_ + kMaxUpdateAge + kDeliveryAllowance;
  }
  [[nodiscard]] int get_healthy_count() const { return healthy_count_; }

 private:
  static constexpr Duration kDeliveryAllowance = 250ms;
  static constexpr TimePoint kNever{-std::chrono::hours(1)};

  struct Opinion {
    wire::WorkerState state = wire::WORKER_REMOVED;
    bool is_probe_assigned = false;
  };
  struct WorkerRecord {
    wire::WorkerHello hello;
    std::vector<Opinion> opinions;  // By controller index.
    PoolVerdict status;
  };
  struct ControllerRecord {
    TimePoint answered_report_time = kNever;
    bool is_counted = false;
  };
  using WorkerMap = std::map<std::uint64_t, WorkerRecord>;

  void on_link_up(std::size_t controller_index) override;
  void on_link_message(std::size_t controller_index, const Message& message) override;
  void send_report();
  void schedule_report(TimePoint time);
  void record_answer(std::size_t controller_index, std::uint64_t report_id);
  // Returns true if the set of controllers whose opinions count has changed.
  [[nodiscard]] bool update_counted_controllers();
  void merge_all_opinions();
  WorkerMap::iterator merge_opinions(WorkerMap::iterator worker);

  Runtime& runtime_;
  ControllerLinks& links_;
  Delegate& delegate_;
  std::unique_ptr<Timer> report_timer_;
  TimePoint next_report_time_ = TimePoint::max();
  wire::HealthReport report_;
  std::uint64_t last_report_id_ = 0;
  std::deque<TimePoint> report_times_;  // The last element belongs to last_report_id_.
  TimePoint majority_report_time_ = kNever;
  std::vector<ControllerRecord> controllers_;
  WorkerMap workers_;
  int healthy_count_ = 0;
};

}  // namespace privacy_relay
