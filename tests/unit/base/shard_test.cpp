#include "foundation/base/shard.h"

#include <gtest/gtest.h>

#include <map>

namespace privacy_relay {
namespace {

TEST(ShardTest, HashHasTheDocumentedValues) {
  EXPECT_EQ(get_shard(CreatorId{0}), ShardId{0});
  EXPECT_EQ(get_shard(CreatorId{1}), ShardId{485});
  EXPECT_EQ(get_shard(CreatorId{42}), ShardId{546});
}

TEST(ShardTest, DefaultCellsAreBalancedAndAnAppendedCellOnlyReceivesShards) {
  std::vector<CellId> cells;
  std::vector<CellId> owners(kShardCount);
  for (std::uint32_t cell_count = 1; cell_count <= kMaxCellCount; ++cell_count) {
    cells.push_back(CellId{3 * (cell_count - 1)});
    std::map<CellId, std::uint32_t> shard_counts;
    for (std::uint32_t shard = 0; shard < kShardCount; ++shard) {
      const CellId owner = get_default_cell(ShardId{shard}, cells);
      ASSERT_TRUE(owner == owners[shard] || owner == cells.back()) << shard << " of " << cell_count;
      owners[shard] = owner;
      ++shard_counts[owner];
    }
    for (const CellId cell : cells) {
      ASSERT_GE(shard_counts[cell], kShardCount / cell_count);
      ASSERT_LE(shard_counts[cell], (kShardCount + cell_count - 1) / cell_count);
    }
  }
}

}  // namespace
}  // namespace privacy_relay
