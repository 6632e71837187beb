#include "controller/registry/registry.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <span>

#include "controller/leases/lease_table.h"
#include "controller/leases/membership_guard.h"
#include "controller/leases/restart_guard.h"
#include "controller/registry/request_queue.h"
#include "protocol/codec.h"
#include "protocol/controller_links.h"
#include "protocol/relay_identity.h"
#include "protocol/stream_record.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kTickPeriod = 50ms;
// Writes are forwarded only to a controller that has committed a batch this recently.
constexpr Duration kWriterIdleTimeout = 200ms;
// While both cells are healthy, shards are frozen for a few writes.
constexpr Duration kMaxFreezeDuration = 2s;
constexpr std::size_t kMaxRecordsPerRequest = 256;
// Record responses are optional, so they are dropped for a controller that has stopped reading.
constexpr std::size_t kMaxQueuedResponseBytes = std::size_t{4} << 20U;

Message make_hello(const RegistryOptions& options) {
  wire::RegistryHello hello;
  hello.set_controller_index(static_cast<std::uint32_t>(options.controller_index));
  hello.set_recorded_term(options.recorded_term);
  return {MessageType::kRegistryHello, serialize_proto(hello)};
}

}  // namespace

// Routes messages to the components, and runs them together once per event loop iteration.
class Registry::Implementation : public ControllerLinks::Observer {
 public:
  Implementation(Runtime& runtime, store::Store& store, const RegistryOptions& options,
                 const Metrics& metrics)
      : runtime_(runtime),
        controller_index_(options.controller_index),
        controller_count_(options.controller_addresses.size()),
        local_record_(options.local_record),
        rejected_message_counter_(metrics.add_counter("registry_rejected_messages_total",
                                                      "Malformed or unauthorized registry messages.")),
        revision_gauge_(metrics.add_gauge("registry_revision", "The newest change log revision.")),
        alarm_gauge_(metrics.add_gauge("registry_alarm", "1 while the store is rolled back or unreadable.")),
        lease_gauge_(metrics.add_gauge("registry_leases", "Unexpired leases granted to relays.")),
        cache_gauge_(metrics.add_gauge("registry_cached_faces", "Face records in memory.")),
        step_timer_(runtime.create_timer([this] { run_step(); })),
        cache_(options.max_idle_cache_bytes,
               [this](const wire::FaceRecord& record) { publish_record(record); }),
        shards_(cache_, options.cell, options.has_other_cells),
        groups_(
            runtime, store, options, direct_overrides_,
            [this](const auto& list) { add_direct_overrides(list); }, metrics),
        leases_(runtime, cache_, groups_, options.lease, metrics),
        peers_(runtime, get_peer_addresses(options.controller_addresses, options.controller_index),
               make_hello(options)),
        log_(runtime, store, cache_, options.controller_index, options.face_key, options.local_record,
             options.encode_events,
             {.on_progress = [this] { schedule_step(); },
              .on_gap = [this](std::uint64_t revision) { leases_.reload_faces(revision); },
              .on_commit = [this](const auto& batch) { broadcast_batch(batch); },
              .on_verification_change =
                  [this](bool is_verified) {
                    membership_guard_.set_store_verified(is_verified);
                    record_missing_positions();
                  }},
             metrics),
        restart_guard_(runtime, store, options.controller_index, options.lease,
                       local_record_ != nullptr && local_record_->get_initial_state().state.has_groups()),
        membership_guard_(runtime, store, options,
                          [this](bool is_member) {
                            restart_guard_.set_store_verified(is_member);
                            groups_.set_store_verified(is_member);
                          }),
        quorum_(controller_count_),
        requests_(runtime, cache_, log_, quorum_, shards_, options.lease,
                  {.on_ready = [this] { schedule_step(); },
                   .forward_write = [this](const FaceWrite& write) { return forward_write(write); },
                   .get_alarm = [this]() -> const std::string& { return get_alarm(); }},
                  metrics),
        tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }) {
    peers_.add_observer(*this);
    if (local_record_ != nullptr) {
      local_record_->set_durability_observer([this] { schedule_step(); });
      add_direct_overrides(local_record_->get_initial_state().state.direct_overrides());
    }
    cache_.pin_creator(kOverridesRecordId);
    cache_.request_record(kOverridesRecordId);
  }

  bool on_message(Connection& connection, const Message& message) {
    const Role role = connection.get_peer_role();
    if (role != Role::kRelay && role != Role::kController) {
      rejected_message_counter_.Increment();
      send_error(connection, wire::UNAUTHORIZED,
                 "registry messages require a relay or controller certificate");
      return false;
    }
    if (!(role == Role::kRelay ? handle_relay_message(connection, message)
                               : handle_peer_message(connection, message))) {
      rejected_message_counter_.Increment();
      send_malformed_error(connection, message);
      return false;
    }
    if (role == Role::kRelay && message.arrival_time > relay_message_time_ &&
        groups_.is_admitted(connection)) {
      relay_message_time_ = message.arrival_time;
    }
    // A step visits every waiting request, and a storm brings subscriptions in every iteration.
    if (message.type == MessageType::kFaceSubscribe ? cache_.has_load_requests()
                                                    : message.type != MessageType::kLeaseRequest) {
      schedule_step();
    }
    return true;
  }

  void on_closed(Connection& connection) {
    leases_.close_session(connection);
    groups_.remove_connection(connection);
    remove_waiting_request(connection);
    peer_indices_.erase(&connection);
    first_lease_requests_.erase(&connection);
  }

  [[nodiscard]] RequestQueue& get_requests() { return requests_; }
  [[nodiscard]] bool forget_lost_relays() { return groups_.forget_lost_relays(); }

  [[nodiscard]] RegistryStatus get_status() const {
    return {.is_ready = log_.is_ready() && restart_guard_.can_grant(),
            .alarm = get_alarm(),
            .revision = log_.get_revision(),
            .leased_relay_count = leases_.count_leases(),
            .waits = describe_waits(),
            .earlier_leases_end_time = earlier_leases_end_time_,
            .verification_time = log_.get_barrier_time()};
  }

 private:
  friend class Registry;

  [[nodiscard]] const std::string& get_alarm() const {
    return log_.get_alarm().empty() ? get_refusal() : log_.get_alarm();
  }

  // Why this process must not act as the controller with its index.
  [[nodiscard]] const std::string& get_refusal() const {
    if (!shards_.get_refusal().empty()) {
      return shards_.get_refusal();
    }
    return groups_.get_refusal().empty() ? membership_guard_.get_refusal() : groups_.get_refusal();
  }

  [[nodiscard]] std::vector<std::string> describe_waits() const {
    std::vector<std::string> waits = groups_.describe_waits();
    if (!have_earlier_leases_ended()) {
      waits.emplace_back("it confirms no write until the leases from before its start have ended");
    }
    if (const std::set<std::string> addresses = leases_.list_blocking_relays(); !addresses.empty()) {
      waits.push_back(
          fmt::format("writes wait for the leases of the silent relays at {}", fmt::join(addresses, ", ")));
    }
    if (std::string failure = local_record_ != nullptr ? local_record_->describe_failure() : "";
        !failure.empty()) {
      waits.push_back(std::move(failure));
    }
    if (const std::set<CreatorId>& creators = log_.get_unreadable_creators(); !creators.empty()) {
      waits.push_back(describe_unreadable_record(*creators.begin()));
    }
    if (!frozen_shards_.empty() && runtime_.now() > freeze_time_ + kMaxFreezeDuration) {
      waits.push_back(
          fmt::format("a move has stalled, and the shards {} are frozen; `shards list` names the cause",
                      fmt::join(frozen_shards_, ", ")));
    }
    return waits;
  }

  [[nodiscard]] bool have_earlier_leases_ended() const {
    return restart_guard_.can_confirm() && groups_.is_restart_complete();
  }

  bool handle_relay_message(Connection& connection, const Message& message) {
    switch (message.type) {
      case MessageType::kLeaseRequest:
        return handle_proto<wire::LeaseRequest>(
            message, [&](const auto& request) { handle_lease_request(connection, request); });
      case MessageType::kFaceSubscribe:
        return handle_proto<wire::FaceSubscribe>(
            message, [&](const auto& request) { leases_.add_subscription(connection, request); });
      case MessageType::kFaceUnsubscribe:
        return handle_proto<wire::FaceUnsubscribe>(message, [&](const auto& request) {
          leases_.remove_subscription(connection, CreatorId{request.creator_id()});
        });
      case MessageType::kFaceApplied:
        return handle_proto<wire::FaceApplied>(
            message, [&](const auto& applied) { leases_.complete_push(connection, applied.push_id()); });
      case MessageType::kGroupFenceResponse:
        return handle_proto<wire::GroupFenceResponse>(
            message, [&](const auto& response) { groups_.apply_fence_response(connection, response); });
      case MessageType::kRelayLeave:
        leases_.release_leases(connection);
        groups_.apply_leave(connection);
        remove_waiting_request(connection);
        return true;
      case MessageType::kDirectOverrideList:
        return handle_proto<wire::DirectOverrideList>(message,
                                                      [&](const auto& list) { add_direct_overrides(list); });
      default:
        return false;
    }
  }

  void add_direct_overrides(const wire::DirectOverrideList& list) {
    if (direct_overrides_.add_entries(list)) {
      leases_.broadcast_message(MessageType::kDirectOverrideList, direct_overrides_.make_list());
      handle_override_change();
    }
  }

  void handle_override_change() {
    have_overrides_changed_ = true;
    if (local_record_ != nullptr) {
      local_record_->record_direct_overrides(direct_overrides_.make_list());
    }
  }

  // A restore must learn of them, although it runs after the nodes that reported them have stopped.
  void record_missing_positions() {
    if (local_record_ != nullptr && (log_.is_ready() || !log_.get_alarm().empty())) {
      local_record_->record_missing_positions(log_.is_store_verified() ? std::vector<wire::LogPosition>()
                                                                       : log_.list_unverified_positions());
    }
  }

  void handle_lease_request(Connection& connection, const wire::LeaseRequest& request) {
    if (request.has_endpoint()) {
      first_lease_requests_[&connection] = request;
    }
    if (const auto first = first_lease_requests_.find(&connection);
        first != first_lease_requests_.end() && on_lease_request_) {
      on_lease_request_(first->second);
    }
    // The relay's majority would not intersect every majority that confirms a write.
    if (request.controller_count() != 0 &&
        request.controller_count() / 2 + controller_count_ / 2 + 2 <= controller_count_) {
      if (request.has_endpoint()) {
        spdlog::error("relay {} gets no lease: its configuration has {} controllers, expected {}",
                      request.endpoint().address(), request.controller_count(), controller_count_);
      }
      return;
    }
    log_.observe_position(make_position(request.highest_revision(), 0));
    log_.observe_position(request.highest_position());
    remove_waiting_request(connection);
    if (!groups_.add_request(connection, request)) {
      send_proto(connection, MessageType::kSessionReset, wire::SessionReset());
      return;
    }
    if (request.has_endpoint()) {
      leases_.set_identity(connection,
                           format_relay_identity(request.disk_id(), request.endpoint().address()));
      if (!direct_overrides_.get_creators_by_id().empty()) {
        send_proto(connection, MessageType::kDirectOverrideList, direct_overrides_.make_list());
      }
    }
    if (!groups_.is_admitted(connection)) {
      waiting_requests_.emplace_back(&connection, request).second.clear_endpoint();
      return;
    }
    relay_overrides_version_ = std::max(relay_overrides_version_, request.overrides_version());
    // A lagging controller may renew, because it confirms nothing that it lacks. It grants no first lease:
    // if it has restarted from a rolled-back store, it no longer has everything that it once confirmed.
    const bool may_be_rolled_back = request.highest_revision() > log_.get_revision() ||
                                    (!log_.get_alarm().empty() && log_.has_unverified_positions());
    if (log_.is_ready() && restart_guard_.can_grant() && get_refusal().empty() &&
        (!may_be_rolled_back || (leases_.has_lease(connection) && log_.get_alarm().empty()))) {
      leases_.grant_lease(connection, request, log_.get_position());
    }
  }

  void remove_waiting_request(const Connection& connection) {
    std::erase_if(waiting_requests_, [&](const auto& waiting) { return waiting.first == &connection; });
  }

  bool handle_peer_message(Connection& connection, const Message& message) {
    if (message.type == MessageType::kRegistryHello) {
      const auto hello = parse_proto<wire::RegistryHello>(message);
      const bool is_valid = hello && hello->controller_index() < controller_count_ &&
                            hello->controller_index() != controller_index_;
      if (is_valid) {
        peer_indices_[&connection] = hello->controller_index();
        if (known_peer_indices_.insert(hello->controller_index()).second && on_peer_term_) {
          on_peer_term_(hello->recorded_term());
        }
      }
      return is_valid;
    }
    const auto peer = peer_indices_.find(&connection);
    if (peer == peer_indices_.end()) {
      return false;
    }
    switch (message.type) {
      case MessageType::kCommittedBatch:
        return handle_proto<wire::CommittedBatch>(message, [&](const auto& batch) {
          last_writer_index_ = peer->second;
          last_batch_time_ = runtime_.now();
          log_.apply_committed_batch(batch);
        });
      case MessageType::kForwardedWrite:
        return handle_proto<wire::ForwardedWrite>(message, [&](const auto& write) {
          requests_.add_request(RequestQueue::Kind::kForwardedWrite,
                                {.creator = CreatorId{write.creator_id()},
                                 .reference = write.reference(),
                                 .expected_version = FaceVersion{write.expected_version()},
                                 .request_id = write.request_id(),
                                 .is_probably_new = write.is_import(),
                                 .operation = write.operation()},
                                [](const FaceResult&) {});
        });
      case MessageType::kConfirmation:
        return handle_proto<wire::Confirmation>(message, [&](const auto& confirmation) {
          log_.observe_position(make_position(confirmation.revision(), confirmation.history_id()));
          for (const wire::LogPosition& position : confirmation.unverified_positions()) {
            log_.observe_position(position);
          }
          quorum_.set_confirmation(peer->second, confirmation);
        });
      case MessageType::kRecordRequest:
        return handle_proto<wire::RecordRequest>(
            message, [&](const auto& request) { send_records(connection, request); });
      default:
        return false;
    }
  }

  void publish_record(const wire::FaceRecord& record) {
    leases_.publish_record(record);
    have_shards_changed_ = shards_.apply_record(record) || have_shards_changed_;
    // A record that is only loaded is older than the log's position, except for the latest write.
    const bool is_deletion = record.reference().empty() && record.version() != 0 &&
                             get_record_revision(record) == cache_.get_revision() &&
                             !is_canary_id(CreatorId{record.creator_id()});
    if (is_deletion || is_stream_record_id(CreatorId{record.creator_id()})) {
      changed_stream_records_.push_back(CreatorId{record.creator_id()});
    }
    wire::OverrideList list;
    if (CreatorId{record.creator_id()} == kOverridesRecordId && list.ParseFromString(record.reference())) {
      direct_overrides_.remove_merged_entries(list);
      handle_override_change();
    }
  }

  void broadcast_batch(const wire::CommittedBatch& batch) {
    last_writer_index_ = controller_index_;
    peers_.broadcast(MessageType::kCommittedBatch, batch);
  }

  // Controllers that append concurrently fail each other's condition on the head, and one can starve.
  bool forward_write(const FaceWrite& write) {
    const std::size_t link_index = last_writer_index_ - (last_writer_index_ > controller_index_ ? 1 : 0);
    if (last_writer_index_ == controller_index_ || runtime_.now() > last_batch_time_ + kWriterIdleTimeout ||
        !peers_.is_up(link_index)) {
      return false;
    }
    wire::ForwardedWrite forwarded;
    forwarded.set_creator_id(to_integer(write.creator));
    forwarded.set_reference(write.reference);
    forwarded.set_expected_version(to_integer(write.expected_version));
    forwarded.set_request_id(write.request_id);
    forwarded.set_operation(write.operation);
    forwarded.set_is_import(write.is_probably_new);
    peers_.send(link_index, MessageType::kForwardedWrite, forwarded);
    return true;
  }

  void send_records(Connection& connection, const wire::RecordRequest& request) {
    if (!log_.get_alarm().empty() || connection.get_queued_bytes() > kMaxQueuedResponseBytes) {
      return;
    }
    wire::RecordResponse response;
    response.set_revision(log_.get_revision());
    for (const std::uint64_t creator : request.creator_ids()) {
      const wire::FaceRecord* record = cache_.find_record(CreatorId{creator});
      if (record != nullptr && static_cast<std::size_t>(response.records_size()) < kMaxRecordsPerRequest) {
        *response.add_records() = *record;
      }
    }
    if (!response.records().empty()) {
      send_proto(connection, MessageType::kRecordResponse, response);
    }
  }

  void on_link_up(std::size_t /*peer_index*/) override {
    sent_confirmation_.reset();
    is_confirmation_due_ = true;
    schedule_step();
  }

  void on_link_message(std::size_t /*peer_index*/, const Message& message) override {
    if (message.type != MessageType::kRecordResponse || !log_.is_ready()) {
      return;
    }
    if (const auto response = parse_proto<wire::RecordResponse>(message)) {
      for (const wire::FaceRecord& record : response->records()) {
        cache_.fill_record(record, response->revision());
      }
      schedule_step();
    }
  }

  void schedule_step() {
    if (!std::exchange(is_step_scheduled_, true)) {
      step_timer_->arm_at(runtime_.now());
    }
  }

  void run_step() {
    is_step_scheduled_ = false;
    publish_confirmation();
    quorum_.advance_revision(log_);
    if (std::exchange(have_overrides_changed_, false) && on_override_change_) {
      on_override_change_();
    }
    if (std::exchange(have_shards_changed_, false)) {
      handle_shard_change();
    }
    on_stream_step_(std::exchange(changed_stream_records_, {}));
    requests_.process_requests();
    // Another controller usually has the face of a new stream, so a store outage does not delay it.
    request_records(cache_.take_new_misses());
    log_.start_read();
  }

  void handle_shard_change() {
    std::vector<std::uint32_t> frozen_shards;
    for (const ShardId shard : shards_.find_table()->list_shards(wire::SHARD_FROZEN)) {
      frozen_shards.push_back(to_integer(shard));
    }
    if (frozen_shards != frozen_shards_) {
      frozen_shards_ = std::move(frozen_shards);
      freeze_time_ = runtime_.now();
    }
    on_shard_change_();
  }

  void publish_confirmation() {
    wire::Confirmation confirmation;
    confirmation.set_revision(log_.get_revision());
    confirmation.set_batch_id(log_.get_position().batch_id());
    confirmation.set_history_id(log_.get_position().history_id());
    if (!log_.is_store_verified()) {
      for (const wire::LogPosition& position : log_.list_unverified_positions()) {
        *confirmation.add_unverified_positions() = position;
      }
    }
    std::uint64_t confirmed_count = 0;
    if (have_earlier_leases_ended() && get_alarm().empty()) {
      confirmation.set_is_confirming(true);
      confirmed_count = leases_.fill_confirmation(
          confirmation, local_record_ != nullptr ? local_record_->get_durable_revision() : UINT64_MAX);
    }
    // A change that confirms no further write waits for the next tick, which halves the messages of a write.
    const bool is_urgent = std::exchange(confirmed_count_, confirmed_count) < confirmed_count;
    if (std::exchange(is_confirmation_due_, false) || is_urgent) {
      if (std::string serialized = confirmation.SerializeAsString(); serialized != sent_confirmation_) {
        sent_confirmation_ = std::move(serialized);
        peers_.broadcast(MessageType::kConfirmation, confirmation);
      }
    }
    quorum_.set_confirmation(controller_index_, std::move(confirmation));
  }

  void request_records(const std::vector<CreatorId>& creators) {
    wire::RecordRequest request;
    for (const CreatorId creator :
         std::span(creators).first(std::min(creators.size(), kMaxRecordsPerRequest))) {
      request.add_creator_ids(to_integer(creator));
    }
    if (!request.creator_ids().empty() && log_.is_ready()) {
      peers_.broadcast(MessageType::kRecordRequest, request);
    }
  }

  void on_tick() {
    // After a restart, relays depend on their earlier delegations until their faces are loaded again.
    groups_.update({.is_fencing_paused = !groups_.is_restart_complete() &&
                                         cache_.count_missing_records() > kMaxRecordsPerRequest,
                    .has_earlier_grants = !restart_guard_.can_confirm()});
    if (!earlier_leases_end_time_ && have_earlier_leases_ended()) {
      earlier_leases_end_time_ = runtime_.now();
    }
    for (const auto& [connection, request] : std::vector(waiting_requests_)) {
      if (groups_.is_admitted(*connection)) {
        handle_lease_request(*connection, request);
      }
    }
    leases_.remove_expired_state();
    cache_.request_record(kOverridesRecordId);  // A gap in the log empties the cache.
    request_records(cache_.get_next_missing_creators(kMaxRecordsPerRequest));
    record_missing_positions();
    is_confirmation_due_ = true;
    schedule_step();
    revision_gauge_.Set(static_cast<double>(log_.get_revision()));
    alarm_gauge_.Set(get_alarm().empty() ? 0 : 1);
    lease_gauge_.Set(static_cast<double>(leases_.count_leases()));
    cache_gauge_.Set(static_cast<double>(cache_.get_entry_count()));
  }

  Runtime& runtime_;
  std::size_t controller_index_;
  std::size_t controller_count_;
  LocalRecord* local_record_;
  prometheus::Counter& rejected_message_counter_;
  prometheus::Gauge& revision_gauge_;
  prometheus::Gauge& alarm_gauge_;
  prometheus::Gauge& lease_gauge_;
  prometheus::Gauge& cache_gauge_;
  std::unique_ptr<Timer> step_timer_;
  bool is_step_scheduled_ = false;
  RecordCache cache_;
  ShardOwnership shards_;
  DirectOverrides direct_overrides_;
  TimePoint relay_message_time_ = TimePoint::min();  // The last arrival from an admitted relay.
  std::uint64_t relay_overrides_version_ = 0;        // The highest that an admitted relay has reported.
  LeaseGroups groups_;
  LeaseTable leases_;
  // The last request of each relay that is not admitted yet.
  std::vector<std::pair<Connection*, wire::LeaseRequest>> waiting_requests_;
  std::optional<TimePoint> earlier_leases_end_time_;
  bool have_overrides_changed_ = false;
  std::function<void()> on_override_change_;
  bool have_shards_changed_ = false;
  std::function<void()> on_shard_change_ = [] {};
  std::vector<std::uint32_t> frozen_shards_;
  TimePoint freeze_time_;
  std::vector<CreatorId> changed_stream_records_;
  std::function<void(const std::vector<CreatorId>&)> on_stream_step_ = [](const auto&) {};
  ControllerLinks peers_;                                             // Outgoing connections.
  absl::flat_hash_map<const Connection*, std::size_t> peer_indices_;  // Incoming connections.
  std::set<std::size_t> known_peer_indices_;                          // They have connected before.
  std::function<void(std::uint64_t)> on_peer_term_;
  std::function<void(const wire::LeaseRequest&)> on_lease_request_;
  std::map<const Connection*, wire::LeaseRequest> first_lease_requests_;
  ChangeLog log_;
  RestartGuard restart_guard_;
  MembershipGuard membership_guard_;
  ConfirmationQuorum quorum_;
  RequestQueue requests_;
  std::size_t last_writer_index_ = controller_index_;
  TimePoint last_batch_time_;
  std::optional<std::string> sent_confirmation_;
  std::uint64_t confirmed_count_ = 0;
  bool is_confirmation_due_ = false;
  PeriodicTimer tick_timer_;
};

