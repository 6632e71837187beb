#include "relay/registry_client/face_directory.h"

#include <algorithm>
#include <set>

#include "foundation/base/write_file.h"
#include "protocol/codec.h"
#include "protocol/relay_identity.h"
#include "relay/registry_client/face_cache.h"
#include "relay/registry_client/known_rosters.h"
#include "relay/registry_client/lease_group_peer.h"
#include "relay/registry_client/replaced_processes.h"

namespace privacy_relay::directory {
namespace {

// Members get a request in every period, and controllers in every second one.
constexpr Duration kMaxRenewalPeriod = 500ms;
constexpr int kMinRenewalsPerLease = 8;
// A relay hands its streams over in the last quarter of a lease. Several renewals have failed by then.
constexpr int kHandOverDivisor = 4;
constexpr Duration kLeaveTimeout = 1s;

// Routes the controllers' messages to the components, and renews the leases.
class LeasedFaceDirectory : public FaceDirectory, public ControllerLinks::Observer {
 public:
  LeasedFaceDirectory(Runtime& runtime, ControllerLinks& links, RelayLinks& relay_links,
                      const FaceDirectoryOptions& options, const Metrics& metrics)
      : runtime_(runtime),
        links_(links),
        endpoint_(options.endpoint),
        cell_(options.cell),
        disk_id_(options.state_file->get_initial_state().disk_id()),
        previous_identities_(options.state_file->get_initial_state().previous_identities()),
        quorum_gauge_(metrics.add_gauge("face_quorum_lease", "1 while the relay has a majority of leases.")),
        group_gauge_(metrics.add_gauge("face_group_lease",
                                       "1 while the relay's lease would outlast the controllers.")),
        storage_gauge_(
            metrics.add_gauge("state_file_failing", "1 while the relay cannot write its state file.")),
        malformed_counter_(metrics.add_counter("face_malformed_messages_total",
                                               "Registry messages from a controller that cannot be parsed.")),
        leases_(runtime, links.size()),
        faces_(runtime, links, leases_, metrics),
        rosters_(links.size()),
        replaced_processes_(*options.state_file),
        relay_overrides_(get_overrides(), options.state_file,
                         {.on_direct_override = [this] { forward_direct_overrides(); },
                          .describe_relay = [this] { return describe_relay(); }}),
        group_peer_(runtime, relay_links, disk_id_, leases_.get_group_lease(), relay_overrides_,
                    [this] { leases_.update_expiry(); }),
        override_subscription_(faces_.subscribe(
            kOverridesRecordId, [this](const FacePointer& record) { apply_overrides(*record); })),
        is_session_new_(links.size()),
        accepted_grant_times_(links.size()),
        renewal_timer_(runtime.create_timer([this] { renew_leases(); })) {
    links.add_observer(*this);
    renew_leases();
  }

  std::unique_ptr<FaceSubscription> subscribe(CreatorId creator, FaceCallback on_face) override {
    return faces_.subscribe(creator, std::move(on_face));
  }

  [[nodiscard]] bool has_quorum_lease(TimePoint now) const override {
    return now < leases_.get_expiry() && relay_overrides_.has_record() && !leave_deadline_;
  }

  [[nodiscard]] bool is_lease_ending(TimePoint now) const override {
    return now + lease_duration_ / kHandOverDivisor >= leases_.get_expiry();
  }

  [[nodiscard]] bool has_controller_majority(TimePoint now) const override {
    return leases_.has_majority_grants(now);
  }

  [[nodiscard]] bool lacks_group_renewals() const override { return unrenewed_duration_ > lease_duration_; }

  void add_admin_connection(std::unique_ptr<Connection> connection) override {
    relay_overrides_.add_connection(std::move(connection));
  }

  bool leave_cluster() override {
    if (!leave_deadline_) {
      leave_deadline_ = runtime_.now() + kLeaveTimeout;
      group_peer_.get_member() = GroupMember(runtime_.now());  // It renews nothing without a fence.
      rosters_.expire_rosters();
      for (std::size_t index = 0; index < links_.size(); ++index) {
        // A controller could read an unanswered session after that of this relay's next process.
        if (links_.is_up(index) && !is_session_new_[index]) {
          links_.send(index, MessageType::kRelayLeave, wire::RelayLeave());
          leaving_links_.insert(index);
        }
      }
    }
    return leaving_links_.empty() || runtime_.now() >= leave_deadline_;
  }

