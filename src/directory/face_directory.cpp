#include "directory/face_directory.h"

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "protocol/codec.h"
#include "protocol/registry.pb.h"

namespace privacy_relay {
namespace {

constexpr Duration kMaxRenewalPeriod = 250ms;
constexpr int kMinRenewalsPerLease = 8;
// The relay gives up 1/100 of each lease, in case its clock runs slower than the controller's.
constexpr int kClockDriftDivisor = 100;

// A controller *covers* a face once it has answered the subscription in the current session: from then on
// it confirms no write to that face without this relay. Its lease counts only while it covers every face
// in use, and a face comes into use only when a majority of counted leases cover it.
class LeasedFaceDirectory : public FaceDirectory, public ControllerLinks::Observer {
 public:
  LeasedFaceDirectory(Runtime& runtime, ControllerLinks& links, const Metrics& metrics)
      : runtime_(runtime),
        links_(links),
        sessions_(links.size()),
        quorum_gauge_(metrics.add_gauge("face_quorum_lease", "1 while the relay has a majority of leases.")),
        update_counter_(metrics.add_counter("face_updates_total", "Changes applied to faces in use.")),
        malformed_counter_(metrics.add_counter("face_malformed_messages_total",
                                               "Registry messages from a controller that cannot be parsed.")),
        renewal_timer_(runtime.create_timer([this] { renew_leases(); })) {
    links.add_observer(*this);
    renew_leases();
  }

  std::unique_ptr<FaceSubscription> subscribe(CreatorId creator, FaceCallback on_face) override {
    const auto [position, is_new] = entries_.try_emplace(creator);
    Entry& entry = position->second;
    if (is_new) {
      entry.subscription_id = ++last_subscription_id_;
      entry.is_covered.resize(sessions_.size());
      waiting_creators_.insert(creator);
      links_.broadcast(MessageType::kFaceSubscribe, make_subscribe_request(creator, entry));
    }
    const auto callback = entry.callbacks.insert(entry.callbacks.end(), std::move(on_face));
    if (entry.is_in_use) {
      (*callback)(entry.face);
    }
    return std::make_unique<Subscription>(*this, creator, callback);
  }

  [[nodiscard]] bool has_quorum_lease(TimePoint now) const override {
    const std::size_t count = std::ranges::count_if(sessions_, [now](const Session& session) {
      return session.has_counted_lease(now) || now < session.previous_lease_expiry;
    });
    return count >= links_.get_majority_size();
  }

 private:
  using CallbackPosition = std::list<FaceCallback>::iterator;

  struct Session {
    TimePoint lease_expiry = TimePoint::min();
    std::size_t uncovered_face_count = 0;  // Of the faces in use.
    // The lease of a closed session. It counts until it expires or another face comes into use, which
    // bridges a reconnection.
    TimePoint previous_lease_expiry = TimePoint::min();

    [[nodiscard]] bool has_counted_lease(TimePoint now) const {
      return now < lease_expiry && uncovered_face_count == 0;
    }
  };

  struct Entry {
    std::uint64_t subscription_id = 0;
    FacePointer face;              // The highest version that any controller has sent.
    std::vector<bool> is_covered;  // By controller index.
    bool is_in_use = false;
    std::list<FaceCallback> callbacks;
  };

  class Subscription : public FaceSubscription {
   public:
    Subscription(LeasedFaceDirectory& directory, CreatorId creator, CallbackPosition callback)
        : directory_(directory), creator_(creator), callback_(callback) {}
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription() override { directory_.remove_callback(creator_, callback_); }

   private:
    LeasedFaceDirectory& directory_;
    CreatorId creator_;
    CallbackPosition callback_;
  };

  static wire::FaceSubscribe make_subscribe_request(CreatorId creator, const Entry& entry) {
    wire::FaceSubscribe request;
    request.set_creator_id(to_integer(creator));
    request.set_subscription_id(entry.subscription_id);
    return request;
  }

  [[nodiscard]] wire::LeaseRequest make_lease_request() const {
    wire::LeaseRequest request;
    request.set_request_time(runtime_.now().time_since_epoch().count());
    request.set_highest_revision(highest_revision_);
    return request;
  }

  void remove_callback(CreatorId creator, CallbackPosition callback) {
    const auto position = entries_.find(creator);
    Entry& entry = position->second;
    entry.callbacks.erase(callback);
    if (!entry.callbacks.empty()) {
      return;
    }
    for (std::size_t index = 0; index < sessions_.size(); ++index) {
      sessions_[index].uncovered_face_count -= entry.is_in_use && !entry.is_covered[index] ? 1 : 0;
    }
    entries_.erase(position);
    waiting_creators_.erase(creator);
    wire::FaceUnsubscribe request;
    request.set_creator_id(to_integer(creator));
    links_.broadcast(MessageType::kFaceUnsubscribe, request);
  }

  void renew_leases() {
    renewal_timer_->arm_at(runtime_.now() + renewal_period_);
    links_.broadcast(MessageType::kLeaseRequest, make_lease_request());
    quorum_gauge_.Set(has_quorum_lease(runtime_.now()) ? 1 : 0);
  }

