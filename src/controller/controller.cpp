#include "controller/controller.h"

#include <map>

#include "controller/events/record_events.h"
#include "controller/frontend/cell_router.h"
#include "controller/session.h"
#include "controller/shards/shard_service.h"
#include "controller/streams/history_eraser.h"
#include "protocol/controller_links.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kHousekeepingPeriod = 250ms;

}  // namespace

class Controller::Implementation {
 public:
  Implementation(Runtime& runtime, store::Store& store, const Authorizer& authorizer, const Config& config,
                 const ControllerOptions& options, const Metrics& metrics)
      : runtime_(runtime),
        metrics_(metrics),
        on_elected_(options.on_elected),
        dispatches_per_frame_(config.verifier == VerifierKind::kChecker ? 1 : 2),
        registry_options_{.controller_addresses = config.get_controller_addresses(),
                          .controller_index = options.index,
                          .lease = config.registry.lease,
                          .max_outage = config.registry.max_outage,
                          .deployment_id = config.registry.deployment_id,
                          .face_key = options.face_key,
                          .local_record = options.local_record,
                          .replaced_address = options.replaced_address,
                          .disk_id = options.disk_id,
                          .recorded_term = options.recorded_term,
                          .encode_events = options.has_events ? events::encode_record_events : nullptr,
                          .cell = config.cell,
                          .has_other_cells = !config.other_cells.empty()},
        registry_(runtime, store, registry_options_, metrics),
        overrides_(runtime, store, registry_, [this] { health_.apply_overrides(); }),
        health_(runtime, overrides_, metrics),
        capacities_(config.admission.reserve),
        records_(runtime, registry_, create_record_observer()),
        stream_ends_(
            runtime, records_, [this] { return leader_ != nullptr; }, metrics),
        leader_context_{runtime,
                        store,
                        registry_options_,
                        health_,
                        capacities_,
                        records_,
                        [this] { return election_.is_sole_leader(); },
                        options.ticket_key,
                        config.worker_pools},
        election_(runtime, store, options.index, config.controllers.size(), create_election_callbacks()),
        forwarder_(runtime, get_peer_addresses(config.get_controller_addresses(), options.index),
                   [this, addresses = config.get_controller_addresses()] {
                     const std::size_t index = election_.find_other_leader().value_or(addresses.size());
                     return index < addresses.size() ? std::optional(addresses[index]) : std::nullopt;
                   }),
        placements_(health_.get_membership(), [this](CreatorId creator) { locator_.handle_change(creator); }),
        locator_(runtime, election_, leader_, records_, stream_ends_, placements_),
        counters_(metrics),
        placement_service_(election_, leader_, registry_, records_, stream_ends_, locator_, counters_,
                           get_frame_format(config.verifier), options.ticket_key),
        queue_({runtime, election_, leader_, placement_service_, forwarder_, counters_}, metrics),
        cell_router_(
            runtime, config, [this] { return registry_.find_shard_map(); }, metrics),
        request_authorizer_(authorizer, options.ticket_key, counters_),
        frontend_({runtime, request_authorizer_,
                   [this](ClientRequest request) { submit_request(std::move(request)); },
                   [](const ClientFrontend::Task& task) { task(); }},
                  metrics),
        context_{runtime,
                 health_,
                 election_,
                 leader_,
                 request_authorizer_,
                 queue_,
                 frontend_,
                 stream_ends_,
                 placements_,
                 registry_,
                 [this](Session& session) { sessions_.erase(session.get_id()); },
                 add_rejected_message_counter(metrics),
                 add_send_overflow_counter(metrics),
                 metrics.add_counter("late_lease_requests_total",
                                     "Lease requests that waited over 100 ms on this host."),
                 options.on_stream_reports},
        listener_(options.is_listening ? runtime.listen(config.controllers.at(options.index).address,
                                                        [this](std::unique_ptr<Connection> connection) {
                                                          add_connection(std::move(connection));
                                                        })
                                       : nullptr),
        shard_service_(create_shard_context(store), options.face_key, options.shard_transport),
        housekeeping_timer_(runtime, kHousekeepingPeriod, [this] { run_housekeeping(); }) {
    election_.observe_term(options.recorded_term);
    placement_service_.on_refusal = options.on_refusal;
    registry_.set_shard_observer([this] { handle_shard_change(); });
    registry_.set_term_observer([this](std::uint64_t term) { election_.observe_earlier_term(term); });
  }

