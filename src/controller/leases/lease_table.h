#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>

#include "controller/leases/lease_groups.h"
#include "controller/registry/record_cache.h"
#include "foundation/base/metrics.h"
#include "protocol/runtime.h"

namespace privacy_relay::registry {

// One controller's relay sessions: their leases, their subscriptions, and the updates that they have not
// applied yet. A write costs one message to each relay that subscribes to its creator, and none to others.
class LeaseTable {
 public:
  LeaseTable(Runtime& runtime, RecordCache& cache, LeaseGroups& groups, Duration lease,
             const Metrics& metrics);

  void grant_lease(Connection& connection, const wire::LeaseRequest& request,
                   const wire::LogPosition& position);
  // Must be called for a session's first request.
  void set_identity(Connection& connection, const std::string& identity);
  // The connection's relay has left, which ends the leases of all its sessions.
  void release_leases(Connection& connection);
  void add_subscription(Connection& connection, const wire::FaceSubscribe& request);
  void remove_subscription(Connection& connection, CreatorId creator);
  void complete_push(Connection& connection, std::uint64_t push_id);
  // The relay may go on using its lease, so its subscriptions block confirmations until that expires.
  void close_session(Connection& connection);
  // Also requests the fences that the remaining state waits for.
  void remove_expired_state();
  void broadcast_message(MessageType type, const google::protobuf::MessageLite& proto);

  // Must be called with every record that the cache loads or changes.
  void publish_record(const wire::FaceRecord& record);
  // The cache has skipped the changes after `previous_revision`: reloads every subscribed face.
  void reload_faces(std::uint64_t previous_revision);

  // Sets confirmed_revision, to at most `max_revision`, blocked_creators and unblocked_revision. Returns the
  // number of writes that this confirms.
  std::uint64_t fill_confirmation(wire::Confirmation& confirmation, std::uint64_t max_revision) const;
  [[nodiscard]] bool has_lease(Connection& connection) const;
  [[nodiscard]] std::size_t count_leases() const;
  // The addresses of the relays that delay a write because they do not answer.
  [[nodiscard]] std::set<std::string> list_blocking_relays() const;

 private:
  using SessionId = std::uint64_t;
  // A lease has ended once the grant has expired and its serial is fenced.
  struct LastGrant {
    TimePoint expiry = TimePoint::min();
    std::uint64_t serial = 0;
  };
  struct Session {
    Connection* connection = nullptr;  // Null once closed.
    std::string identity;
    bool is_replaced = false;  // The relay has opened a later session.
    LastGrant last_grant;
    absl::btree_set<CreatorId> creators;
  };
  struct Subscription {
    std::uint64_t id = 0;
    std::optional<std::uint64_t> sent_version;
  };
  struct PendingPush {
    SessionId session_id = 0;
    CreatorId creator{};
    std::uint64_t previous_version = 0;
    std::uint64_t first_blocked_revision = 0;
    // The last grant before the push. A later grant reaches the relay after the push, so a relay that renews
    // its lease but never answers cannot block a write for longer.
    LastGrant last_grant;
  };

  // Returns nullopt if the connection's session has been reset.
  [[nodiscard]] std::optional<SessionId> open_session(Connection& connection);
  [[nodiscard]] bool has_ended(const LastGrant& grant, TimePoint now) const;
  // `first_revision` is at most that of the first write which the relay lacks.
  void send_record(SessionId session_id, Subscription& subscription, const wire::FaceRecord& record,
                   std::uint64_t first_revision);
  void send_message(Session& session, MessageType type, const google::protobuf::MessageLite& proto);
  void reset_session(Session& session);
  void erase_subscriber(CreatorId creator, SessionId session_id);

  Runtime& runtime_;
  RecordCache& cache_;
  LeaseGroups& groups_;
  Duration lease_;
  prometheus::Counter& push_counter_;
  prometheus::Counter& expired_push_counter_;
  prometheus::Counter& session_reset_counter_;
  SessionId last_session_id_ = 0;
  std::uint64_t last_push_id_ = 0;
  absl::flat_hash_map<const Connection*, SessionId> session_ids_;
  std::map<SessionId, Session> sessions_;
  absl::flat_hash_map<CreatorId, std::map<SessionId, Subscription>>
      subscribers_;  // Each key is pinned in the cache.
  std::map<std::uint64_t, PendingPush> pending_pushes_;
  // While a subscribed face is being reloaded, nothing after revision_before_gap_ is confirmed.
  std::set<CreatorId> reloading_creators_;
  std::uint64_t revision_before_gap_ = 0;
};

}  // namespace privacy_relay::registry
