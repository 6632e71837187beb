#include "dispatch/dispatcher.h"

#include <list>

#include "dispatch/frame_scheduler.h"

namespace privacy_relay {
namespace {

constexpr Duration kMaintenancePeriod = 10ms;
// Every affinity set is refreshed once in this many periods.
constexpr std::size_t kRefreshPeriodCount = 16;

// A relay that hears from neither controllers nor workers is cut off. One that still hears from workers
// waits longer, because the controllers may be at fault, but leaves before HealthView::kMaxUpdateAge.
constexpr Duration kIsolatedUpdateAge = 230ms;
constexpr Duration kIsolatedWorkerSilence = 120ms;
constexpr Duration kControllersOnlyUpdateAge = 750ms;
// Relays' update ages differ by up to a report period of 100 ms, plus their differences in latency.
constexpr Duration kImminentIsolationUpdateAge = kControllersOnlyUpdateAge - 250ms;

// Connects the parts of dispatch to each other and to the relay.
class PoolDispatcher : public Dispatcher, HealthView::Delegate, WorkerLink::Delegate {
 public:
  PoolDispatcher(Runtime& runtime, ControllerLinks& links, std::vector<std::unique_ptr<Verifier>> verifiers,
                 const Metrics& metrics)
      : runtime_(runtime),
        placeholder_reference_(verifiers.at(0)->needs_reference()
                                   ? verifiers[0]->create_canary_reference(runtime.generate_random())
                                   : ""),
        pool_(runtime, std::move(verifiers), *this),
        health_(runtime, links, *this),
        stall_detector_(pool_, kMaintenancePeriod),
        prober_(runtime, pool_, health_, stall_detector_, metrics),
        scheduler_(runtime, pool_, health_, prober_, metrics),
        maintenance_timer_(runtime, kMaintenancePeriod, [this] { run_maintenance(); }),
        maintenance_time_(runtime.now()),
        last_result_time_(runtime.now()),
        connection_gauge_(metrics.add_gauge("worker_connections", "Open connections to workers.")),
        healthy_gauge_(metrics.add_gauge("healthy_workers", "Workers that the controllers report healthy.")),
        update_age_gauge_(
            metrics.add_gauge("health_update_age_seconds",
                              "Age of the worker health that a majority of controllers confirmed.")) {
    stall_detector_.record_timer_start(maintenance_time_);
  }

  std::unique_ptr<Route> open_route(StreamId stream, CreatorId creator, double frames_per_second,
                                    OutcomeSink& sink) override {
    return std::make_unique<StreamRoute>(*this, stream, creator, frames_per_second, sink);
  }

  [[nodiscard]] bool can_dispatch() const override {
    return health_.get_update_age(runtime_.now()) <= HealthView::kMaxUpdateAge;
  }

  [[nodiscard]] bool is_isolated() const override {
    const TimePoint now = runtime_.now();
    const bool are_workers_silent = now - last_result_time_ > kIsolatedWorkerSilence;
    return health_.get_update_age(now) >
           (are_workers_silent ? kIsolatedUpdateAge : kControllersOnlyUpdateAge);
  }

  [[nodiscard]] bool is_isolation_imminent() const override {
    return health_.get_update_age(runtime_.now()) > kImminentIsolationUpdateAge;
  }

  [[nodiscard]] PoolSize get_pool_size() const override { return pool_.get_size(); }

  void fill_pool_report(wire::PoolReport& report) override {
    pool_.get_meter().fill_report(runtime_.now(), report);
    report.set_face_load_seconds(to_seconds(pool_.get_cold_load_latency()));
  }

 private:
  class StreamRoute : public Route {
   public:
    StreamRoute(PoolDispatcher& owner, StreamId stream, CreatorId creator, double frames_per_second,
                OutcomeSink& sink)
        : owner_(owner),
          context_{stream, frames_per_second, sink, {owner.pool_, creator}},
          position_(owner.refresh_order_.insert(owner.refresh_order_.begin(), &context_.workers)) {
      context_.workers.refresh(owner_.runtime_.now());
    }

    ~StreamRoute() override {
      owner_.scheduler_.cancel_frames(context_);
      owner_.refresh_order_.erase(position_);
    }

    void set_face(FacePointer face) override {
      if (face && face->reference.empty() && !owner_.placeholder_reference_.empty()) {
        face = std::make_shared<Face>(Face{face->creator, face->version, owner_.placeholder_reference_});
      }
      context_.workers.set_face(std::move(face));
      context_.workers.refresh(owner_.runtime_.now());
    }

    void submit_frame(SequenceNumber sequence, Buffer input, TimePoint deadline) override {
      owner_.scheduler_.submit_frame(context_, sequence, std::move(input), deadline);
    }

