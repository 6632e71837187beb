#include "controller/registry/shard_ownership.h"

#include <fmt/format.h>

#include "controller/registry/store_format.h"
#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::registry {
namespace {

bool has_stored_table(const std::string& content) {
  wire::OverrideList list;
  return list.ParseFromString(content) && !list.shard_table().empty();
}

}  // namespace

ShardId get_record_shard(CreatorId record_id) {
  return get_shard(is_stream_record_id(record_id) ? CreatorId{to_integer(record_id) - kCanaryIdBit - 1}
                                                  : record_id);
}

std::optional<ShardTable> decode_shard_table(const std::string& content, CellId cell, bool is_single_cell) {
  wire::OverrideList list;
  if (!list.ParseFromString(content)) {
    return std::nullopt;
  }
  if (!list.shard_table().empty()) {
    return ShardTable::parse(list.shard_table());
  }
  return is_single_cell ? ShardTable::create_for_single_cell() : ShardTable(cell);
}

bool ShardOwnership::apply_record(const wire::FaceRecord& record) {
  if (CreatorId{record.creator_id()} != kOverridesRecordId &&
      !(was_log_empty_ && cache_.get_revision() > 0)) {
    return false;
  }
  const wire::FaceRecord* overrides = cache_.find_record(kOverridesRecordId);
  if (overrides == nullptr) {
    return false;
  }
  was_log_empty_ = cache_.get_revision() == 0;
  is_stored_ = has_stored_table(overrides->reference());
  // The first write of a cell among others stores its table, so a log without one is that of a single cell.
  std::optional<ShardTable> table =
      decode_shard_table(overrides->reference(), cell_, !was_log_empty_ || !has_other_cells_);
  refusal_.clear();
  if (!table) {
    refusal_ = "the store's record of the overrides and shards is malformed";
  } else if (table->get_cell() != cell_) {
    refusal_ = fmt::format("the store belongs to cell {}, but this controller to cell {}",
                           to_integer(table->get_cell()), to_integer(cell_));
    table.reset();
  }
  const bool has_changed = table && (!table_ || table->serialize() != table_->serialize());
  if (has_changed) {
    table_ = std::move(table);
    map_ = table_->get_map();
  }
  return has_changed;
}

bool ShardOwnership::is_current() const {
  return table_ && refusal_.empty() && cache_.find_record(kOverridesRecordId) != nullptr;
}

std::optional<std::string> ShardOwnership::find_denial(CreatorId record_id) const {
  const ShardId shard = get_record_shard(record_id);
  if (!table_ || table_->is_served(shard)) {
    return std::nullopt;
  }
  if (table_->get_state(shard) == wire::SHARD_FROZEN) {
    return fmt::format("shard {} is moving to cell {}", to_integer(shard),
                       table_->get_moves().outgoing().peer_cell_id());
  }
  const ShardOwner owner = table_->get_owner(shard);
  if (owner.epoch == kUnassignedEpoch) {
    return fmt::format("cell {} knows no owner of shard {}; run `privacy-relay shards balance`",
                       to_integer(cell_), to_integer(shard));
  }
  return fmt::format("shard {} belongs to cell {}", to_integer(shard), to_integer(owner.cell));
}

bool ShardOwnership::permits_overrides(const std::string& content) const {
  if (is_stored_ || !table_) {
    return true;
  }
  const std::optional<ShardTable> next = decode_shard_table(content, cell_, true);
  const bool is_assigned = table_->is_held(ShardId{});
  return is_assigned ? !next || std::ranges::all_of(list_all_shards(),
                                                    [&](ShardId shard) { return next->is_held(shard); })
                     : has_stored_table(content);
}

store::StoreTransaction encode_initial_shards(const ShardTable& table) {
  wire::OverrideList list;
  list.set_shard_table(table.serialize());
  return {.puts = {{get_initial_overrides_key(), list.SerializeAsString()}}};
}

}  // namespace privacy_relay::registry