 private:
  [[nodiscard]] wire::LeaseRequest make_lease_request(std::size_t link_index) const {
    wire::LeaseRequest request;
    request.set_request_time(runtime_.now().time_since_epoch().count());
    request.set_highest_revision(highest_revision_);
    request.set_overrides_version(overrides_version_);
    request.set_controller_count(static_cast<std::uint32_t>(links_.size()));
    *request.mutable_highest_position() = highest_position_;
    *request.mutable_previous_identities() = previous_identities_;
    *request.mutable_replaced_process_ids() = replaced_processes_.get_stored_ids();
    request.set_lacks_leases(!leases_.has_majority_grants(runtime_.now()));
    if (const std::optional<std::int64_t> time = accepted_grant_times_[link_index]) {
      request.set_accepted_grant_time(*time);
    }
    return request;
  }

  void request_leases() {
    for (std::size_t index = 0; index < links_.size(); ++index) {
      links_.send(index, MessageType::kLeaseRequest, make_lease_request(index));
    }
  }

  void apply_overrides(const Face& record) {
    relay_overrides_.apply_record(record.reference);
    overrides_version_ = to_integer(record.version);
    if (relay_overrides_.has_frozen_shards()) {
      request_leases();
    }
  }

  void renew_leases() {
    if (leave_deadline_) {
      return;
    }
    const TimePoint now = runtime_.now();
    const bool has_lease = has_quorum_lease(now);
    const Duration period =
        std::clamp<Duration>(lease_duration_ / kMinRenewalsPerLease, 1ms, kMaxRenewalPeriod);
    renewal_timer_->arm_at(now + period);
    // A controller that is not ready ignores the request, so a relay without a lease repeats it sooner.
    if (++renewal_count_ % 2 == 0 || !has_lease) {
      request_leases();
    }
    group_peer_.request_leases();
    const wire::DirectOverrideStatus::Storage storage = relay_overrides_.store_direct_overrides();
    if (storage != wire::DirectOverrideStatus::STORAGE_PENDING) {
      storage_progress_time_ = now;
    }
    const bool is_stalled = now > storage_progress_time_ + kStalledWriteDuration;
    // A failed disk must not keep the successor of a controller from confirming writes.
    if (storage != wire::DirectOverrideStatus::STORAGE_PENDING || is_stalled) {
      replaced_processes_.mark_stored();
    }
    storage_gauge_.Set(storage == wire::DirectOverrideStatus::STORAGE_FAILED || is_stalled ? 1 : 0);
    quorum_gauge_.Set(has_lease ? 1 : 0);
    group_gauge_.Set(now < leases_.get_group_expiry() ? 1 : 0);
    const bool is_unrenewed = now >= leases_.get_group_expiry() && leases_.get_group_lease().is_renewable();
    unrenewed_duration_ = is_unrenewed ? unrenewed_duration_ + period : Duration{};
  }

  void forward_direct_overrides() {
    links_.broadcast(MessageType::kDirectOverrideList, relay_overrides_.get_stored_list());
    renewal_timer_->arm_at(runtime_.now());
  }

  [[nodiscard]] wire::DirectOverrideStatus describe_relay() const {
    wire::DirectOverrideStatus status;
    status.set_identity(format_relay_identity(disk_id_, endpoint_.address()));
    status.set_cell_id(to_integer(cell_));
    rosters_.fill_status(status, runtime_.now());
    return status;
  }

  void on_link_up(std::size_t link_index) override {
    if (leave_deadline_) {
      return;
    }
    accepted_grant_times_[link_index].reset();
    wire::LeaseRequest request = make_lease_request(link_index);
    *request.mutable_endpoint() = endpoint_;
    request.set_disk_id(disk_id_);
    // The overrides of the previous identity must arrive before it leaves.
    if (const wire::DirectOverrideList& list = relay_overrides_.get_stored_list();
        !list.overrides().empty()) {
      links_.send(link_index, MessageType::kDirectOverrideList, list);
    }
    links_.send(link_index, MessageType::kLeaseRequest, request);
    faces_.open_session(link_index);
    is_session_new_[link_index] = true;
  }

  void on_link_down(std::size_t link_index) override { faces_.close_session(link_index); }

  void on_link_message(std::size_t link_index, const Message& message) override {
    if (message.type == MessageType::kRelayLeave) {
      leaving_links_.erase(link_index);
    }
    if (leave_deadline_ || get_message_group(message.type) != MessageGroup::kRegistry ||
        handle_message(link_index, message)) {
      return;
    }
    // After a message that was not applied, no later grant of this session may count.
    if (message.type != MessageType::kSessionReset) {
      malformed_counter_.Increment();
    }
    links_.reset(link_index);
  }