Registry::Registry(Runtime& runtime, store::Store& store, const RegistryOptions& options,
                   const Metrics& metrics) {
  if (options.controller_index >= options.controller_addresses.size()) {
    throw std::invalid_argument(fmt::format("controller_index is {}, expected less than {}",
                                            options.controller_index, options.controller_addresses.size()));
  }
  implementation_ = std::make_unique<Implementation>(runtime, store, options, metrics);
}

Registry::~Registry() = default;

bool Registry::on_message(Connection& connection, const Message& message) {
  return implementation_->on_message(connection, message);
}

void Registry::on_closed(Connection& connection) {
  implementation_->on_closed(connection);
}

void Registry::write_face(FaceWrite write, FaceResultCallback on_result) {
  implementation_->get_requests().add_request(RequestQueue::Kind::kWrite, std::move(write),
                                              std::move(on_result));
}

void Registry::read_face(CreatorId creator, FaceResultCallback on_result) {
  implementation_->get_requests().add_request(RequestQueue::Kind::kRead, {.creator = creator},
                                              std::move(on_result));
}

void Registry::load_face(CreatorId creator, std::function<void(bool)> on_done) {
  implementation_->get_requests().add_request(RequestQueue::Kind::kLoad, {.creator = creator},
                                              [on_done = std::move(on_done)](const FaceResult& result) {
                                                on_done(result.status == FaceStatus::kOk);
                                              });
}

