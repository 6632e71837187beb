#pragma once

#include <optional>
#include <string>

#include "controller/registry/record_cache.h"
#include "protocol/shard_table.h"
#include "store/client/store.h"

namespace privacy_relay::registry {

// The shard of the creator whose face or stream record has `record_id`.
[[nodiscard]] ShardId get_record_shard(CreatorId record_id);

// Returns the table in the overrides record `content`, or nullopt if either is malformed. Without a stored
// one, cell 0 owns every shard if `is_single_cell`, and otherwise none is assigned.
[[nodiscard]] std::optional<ShardTable> decode_shard_table(const std::string& content, CellId cell,
                                                           bool is_single_cell);

// The cell's ShardTable at the revision of a RecordCache.
class ShardOwnership {
 public:
  ShardOwnership(const RecordCache& cache, CellId cell, bool has_other_cells)
      : cache_(cache), cell_(cell), has_other_cells_(has_other_cells) {}

  // Call it for each record that is loaded or changes. Returns true if the table has changed.
  bool apply_record(const wire::FaceRecord& record);

  [[nodiscard]] CellId get_cell() const { return cell_; }
  // Null until it has been read. After a gap in the log it is outdated until is_current().
  [[nodiscard]] const ShardTable* find_table() const { return table_ ? &*table_ : nullptr; }
  [[nodiscard]] const ShardMap* find_map() const { return table_ ? &map_ : nullptr; }
  [[nodiscard]] bool is_current() const;
  // Not empty if the store belongs to another cell, or its table is malformed.
  [[nodiscard]] const std::string& get_refusal() const { return refusal_; }

  // Returns why the cell refuses requests for the record, if the table is known and says so.
  [[nodiscard]] std::optional<std::string> find_denial(CreatorId record_id) const;
  // A store without a table changes its default with its first write, while the overrides record keeps its
  // version. Returns false if `content` was derived from the other default.
  [[nodiscard]] bool permits_overrides(const std::string& content) const;

 private:
  const RecordCache& cache_;
  CellId cell_;
  bool has_other_cells_;
  std::optional<ShardTable> table_;
  ShardMap map_;
  bool is_stored_ = false;
  bool was_log_empty_ = false;
  std::string refusal_;
};

// Makes `table` that of a store without a registry. For simulations.
[[nodiscard]] store::StoreTransaction encode_initial_shards(const ShardTable& table);

}  // namespace privacy_relay::registry
