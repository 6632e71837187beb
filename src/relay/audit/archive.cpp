#include "relay/audit/archive.h"

#include <algorithm>
#include <stdexcept>

#include "relay/audit/bucket_index.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::audit {
namespace {

// A block spans 100 ms unless the writer stalled or the clock stepped. The bound lets a query use the index.
constexpr std::uint64_t kMaxBlockNanoseconds = std::uint64_t{600} * 1'000'000'000;
constexpr std::uint64_t kMaxUncheckedBytes = 1'000'000;
constexpr std::uint64_t kMinFileBytes = 4 * kMaxUncheckedBytes;
constexpr std::uint64_t kBlockOverheadBytes = 100;
constexpr std::size_t kMaxUnsealedBlocks = 1024;
// More than a chain has within kMaxSealDelaySeconds.
constexpr std::uint64_t kMaxLinkedHeaders = 10'000;
constexpr std::uint64_t kMaxCopyIntervalCount = 10'000;

Interval read_interval(const Database::Row& row) {
  Interval interval;
  interval.set_first_unix_nanoseconds(row.get_integer(0));
  interval.set_last_unix_nanoseconds(row.get_integer(1));
  return interval;
}

void link_to_seal(Database& archive, std::uint64_t chain_id, std::uint64_t index, Evidence& evidence) {
  for (std::uint64_t offset = 0; offset < kMaxLinkedHeaders && !evidence.has_seal(); ++offset) {
    bool is_found = false;
    archive.execute(
        "SELECT header, seal FROM blocks LEFT JOIN seals USING (chain_id, block_index) "
        "WHERE chain_id = ? AND block_index = ?",
        {chain_id, index + offset}, [&](const Database::Row& row) {
          is_found = true;
          if (offset > 0) {
            evidence.add_later_headers(row.get_bytes(0));
          }
          if (const std::string seal = row.get_bytes(1); !seal.empty()) {
            evidence.mutable_seal()->ParseFromString(seal);
          }
        });
    if (!is_found) {
      return;
    }
  }
}

}  // namespace

Archive::Archive(const std::filesystem::path& path, std::uint64_t max_bytes, std::uint64_t min_free_bytes,
                 DeletionOrder deletion_order)
    : path_(path),
      database_(Database::create_file(path)),
      max_bytes_(max_bytes),
      min_free_bytes_(min_free_bytes),
      deletion_order_(deletion_order) {
  for (const char* sql :
       {"PRAGMA page_size = 16384", "PRAGMA journal_mode = WAL", "PRAGMA synchronous = NORMAL",
        "PRAGMA secure_delete = OFF", "PRAGMA journal_size_limit = 20000000",
        "CREATE TABLE IF NOT EXISTS blocks (chain_id, block_index, first_time, last_time, header, records, "
        "UNIQUE (chain_id, block_index))",
        "CREATE INDEX IF NOT EXISTS blocks_by_time ON blocks (first_time)",
        "CREATE TABLE IF NOT EXISTS seals (chain_id, block_index, seal, PRIMARY KEY (chain_id, block_index)) "
        "WITHOUT ROWID",
        "CREATE TRIGGER IF NOT EXISTS delete_seal AFTER DELETE ON blocks BEGIN "
        "DELETE FROM seals WHERE chain_id = old.chain_id AND block_index = old.block_index; END",
        "CREATE TABLE IF NOT EXISTS coverage (first_time, last_time)",
        "CREATE TRIGGER IF NOT EXISTS limit_coverage AFTER DELETE ON blocks BEGIN "
        "DELETE FROM coverage WHERE last_time <= old.last_time; "
        "UPDATE coverage SET first_time = old.last_time + 1 WHERE first_time <= old.last_time; END",
        "CREATE TABLE IF NOT EXISTS copy_coverage (relay_name, first_time, last_time)",
        "CREATE TRIGGER IF NOT EXISTS limit_copy_coverage AFTER DELETE ON blocks BEGIN "
        "DELETE FROM copy_coverage WHERE last_time <= old.last_time; "
        "UPDATE copy_coverage SET first_time = old.last_time + 1 WHERE first_time <= old.last_time; END"}) {
    database_.execute(sql);
  }
  // A handover's coverage arrives after its blocks, some of which may have been deleted by then.
  if (deletion_order == DeletionOrder::kByTime) {
    database_.execute("CREATE TABLE IF NOT EXISTS horizon AS SELECT 0 AS first_time");
    database_.execute(
        "CREATE TRIGGER IF NOT EXISTS advance_horizon AFTER DELETE ON blocks BEGIN "
        "UPDATE horizon SET first_time = max(first_time, old.last_time + 1); END");
  }
  // The last blocks of the chains that a crash left without a seal. Older ones cannot get a timely seal.
  database_.execute(
      "SELECT chain_id, block_index, header FROM (SELECT chain_id, max(block_index) AS block_index, header "
      "FROM blocks INDEXED BY blocks_by_time WHERE first_time >= (unixepoch() - ?) * 1000000000 "
      "GROUP BY chain_id) LEFT JOIN seals USING (chain_id, block_index) WHERE seal IS NULL LIMIT ?",
      {kMaxSealDelaySeconds, kMaxUnsealedBlocks}, [this](const Database::Row& row) {
        unsealed_blocks_[compute_sha256(row.get_bytes(2))] = {row.get_integer(0), row.get_integer(1)};
      });
}

