#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "foundation/database/database.h"
#include "relay/audit/audit.pb.h"

namespace privacy_relay::audit {

inline constexpr std::string_view kArchiveExtension = ".sqlite";
inline constexpr std::uint64_t kMinFreeBytes = std::uint64_t{2} << 30U;

// The blocks that one relay holds, its own and copies, in one SQLite file. Methods throw std::runtime_error.
class Archive {
 public:
  struct BlockId {
    std::uint64_t chain_id = 0;
    std::uint64_t index = 0;
  };

  enum class DeletionOrder : std::uint8_t { kByArrival, kByTime };
  // The position after the blocks that read_older_blocks() has returned.
  struct Cursor {
    std::uint64_t first_time = INT64_MAX;
    std::uint64_t row_id = INT64_MAX;
    bool is_at_end = false;
  };

  // Creates the file if it is missing. The oldest blocks are deleted to keep it near `max_bytes`, and to
  // stop its growth while the file system has less than `min_free_bytes`.
  Archive(const std::filesystem::path& path, std::uint64_t max_bytes,
          std::uint64_t min_free_bytes = kMinFreeBytes,
          DeletionOrder deletion_order = DeletionOrder::kByArrival);

  // A block that it already has is never replaced.
  void add_block(const Block& block);
  void add_seal(const std::string& block_hash, BlockId block, const Seal& seal);
  // States that the file has every frame that its relay emitted from `first_time` to `last_time`, in Unix
  // nanoseconds. Earlier builds left the interval of an exit unbounded; it ends at the last block before
  // `process_start_time`.
  void add_coverage(std::uint64_t process_start_time, std::uint64_t first_time, std::uint64_t last_time);
  // In order of their start. They exclude the time up to the newest deleted block.
  [[nodiscard]] std::vector<Interval> list_coverage();
  // The same for the copies of another relay's blocks.
  void add_copy_coverage(const Interval& interval);
  [[nodiscard]] std::vector<Interval> list_copy_coverage(const Query& query);

  // Adds its blocks, seals and coverage in one transaction. After an exception, close the file.
  void add_handover(const Handover& handover);
  // Adds the next blocks with their seals to `handover`, the newest first, up to `max_bytes`.
  void read_older_blocks(Cursor& cursor, std::size_t max_bytes, Handover& handover);
  // Returns a time from which on every record is in a block that `cursor` has passed.
  [[nodiscard]] std::uint64_t find_complete_time(const Cursor& cursor);

  // The added blocks that have neither a seal nor a successor, by their hash.
  [[nodiscard]] const std::map<std::string, BlockId>& get_unsealed_blocks() const { return unsealed_blocks_; }
  [[nodiscard]] Database& get_database() { return database_; }

 private:
  void delete_oldest_blocks();

  std::filesystem::path path_;
  Database database_;
  std::uint64_t max_bytes_;
  std::uint64_t min_free_bytes_;
  DeletionOrder deletion_order_;
  std::uint64_t unchecked_bytes_ = 0;  // Added since the size was last read.
  std::map<std::string, BlockId> unsealed_blocks_;
};

// Invokes `on_evidence` for each block of an archive that has a record matching `query`, or that is
// unreadable.
void find_evidence(Database& archive, const Query& query, const std::function<void(Evidence)>& on_evidence);

}  // namespace privacy_relay::audit
