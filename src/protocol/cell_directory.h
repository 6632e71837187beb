#pragma once

#include <map>
#include <vector>

#include "foundation/base/shard.h"

namespace privacy_relay {

// A client's assumption about the cell of each creator. A wrong one costs a redirect or a forwarded request.
class CellDirectory {
 public:
  // `cells` must not be empty.
  explicit CellDirectory(std::span<const CellAddresses> cells) {
    for (const CellAddresses& cell : cells) {
      configured_cells_.push_back(cell.id);
    }
    std::ranges::sort(configured_cells_);
  }

  [[nodiscard]] CellId get_cell(CreatorId creator) const {
    const auto entry = reported_cells_.find(get_shard(creator));
    return entry != reported_cells_.end() ? entry->second
                                          : get_default_cell(get_shard(creator), configured_cells_);
  }
  void set_cell(CreatorId creator, CellId cell) {
    if (cell != get_cell(creator)) {
      reported_cells_[get_shard(creator)] = cell;
    }
  }

 private:
  std::vector<CellId> configured_cells_;
  std::map<ShardId, CellId> reported_cells_;
};

}  // namespace privacy_relay