void Archive::add_block(const Block& block) {
  BlockHeader header;
  if (!header.ParseFromString(block.header())) {
    throw std::runtime_error("the block's header is malformed");
  }
  // SQLite parses a PRAGMA again at each use, so the size is not read for every block.
  unchecked_bytes_ += kBlockOverheadBytes + block.ByteSizeLong();
  if (unchecked_bytes_ >= std::min(max_bytes_ / 64, kMaxUncheckedBytes)) {
    unchecked_bytes_ = 0;
    delete_oldest_blocks();
  }
  database_.execute("INSERT OR IGNORE INTO blocks VALUES (?, ?, ?, ?, ?, ?)",
                    {header.chain_id(), header.index(), header.first_unix_nanoseconds(),
                     header.last_unix_nanoseconds(), block.header(), block.records()});
  unsealed_blocks_.erase(header.previous_hash());
  if (unsealed_blocks_.size() < kMaxUnsealedBlocks) {
    unsealed_blocks_[compute_sha256(block.header())] = {header.chain_id(), header.index()};
  }
}

void Archive::add_seal(const std::string& block_hash, BlockId block, const Seal& seal) {
  const std::string bytes = seal.SerializeAsString();
  database_.execute(
      "INSERT OR IGNORE INTO seals SELECT chain_id, block_index, ? FROM blocks "
      "WHERE chain_id = ? AND block_index = ?",
      {bytes, block.chain_id, block.index});
  unsealed_blocks_.erase(block_hash);
}

void Archive::add_coverage(std::uint64_t process_start_time, std::uint64_t first_time,
                           std::uint64_t last_time) {
  database_.execute(
      "UPDATE coverage SET last_time = coalesce((SELECT max(blocks.first_time) FROM blocks WHERE "
      "blocks.first_time < ?), "
      "first_time) "
      "WHERE last_time = ?",
      {process_start_time, kUnboundedTime});
  bool is_extended = false;
  database_.execute("UPDATE coverage SET last_time = ? WHERE last_time = ? RETURNING 1",
                    {last_time, first_time}, [&is_extended](const Database::Row&) { is_extended = true; });
  if (!is_extended) {
    database_.execute("INSERT INTO coverage VALUES (?, ?)", {first_time, last_time});
  }
}