void Registry::read_stream_record(CreatorId record_id, bool is_linearizable, FaceResultCallback on_result) {
  implementation_->get_requests().add_request(
      is_linearizable ? RequestQueue::Kind::kStreamRead : RequestQueue::Kind::kStreamLoad,
      {.creator = record_id}, std::move(on_result));
}

void Registry::write_stream_record(FaceWrite write, FaceResultCallback on_result) {
  implementation_->get_requests().add_request(RequestQueue::Kind::kStreamWrite, std::move(write),
                                              std::move(on_result));
}

const wire::FaceRecord* Registry::find_record(CreatorId record_id) const {
  return implementation_->cache_.find_record(record_id);
}

bool Registry::is_confirmed(CreatorId record_id, FaceVersion version) const {
  return to_integer(version) <= get_settled_revision() ||
         implementation_->quorum_.is_confirmed_by_majority(record_id, version);
}

std::uint64_t Registry::get_settled_revision() const {
  return implementation_->quorum_.get_settled_revision();
}

void Registry::raise_settled_revision(std::uint64_t revision) {
  implementation_->quorum_.raise_settled_revision(revision);
}

wire::InheritedRestore Registry::get_last_restore(ShardId shard) const {
  const ShardTable* table = find_shard_table();
  if (table != nullptr && !table->get_moves().restores().empty()) {
    if (const auto& inherited = table->get_moves().restores(static_cast<int>(shard));
        inherited.is_present()) {
      return inherited;
    }
  }
  wire::InheritedRestore restore;
  restore.set_first_stream_id(implementation_->log_.get_last_restore().first_stream_id());
  restore.set_time_ms(implementation_->log_.get_last_restore().time_ms());
  return restore;
}