  bool handle_message(std::size_t link_index, const Message& message) {
    switch (message.type) {
      case MessageType::kLeaseGrant:
        return handle_proto<wire::LeaseGrant>(message,
                                              [&](const auto& grant) { apply_grant(link_index, grant); });
      case MessageType::kFaceUpdate:
        return handle_proto<wire::FaceUpdate>(message,
                                              [&](const auto& update) { apply_update(link_index, update); });
      case MessageType::kGroupFence:
        return handle_proto<wire::GroupFence>(message, [&](const auto& fence) {
          if (fence.controller_index() < links_.size()) {
            rosters_.apply_fence(fence);
          }
          links_.send(link_index, MessageType::kGroupFenceResponse,
                      group_peer_.get_member().apply_fence(fence, runtime_.now()));
        });
      case MessageType::kDirectOverrideList:
        return handle_proto<wire::DirectOverrideList>(
            message, [&](const auto& list) { relay_overrides_.add_direct_overrides(list); });
      default:
        return false;
    }
  }

  void apply_update(std::size_t link_index, const wire::FaceUpdate& update) {
    highest_revision_ = std::max(highest_revision_, update.version());
    faces_.apply_update(link_index, update);
    // A restarted controller soon fences the previous delegation, and only a grant from now on replaces it.
    if (is_session_new_[link_index] && leases_.covers_all_faces(link_index)) {
      is_session_new_[link_index] = false;
      links_.send(link_index, MessageType::kLeaseRequest, make_lease_request(link_index));
    }
  }

  void apply_grant(std::size_t link_index, wire::LeaseGrant grant) {
    if (replaced_processes_.add_ids(grant.replaced_process_ids())) {
      leases_.revoke_grants([this](std::uint64_t id) { return replaced_processes_.contains_id(id); });
    }
    if (replaced_processes_.contains_id(grant.process_id())) {
      return;
    }
    accepted_grant_times_[link_index] = grant.grant_time();
    faces_.get_expiry_clock().record_controller_time(link_index, TimePoint(Duration(grant.request_time())),
                                                     std::chrono::milliseconds(grant.wall_time_ms()));
    // This relay's configuration has fewer controllers than the sender's.
    if (grant.delegation().controller_index() >= links_.size()) {
      grant.clear_delegation();
    }
    leases_.apply_grant(link_index, grant);
    if (grant.has_delegation()) {
      rosters_.apply_grant(grant, runtime_.now());
      if (leases_.has_majority_grants(runtime_.now())) {
        group_peer_.get_member().enable_renewals(grant.delegation().controller_index());
      }
    }
    lease_duration_ = std::chrono::milliseconds(grant.duration_ms());
    highest_revision_ = std::max(highest_revision_, grant.revision());
    if (grant.history_id() != 0 && grant.revision() > highest_position_.revision()) {
      highest_position_.set_revision(grant.revision());
      highest_position_.set_history_id(grant.history_id());
    }
    faces_.release_waiting_faces();
  }

  Runtime& runtime_;
  ControllerLinks& links_;
  wire::RelayEndpoint endpoint_;
  CellId cell_;
  std::uint64_t disk_id_;
  google::protobuf::RepeatedPtrField<std::string> previous_identities_;
  prometheus::Gauge& quorum_gauge_;
  prometheus::Gauge& group_gauge_;
  prometheus::Gauge& storage_gauge_;
  TimePoint storage_progress_time_ = runtime_.now();  // When no write of the state file was last pending.
  prometheus::Counter& malformed_counter_;
  LeaseSet leases_;
  FaceCache faces_;
  KnownRosters rosters_;
  ReplacedProcesses replaced_processes_;
  RelayOverrides relay_overrides_;
  LeaseGroupPeer group_peer_;
  std::unique_ptr<FaceSubscription> override_subscription_;
  std::uint64_t overrides_version_ = 0;
  std::uint64_t highest_revision_ = 0;
  wire::LogPosition highest_position_;
  std::uint64_t renewal_count_ = 0;
  Duration unrenewed_duration_{};     // Without a group lease, although the group is large enough.
  std::vector<bool> is_session_new_;  // By link index: its subscriptions have not all been answered yet.
  std::vector<std::optional<std::int64_t>> accepted_grant_times_;       // By link index; see LeaseRequest.
  Duration lease_duration_ = kMaxRenewalPeriod * kMinRenewalsPerLease;  // Of the last grant.
  std::optional<TimePoint> leave_deadline_;                             // Set once the relay has left.
  std::set<std::size_t> leaving_links_;  // They have not answered the RelayLeave.
  std::unique_ptr<Timer> renewal_timer_;
};

}  // namespace

std::unique_ptr<FaceDirectory> create_face_directory(Runtime& runtime, ControllerLinks& links,
                                                     RelayLinks& relay_links,
                                                     const FaceDirectoryOptions& options,
                                                     const Metrics& metrics) {
  return std::make_unique<LeasedFaceDirectory>(runtime, links, relay_links, options, metrics);
}

}  // namespace privacy_relay::directory