void Archive::add_copy_coverage(const Interval& interval) {
  bool is_extended = false;
  database_.execute(
      "UPDATE copy_coverage SET last_time = ? WHERE relay_name = ? AND last_time = ? RETURNING 1",
      {interval.last_unix_nanoseconds(), interval.relay_name(), interval.first_unix_nanoseconds()},
      [&is_extended](const Database::Row&) { is_extended = true; });
  if (!is_extended) {
    database_.execute(
        "INSERT INTO copy_coverage VALUES (?, ?, ?)",
        {interval.relay_name(), interval.first_unix_nanoseconds(), interval.last_unix_nanoseconds()});
    database_.execute("DELETE FROM copy_coverage WHERE rowid <= last_insert_rowid() - ?",
                      {kMaxCopyIntervalCount});
  }
}

std::vector<Interval> Archive::list_copy_coverage(const Query& query) {
  std::vector<Interval> intervals;
  database_.execute(
      "SELECT first_time, last_time, relay_name FROM copy_coverage WHERE last_time >= ? AND first_time <= ?",
      {query.first_unix_nanoseconds(), query.last_unix_nanoseconds()}, [&](const Database::Row& row) {
        intervals.emplace_back(read_interval(row)).set_relay_name(row.get_bytes(2));
      });
  return intervals;
}

void Archive::add_handover(const Handover& handover) {
  database_.execute("BEGIN");
  for (const Evidence& item : handover.items()) {
    add_block(item.block());
    if (BlockHeader header; item.has_seal() && header.ParseFromString(item.block().header())) {
      add_seal("", {header.chain_id(), header.index()}, item.seal());
    }
  }
  // Each handover repeats its intervals, with an earlier start.
  for (const Interval& interval : handover.coverage()) {
    const std::initializer_list<Database::Parameter> parameters = {
        interval.relay_name(), interval.first_unix_nanoseconds(), interval.last_unix_nanoseconds()};
    database_.execute("DELETE FROM copy_coverage WHERE relay_name = ? AND first_time >= ? AND last_time <= ?",
                      parameters);
    database_.execute(
        "INSERT INTO copy_coverage SELECT ?1, max(?2, first_time), ?3 FROM horizon WHERE first_time <= ?3",
        parameters);
  }
  if (!handover.coverage().empty()) {
    database_.execute(
        "DELETE FROM copy_coverage WHERE rowid IN "
        "(SELECT rowid FROM copy_coverage ORDER BY last_time DESC LIMIT -1 OFFSET ?)",
        {kMaxCopyIntervalCount});
  }
  database_.execute("COMMIT");
}

void Archive::read_older_blocks(Cursor& cursor, std::size_t max_bytes, Handover& handover) {
  constexpr std::size_t kFieldOverheadBytes = 8;
  std::size_t byte_count = 0;
  while (!cursor.is_at_end) {
    Evidence item;
    Cursor next{.is_at_end = true};
    database_.execute(
        "SELECT first_time, blocks.rowid, header, records, seal FROM blocks LEFT JOIN seals "
        "USING (chain_id, block_index) WHERE first_time <= ?1 AND (first_time < ?1 OR blocks.rowid < ?2) "
        "ORDER BY first_time DESC, blocks.rowid DESC LIMIT 1",
        {cursor.first_time, cursor.row_id}, [&](const Database::Row& row) {
          next = {row.get_integer(0), row.get_integer(1)};
          item.mutable_block()->set_header(row.get_bytes(2));
          item.mutable_block()->set_records(row.get_bytes(3));
          if (const std::string seal = row.get_bytes(4); !seal.empty()) {
            item.mutable_seal()->ParseFromString(seal);
          }
        });
    byte_count += item.ByteSizeLong() + kFieldOverheadBytes;
    if (byte_count > max_bytes && !handover.items().empty()) {
      return;
    }
    cursor = next;
    if (!cursor.is_at_end) {
      *handover.add_items() = std::move(item);
    }
  }
}

