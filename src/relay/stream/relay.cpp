#include "relay/stream/relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "content/verify/create_verifiers.h"
#include "protocol/codec.h"
#include "protocol/health.pb.h"
#include "protocol/relay_links.h"
#include "relay/stream/client_session.h"
#include "relay/stream/ejection.h"
#include "relay/stream/idle_streams.h"
#include "relay/stream/overload_guard.h"
#include "relay/stream/stream_reports.h"

namespace privacy_relay::relay {
namespace {

// Each period of delay in noticing isolation adds to the black frames of every stream on the relay.
constexpr Duration kReadinessPeriod = 20ms;
constexpr Duration kLoadReportPeriod = 200ms;
constexpr Duration kStreamListPeriod = 1s;
// The leader must not admit streams into lost workers, so such a loss is reported at once.
constexpr double kUrgentSlotLoss = 0.1;
constexpr Duration kDrainTimeout = 5s;
// Relays reconnect to a returning controller within 750 ms of each other (journal/failover.md).
constexpr Duration kRecoveryDuration = 1s;

Message create_hello(Runtime& runtime, const RelayOptions& options) {
  wire::RelayHello hello;
  *hello.mutable_endpoint() = options.endpoint;
  hello.set_http_address(options.http_address);
  hello.set_incarnation(runtime.generate_random());
  hello.set_dispatches_per_frame(verify::get_dispatches_per_frame(options.verifier, options.masking_policy));
  hello.set_max_frames_per_second(options.config.max_frames_per_second);
  hello.set_max_bytes_per_second(options.config.max_ingress_bytes_per_second);
  return {MessageType::kRelayHello, serialize_proto(hello)};
}

prometheus::Gauge& add_ejection_gauge(const Metrics& metrics, const std::string& cause) {
  return metrics.add_gauge("relay_ejected",
                           "1 while the relay gets no streams because its canaries were late.",
                           {{"cause", cause}});
}

// The arguments must outlive the result.
RelayBackend create_backend(Runtime& runtime, const RelayOptions& options,
                            std::vector<std::unique_ptr<verify::Verifier>>& verifiers,
                            const Metrics& metrics) {
  RelayBackend backend;
  backend.create_dispatcher = [&](ControllerLinks& links, RelayLinks& relay_links) {
    return dispatch::create_dispatcher(runtime, links, relay_links, options.endpoint.node_name(),
                                       std::move(verifiers), metrics, options.endpoint.worker_pool());
  };
  backend.create_face_directory = [&](ControllerLinks& links, RelayLinks& relay_links) {
    return directory::create_face_directory(runtime, links, relay_links,
                                            {options.endpoint, options.state_file, options.cell}, metrics);
  };
  return backend;
}

}  // namespace

class Relay::Server : private ControllerLinks::Observer {
 public:
  Server(Runtime& runtime, const RelayOptions& options, const RelayBackend& backend,
         const Authorizer& authorizer, const Metrics& metrics)
      : options_(options),
        links_(runtime, options.controller_addresses, create_hello(runtime, options)),
        relay_links_(runtime, options.endpoint.address()),
        dispatcher_(backend.create_dispatcher(links_, relay_links_)),
        faces_(backend.create_face_directory(links_, relay_links_)),
        context_{runtime, options_, authorizer, *dispatcher_, *faces_, RelayMetrics(metrics)},
        streams_(context_, links_, [this](const auto& announcement) { apply_announcement(announcement); }),
        ejection_gauges_{&add_ejection_gauge(metrics, "network"), &add_ejection_gauge(metrics, "cpu")},
        overload_guard_(context_, streams_),
        substreams_(runtime,
                    [this](std::unique_ptr<Connection> substream) {
                      sessions_.push_back(
                          std::make_unique<ClientSession>(context_, streams_, std::move(substream), nullptr));
                    }),
        listener_(runtime.listen(
            options.listen_address,
            [this](std::unique_ptr<Connection> connection) { accept_connection(std::move(connection)); })),
        readiness_timer_(runtime, kReadinessPeriod,
                         [this] {
                           context_.polls.record_tick(context_.runtime.now(),
                                                      context_.runtime.get_idle_time());
                           measure_delay();
                           overload_guard_.check_pool_capacity();
                           update_readiness();
                         }),
        sweep_timer_(runtime, kSweepPeriod, [this] { sweep(); }),
        load_timer_(runtime, kLoadReportPeriod, [this] { report_load(); }) {
    links_.add_observer(*this);
    faces_->get_overrides().add_observer([this] {
      const auto& names = faces_->get_overrides().get_excluded_workers();
      dispatcher_->set_excluded_workers({names.begin(), names.end()});
    });
  }

  [[nodiscard]] bool is_ready() const {
    return context_.redirect == wire::REDIRECT_NONE && !context_.is_ejected;
  }
  [[nodiscard]] bool has_drain_override() const {
    return faces_->get_overrides().is_relay_drained(options_.endpoint.node_name());
  }