  // The leader answers its waiting clients through sessions and the placement service.
  ~Implementation() { leader_.reset(); }

  [[nodiscard]] ControllerStatus get_status() {
    ControllerStatus status;
    status.term = election_.get_term();
    status.store_error = election_.get_store_error();
    status.worker_count = health_.get_membership().workers.size();
    status.healthy_worker_count = health_.count_workers(wire::WORKER_HEALTHY);
    status.quarantined_worker_count = health_.count_workers(wire::WORKER_QUARANTINED);
    for (const auto& [address, relay] : health_.get_membership().relays) {
      ++status.relay_count;
      status.ready_relay_count += relay.can_take_streams() ? 1 : 0;
    }
    status.are_relays_silent = health_.is_isolated();
    status.capacity = capacities_.compute_sum(&PoolCapacity::get_total);
    status.admission_limit = capacities_.compute_sum(&PoolCapacity::get_admission_limit);
    if (leader_) {
      leader_->fill_status(status);
    }
    if (status.is_admitting && !election_.is_sole_leader()) {
      status.is_admitting = false;
      status.room_stream_count = 0;
      status.binding_limit = "store";
    }
    return status;
  }

 private:
  friend class Controller;

  StreamRecords::Observer create_record_observer() {
    return {.on_change =
                [this](CreatorId creator) {
                  if (leader_) {
                    leader_->handle_record_change(creator);
                  }
                  locator_.handle_change(creator);
                },
            .on_progress =
                [this] {
                  if (leader_) {
                    leader_->check_confirmations();
                  }
                },
            .on_face_deletion = [this](CreatorId creator) { history_eraser_.add_creator(creator); }};
  }

  Election::Callbacks create_election_callbacks() {
    return {.on_elected =
                [this](const Election::Term& term) {
                  on_elected_(term.number);
                  registry_.raise_settled_revision(term.settled_revision);
                  leader_ = std::make_unique<Leader>(leader_context_, term, dispatches_per_frame_, metrics_);
                },
            .on_deposed = [this] { leader_.reset(); },
            .can_lead = [this] { return !health_.is_isolated() && !registry_.has_local_alarm(); },
            .has_relay = [this] { return health_.has_contact(); },
            .is_leader_responsive = [this] { return forwarder_.is_leader_responsive(); },
            .has_stream_records = [this] { return leader_->has_stream_records(); },
            .get_settled_revision = [this] { return registry_.get_settled_revision(); },
            .get_admitted_frames_per_second =
                [this] { return leader_->get_pools().get_installed_frames_per_second(); }};
  }

  ShardContext create_shard_context(store::Store& store) {
    return {runtime_,
            store,
            registry_,
            overrides_,
            [this] { return leader_ != nullptr; },
            [this] { return election_.get_term(); },
            [this] { return leader_ ? leader_->count_streams_by_shard() : std::nullopt; },
            [this] { return leader_ ? leader_->count_room() : StreamRooms{}; }};
  }

  void handle_shard_change() {
    election_.observe_term(registry_.find_shard_table()->get_moves().min_term());
    if (leader_) {
      leader_->handle_shard_change();
    }
    locator_.handle_shard_change();
    shard_service_.update_tasks();
  }

  void add_connection(std::unique_ptr<Connection> connection) {
    if (is_node_role(connection->get_peer_role())) {
      const std::uint64_t id = next_session_id_++;
      sessions_[id] = std::make_shared<Session>(context_, id, std::move(connection));
    } else {
      frontend_.add_connection(std::move(connection));
    }
  }

  void submit_request(ClientRequest request) {
    if (!cell_router_.route_request(request)) {
      queue_.add_request(std::move(request));
    }
  }

  void run_housekeeping() {
    capacities_.update(runtime_.now(), health_.get_membership());
    if (leader_ && !election_.is_sole_leader()) {
      leader_->announce_to_all();
    }
    export_status_gauges(get_status(), metrics_);
  }