bool Registry::was_restored() const {
  return implementation_->log_.get_last_restore().first_stream_id() != 0;
}

void Registry::set_stream_observer(std::function<void(const std::vector<CreatorId>&)> on_step) {
  implementation_->on_stream_step_ = std::move(on_step);
}

const wire::FaceRecord* Registry::find_override_record() const {
  return implementation_->cache_.find_record(kOverridesRecordId);
}

const DirectOverrides& Registry::get_direct_overrides() const {
  return implementation_->direct_overrides_;
}

// A direct override succeeds only once every admitted relay has it, and a relay reports it before it next
// requests a lease.
bool Registry::has_relay_overrides() const {
  return implementation_->leases_.count_leases() > 0 || implementation_->groups_.is_roster_empty();
}

// A lease is no proof of that, because it outlasts the start of a partition.
bool Registry::has_relay_overrides_until(TimePoint time) const {
  return implementation_->relay_message_time_ >= time || implementation_->groups_.is_roster_empty();
}

bool Registry::has_relay_overrides_at(std::uint64_t version) const {
  return implementation_->relay_overrides_version_ >= version || implementation_->groups_.is_roster_empty();
}

void Registry::set_override_observer(std::function<void()> on_change) {
  implementation_->on_override_change_ = std::move(on_change);
}