  void start_drain(std::function<void()> on_drained) {
    is_stopping_ = true;
    on_drained_ = std::move(on_drained);
    drain_deadline_ = context_.runtime.now() + kDrainTimeout;
    update_readiness();
  }

 private:
  void accept_connection(std::unique_ptr<Connection> connection) {
    if (connection->get_peer_role() == Role::kRelay) {
      relay_links_.add_connection(std::move(connection));
    } else if (connection->get_peer_role() == Role::kAdmin) {
      faces_->add_admin_connection(std::move(connection));
    } else {
      sessions_.push_back(
          std::make_unique<ClientSession>(context_, streams_, std::move(connection), &substreams_));
    }
  }

  void on_link_up(std::size_t controller_index) override {
    links_.send(controller_index, MessageType::kRelayLoad, load_);
  }

  void on_link_message(std::size_t /*controller_index*/, const Message& /*message*/) override {}

  void apply_announcement(const wire::LeaderAnnouncement& announcement) {
    ejection_.record_announcement(announcement);
    overload_guard_.apply_announcement(announcement);
  }

  void measure_delay() {
    const wire::CanaryDelay& delay = *load_.mutable_canary_delay() = dispatcher_->measure_canary_delay();
    ejection_.record_delay(context_.runtime.now(), delay);
    dispatcher_->set_relay_health(ejection_.get_health());
    const bool is_ejected = ejection_.is_ejected() || ejection_.should_redirect();
    // A relay that is proving its health keeps the cause of its ejection.
    if (ejection_.is_gray() || !is_ejected) {
      ejection_gauges_[0]->Set(is_ejected && !delay.is_spent_in_relay() ? 1 : 0);
      ejection_gauges_[1]->Set(is_ejected && delay.is_spent_in_relay() ? 1 : 0);
    }
  }

  [[nodiscard]] wire::Redirect select_drain_redirect() const {
    if (!faces_->has_quorum_lease(context_.runtime.now())) {
      return wire::REDIRECT_IMMEDIATE;
    }
    return is_stopping_ || faces_->is_lease_ending(context_.runtime.now()) || has_drain_override()
               ? wire::REDIRECT_GRACEFUL
               : wire::REDIRECT_NONE;
  }

  // Relays notice the loss or return of a majority of controllers at different times. Streams that followed
  // those differences would gather on the last relays to notice the loss, and the first to recover.
  void update_readiness() {
    const wire::Redirect drain_redirect = select_drain_redirect();
    // A gray relay would finish its frames late, and subscribers would delay the following ones for them.
    const wire::Redirect redirect = ejection_.should_redirect() ? wire::REDIRECT_IMMEDIATE : drain_redirect;
    const TimePoint now = context_.runtime.now();
    has_been_ready_ = has_been_ready_ || redirect == wire::REDIRECT_NONE;
    if (has_been_ready_ &&
        (drain_redirect == wire::REDIRECT_IMMEDIATE || ejection_.is_suspect_without_leader())) {
      recovery_end_time_ = now + kRecoveryDuration;
    }
    is_readiness_unstable_ = now < recovery_end_time_;
    // An ejected relay that is no longer gray accepts the publishers that have no other.
    context_.accepts_moves = drain_redirect == wire::REDIRECT_NONE && !is_readiness_unstable_ &&
                             load_.canary_delay().has_usable_worker() &&
                             !(ejection_.is_ejected() && ejection_.is_gray());
    context_.stays_gray = ejection_.stays_gray();
    const bool was_ejected = std::exchange(context_.is_ejected, ejection_.is_ejected());
    if (std::exchange(context_.redirect, redirect) == redirect && context_.is_ejected == was_ejected) {
      if (load_.is_readiness_unstable() != is_readiness_unstable_ ||
          ejection_.get_health() > reported_health_ ||
          dispatcher_->get_pool_size().slot_count < (1 - kUrgentSlotLoss) * load_.pool().slot_count()) {
        report_load();
      }
      return;
    }
    spdlog::info("relay {} is {}", options_.endpoint.address(),
                 is_ready()                                           ? "ready"
                 : redirect == wire::REDIRECT_GRACEFUL                ? "draining"
                 : context_.is_ejected || ejection_.should_redirect() ? "ejected"
                                                                      : "isolated from the cluster");
    context_.metrics.readiness.Set(is_ready() ? 1 : 0);
    report_load();
    if (redirect == wire::REDIRECT_GRACEFUL && !faces_->is_lease_ending(now)) {
      streams_.start_paced_redirects();
    } else {
      streams_.update_publishers();
    }
  }

