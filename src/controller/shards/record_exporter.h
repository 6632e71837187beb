#pragma once

#include <map>
#include <optional>

#include "controller/registry/key_scanner.h"
#include "controller/shards/shard_context.h"
#include "controller/shards/transfer.pb.h"

namespace privacy_relay::controller {

// Collects the records of the shards that leave the cell, while they are still written: it scans the store
// once, and follows the log from where the scan began.
class RecordExporter {
 public:
  // Without a position, it starts from the beginning.
  RecordExporter(const ShardContext& context, registry::RecordCipher& cipher,
                 const std::optional<wire::CopyPosition>& position);

  // Reads a part of the log and a page of the scan. `error` is empty after a success.
  void read_records(std::function<void(const std::string& error)> on_done);
  // True if it has collected every record as of `revision`.
  [[nodiscard]] bool has_reached(std::uint64_t revision) const;
  [[nodiscard]] bool has_records() const { return !records_.empty(); }
  [[nodiscard]] bool has_full_batch() const;
  [[nodiscard]] wire::ImportRecords take_batch();
  // It is that of the copy once every collected record has been imported.
  [[nodiscard]] wire::CopyPosition get_position() const;

 private:
  void restart_scan();
  [[nodiscard]] std::string add_result(const store::StoreResult& result);
  [[nodiscard]] bool is_leaving(CreatorId record_id) const;
  void add_record(wire::FaceRecord record);

  const ShardContext& context_;
  registry::RecordCipher& cipher_;
  std::optional<registry::KeyScanner> scanner_;  // Until the scan has finished.
  std::uint64_t log_revision_ = 0;
  std::uint64_t taken_count_ = 0;
  std::map<std::uint64_t, wire::FaceRecord> records_;  // By ID.
  std::size_t byte_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace privacy_relay::controller