void Registry::write_overrides(const wire::OverrideList& list, FaceVersion expected_version,
                               FaceResultCallback on_result) {
  implementation_->get_requests().add_request(RequestQueue::Kind::kOverrideWrite,
                                              {kOverridesRecordId, list.SerializeAsString(), expected_version,
                                               std::to_string(implementation_->runtime_.generate_random())},
                                              std::move(on_result));
}

bool Registry::forget_lost_relays() {
  return implementation_->forget_lost_relays();
}

void Registry::set_term_observer(std::function<void(std::uint64_t)> on_term) {
  implementation_->on_peer_term_ = std::move(on_term);
}

void Registry::set_lease_request_observer(std::function<void(const wire::LeaseRequest&)> on_request) {
  implementation_->on_lease_request_ = std::move(on_request);
}

bool Registry::has_local_alarm() const {
  return !implementation_->get_alarm().empty() &&
         std::ranges::any_of(implementation_->peer_indices_, [this](const auto& peer) {
           return implementation_->quorum_.is_confirming(peer.second);
         });
}

bool Registry::has_alarm() const {
  return !implementation_->get_alarm().empty();
}

void Registry::set_shard_observer(std::function<void()> on_change) {
  implementation_->on_shard_change_ = std::move(on_change);
}

void Registry::transfer_records(RecordTransfer transfer, FaceResultCallback on_result) {
  implementation_->get_requests().add_transfer(std::move(transfer), std::move(on_result));
}

CellId Registry::get_cell() const {
  return implementation_->shards_.get_cell();
}

const ShardTable* Registry::find_shard_table() const {
  return implementation_->shards_.find_table();
}

const ShardMap* Registry::find_shard_map() const {
  return implementation_->shards_.find_map();
}

std::optional<std::string> Registry::find_shard_denial(CreatorId creator) const {
  return implementation_->shards_.find_denial(creator);
}

std::uint64_t Registry::get_revision() const {
  return implementation_->log_.get_revision();
}

RegistryStatus Registry::get_status() const {
  return implementation_->get_status();
}

}  // namespace privacy_relay::registry