  Runtime& runtime_;
  Metrics metrics_;
  std::function<void(std::uint64_t)> on_elected_;
  double dispatches_per_frame_;
  // Declared before the registry, which refers to their connections until it is destroyed.
  std::map<std::uint64_t, std::shared_ptr<Session>> sessions_;
  std::uint64_t next_session_id_ = 0;
  registry::RegistryOptions registry_options_;
  registry::Registry registry_;
  Overrides overrides_;
  HealthMonitor health_;
  PoolCapacities capacities_;
  std::unique_ptr<Leader> leader_;
  StreamRecords records_;
  HistoryEraser history_eraser_{runtime_, registry_, records_};
  EndWriter stream_ends_;
  Leader::Context leader_context_;
  Election election_;
  RequestForwarder forwarder_;
  PlacementDirectory placements_;
  StreamLocator locator_;
  RequestCounters counters_;
  PlacementService placement_service_;
  AdmissionQueue queue_;
  CellRouter cell_router_;
  RequestAuthorizer request_authorizer_;
  ClientFrontend frontend_;
  SessionContext context_;
  std::unique_ptr<Listener> listener_;
  ShardService shard_service_;
  PeriodicTimer housekeeping_timer_;
};

Controller::Controller(Runtime& runtime, store::Store& store, const Authorizer& authorizer,
                       const Config& config, const ControllerOptions& options, const Metrics& metrics)
    : implementation_(
          std::make_unique<Implementation>(runtime, store, authorizer, config, options, metrics)) {}

Controller::~Controller() = default;

void Controller::add_connection(std::unique_ptr<Connection> connection) {
  implementation_->add_connection(std::move(connection));
}

void Controller::submit_request(ClientRequest request) {
  implementation_->submit_request(std::move(request));
}

RequestAuthorizer& Controller::get_request_authorizer() {
  return implementation_->request_authorizer_;
}

bool Controller::is_leader() const {
  return implementation_->leader_ != nullptr;
}

ControllerStatus Controller::get_status() const {
  return implementation_->get_status();
}

std::vector<WorkerSummary> Controller::list_workers() const {
  std::vector<WorkerSummary> workers = implementation_->health_.list_workers();
  for (WorkerSummary& worker : workers) {
    if (worker.state == wire::WORKER_HEALTHY) {
      worker.capacity =
          worker.hello.slot_count() *
          implementation_->capacities_.get_capacity(worker.hello.worker_pool()).get_slot_capacity();
    }
  }
  return workers;
}

std::uint64_t Controller::get_membership_version() const {
  return implementation_->health_.get_membership_version();
}

void Controller::set_departure_observer(DepartureObserver observer) {
  implementation_->health_.set_departure_observer(std::move(observer));
}

bool Controller::has_complete_membership() const {
  return implementation_->health_.has_complete_membership();
}

std::vector<RelaySummary> Controller::list_relays() const {
  std::vector<RelaySummary> statuses;
  for (const auto& [address, relay] : implementation_->health_.get_membership().relays) {
    statuses.push_back({relay.hello.endpoint(), relay.load,
                        relay.can_take_streams() && implementation_->health_.has_contact(),
                        relay.is_drain_requested});
    statuses.back().http_address = relay.hello.http_address();
    if (implementation_->leader_) {
      implementation_->leader_->fill_status(statuses.back());
    }
  }
  return statuses;
}

std::vector<StreamSummary> Controller::list_streams(StreamId after, std::size_t limit) const {
  return implementation_->leader_ ? implementation_->leader_->list_streams(after, limit)
                                  : std::vector<StreamSummary>();
}

registry::Registry& Controller::get_registry() {
  return implementation_->registry_;
}

CellRouter& Controller::get_cell_router() {
  return implementation_->cell_router_;
}

const std::vector<CellAddresses>& Controller::get_cell_http_addresses() const {
  return implementation_->cell_router_.get_http_addresses();
}

Overrides& Controller::get_overrides() {
  return implementation_->overrides_;
}

StreamRecords& Controller::get_stream_records() {
  return implementation_->records_;
}

ShardService& Controller::get_shard_service() {
  return implementation_->shard_service_;
}

void Controller::reconcile_creator(CreatorId creator) {
  if (implementation_->leader_) {
    implementation_->leader_->handle_record_change(creator);
  }
}

void Controller::observe_term(std::uint64_t term) {
  implementation_->election_.observe_term(term);
}

void Controller::resign_leadership(std::function<void()> on_done) {
  implementation_->election_.resign(std::move(on_done));
}

}  // namespace privacy_relay::controller