  void on_link_up(std::size_t controller_index) override {
    links_.send(controller_index, MessageType::kLeaseRequest, make_lease_request());
    for (const auto& [creator, entry] : entries_) {
      links_.send(controller_index, MessageType::kFaceSubscribe, make_subscribe_request(creator, entry));
    }
  }

  void on_link_down(std::size_t controller_index) override {
    Session& session = sessions_[controller_index];
    if (session.uncovered_face_count == 0) {
      session.previous_lease_expiry = std::max(session.previous_lease_expiry, session.lease_expiry);
    }
    session.lease_expiry = TimePoint::min();
    session.uncovered_face_count = entries_.size() - waiting_creators_.size();
    for (auto& [creator, entry] : entries_) {
      entry.is_covered[controller_index] = false;
    }
  }

  void on_link_message(std::size_t controller_index, const Message& message) override {
    if (get_message_group(message.type) != MessageGroup::kRegistry) {
      return;
    }
    if (message.type == MessageType::kLeaseGrant) {
      if (const auto grant = parse_proto<wire::LeaseGrant>(message)) {
        apply_grant(controller_index, *grant);
        return;
      }
    } else if (message.type == MessageType::kFaceUpdate) {
      if (auto update = parse_proto<wire::FaceUpdate>(message)) {
        apply_update(controller_index, *update);
        return;
      }
    }
    // After a message that was not applied, no later grant of this session may count.
    if (message.type != MessageType::kSessionReset) {
      malformed_counter_.Increment();
    }
    links_.reset(controller_index);
  }

  void apply_grant(std::size_t controller_index, const wire::LeaseGrant& grant) {
    const Duration duration = std::chrono::milliseconds(grant.duration_ms());
    const TimePoint request_time = std::min(TimePoint(Duration(grant.request_time())), runtime_.now());
    sessions_[controller_index].lease_expiry = request_time + duration - duration / kClockDriftDivisor;
    renewal_period_ = std::clamp<Duration>(duration / kMinRenewalsPerLease, 1ms, kMaxRenewalPeriod);
    highest_revision_ = std::max(highest_revision_, grant.revision());
    release_waiting_faces();
  }

  void apply_update(std::size_t controller_index, wire::FaceUpdate& update) {
    const CreatorId creator{update.creator_id()};
    const FaceVersion version{update.version()};
    highest_revision_ = std::max(highest_revision_, update.version());
    const auto position = entries_.find(creator);
    if (position != entries_.end() && position->second.subscription_id == update.subscription_id()) {
      Entry& entry = position->second;
      if (!entry.face || version > entry.face->version) {
        entry.face = std::make_shared<Face>(Face{creator, version, std::move(*update.mutable_reference())});
        if (entry.is_in_use) {
          update_counter_.Increment();
          deliver_face(entry);
        }
      }
      if (!entry.is_covered[controller_index]) {
        entry.is_covered[controller_index] = true;
        if (!entry.is_in_use) {
          release_face(creator);
        } else if (--sessions_[controller_index].uncovered_face_count == 0) {
          release_waiting_faces();
        }
      }
    }
    if (update.push_id() != 0) {
      wire::FaceApplied applied;
      applied.set_push_id(update.push_id());
      links_.send(controller_index, MessageType::kFaceApplied, applied);
    }
  }

  void release_waiting_faces() {
    for (const CreatorId creator : std::vector(waiting_creators_.begin(), waiting_creators_.end())) {
      release_face(creator);
    }
  }

  // Brings a waiting face into use if a majority of counted leases cover it.
  void release_face(CreatorId creator) {
    Entry& entry = entries_.at(creator);
    const TimePoint now = runtime_.now();
    std::size_t covering_count = 0;
    for (std::size_t index = 0; index < sessions_.size(); ++index) {
      covering_count += entry.is_covered[index] && sessions_[index].has_counted_lease(now) ? 1 : 0;
    }
    if (covering_count < links_.get_majority_size()) {
      return;
    }
    for (std::size_t index = 0; index < sessions_.size(); ++index) {
      sessions_[index].uncovered_face_count += entry.is_covered[index] ? 0 : 1;
      sessions_[index].previous_lease_expiry = TimePoint::min();
    }
    entry.is_in_use = true;
    waiting_creators_.erase(creator);
    deliver_face(entry);
  }

  static void deliver_face(const Entry& entry) {
    for (const FaceCallback& callback : entry.callbacks) {
      callback(entry.face);
    }
  }

  Runtime& runtime_;
  ControllerLinks& links_;
  std::vector<Session> sessions_;  // By controller index.
  prometheus::Gauge& quorum_gauge_;
  prometheus::Counter& update_counter_;
  prometheus::Counter& malformed_counter_;
  std::map<CreatorId, Entry> entries_;
  std::set<CreatorId> waiting_creators_;  // The entries that are not in use yet.
  std::uint64_t last_subscription_id_ = 0;
  std::uint64_t highest_revision_ = 0;
  Duration renewal_period_ = kMaxRenewalPeriod;
  std::unique_ptr<Timer> renewal_timer_;
};

}  // namespace

std::unique_ptr<FaceDirectory> create_face_directory(Runtime& runtime, ControllerLinks& links,
                                                     const Metrics& metrics) {
  return std::make_unique<LeasedFaceDirectory>(runtime, links, metrics);
}

}  // namespace privacy_relay