  void sweep() {
    streams_.sweep();
    const TimePoint now = context_.runtime.now();
    if (overload_guard_.sweep(now)) {
      report_load();
    }
    context_.teardown_budget = kTeardownsPerSweep;
    for (const auto& session : sessions_) {
      session->sweep(now);
    }
    substreams_.sweep(now);
    std::erase_if(sessions_, [](const auto& session) { return session->is_closed(); });

    RelayMetrics& metrics = context_.metrics;
    metrics.output.flush(now, load_);
    metrics.client_connections.Set(static_cast<double>(sessions_.size()));
    metrics.subscriptions.Set(context_.receiver_count);
    metrics.remaining_egress.Set(options_.config.max_egress_bytes_per_second -
                                 context_.reserved_egress_bytes_per_second);

    if (on_drained_ && (now >= drain_deadline_ || streams_.is_drained()) && faces_->leave_cluster()) {
      if (const auto count = std::ranges::count_if(
              streams_.get_streams(), [](const auto& entry) { return entry.second.has_publisher(); });
          count > 0) {
        spdlog::warn("relay {} stops with {} streams whose publishers found no ready relay within {} s",
                     options_.endpoint.address(), count, to_seconds(kDrainTimeout));
      }
      next_stream_list_time_ = now;  // The streams' final counts.
      report_load();
      std::exchange(on_drained_, nullptr)();
    }
  }

  void report_load() {
    load_.set_is_ready(is_ready());
    load_.set_is_readiness_unstable(is_readiness_unstable_);
    load_.set_subscriber_count(context_.receiver_count);
    load_.set_client_connection_count(context_.authenticated_connection_count);
    load_.set_max_client_connection_count(std::min<std::size_t>(options_.max_connection_count, UINT32_MAX));
    load_.set_is_ejected(ejection_.is_ejected());
    load_.set_is_suspect(ejection_.is_suspect());
    ejection_.record_report();
    reported_health_ = ejection_.get_health();
    load_.set_lacks_controller_majority(!faces_->has_controller_majority(context_.runtime.now()));
    load_.set_lacks_group_renewals(faces_->lacks_group_renewals());
    fill_egress_report(context_, streams_, load_);
    overload_guard_.fill_load(load_);
    const dispatch::PoolSize pool_size = dispatcher_->get_pool_size();
    load_.mutable_pool()->set_worker_count(pool_size.worker_count);
    load_.mutable_pool()->set_slot_count(pool_size.slot_count);
    dispatcher_->fill_pool_report(*load_.mutable_pool());
    if (context_.runtime.now() >= next_stream_list_time_) {
      next_stream_list_time_ = context_.runtime.now() + kStreamListPeriod;
      idle_streams_.fill_load(streams_, options_.endpoint.address(), context_.runtime.now(), load_);
      load_.set_stream_reports(encode_stream_reports(streams_));
    }
    links_.broadcast(MessageType::kRelayLoad, load_);
    load_.clear_stream_reports();
  }

  // Members are destroyed in reverse order: sessions refer to streams, and streams hold routes and faces.
  RelayOptions options_;
  ControllerLinks links_;
  RelayLinks relay_links_;
  std::unique_ptr<dispatch::Dispatcher> dispatcher_;
  std::unique_ptr<directory::FaceDirectory> faces_;
  RelayContext context_;
  StreamTable streams_;
  std::array<prometheus::Gauge*, 2> ejection_gauges_;  // By CanaryDelay::is_spent_in_relay.
  OverloadGuard overload_guard_;
  SubstreamServer substreams_;
  std::vector<std::unique_ptr<ClientSession>> sessions_;
  std::unique_ptr<Listener> listener_;
  PeriodicTimer readiness_timer_;
  PeriodicTimer sweep_timer_;
  PeriodicTimer load_timer_;

  Ejection ejection_{kReadinessPeriod};
  wire::RelayLoad load_;
  IdleStreams idle_streams_;
  TimePoint next_stream_list_time_ = TimePoint::min();
  RelayHealth reported_health_ = RelayHealth::kHealthy;
  bool has_been_ready_ = false;
  bool is_readiness_unstable_ = false;  // See wire::RelayLoad.
  TimePoint recovery_end_time_ = TimePoint::min();
  bool is_stopping_ = false;
  std::function<void()> on_drained_;
  TimePoint drain_deadline_;
};

Relay::Relay(Runtime& runtime, const RelayOptions& options,
             std::vector<std::unique_ptr<verify::Verifier>> verifiers, const Authorizer& authorizer,
             const Metrics& metrics)
    : Relay(runtime, options, create_backend(runtime, options, verifiers, metrics), authorizer, metrics) {}

Relay::Relay(Runtime& runtime, const RelayOptions& options, const RelayBackend& backend,
             const Authorizer& authorizer, const Metrics& metrics)
    : server_(std::make_unique<Server>(runtime, options, backend, authorizer, metrics)) {}

Relay::~Relay() = default;

bool Relay::has_drain_override() const {
  return server_->has_drain_override();
}

bool Relay::is_ready() const {
  return server_->is_ready();
}

void Relay::start_drain(std::function<void()> on_drained) {
  server_->start_drain(std::move(on_drained));
}

}  // namespace privacy_relay::relay
