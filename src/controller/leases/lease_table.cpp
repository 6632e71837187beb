#include "controller/leases/lease_table.h"

#include <algorithm>

#include "controller/registry/store_format.h"
#include "protocol/codec.h"
#include "protocol/relay_identity.h"

namespace privacy_relay::registry {
namespace {

constexpr std::size_t kMaxSubscriptionsPerSession = 100'000;
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20U;
// Spreads the cleanup after the loss of many relays over several event loop iterations.
constexpr std::size_t kMaxErasedSubscriptionsPerCall = 2000;

}  // namespace

LeaseTable::LeaseTable(Runtime& runtime, RecordCache& cache, LeaseGroups& groups, Duration lease,
                       const Metrics& metrics)
    : runtime_(runtime),
      cache_(cache),
      groups_(groups),
      lease_(lease),
      push_counter_(
          metrics.add_counter("registry_pushes_total", "Face changes sent to relays with a lease.")),
      expired_push_counter_(metrics.add_counter("registry_expired_pushes_total",
                                                "Face changes that waited for a relay's lease to expire.")),
      session_reset_counter_(
          metrics.add_counter("registry_session_resets_total", "Relay sessions that exceeded a limit.")) {}

std::optional<LeaseTable::SessionId> LeaseTable::open_session(Connection& connection) {
  const auto [position, is_new] = session_ids_.try_emplace(&connection, last_session_id_ + 1);
  if (is_new) {
    sessions_[++last_session_id_].connection = &connection;
  }
  const auto session = sessions_.find(position->second);
  if (session == sessions_.end() || session->second.connection == nullptr) {
    return std::nullopt;
  }
  return position->second;
}

void LeaseTable::close_session(Connection& connection) {
  if (const auto node = session_ids_.extract(&connection)) {
    if (const auto session = sessions_.find(node.mapped()); session != sessions_.end()) {
      session->second.connection = nullptr;
    }
  }
}

void LeaseTable::reset_session(Session& session) {
  session_reset_counter_.Increment();
  send_proto(*session.connection, MessageType::kSessionReset, wire::SessionReset());
  session.connection = nullptr;
}

void LeaseTable::send_message(Session& session, MessageType type,
                              const google::protobuf::MessageLite& proto) {
  if (session.connection == nullptr) {
    return;
  }
  if (session.connection->get_queued_bytes() > kMaxQueuedBytes) {
    reset_session(session);  // Skipping one message would let a later grant cover a missed update.
    return;
  }
  send_proto(*session.connection, type, proto);
}

void LeaseTable::grant_lease(Connection& connection, const wire::LeaseRequest& request,
                             const wire::LogPosition& position) {
  const std::optional<SessionId> session_id = open_session(connection);
  if (!session_id) {
    return;
  }
  Session& session = sessions_.at(*session_id);
  wire::LeaseGrant grant;
  grant.set_request_time(request.request_time());
  grant.set_duration_ms(static_cast<std::uint32_t>(lease_ / 1ms));
  grant.set_revision(position.revision());
  grant.set_history_id(position.history_id());
  grant.set_wall_time_ms(runtime_.get_wall_time() / 1ms);
  groups_.add_delegation(grant);
  session.last_grant = {.expiry = runtime_.now() + lease_, .serial = grant.delegation().serial()};
  send_message(session, MessageType::kLeaseGrant, grant);
}

void LeaseTable::set_identity(Connection& connection, const std::string& identity) {
  if (const std::optional<SessionId> session_id = open_session(connection)) {
    for (auto& [id, session] : sessions_) {
      session.is_replaced = session.is_replaced || (id != *session_id && session.identity == identity);
    }
    sessions_.at(*session_id).identity = identity;
  }
}

void LeaseTable::release_leases(Connection& connection) {
  const std::optional<SessionId> session_id = open_session(connection);
  if (!session_id || sessions_.at(*session_id).is_replaced) {
    return;
  }
  const std::string& identity = sessions_.at(*session_id).identity;
  for (auto& [id, session] : sessions_) {
    if (session.identity == identity) {
      session.last_grant = {};
    }
  }
  std::erase_if(pending_pushes_,
                [&](const auto& push) { return sessions_.at(push.second.session_id).identity == identity; });
}

void LeaseTable::broadcast_message(MessageType type, const google::protobuf::MessageLite& proto) {
  for (auto& [id, session] : sessions_) {
    send_message(session, type, proto);
  }
}

bool LeaseTable::has_ended(const LastGrant& grant, TimePoint now) const {
  return grant.expiry <= now && groups_.is_fenced(grant.serial);
}

void LeaseTable::add_subscription(Connection& connection, const wire::FaceSubscribe& request) {
  const std::optional<SessionId> session_id = open_session(connection);
  if (!session_id) {
    return;
  }
  Session& session = sessions_.at(*session_id);
  if (session.creators.size() >= kMaxSubscriptionsPerSession) {
    reset_session(session);
    return;
  }
  const CreatorId creator{request.creator_id()};
  session.creators.insert(creator);
  const auto [position, is_new] = subscribers_.try_emplace(creator);
  if (is_new) {
    cache_.pin_creator(creator);
  }
  Subscription& subscription = position->second[*session_id] = {.id = request.subscription_id()};
  if (const wire::FaceRecord* record = cache_.request_record(creator)) {
    send_record(*session_id, subscription, *record, record->version());
  }
}

void LeaseTable::remove_subscription(Connection& connection, CreatorId creator) {
  const std::optional<SessionId> session_id = open_session(connection);
  if (session_id && sessions_.at(*session_id).creators.erase(creator) > 0) {
    erase_subscriber(creator, *session_id);
  }
}

void LeaseTable::erase_subscriber(CreatorId creator, SessionId session_id) {
  const auto position = subscribers_.find(creator);
  position->second.erase(session_id);
  if (position->second.empty()) {
    subscribers_.erase(position);
    reloading_creators_.erase(creator);
    cache_.unpin_creator(creator);
  }
}

void LeaseTable::complete_push(Connection& connection, std::uint64_t push_id) {
  const auto push = pending_pushes_.find(push_id);
  if (push != pending_pushes_.end() && open_session(connection) == push->second.session_id) {
    pending_pushes_.erase(push);
  }
}

void LeaseTable::publish_record(const wire::FaceRecord& record) {
  const CreatorId creator{record.creator_id()};
  const auto position = subscribers_.find(creator);
  if (position == subscribers_.end()) {
    return;
  }
  const bool follows_gap = reloading_creators_.erase(creator) > 0;
  for (auto& [session_id, subscription] : position->second) {
    send_record(session_id, subscription, record,
                follows_gap ? revision_before_gap_ + 1 : get_record_revision(record));
  }
}

void LeaseTable::send_record(SessionId session_id, Subscription& subscription, const wire::FaceRecord& record,
                             std::uint64_t first_revision) {
  if (subscription.sent_version == record.version()) {
    return;
  }
  Session& session = sessions_.at(session_id);
  wire::FaceUpdate update;
  update.set_creator_id(record.creator_id());
  update.set_subscription_id(subscription.id);
  update.set_version(record.version());
  update.set_reference(record.reference());
  // The first update blocks nothing: until it arrives, the relay does not count this lease for the face.
  if (subscription.sent_version && !has_ended(session.last_grant, runtime_.now())) {
    update.set_push_id(++last_push_id_);
    pending_pushes_[last_push_id_] = {.session_id = session_id,
                                      .creator = CreatorId{record.creator_id()},
                                      .previous_version = *subscription.sent_version,
                                      .first_blocked_revision = first_revision,
                                      .last_grant = session.last_grant};
    push_counter_.Increment();
  }
  subscription.sent_version = record.version();
  send_message(session, MessageType::kFaceUpdate, update);
}

void LeaseTable::reload_faces(std::uint64_t previous_revision) {
  if (reloading_creators_.empty()) {
    revision_before_gap_ = previous_revision;
  }
  for (const auto& [creator, subscriptions] : subscribers_) {
    reloading_creators_.insert(creator);
  }
  for (const CreatorId creator : reloading_creators_) {
    cache_.request_record(creator);
  }
}

void LeaseTable::remove_expired_state() {
  const TimePoint now = runtime_.now();
  expired_push_counter_.Increment(static_cast<double>(std::erase_if(
      pending_pushes_, [&](const auto& push) { return has_ended(push.second.last_grant, now); })));
  for (const auto& [push_id, push] : pending_pushes_) {
    groups_.request_fence(push.last_grant.serial);
  }
  std::size_t erased_count = 0;
  for (auto position = sessions_.begin();
       position != sessions_.end() && erased_count < kMaxErasedSubscriptionsPerCall;) {
    const Session& session = position->second;
    // A relay without a later session may be cut off, and keeps its group lease until a write needs it.
    if (session.is_replaced) {
      groups_.request_fence(session.last_grant.serial);
    }
    if (session.connection != nullptr || !has_ended(session.last_grant, now)) {
      ++position;
      continue;
    }
    for (const CreatorId creator : session.creators) {
      erase_subscriber(creator, position->first);
    }
    erased_count += session.creators.size();
    position = sessions_.erase(position);
  }
}

std::uint64_t LeaseTable::fill_confirmation(wire::Confirmation& confirmation,
                                            std::uint64_t max_revision) const {
  confirmation.set_confirmed_revision(
      std::min(max_revision, reloading_creators_.empty() ? cache_.get_revision() : revision_before_gap_));
  confirmation.set_unblocked_revision(confirmation.confirmed_revision());
  std::set<std::pair<CreatorId, std::uint64_t>> blocked_writes;  // By the version that each one replaces.
  for (const auto& [push_id, push] : pending_pushes_) {
    blocked_writes.emplace(push.creator, push.previous_version);
    confirmation.set_unblocked_revision(
        std::min(confirmation.unblocked_revision(), push.first_blocked_revision - 1));
  }
  std::optional<CreatorId> previous_creator;
  for (const auto& [creator, version] : blocked_writes) {
    if (std::exchange(previous_creator, creator) != creator) {
      wire::Confirmation::BlockedCreator& blocked = *confirmation.add_blocked_creators();
      blocked.set_creator_id(to_integer(creator));
      blocked.set_applied_version(version);
    }
  }
  return confirmation.confirmed_revision() -
         std::min<std::uint64_t>(blocked_writes.size(), confirmation.confirmed_revision());
}

bool LeaseTable::has_lease(Connection& connection) const {
  const auto session_id = session_ids_.find(&connection);
  const auto session =
      session_id == session_ids_.end() ? sessions_.end() : sessions_.find(session_id->second);
  return session != sessions_.end() && session->second.last_grant.expiry > runtime_.now();
}

std::set<std::string> LeaseTable::list_blocking_relays() const {
  std::set<std::string> addresses;
  for (const auto& [push_id, push] : pending_pushes_) {
    const Session& session = sessions_.at(push.session_id);
    // A relay that answers renews its lease after a quarter of it.
    if (session.connection == nullptr || push.last_grant.expiry < runtime_.now() + lease_ / 2) {
      addresses.insert(get_relay_address(session.identity));
    }
  }
  return addresses;
}

std::size_t LeaseTable::count_leases() const {
  return std::ranges::count_if(sessions_, [now = runtime_.now()](const auto& session) {
    return session.second.last_grant.expiry > now;
  });
}

}  // namespace privacy_relay::registry
