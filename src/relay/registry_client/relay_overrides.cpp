#include "relay/registry_client/relay_overrides.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "protocol/codec.h"
#include "protocol/shard_table.h"

namespace privacy_relay::directory {
namespace {

// Every group lease message carries the direct overrides.
constexpr std::size_t kMaxDirectOverrideCount = 256;
constexpr std::size_t kMaxConnectionCount = 64;
constexpr std::size_t kMaxRequestBytes = 64;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

OverrideSet::Entries index_entries(const wire::OverrideList& list) {
  OverrideSet::Entries entries;
  for (const wire::OverrideList::Entry& entry : list.entries()) {
    std::uint64_t creator_id = 0;
    if (entry.kind() == wire::OVERRIDE_CREATOR_BLACK && absl::SimpleAtoi(entry.target(), &creator_id)) {
      entries.black_creators.insert(CreatorId{creator_id});
    } else if (entry.kind() == wire::OVERRIDE_WORKER_QUARANTINE ||
               entry.kind() == wire::OVERRIDE_WORKER_DRAIN) {
      entries.excluded_workers.insert(entry.target());
    } else if (entry.kind() == wire::OVERRIDE_RELAY_DRAIN) {
      entries.drained_relays.insert(entry.target());
    }
  }
  return entries;
}

}  // namespace

RelayOverrides::RelayOverrides(OverrideSet& overrides, std::shared_ptr<RelayStateFile> file,
                               Callbacks callbacks)
    : overrides_(overrides), callbacks_(std::move(callbacks)), file_(std::move(file)) {
  direct_.add_entries(file_->get_initial_state().list());
  publish_entries();
}

void RelayOverrides::apply_record(const std::string& record) {
  wire::OverrideList list;
  if (!list.ParseFromString(record)) {
    spdlog::error("the registry's override record does not hold an OverrideList");
    record_entries_.reset();
    return;
  }
  record_entries_ = index_entries(list);
  if (!list.shard_table().empty()) {
    const std::optional<ShardTable> table = ShardTable::parse(list.shard_table());
    for (const ShardId shard : list_all_shards()) {
      record_entries_->foreign_shards[to_integer(shard)] = !table || !table->is_served(shard);
    }
    has_frozen_shards_ = table && !table->list_shards(wire::SHARD_FROZEN).empty();
  }
  direct_.remove_merged_entries(list);
  publish_entries();
}

void RelayOverrides::add_direct_overrides(const wire::DirectOverrideList& list) {
  if (direct_.add_entries(list)) {
    publish_entries();
    callbacks_.on_direct_override();
  }
}

void RelayOverrides::publish_entries() {
  OverrideSet::Entries entries = record_entries_.value_or(OverrideSet::Entries());
  for (const auto& [id, creator] : direct_.get_creators_by_id()) {
    entries.black_creators.insert(creator);
  }
  DirectOverrides stored_entries;
  stored_entries.add_entries(direct_.make_list());
  for (const wire::DirectOverride& entry : stored_list_.overrides()) {
    if (direct_.is_merged(entry.id()) && entries.black_creators.contains(CreatorId{entry.creator_id()})) {
      stored_entries.add_entry(entry);
    }
  }
  stored_list_ = stored_entries.make_list();
  overrides_.set_entries(std::move(entries));
}

void RelayOverrides::add_connection(std::unique_ptr<Connection> connection) {
  if (connections_.size() == kMaxConnectionCount) {
    connections_.erase(connections_.begin());
  }
  connection->set_handler(*this);
  connection->set_max_message_bytes(kMaxRequestBytes);
  connections_.push_back(std::move(connection));
}

void RelayOverrides::on_message(Connection& connection, const Message& message) {
  const auto request = parse_proto<wire::DirectOverride>(message);
  if (message.type != MessageType::kDirectOverride || !request ||
      is_canary_id(CreatorId{request->creator_id()}) || connection.get_queued_bytes() > kMaxQueuedBytes) {
    send_malformed_error(connection, message);
    on_closed(connection, "malformed message");
    return;
  }
  if (overrides_.is_foreign(CreatorId{request->creator_id()})) {
    send_error(connection, wire::UNAVAILABLE, "its cell does not serve the creator");
    return;
  }
  const auto& creators = direct_.get_creators_by_id();
  if (creators.size() >= kMaxDirectOverrideCount && !creators.contains(request->id())) {
    send_error(connection, wire::NO_CAPACITY,
               fmt::format("{} direct overrides already wait for the controllers", creators.size()));
    return;
  }
  const int previous_count = stored_list_.overrides_size();
  direct_.add_entry(*request);
  *stored_list_.add_overrides() = *request;
  publish_entries();
  if (stored_list_.overrides_size() > previous_count) {
    spdlog::info("{} forces creator {} to black", connection.get_peer_address(), request->creator_id());
    callbacks_.on_direct_override();
  }
  // The ID was merged without an entry while the cell lacked the shard, or the override has been removed.
  if (!overrides_.is_forced_black(CreatorId{request->creator_id()})) {
    send_error(connection, wire::UNAVAILABLE, "its controllers have discarded or removed this request");
    return;
  }
  wire::DirectOverrideStatus status = callbacks_.describe_relay();
  for (wire::KnownRoster& roster : *status.mutable_rosters()) {
    // Without the record, the relay cannot tell whether the creator is in another cell.
    roster.set_has_delegation(roster.has_delegation() && has_record());
  }
  status.set_storage(store_direct_overrides());
  send_proto(connection, MessageType::kDirectOverrideStatus, status);
}

void RelayOverrides::on_closed(Connection& connection, const std::string& /*reason*/) {
  std::erase_if(connections_, [&](const auto& candidate) { return candidate.get() == &connection; });
}

}  // namespace privacy_relay::directory
