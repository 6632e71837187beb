#include "relay/dispatch/dispatcher.h"

#include <list>

#include "relay/dispatch/canary_prober.h"
#include "relay/dispatch/frame_scheduler.h"

namespace privacy_relay::dispatch {
namespace {

constexpr Duration kMaintenancePeriod = 10ms;
// Every affinity set is refreshed once in this many periods.
constexpr std::size_t kRefreshPeriodCount = 16;

// Connects the parts of dispatch to each other and to the relay.
class PoolDispatcher : public Dispatcher, WorkerLink::Delegate {
 public:
  PoolDispatcher(Runtime& runtime, ControllerLinks& controller_links, RelayLinks& relay_links,
                 const std::string& node_name, std::vector<std::unique_ptr<verify::Verifier>> verifiers,
                 const Metrics& metrics, const std::string& worker_pool)
      : runtime_(runtime),
        placeholder_reference_(verifiers.at(0)->needs_reference()
                                   ? verifiers[0]->create_canary_reference(runtime.generate_random())
                                   : ""),
        directory_(
            relay_links.get_own_address(), controller_links.size(),
            [this](std::uint64_t incarnation) {
              WorkerLink* link = pool_.find_link(incarnation);
              return link != nullptr ? link->get_health().get_state() : WorkerHealth::State::kNew;
            },
            worker_pool),
        pool_(runtime, directory_, std::move(verifiers), *this, metrics),
        exchange_(runtime, controller_links, relay_links, node_name, directory_, pool_),
        prober_(runtime, pool_, exchange_, metrics),
        scheduler_(runtime, pool_, exchange_, metrics),
        maintenance_timer_(runtime, kMaintenancePeriod, [this] { run_maintenance(); }),
        maintenance_time_(runtime.now()) {}

  std::unique_ptr<Route> open_route(StreamId stream, CreatorId creator, double frames_per_second,
                                    OutcomeSink& sink) override {
    return std::make_unique<StreamRoute>(*this, stream, creator, frames_per_second, sink);
  }

  [[nodiscard]] wire::CanaryDelay measure_canary_delay() override { return prober_.measure_delay(); }
  void set_relay_health(RelayHealth health) override { prober_.set_relay_health(health); }

  void set_excluded_workers(std::set<std::string> worker_names) override {
    pool_.set_excluded_workers(std::move(worker_names));
  }

  [[nodiscard]] bool has_idle_capacity(Duration remaining_time) const override {
    // In a stall of the workers no result reports a wait, but their attempts become overdue.
    return scheduler_.has_idle_capacity(remaining_time) && 2 * pool_.compute_usable_fraction() > 1;
  }
  [[nodiscard]] PoolSize get_pool_size() const override { return pool_.get_pool_size(); }

  [[nodiscard]] double get_pool_capacity() const override { return pool_.compute_capacity(); }

  [[nodiscard]] PoolLoad take_pool_load() override {
    PoolLoad load = pool_.get_meter().take_load(pool_.get_quorum_size() > 1);
    load.usable_fraction = pool_.compute_usable_fraction();
    return load;
  }

  void fill_pool_report(wire::PoolReport& report) override { pool_.fill_report(report); }

 private:
  class StreamRoute : public Route {
   public:
    StreamRoute(PoolDispatcher& owner, StreamId stream, CreatorId creator, double frames_per_second,
                OutcomeSink& sink)
        : owner_(owner),
          context_{stream, frames_per_second, sink, {owner.pool_, creator, frames_per_second}},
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
    pool_.run_maintenance(elapsed);
    prober_.run_maintenance();
    pool_.get_face_load_pacer().refill_tokens(elapsed);
    scheduler_.run_maintenance(elapsed, stream_count);
    for (std::size_t count = 0; count * kRefreshPeriodCount < stream_count; ++count) {
      refresh_order_.front()->refresh(now);
      refresh_order_.splice(refresh_order_.end(), refresh_order_, refresh_order_.begin());
    }
  }

  void on_link_failed(WorkerLink& link) override {
    prober_.on_link_failed(link);
    scheduler_.on_link_failed(link);
  }

  void on_face_loaded(Duration latency) override { pool_.get_face_load_pacer().record_load(latency); }

  void on_result(WorkerLink& link, const ResultHeader& header, const Buffer& output,
                 TimePoint arrival_time) override {
    if (CanaryProber::is_canary_attempt(header.attempt_id)) {
      prober_.on_result(link, header, output, arrival_time);
    } else {
      link.get_health().record_frame_answer(arrival_time);
      scheduler_.on_result(link, header, output, arrival_time);
    }
  }

  Runtime& runtime_;
  // A random face for creators who have none, or empty. It is constant because a link identifies a loaded
  // face by its creator and version.
  std::string placeholder_reference_;
  WorkerDirectory directory_;
  WorkerPool pool_;
  VerdictExchange exchange_;
  CanaryProber prober_;
  FrameScheduler scheduler_;
  std::list<AffinitySet*> refresh_order_;
  PeriodicTimer maintenance_timer_;
  TimePoint maintenance_time_;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime, ControllerLinks& controller_links,
                                              RelayLinks& relay_links, const std::string& node_name,
                                              std::vector<std::unique_ptr<verify::Verifier>> verifiers,
                                              const Metrics& metrics, const std::string& worker_pool) {
  return std::make_unique<PoolDispatcher>(runtime, controller_links, relay_links, node_name,
                                          std::move(verifiers), metrics, worker_pool);
}

}  // namespace privacy_relay::dispatch