    void list_working_set(WorkingSet& working_set) const override {
      working_set.add_object(*this);
      working_set.add_range(context_.workers.get_face().get(), sizeof(Face));
      for (const AffinitySet::Member& member : context_.workers.get_members()) {
        working_set.add_object(*member.hold);
      }
    }

   private:
    PoolDispatcher& owner_;
    StreamContext context_;
    std::list<AffinitySet*>::iterator position_;
  };

  void run_maintenance() {
    const TimePoint now = runtime_.now();
    const Duration elapsed = now - std::exchange(maintenance_time_, now);
    const std::size_t stream_count = refresh_order_.size();
    const Stall stall = stall_detector_.measure_stall(now);
    stall_detector_.record_timer_start(now);
    if (stall.duration > Duration::zero()) {
      scheduler_.get_results().record_stall();
    }
    prober_.run_maintenance(stall);
    pool_.run_maintenance(elapsed, stream_count);
    scheduler_.run_maintenance(elapsed, stream_count);
    for (std::size_t count = 0; count * kRefreshPeriodCount < stream_count; ++count) {
      refresh_order_.front()->refresh(now);
      refresh_order_.splice(refresh_order_.end(), refresh_order_, refresh_order_.begin());
    }
    connection_gauge_.Set(pool_.get_connection_count());
    healthy_gauge_.Set(health_.get_healthy_count());
    update_age_gauge_.Set(to_seconds(health_.get_update_age(now)));
  }

  void on_worker_status(const wire::WorkerHello& worker, const PoolVerdict& status) override {
    if (WorkerLink* link = pool_.apply_status(worker, status)) {
      prober_.on_status_changed(*link);
    }
  }

  void on_probe_request(std::uint64_t worker_incarnation) override {
    if (WorkerLink* link = pool_.find_link(worker_incarnation)) {
      prober_.request_probe(*link);
    }
  }

  void fill_report(wire::HealthReport& report) override {
    pool_.fill_worker_counts(report);
    scheduler_.get_results().fill_report(runtime_.now(), report);
  }

  void on_link_ready(WorkerLink& link) override { pool_.record_link_ready(link); }

  void on_link_failed(WorkerLink& link) override {
    pool_.record_link_failure(link);
    scheduler_.on_link_failed(link);
  }

  void on_face_loaded(Duration latency) override { pool_.record_face_load(latency); }

  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output) override {
    last_result_time_ = runtime_.now();
    link.record_result(last_result_time_);
    if (CanaryProber::is_canary_attempt(header.attempt_id)) {
      prober_.on_result(link, header, output);
    } else {
      scheduler_.on_result(link, header, output, last_result_time_);
    }
    record_load_report(link, header);
  }

  // This relay's own attempts are subtracted, because selection adds their exact current number.
  void record_load_report(WorkerLink& link, const ResultHeader& header) {
    const double own_burst_count = link.pending_burst_count;
    const double own_count = link.pending_count - own_burst_count;
    const double queued_burst_count = header.queued_burst_count;
    const double own_queued_burst_count = std::min(own_burst_count, queued_burst_count);
    const double other_count = static_cast<double>(header.busy_slot_count) + header.queued_count - own_count -
                               (own_burst_count - own_queued_burst_count);
    // A refusal counts as a full worker whatever the report claims, so one that refuses everything is
    // avoided.
    const bool is_refusal = header.status != ResultStatus::kOk && header.status != ResultStatus::kCancelled;
    link.load.record_load(
        last_result_time_, std::max(other_count / link.get_slot_count(), is_refusal ? 2.0 : 0.0),
        (queued_burst_count - own_queued_burst_count) / link.get_slot_count(), pool_.get_averages());
  }

  Runtime& runtime_;
  // A random face for creators who have none, or empty. It is constant because a link identifies a loaded
  // face by its creator and version.
  std::string placeholder_reference_;
  WorkerPool pool_;
  HealthView health_;
  StallDetector stall_detector_;  // Of maintenance_timer_.
  CanaryProber prober_;
  FrameScheduler scheduler_;
  std::list<AffinitySet*> refresh_order_;
  PeriodicTimer maintenance_timer_;
  TimePoint maintenance_time_;
  TimePoint last_result_time_;
  prometheus::Gauge& connection_gauge_;
  prometheus::Gauge& healthy_gauge_;
  prometheus::Gauge& update_age_gauge_;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime, ControllerLinks& links,
                                              std::vector<std::unique_ptr<Verifier>> verifiers,
                                              const Metrics& metrics) {
  return std::make_unique<PoolDispatcher>(runtime, links, std::move(verifiers), metrics);
}

}  // namespace privacy_relay