std::uint64_t Archive::find_complete_time(const Cursor& cursor) {
  std::uint64_t time = 0;
  if (!cursor.is_at_end) {
    database_.execute(
        "SELECT max(last_time) + 1 FROM blocks WHERE first_time BETWEEN ? AND ?",
        {cursor.first_time - std::min(cursor.first_time, kMaxBlockNanoseconds), cursor.first_time},
        [&time](const Database::Row& row) { time = row.get_integer(0); });
  }
  return time;
}

void Archive::delete_oldest_blocks() {
  const auto read_pragma = [this](const char* sql) {
    std::uint64_t value = 0;
    database_.execute(sql, {}, [&value](const Database::Row& row) { value = row.get_integer(0); });
    return value;
  };
  const auto get_used_bytes = [&] {
    return (read_pragma("PRAGMA page_count") - read_pragma("PRAGMA freelist_count")) *
           read_pragma("PRAGMA page_size");
  };
  std::uint64_t limit = max_bytes_;
  if (std::filesystem::space(path_).available < min_free_bytes_) {
    // The blocks that are added until the next check must fit the free pages.
    const std::uint64_t file_bytes = read_pragma("PRAGMA page_count") * read_pragma("PRAGMA page_size");
    limit = std::min(limit, std::max(file_bytes, kMinFileBytes) - 2 * kMaxUncheckedBytes);
  }
  for (bool has_deleted = true; has_deleted && get_used_bytes() > limit;) {
    has_deleted = false;
    database_.execute(deletion_order_ == DeletionOrder::kByTime
                          ? "DELETE FROM blocks WHERE rowid = (SELECT rowid FROM blocks ORDER BY first_time "
                            "LIMIT 1) RETURNING 1"
                          : "DELETE FROM blocks WHERE rowid = (SELECT min(rowid) FROM blocks) RETURNING 1",
                      {}, [&has_deleted](const Database::Row&) { has_deleted = true; });
  }
}

std::vector<Interval> Archive::list_coverage() {
  std::vector<Interval> intervals;
  database_.execute("SELECT first_time, last_time FROM coverage ORDER BY first_time", {},
                    [&](const Database::Row& row) { intervals.push_back(read_interval(row)); });
  return intervals;
}

void find_evidence(Database& archive, const Query& query, const std::function<void(Evidence)>& on_evidence) {
  const std::uint64_t first_time = query.first_unix_nanoseconds();
  const auto is_intact = [&query](const Evidence& evidence) {
    return check_evidence(evidence, nullptr, nullptr, query) != Integrity::kAltered;
  };
  archive.execute(
      "SELECT chain_id, block_index, header, records FROM blocks WHERE first_time BETWEEN ? AND ? AND "
      "last_time >= ?",
      {first_time - std::min(first_time, kMaxBlockNanoseconds), query.last_unix_nanoseconds(), first_time},
      [&](const Database::Row& row) {
        Evidence evidence;
        Block& block = *evidence.mutable_block();
        block.set_header(row.get_bytes(2));
        std::string records = row.get_bytes(3);
        if (std::optional<std::string> excerpt = query.accepts_excerpts() && query.has_creator_id()
                                                     ? create_excerpt(records, query.creator_id())
                                                     : std::nullopt) {
          block.set_records(std::move(*excerpt));
          evidence.set_is_excerpt(true);
          evidence.set_is_excerpt(is_intact(evidence));
        }
        if (!evidence.is_excerpt()) {
          block.set_records(std::move(records));
        }
        const std::optional<Records> matches = find_matching_records(block.records(), query);
        // An edit may have removed the matching records, so a block that contradicts its header is returned
        // too.
        if (!matches || matches->ByteSizeLong() > 0 || (!evidence.is_excerpt() && !is_intact(evidence))) {
          link_to_seal(archive, row.get_integer(0), row.get_integer(1), evidence);
          on_evidence(std::move(evidence));
        }
      });
}

}  // namespace privacy_relay::audit
